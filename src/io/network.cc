#include "io/network.h"

#include <algorithm>
#include <array>

namespace remora {
namespace {

// Indexed by PeerRole.
constexpr std::array<std::string_view, 6> kRoleNames{"none", "read-only",     "hypervisor",
                                                     "host", "administrator", "volume-manager"};

}  // namespace

std::string_view get_role_name(PeerRole role) { return kRoleNames.at(static_cast<size_t>(role)); }

PeerRole parse_role_name(std::string_view name) {
  const auto* position = std::ranges::find(kRoleNames, name);
  return position == kRoleNames.end() ? PeerRole::kNone
                                      : static_cast<PeerRole>(position - kRoleNames.begin());
}

}  // namespace remora
