#include "bench/load/sector_content.h"

#include <array>
#include <cstring>

#include "base/check.h"

namespace remora::bench {
namespace {

// The constants and the output function of the wyrand generator: one multiplication per word.
constexpr uint64_t kIncrement = 0xa0761d6478bd642f;
constexpr uint64_t kMultiplierMask = 0xe7037ed1a0b428db;

uint64_t mix_bits(uint64_t value) {
  const __uint128_t product = __uint128_t{value} * (value ^ kMultiplierMask);
  return static_cast<uint64_t>(product >> 64) ^ static_cast<uint64_t>(product);
}

}  // namespace

void generate_sector(const SectorIdentity& identity, MutableBytes sector) {
  REMORA_CHECK_EQ(sector.size(), kSectorBytes);
  if (identity == SectorIdentity{}) {
    std::memset(sector.data(), 0, kSectorBytes);
    return;
  }
  std::memcpy(sector.data(), &identity, sizeof(identity));
  uint64_t counter = mix_bits(mix_bits(mix_bits(identity.volume_tag) + identity.sector_index) +
                              identity.write_number.value());
  for (size_t offset = sizeof(identity); offset < kSectorBytes; offset += sizeof(uint64_t)) {
    counter += kIncrement;
    const uint64_t word = mix_bits(counter);
    std::memcpy(&sector[offset], &word, sizeof(word));
  }
}

std::optional<SectorIdentity> identify_sector(Bytes sector) {
  REMORA_CHECK_EQ(sector.size(), kSectorBytes);
  SectorIdentity identity;
  std::memcpy(&identity, sector.data(), sizeof(identity));
  std::array<std::byte, kSectorBytes> expected;
  generate_sector(identity, expected);
  if (std::memcmp(sector.data(), expected.data(), kSectorBytes) != 0) return std::nullopt;
  return identity;
}

}  // namespace remora::bench
