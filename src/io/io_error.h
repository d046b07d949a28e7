#pragma once

#include <cstdint>

namespace remora {

// Result of a data path operation.
enum class [[nodiscard]] IoError : uint8_t {
  kNone,
  kDeviceFailed,  // The disk returned an error, or the store is out of service.
  kNoSpace,
  kQueueFull,
  kDamaged,   // Stored data does not match its checksum.
  kOutdated,  // A block's version is below the requested minimum.
  kDeleted,   // The replica was deleted while the operation ran.
  kNotOwner,  // The attachment has ended: the volume was migrated, detached or taken over.
};

}  // namespace remora
