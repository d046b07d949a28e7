// Self-describing, incompressible sectors: an identity, then pseudorandom bytes derived from it.
#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "base/types.h"

namespace remora::bench {

using WriteNumber = StrongInteger<struct WriteNumberTag>;

// The default identity describes a sector of zeros.
struct SectorIdentity {
  uint64_t volume_tag = 0;  // Nonzero in a written sector.
  uint64_t sector_index = 0;
  WriteNumber write_number;

  bool operator==(const SectorIdentity&) const = default;
};

// `sector` has kSectorBytes.
void generate_sector(const SectorIdentity& identity, MutableBytes sector);

// Returns the identity that generates every byte of `sector`, or nothing if it is corrupt.
std::optional<SectorIdentity> identify_sector(Bytes sector);

}  // namespace remora::bench
