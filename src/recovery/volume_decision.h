// Decides what a recovery does with one volume. Performs no I/O.
//
// A replica gets a tombstone only because of a recorded deletion of its volume, or of a proven
// record that omits it, or if its volume is a provenly unopened clone of a deleted snapshot. The
// absence of replicas deletes no other replica.
#pragma once

#include <vector>

#include "recovery/recovery_facts.h"

namespace remora::recovery {

struct VolumeDecision {
  enum class Outcome : uint8_t {
    kRestored,
    kDeleted,
    kOmitted,        // No replica was found, but unsurveyed stores may have some.
    kUnrecoverable,  // Its replicas have writes that no record accounts for.
    kUnknown,        // Its replicas are empty, and have no record.
  };

  Outcome outcome = Outcome::kRestored;
  proto::VolumeRecord record;  // Still in its former epoch. May have `missing_proof`.
  bool is_renamed = false;
  std::vector<Remains::Replica> obsolete_replicas;
};

// `used_names` are those of the newer volumes.
VolumeDecision decide_volume(const RecoveryFacts& facts, const Remains& volume,
                             const std::set<std::string>& used_names);

}  // namespace remora::recovery
