// Decodes who owns a volume from its record. Readers switch on the results instead of comparing the
// record's fields.
#pragma once

#include "proto/records.pb.h"

namespace remora {

// In a takeover state, the epoch is claimed but not opened, so the previous owner may still write.
enum class OwnershipState : uint8_t {
  kDetached,
  kGuestTakeover,
  kGuestOwner,
  kDeputyTakeover,  // In both deputy states, the guest's attachment stays recorded.
  kDeputyOwner,
  kInternalTakeover,  // In both internal states, the record names no guest.
  kInternalOwner,
};

enum class MigrationState : uint8_t {
  kNone,
  kPrepared,  // The record names a successor that is not an abort.
  kMigrated,  // Not prepared, and the record still names the source of the last handover.
};

OwnershipState get_ownership_state(const proto::VolumeRecord& record);
MigrationState get_migration_state(const proto::VolumeRecord& record);

// True if the record's attachment is a guest's, even while a deputy owns the epoch.
bool has_guest(const proto::VolumeRecord& record);
bool has_running_takeover(const proto::VolumeRecord& record);
// True if the record has an owner, and that owner has opened its epoch.
bool has_open_epoch(const proto::VolumeRecord& record);

}  // namespace remora
