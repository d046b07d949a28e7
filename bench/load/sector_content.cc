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

// Calls visit(offset_bytes, word) for each word that follows the identity.
template <class Visit>
void visit_words(const SectorIdentity& identity, Visit visit) {
  uint64_t counter = mix_bits(mix_bits(mix_bits(identity.volume_tag) + identity.sector_index) +
                              identity.write_number.value());
#pragma clang loop unroll(full)
  for (size_t offset = sizeof(identity); offset < kSectorBytes; offset += sizeof(uint64_t)) {
    counter += kIncrement;
    visit(offset, mix_bits(counter));
  }
}

}  // namespace

void generate_sector(const SectorIdentity& identity, MutableBytes sector) {
  REMORA_CHECK_EQ(sector.size(), kSectorBytes);
  if (identity == SectorIdentity{}) {
    std::memset(sector.data(), 0, kSectorBytes);
    return;
  }
  std::memcpy(sector.data(), &identity, sizeof(identity));
  visit_words(identity, [sector](size_t offset, uint64_t word) {
    std::memcpy(&sector[offset], &word, sizeof(word));
  });
}

std::optional<SectorIdentity> identify_sector(Bytes sector) {
  REMORA_CHECK_EQ(sector.size(), kSectorBytes);
  SectorIdentity identity;
  std::memcpy(&identity, sector.data(), sizeof(identity));
  uint64_t difference = 0;
  if (identity == SectorIdentity{}) {
    static constexpr std::array<std::byte, kSectorBytes> kZeros{};
    if (std::memcmp(sector.data(), kZeros.data(), kSectorBytes) != 0) return std::nullopt;
  } else {
    visit_words(identity, [&](size_t offset, uint64_t expected) {
      uint64_t word = 0;
      std::memcpy(&word, &sector[offset], sizeof(word));
      difference |= word ^ expected;
    });
  }
  return difference == 0 ? std::optional(identity) : std::nullopt;
}

}  // namespace remora::bench
