#include "placement/maintenance_planner.h"

#include <algorithm>
#include <tuple>

namespace remora::placement {
namespace {

constexpr size_t kDefaultBatchDivisor = 10;
// By default a destination may exceed the mean number of guests by the larger of these.
constexpr size_t kGuestSlackDivisor = 4;
constexpr size_t kMinGuestSlack = 2;

}  // namespace

MaintenancePlanner::MaintenancePlanner(const std::vector<const HostView*>& hosts,
                                       const proto::PlanMaintenanceRequest& request)
    : request_(request) {
  const std::set<std::string> selected(request.hosts().begin(), request.hosts().end());
  for (const HostView* host : hosts) {
    const uint64_t max_bytes = host->get_capacity_bytes() / 100 * kAdmissionPercent;
    hosts_.push_back({
        .name = host->name,
        .domain = host->domain,
        .is_pending = selected.empty() || selected.contains(host->name),
        .is_draining = host->is_draining,
        .accepts_guests =
            host->is_in_service() && host->maintenance == proto::MAINTENANCE_STATE_NONE,
        .free_bytes = max_bytes - std::min(max_bytes, host->get_committed_bytes()),
        .peers = std::vector<bool>(hosts.size()),
    });
  }
  std::ranges::sort(hosts_, {}, [](const Host& host) { return std::tie(host.domain, host.name); });
  for (HostIndex index = 0; index < hosts_.size(); ++index) {
    index_by_name_[hosts_[index].name] = index;
  }
}

std::optional<MaintenancePlanner::HostIndex> MaintenancePlanner::find_host(
    const std::string& name) const {
  const auto found = index_by_name_.find(name);
  return found == index_by_name_.end() ? std::nullopt : std::optional(found->second);
}

void MaintenancePlanner::add_volume(const VolumeLayout& layout) {
  const proto::VolumeRecord& record = layout.get_record();
  Guest guest{record.name(), layout.get_copy_bytes(), {}};
  std::vector<HostIndex> member_hosts;
  for (const MemberView& member : layout.get_members()) {
    const std::optional<HostIndex> host = find_host(member.host->name);
    if (!host) continue;
    member_hosts.push_back(*host);
    if (member.is_online_full() && member.is_kept) guest.copy_hosts.push_back(*host);
  }
  for (const HostIndex host : member_hosts) {
    for (const HostIndex peer : member_hosts) hosts_[host].peers[peer] = true;
  }
  const std::optional<HostIndex> owner = find_host(record.attachment().host());
  if (!owner || !has_guest(record)) return;
  hosts_[*owner].guests.push_back(std::move(guest));
  ++guest_count_;
}

size_t MaintenancePlanner::get_max_batch_size() const {
  if (request_.max_batch_size() != 0) return request_.max_batch_size();
  std::map<std::string, size_t> domain_sizes;
  size_t max_size = hosts_.size() / kDefaultBatchDivisor;
  for (const Host& host : hosts_) max_size = std::max(max_size, ++domain_sizes[host.domain]);
  return max_size;
}

// A domain's hosts share no volume wherever later copies go, so a batch takes hosts of another
// domain only if it can take all of them.
std::vector<MaintenancePlanner::Batch> MaintenancePlanner::form_batches() const {
  const size_t max_size = get_max_batch_size();
  const auto can_merge = [&](const Batch& batch, const Batch& added) {
    return batch.size() + added.size() <= max_size &&
           std::ranges::none_of(batch, [&](HostIndex host) {
             return std::ranges::any_of(added,
                                        [&](HostIndex peer) { return hosts_[host].peers[peer]; });
           });
  };
  const auto merge_first_fit = [&](std::vector<Batch>& batches, const Batch& added) {
    auto found =
        std::ranges::find_if(batches, [&](const Batch& batch) { return can_merge(batch, added); });
    if (found == batches.end()) found = batches.emplace(batches.end());
    found->insert(found->end(), added.begin(), added.end());
  };
  std::map<std::string, std::vector<Batch>> batches_by_domain;
  for (HostIndex host = 0; host < hosts_.size(); ++host) {
    if (hosts_[host].is_pending) merge_first_fit(batches_by_domain[hosts_[host].domain], {host});
  }
  std::vector<Batch> batches;
  for (const auto& [domain, domain_batches] : batches_by_domain) {
    for (const Batch& batch : domain_batches) merge_first_fit(batches, batch);
  }
  return batches;
}

proto::MaintenancePlan::Batch MaintenancePlanner::plan_moves(const Batch& batch) {
  std::vector<HostIndex> destinations;
  for (HostIndex host = 0; host < hosts_.size(); ++host) {
    if (hosts_[host].accepts_guests && std::ranges::count(batch, host) == 0) {
      destinations.push_back(host);
    }
  }
  const size_t max_guest_count = get_max_guest_count(destinations);
  proto::MaintenancePlan::Batch result;
  for (const HostIndex source : batch) {
    result.add_hosts(hosts_[source].name);
    hosts_[source].is_pending = false;
    for (Guest& guest : std::exchange(hosts_[source].guests, {})) {
      const auto destination = choose_destination(guest, destinations, max_guest_count);
      *result.add_moves() = describe_move(guest, source, destination);
      if (!destination) continue;
      Host& host = hosts_[*destination];
      if (!guest.has_copy_on(*destination)) {
        host.free_bytes -= guest.copy_bytes;
        // The copy on a host in maintenance is the one that retires.
        std::erase(guest.copy_hosts, source);
        guest.copy_hosts.push_back(*destination);
      }
      if (guest.has_copy_on(source) && !hosts_[source].is_draining) {
        *result.add_return_moves() = describe_move(guest, *destination, source);
        ++host.visitor_count;
        hosts_[source].guests.push_back(std::move(guest));
      } else {
        host.guests.push_back(std::move(guest));
      }
    }
  }
  for (Host& host : hosts_) host.visitor_count = 0;
  return result;
}

size_t MaintenancePlanner::get_max_guest_count(const std::vector<HostIndex>& destinations) const {
  if (request_.max_volumes_per_host() != 0) return request_.max_volumes_per_host();
  const size_t mean = guest_count_ / std::max<size_t>(destinations.size(), 1);
  return mean + std::max(mean / kGuestSlackDivisor, kMinGuestSlack);
}

std::optional<MaintenancePlanner::HostIndex> MaintenancePlanner::choose_destination(
    const Guest& guest, const std::vector<HostIndex>& destinations, size_t max_guest_count) const {
  // A guest on a host that is already patched need not move again.
  const auto get_rank = [this](HostIndex host) {
    return std::pair(hosts_[host].count_guests(), hosts_[host].is_pending);
  };
  std::optional<HostIndex> best;
  const auto consider_host = [&](HostIndex host) {
    if (hosts_[host].count_guests() >= max_guest_count) return;
    if (!best || get_rank(host) < get_rank(*best)) best = host;
  };
  for (const HostIndex host : guest.copy_hosts) {
    if (std::ranges::binary_search(destinations, host)) consider_host(host);
  }
  if (best) return best;
  for (const HostIndex host : destinations) {
    if (hosts_[host].free_bytes >= guest.copy_bytes) consider_host(host);
  }
  return best;
}

proto::MaintenancePlan::Move MaintenancePlanner::describe_move(
    const Guest& guest, HostIndex source, std::optional<HostIndex> destination) const {
  proto::MaintenancePlan::Move move;
  move.set_volume(guest.volume);
  move.set_source(hosts_[source].name);
  if (!destination) return move;
  move.set_destination(hosts_[*destination].name);
  move.set_has_copy(guest.has_copy_on(*destination));
  move.set_copy_bytes(move.has_copy() ? 0 : guest.copy_bytes);
  return move;
}

}  // namespace remora::placement
