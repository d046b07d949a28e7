#include "simulation/cluster/exemptions.h"

namespace remora::sim {
namespace {

constexpr uint64_t kCeilingSeedCount = 100'000;
// A short range of seeds may have a few by chance.
constexpr uint64_t kToleratedCount = 5;

// The seeds of kCeilingSeedCount in which each may apply: at least three times the measured number.
uint64_t get_ceiling(std::string_view name) {
  static const std::map<std::string_view, uint64_t> kCeilings{
      {"deleted volume rebuilt", 60},
      {"deleted volume's request pending", 20},
      {"destroyed member counted", 30},
      {"fence keeps a destination", 20},
      {"hosts started to keep a last copy", 320},
      {"recovery reports a failed seal", 230},
      {"replica left on a damaged store", 130},
      {"unconfirmed clone omitted", 170},
      {"unnoticed rollback", 90},
      {"unproven with a fenced attachment", 20},
      {"write repeated after the loss of a member", 20},
  };
  const auto entry = kCeilings.find(name);
  return entry == kCeilings.end() ? 0 : entry->second;
}

}  // namespace

std::vector<std::string> list_exceeded_ceilings(const Counters& counters, uint64_t seed_count) {
  std::vector<std::string> messages;
  for (const auto& [name, count] : counters) {
    if (!name.starts_with(kExemptionPrefix)) continue;
    const uint64_t ceiling = get_ceiling(std::string_view(name).substr(kExemptionPrefix.size()));
    const uint64_t max_count = kToleratedCount + (ceiling * seed_count / kCeilingSeedCount);
    if (count > max_count)
      messages.push_back(fmt::format("{}: count={} exceeds max_count={}", name, count, max_count));
  }
  return messages;
}

}  // namespace remora::sim
