#include "bench/sector_content.h"

#include <array>
#include <cstring>

#include "base/check.h"

namespace remora::bench {
namespace {

constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;

// The SplitMix64 finalizer.
uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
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
    counter += kGoldenRatio;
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
