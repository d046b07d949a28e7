#include "placement/planning/initial_members.h"

#include <fmt/core.h>

#include <functional>

namespace remora::placement {

absl::StatusOr<std::vector<Addition>> plan_initial_members(const HostTable& hosts,
                                                           const HostView* first_host) {
  if (first_host != nullptr && !first_host->is_eligible()) {
    return absl::FailedPreconditionError(fmt::format("host '{}' {}, so it accepts no new volume",
                                                     first_host->name,
                                                     first_host->describe_ineligibility()));
  }
  std::vector<Addition> members;
  DomainSet domains;
  for (int index = 0; index <= kCopyCount; ++index) {
    const HostView* host =
        index == 0 && first_host != nullptr
            ? first_host
            : hosts.find_least_loaded(domains, std::mem_fn(&HostView::has_space));
    if (host == nullptr) break;
    domains.insert(host->domain);
    members.push_back({host, host->choose_store(0)->id,
                       index < kCopyCount ? proto::ROLE_FULL : proto::ROLE_SPARE});
  }
  if (std::ssize(members) < kCopyCount) {
    return absl::FailedPreconditionError(
        fmt::format("a volume needs three hosts in distinct domains that are up, not draining and "
                    "below {}% full; found {}",
                    kAdmissionPercent, members.size()));
  }
  return members;
}

}  // namespace remora::placement
