// A generation is the history of the metadata between two recoveries. Revisions and epochs include
// its number, so both keep rising when etcd starts again. Generation zero changes neither.
#pragma once

#include "base/types.h"
#include "io/key_value_store.h"

namespace remora::metadata {

inline constexpr int kRevisionBitCount = 48;
inline constexpr uint64_t kEpochsPerGeneration = 1'000'000'000;

// `revision` is etcd's. Zero stays zero: the key does not exist.
constexpr Revision tag_revision(uint64_t generation, Revision revision) {
  return revision == 0 ? 0 : static_cast<Revision>(generation << kRevisionBitCount) + revision;
}
constexpr uint64_t get_generation(Revision revision) { return revision >> kRevisionBitCount; }

// A recovered volume continues at this epoch, which is above any that was claimed unnoticed.
constexpr Epoch get_first_epoch(uint64_t generation) {
  return Epoch(generation * kEpochsPerGeneration);
}
constexpr uint64_t get_generation(Epoch epoch) { return epoch.value() / kEpochsPerGeneration; }

}  // namespace remora::metadata
