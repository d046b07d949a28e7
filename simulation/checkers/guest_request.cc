#include "simulation/checkers/guest_request.h"

#include <array>

namespace remora::sim {
namespace {

using SectorWords = std::array<uint64_t, kSectorBytes / sizeof(uint64_t)>;

// Zero for id zero.
SectorWords make_sector(WriteId id, uint64_t sector_index) {
  const uint64_t step = id * (2 * sector_index + 0x9e3779b97f4a7c15);
  SectorWords words;
  for (size_t i = 0; i < words.size(); ++i) words[i] = id + i * step;
  return words;
}

}  // namespace

void encode_sectors(WriteId id, uint64_t first_sector, MutableBytes data) {
  for (size_t i = 0; i < data.size() / kSectorBytes; ++i) {
    std::memcpy(&data[i * kSectorBytes], make_sector(id, first_sector + i).data(), kSectorBytes);
  }
}

WriteId peek_write_id(Bytes sector) { return *consume_struct<WriteId>(sector); }

std::optional<WriteId> decode_sector(uint64_t sector_index, Bytes sector) {
  const WriteId id = peek_write_id(sector);
  const SectorWords expected = make_sector(id, sector_index);
  if (std::memcmp(expected.data(), sector.data(), kSectorBytes) != 0) return std::nullopt;
  return id;
}

}  // namespace remora::sim
