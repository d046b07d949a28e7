// A guest's request, and the self-describing data that writes carry.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/types.h"
#include "simulation/checkers/sector_history.h"

namespace remora::sim {

inline constexpr uint64_t kSectorsPerBlock = kBlockBytes / kSectorBytes;

struct SectorRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  uint64_t get_offset_bytes() const { return begin * kSectorBytes; }
  uint64_t get_size_bytes() const { return (end - begin) * kSectorBytes; }
};

enum class RequestKind : uint8_t { kRead, kWrite, kWriteZeroes, kGetExtents };

struct GuestRequest {
  RequestKind kind = RequestKind::kRead;
  SectorRange sectors;
  Tick start = 0;  // Unique, so it is also a write's WriteId.

  bool is_write() const { return kind == RequestKind::kWrite || kind == RequestKind::kWriteZeroes; }
};

// Fills each sector with a pattern that is specific to `id` and to the sector's index.
void encode_sectors(WriteId id, uint64_t first_sector, MutableBytes data);
// Returns the id that the first word of a sector names, without verification.
WriteId peek_write_id(Bytes sector);
// Returns nothing if the sector is neither zeros nor an encoding for `sector_index`.
std::optional<WriteId> decode_sector(uint64_t sector_index, Bytes sector);

}  // namespace remora::sim
