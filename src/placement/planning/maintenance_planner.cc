#include "placement/planning/maintenance_planner.h"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>

namespace remora::placement {
namespace {

constexpr size_t kDefaultBatchDivisor = 10;
// By default a destination may exceed the mean number of guests by the larger of these.
constexpr size_t kGuestSlackDivisor = 4;
constexpr size_t kMinGuestSlack = 2;

}  // namespace

bool MaintenancePlanner::Guest::has_copies_on(HostIndex host) const {
  return std::ranges::all_of(disks, [host](const Disk& disk) { return disk.has_copy_on(host); });
}

uint64_t MaintenancePlanner::Guest::count_missing_bytes(HostIndex host) const {
  uint64_t bytes = 0;
  for (const Disk& disk : disks) bytes += disk.has_copy_on(host) ? 0 : disk.copy_bytes;
  return bytes;
}

MaintenancePlanner::MaintenancePlanner(const std::vector<const HostView*>& hosts,
                                       const proto::PlanMaintenanceRequest& request)
    : request_(request) {
  const std::set<std::string> selected(request.hosts().begin(), request.hosts().end());
  for (const HostView* host : hosts) {
    const uint64_t max_bytes = host->get_capacity_bytes() / 100 * kAdmissionPercent;
    uint64_t request_rate = 0;
    for (const StoreView& store : host->stores) request_rate += host->get_request_rate(store);
    hosts_.push_back({
        .name = host->name,
        .domain = host->domain,
        .zone = host->zone,
        .is_pending = selected.empty() || selected.contains(host->name),
        .is_draining = host->is_draining,
        .accepts_copies = host->is_in_service(),
        .accepts_guests =
            host->is_in_service() && host->maintenance == proto::MAINTENANCE_STATE_NONE,
        .used_bytes = host->get_live_bytes(),
        .free_bytes = max_bytes - std::min(max_bytes, host->get_bytes_after_copies()),
        .peers = std::vector<bool>(hosts.size()),
        .store_count = std::max<size_t>(host->stores.size(), 1),
        .request_rate = request_rate,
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
  Disk disk{record.name(), layout.get_copy_bytes(), {}, layout.get_request_rate()};
  std::vector<HostIndex> member_hosts;
  for (const MemberView& member : layout.get_members()) {
    const std::optional<HostIndex> host = find_host(member.host->name);
    if (!host) continue;
    member_hosts.push_back(*host);
    hosts_[*host].has_copy |= member.is_full();
    if (member.is_online_full() && member.is_kept) disk.copy_hosts.push_back(*host);
  }
  for (const HostIndex host : member_hosts) {
    for (const HostIndex peer : member_hosts) hosts_[host].peers[peer] = true;
  }
  const std::optional<HostIndex> owner = find_host(record.attachment().host());
  // An import or export cannot migrate. The maintenance waits for its end.
  if (!owner || !has_guest(record) || record.attachment().transfer_id() != 0) return;
  std::vector<Guest>& guests = hosts_[*owner].guests;
  const std::string& vm_uuid = record.attachment().vm().uuid();
  auto guest = vm_uuid.empty() ? guests.end() : std::ranges::find(guests, vm_uuid, &Guest::vm_uuid);
  if (guest == guests.end()) guest = guests.insert(guest, Guest{.vm_uuid = vm_uuid});
  guest->disks.push_back(std::move(disk));
  ++hosts_[*owner].volume_count;
  ++volume_count_;
}

size_t MaintenancePlanner::get_max_batch_size() const {
  if (request_.max_batch_size() != 0) return request_.max_batch_size();
  std::map<std::string, size_t> domain_sizes;
  size_t max_size = hosts_.size() / kDefaultBatchDivisor;
  for (const Host& host : hosts_) max_size = std::max(max_size, ++domain_sizes[host.domain]);
  return max_size;
}

absl::Status MaintenancePlanner::check_drain_targets() const {
  std::map<std::string, size_t> domain_sizes;
  for (const Host& host : hosts_) ++domain_sizes[host.domain];
  if (!request_.assumes_drains() || domain_sizes.size() != kCopyCount) return absl::OkStatus();
  for (const Host& host : hosts_) {
    if (!host.is_pending || !host.has_copy || domain_sizes.at(host.domain) != 1) continue;
    return absl::FailedPreconditionError(
        fmt::format("host '{}' cannot drain: it is the only host of domain '{}', and a volume's "
                    "copies need all three domains; add a host, or omit --drain",
                    host.name, host.domain));
  }
  return absl::OkStatus();
}

// A drain never puts two copies into one domain. So three domains must each keep hosts in service
// that have space for the copies of that domain's draining hosts.
bool MaintenancePlanner::can_drain_together(const Batch& batch, const Batch& added) const {
  std::vector<bool> is_selected(hosts_.size());
  for (const HostIndex host : batch) is_selected[host] = true;
  for (const HostIndex host : added) is_selected[host] = true;
  size_t domain_count = 0;
  for (HostIndex host = 0; host < hosts_.size() && domain_count < kCopyCount;) {
    const std::string& domain = hosts_[host].domain;
    bool has_target = false;
    uint64_t drained_bytes = 0;
    uint64_t free_bytes = 0;
    for (; host < hosts_.size() && hosts_[host].domain == domain; ++host) {
      if (is_selected[host]) {
        drained_bytes += hosts_[host].used_bytes;
      } else if (hosts_[host].accepts_copies) {
        has_target = true;
        free_bytes += hosts_[host].free_bytes;
      }
    }
    if (has_target && free_bytes >= drained_bytes) ++domain_count;
  }
  return domain_count >= kCopyCount;
}

// A domain's hosts share no volume wherever later copies go, so a batch takes hosts of another
// domain only if it can take all of them.
std::vector<MaintenancePlanner::Batch> MaintenancePlanner::form_batches() const {
  const size_t max_size = get_max_batch_size();
  // Hosts of one domain share a volume while a copy moves between them, which drains tolerate.
  const auto has_conflict = [this](HostIndex host, HostIndex peer) {
    return hosts_[host].peers[peer] &&
           (!request_.assumes_drains() || hosts_[host].domain != hosts_[peer].domain);
  };
  const auto can_merge = [&](const Batch& batch, const Batch& added) {
    return batch.size() + added.size() <= max_size &&
           std::ranges::none_of(batch,
                                [&](HostIndex host) {
                                  return std::ranges::any_of(added,
                                                             std::bind_front(has_conflict, host));
                                }) &&
           (!request_.assumes_drains() || can_drain_together(batch, added));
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
  proto::MaintenancePlan::Batch result;
  for (const HostIndex source : batch) {
    result.add_hosts(hosts_[source].name);
    hosts_[source].is_pending = false;
    hosts_[source].volume_count = 0;
    for (Guest& guest : std::exchange(hosts_[source].guests, {})) {
      const auto destination = choose_destination(guest, hosts_[source].zone, destinations);
      for (const Disk& disk : guest.disks) {
        *result.add_moves() = describe_move(disk, source, destination);
        result.mutable_moves()->rbegin()->set_vm_uuid(guest.vm_uuid);
      }
      if (destination) move_guest(std::move(guest), source, *destination, result);
    }
  }
  for (Host& host : hosts_) host.visitor_count = host.incoming_bytes = 0;
  return result;
}

void MaintenancePlanner::move_guest(Guest guest, HostIndex source, HostIndex destination,
                                    proto::MaintenancePlan::Batch& result) {
  hosts_[destination].free_bytes -= guest.count_missing_bytes(destination);
  hosts_[destination].incoming_bytes += guest.count_missing_bytes(destination);
  for (Disk& disk : guest.disks) {
    // Also beside a copy, since the guest's reads and its owner's thread move there.
    hosts_[destination].request_rate += disk.request_rate;
    if (disk.has_copy_on(destination)) continue;
    // The copy on a host in maintenance is the one that retires.
    std::erase(disk.copy_hosts, source);
    disk.copy_hosts.push_back(destination);
  }
  const bool returns =
      guest.has_copies_on(source) && !hosts_[source].is_draining && !request_.assumes_drains();
  if (returns) {
    for (const Disk& disk : guest.disks) {
      *result.add_return_moves() = describe_move(disk, destination, source);
    }
    hosts_[destination].visitor_count += guest.disks.size();
  }
  Host& final_host = hosts_[returns ? source : destination];
  final_host.volume_count += guest.disks.size();
  final_host.guests.push_back(std::move(guest));
}

// The least busy destination has at most the mean, so the default always admits `guest` there.
size_t MaintenancePlanner::get_max_volume_count(const Guest& guest,
                                                size_t destination_count) const {
  if (request_.max_volumes_per_host() != 0) return request_.max_volumes_per_host();
  const size_t mean = volume_count_ / std::max<size_t>(destination_count, 1);
  return mean + std::max({mean / kGuestSlackDivisor, kMinGuestSlack, guest.disks.size()});
}

std::optional<MaintenancePlanner::HostIndex> MaintenancePlanner::choose_destination(
    const Guest& guest, const std::string& zone, const std::vector<HostIndex>& destinations) const {
  const size_t max_volume_count = get_max_volume_count(guest, destinations.size());
  // A host's copies share its rate, so they are spread before the guests are. A guest on a host
  // that is already patched need not move again.
  const auto get_rank = [&](HostIndex host) {
    const uint64_t missing_bytes = guest.count_missing_bytes(host);
    return std::tuple(hosts_[host].zone != zone, missing_bytes,
                      guest.is_busy() ? hosts_[host].request_rate / hosts_[host].store_count : 0,
                      missing_bytes != 0 ? hosts_[host].incoming_bytes : 0,
                      hosts_[host].count_volumes(), hosts_[host].is_pending);
  };
  std::optional<HostIndex> best;
  const auto consider_host = [&](HostIndex host) {
    if (hosts_[host].count_volumes() + guest.disks.size() > max_volume_count) return;
    if (!best || get_rank(host) < get_rank(*best)) best = host;
  };
  for (const HostIndex host : guest.disks.front().copy_hosts) {
    if (guest.has_copies_on(host) && std::ranges::binary_search(destinations, host))
      consider_host(host);
  }
  if (best && hosts_[*best].zone == zone) return best;
  for (const HostIndex host : destinations) {
    if (hosts_[host].free_bytes >= guest.count_missing_bytes(host)) consider_host(host);
  }
  return best;
}

proto::MaintenancePlan::Move MaintenancePlanner::describe_move(
    const Disk& disk, HostIndex source, std::optional<HostIndex> destination) const {
  proto::MaintenancePlan::Move move;
  move.set_volume(disk.volume);
  move.set_source(hosts_[source].name);
  if (!destination) return move;
  move.set_destination(hosts_[*destination].name);
  move.set_has_copy(disk.has_copy_on(*destination));
  move.set_copy_bytes(move.has_copy() ? 0 : disk.copy_bytes);
  return move;
}

}  // namespace remora::placement
