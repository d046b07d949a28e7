#include "placement/planning/volume_layout.h"

#include <tuple>

#include "metadata/volume_records.h"

namespace remora::placement {
namespace {

constexpr double kMinRestartSpeedup = 2;

std::string describe_takeover_remedy(const MemberView& member) {
  const std::string& host = member.host->name;
  if (member.host->has_lost(*member.entry)) return "it cannot return";
  if (member.host->is_incompatible) return "it runs another release; run `remora-activate` there";
  if (!member.host->is_up) return fmt::format("start it, or run `remora host remove {}`", host);
  if (member.is_reachable) return "check the network";
  return fmt::format("restore it, or run `remora host discard-store {} {:016x}`", host,
                     member.entry->store_id());
}

// Only the operator waives the vote of a lost witness that is still awaited.
std::string describe_witness_remedy(const MemberView& member) {
  if (!member.host->has_lost(*member.entry)) return describe_takeover_remedy(member);
  return fmt::format("{} run `remora host remove {}`",
                     member.host->is_up ? "stop it, and" : "start it, or", member.host->name);
}

}  // namespace

std::string MemberView::describe_outage(const proto::VolumeRecord& record) const {
  if (host->has_lost(*entry)) return "has lost its store";
  if (!host->is_up) return "is down";
  const StoreView& store = *host->find_store(*entry);
  if (store.is_unresponsive) return "has an unresponsive store";
  if (!is_reachable) return "has a failed store";
  return lacks_space() ? "is full"
                       : "is unreachable from the owner, " + metadata::get_owner(record).host();
}

bool MemberView::lacks_space() const {
  const StoreView& store = *host->find_store(*entry);
  return store.is_nearly_full || store.is_copy_blocked || store.is_file_system_full;
}

VolumeLayout::VolumeLayout(const proto::VolumeRecord& record, const HostTable& hosts,
                           const proto::OwnedVolumeReport* report, MemberHistory history)
    : record_(record),
      hosts_(hosts),
      report_(report),
      history_(std::move(history)),
      zone_goal_(ZoneGoal::make_for_volume(hosts, record, history_.clones)) {
  members_.reserve(record.members_size());
  for (const proto::Member& member : record.members()) members_.push_back(make_view(member));
  expire_offline_copies();
  mark_replaced_members();
  select_kept_members();
}

MemberView VolumeLayout::make_view(const proto::Member& member) const {
  const HostView& host = hosts_.get_host(member.host());
  const StoreView* store = host.find_store(member);
  MemberView view{.entry = &member, .id = ReplicaId(member.replica_id()), .host = &host};
  view.live_bytes = host.get_replica_bytes(view.id);
  view.is_lost =
      host.has_lost(member) || (store != nullptr && (store->is_failed || store->is_absent));
  view.is_dead = view.is_lost || host.is_absent || (host.is_retiring && !host.is_up) ||
                 history_.unwritable_members.contains(view.id);
  view.is_reachable = host.can_serve(member);
  const auto* state = find_member_state(report_, member);
  view.is_accepting = state != nullptr && state->is_accepting_writes();
  view.is_reported_complete = state != nullptr && state->is_complete();
  view.is_writable =
      view.is_reachable && (view.is_accepting || history_.connecting_members.contains(view.id));
  view.is_complete =
      view.is_live_full() && view.is_reachable && !host.has_grant() &&
      (!record_.has_attachment() || (view.is_accepting && view.is_reported_complete));
  view.is_local = has_guest(record_) && member.host() == record_.attachment().host();
  view.is_destination = member.host() == record_.successor().attachment().host();
  return view;
}

// The writes that an offline full member has missed have their third copy on another member. If
// that one is dead, only a new full member restores it.
void VolumeLayout::expire_offline_copies() {
  const bool has_dead_auxiliary = std::ranges::any_of(members_, [](const MemberView& member) {
    return member.is_auxiliary() && member.is_dead && !member.is_reachable;
  });
  if (!has_dead_auxiliary || (!record_.has_attachment() && !record_.needs_repair()) ||
      count_hosts(&MemberView::is_online_full) >= kCopyCount) {
    return;
  }
  for (MemberView& member : members_) member.is_dead |= member.is_full() && !member.is_reachable;
}

void VolumeLayout::mark_replaced_members() {
  for (const MemberView& replacement : members_) {
    if (replacement.is_dead || replacement.host->is_draining ||
        replacement.host->is_copy_blocked(*replacement.entry)) {
      continue;
    }
    const auto replaced = std::ranges::find(
        members_, ReplicaId(replacement.entry->replaced_replica_id()), &MemberView::id);
    if (replaced != members_.end()) replaced->is_replaced = true;
  }
}

// Sorts the members from the most to the least valuable, and keeps the first three copies whose
// domains differ, and two spares. The destination of a prepared migration comes last, so that it
// displaces nothing before the switchover. A local copy is replaced only if its store lacks space.
void VolumeLayout::select_kept_members() {
  const bool has_three_copies = count_hosts([](const MemberView& member) {
                                  return member.is_complete && !member.is_destination;
                                }) >= kCopyCount;
  const HostList copy_hosts = collect_hosts([](const MemberView& member) {
    return member.is_live_copy() && (member.is_full() || !member.is_destination);
  });
  std::ranges::sort(members_, {}, [&](const MemberView& member) {
    // If it were kept, no other copy could be removed.
    const bool is_overflowing = has_three_copies && member.is_online_full() &&
                                !member.is_complete && !member.is_writable && member.lacks_space();
    const StoreView* store = member.is_replaced ? member.host->find_store(*member.entry) : nullptr;
    const bool is_evicted = store != nullptr && (store->is_overfull() || store->is_nearly_full);
    const int zone_cost = member.is_spare() ? 0 : zone_goal_.get_cost(*member.host, copy_hosts);
    // A spread volume keeps a zone's only copy while that catches up.
    return std::tuple(member.is_spare(), is_overflowing, !member.is_local || is_evicted,
                      member.is_destination, member.is_replaced, !member.is_full(),
                      zone_goal_.is_spread() ? zone_cost : 0, !member.is_complete,
                      !member.is_reachable, zone_cost, member.host->load, member.id);
  });
  const auto keep_members = [this](int goal_count, int domain_limit, auto is_candidate) {
    for (MemberView& member : members_) {
      const bool must_leave = member.host->is_draining && (!member.is_local || member.is_spare());
      if (member.is_kept || member.is_dead || must_leave || !is_candidate(member)) continue;
      const int role_count = count_members([&](const MemberView& other) {
        return other.is_kept && other.is_spare() == member.is_spare();
      });
      const int domain_count = count_members([&](const MemberView& other) {
        return other.is_kept && other.host->domain == member.host->domain;
      });
      const bool is_host_used = std::ranges::any_of(members_, [&](const MemberView& other) {
        return other.is_kept && other.host == member.host;
      });
      member.is_kept = role_count < goal_count && domain_count < domain_limit && !is_host_used;
    }
  };
  keep_members(kCopyCount, 1, [](const MemberView& member) { return !member.is_spare(); });
  for (const bool is_reachable : {true, false}) {
    for (int zone_cost = 0; zone_cost <= zone_goal_.get_max_cost(); ++zone_cost) {
      const auto is_candidate = [&](const MemberView& member) {
        if (!member.is_spare() || member.is_reachable != is_reachable) return false;
        const HostList other_hosts = collect_occupied_hosts(std::mem_fn(&MemberView::is_kept));
        return std::ranges::count(other_hosts, member.host->domain, &HostView::domain) <
                   kMaxMembersPerDomain &&
               zone_goal_.get_cost(*member.host, other_hosts) <= zone_cost;
      };
      for (const int domain_limit : {1, kMaxMembersPerDomain})
        keep_members(kSpareCount, domain_limit, is_candidate);
    }
  }
}

HostList VolumeLayout::collect_occupied_hosts(
    absl::FunctionRef<bool(const MemberView&)> is_standing) const {
  return collect_hosts(
      [&](const MemberView& member) { return member.is_live_copy() || is_standing(member); });
}

bool VolumeLayout::spans_domains(const HostList& hosts, const HostList& candidates) const {
  const auto is_confined = [&](auto get_name) {
    const auto is_elsewhere = [&](const HostView* host) {
      return std::invoke(get_name, host) != std::invoke(get_name, hosts.front());
    };
    return std::ranges::none_of(hosts, is_elsewhere) &&
           std::ranges::any_of(candidates, is_elsewhere);
  };
  return !hosts.empty() && !is_confined(&HostView::get_own_domain) &&
         !(zone_goal_.is_spread() && is_confined(&HostView::zone));
}

bool VolumeLayout::spans_domains(const HostList& hosts) const {
  return spans_domains(hosts, collect_hosts([](const MemberView&) { return true; }));
}

int VolumeLayout::get_zone_cost(const HostView& host, const MemberView& replaced) const {
  return zone_goal_.get_cost(host, collect_hosts([&](const MemberView& member) {
                               return member.is_kept_copy() && &member != &replaced;
                             }));
}

const MemberView* VolumeLayout::find_member_on(const HostView& host) const {
  const auto found = std::ranges::find_if(
      members_, [&](const MemberView& member) { return member.host == &host && !member.is_lost; });
  return found == members_.end() ? nullptr : &*found;
}

// A poll of a paused host times out sooner than the owner's connection to it does.
bool VolumeLayout::is_stalled() const {
  return (report_ != nullptr && report_->is_stalled()) ||
         (count_hosts(&MemberView::is_accepting) >= kCopyCount &&
          count_hosts(&MemberView::is_writable) < kCopyCount);
}

std::string VolumeLayout::describe_stall() const {
  if (is_takeover_waiting()) {
    std::string reason = "the takeover waits for members that may hold the latest writes";
    const auto is_awaited = [this](const MemberView& member) {
      return std::ranges::count(report_->awaited_replica_ids(), member.id.value()) != 0;
    };
    for (const MemberView& member : members_) {
      if (!is_awaited(member)) continue;
      reason +=
          fmt::format("; {} (store {:016x}) {}: {}", member.host->name, member.entry->store_id(),
                      member.describe_outage(record_), describe_takeover_remedy(member));
    }
    const int awaited_host_count = count_hosts(is_awaited);
    if (awaited_host_count < kCopyCount) {
      reason += fmt::format(
          "; the wait has no timeout, and a removal or discard loses the last acknowledged writes "
          "if {} rolled back",
          awaited_host_count == 1 ? "two restarted members' disks were"
                                  : "a restarted member's disk was");
    }
    return reason + "; if three members are lost, see `remora volume salvage`";
  }
  if (!is_stalled()) return "";
  const HostList writable_hosts = collect_hosts(&MemberView::is_writable);
  std::string reason = std::ssize(writable_hosts) < kCopyCount || spans_domains(writable_hosts)
                           ? "writes wait: fewer than three hosts accept them"
                           : "writes wait: only one domain or zone accepts them";
  for (const MemberView& member : members_) {
    if (member.is_writable) continue;
    reason += fmt::format("; {} {}", member.host->name, member.describe_outage(record_));
  }
  if (report_->awaited_witness_ids().empty()) return reason;
  reason += "; too few members confirm that no later owner exists";
  const auto is_lost = [](const MemberView& member) {
    return member.host->has_lost(*member.entry);
  };
  if (std::ssize(hosts_.get_hosts()) == kCopyCount && count_hosts(is_lost) == kCopyCount - 1) {
    return fmt::format(
        "{0}; unless a command has taken the volume from {2}, run `remora volume attach {1} --host "
        "{2} --force`",
        reason, record_.name(), record_.attachment().host());
  }
  for (const MemberView& member : members_) {
    if (std::ranges::count(report_->awaited_witness_ids(), member.id.value()) != 0)
      reason += fmt::format("; {}: {}", member.host->name, describe_witness_remedy(member));
  }
  return reason + "; if three members are lost, see `remora volume salvage`";
}

int VolumeLayout::count_maintenance_deficit(bool counts_draining, const MemberView* removed) const {
  bool has_maintenance = false;
  bool has_request = false;
  std::set<const HostView*> online_hosts;
  for (const MemberView& member : members_) {
    if (&member == removed || member.is_dead) continue;
    has_maintenance |= member.host->maintenance != proto::MAINTENANCE_STATE_NONE;
    if (!member.is_reachable || member.host->has_grant()) continue;
    if (member.host->is_draining && !counts_draining) continue;
    const StoreView& store = *member.host->find_store(*member.entry);
    if (store.is_file_system_full || (!member.is_accepting && store.is_copy_blocked)) continue;
    has_request |= member.host->maintenance == proto::MAINTENANCE_STATE_REQUESTED;
    online_hosts.insert(member.host);
  }
  const int online_count = static_cast<int>(online_hosts.size());
  return has_maintenance ? std::max(kCopyCount + (has_request ? 1 : 0) - online_count, 0) : 0;
}

bool VolumeLayout::is_needed_for_maintenance(const MemberView& member) const {
  // A spare on a requested host may not lower the deficit, but would be added again.
  if (member.is_spare() && !member.is_dead && member.is_reachable && member.host->is_in_service() &&
      count_maintenance_deficit(false, &member) > 0) {
    return true;
  }
  return count_maintenance_deficit(true, &member) > count_maintenance_deficit(true) ||
         count_maintenance_deficit(false, &member) > count_maintenance_deficit(false);
}

uint64_t VolumeLayout::get_copy_bytes() const {
  uint64_t bytes = 0;
  for (const MemberView& member : members_) bytes = std::max(bytes, member.live_bytes);
  return bytes;
}

uint64_t VolumeLayout::get_request_rate() const {
  uint64_t rate = 0;
  for (const MemberView& member : members_)
    rate = std::max(rate, member.host->get_request_rate(VolumeId(record_.id())));
  return rate;
}

// The owner spreads a fill over the far copies, and uses its own only if there is no other. A
// draining host is a source of all its volumes at once, so the other sources send most of each.
std::vector<const HostView*> VolumeLayout::list_copy_sources() const {
  std::vector<const HostView*> sources;
  for (const MemberView& member : members_) {
    if (member.is_online_full()) sources.push_back(member.host);
  }
  if (sources.size() > 1) {
    std::erase(sources, record_.has_attachment()
                            ? &hosts_.get_host(metadata::get_owner(record_).host())
                            : choose_internal_owner(record_, hosts_));
  }
  const auto is_draining = std::mem_fn(&HostView::is_draining);
  if (!std::ranges::all_of(sources, is_draining)) std::erase_if(sources, is_draining);
  return sources;
}

proto::CopyPurpose VolumeLayout::get_repair_purpose() const {
  return count_hosts(&MemberView::is_online_full) <= 1 ? proto::COPY_PURPOSE_URGENT_REPAIR
                                                       : proto::COPY_PURPOSE_REPAIR;
}

proto::CopyPurpose VolumeLayout::get_copy_purpose(const MemberView& incoming) const {
  if (count_hosts(&MemberView::is_live_full) < kCopyCount) return get_repair_purpose();
  if (incoming.is_local || incoming.is_destination) return proto::COPY_PURPOSE_LOCALITY;
  const ReplicaId replaced_id(incoming.entry->replaced_replica_id());
  const auto is_drained = [](const MemberView& member) {
    return member.is_live_full() && !member.is_kept && member.host->is_draining;
  };
  if (replaced_id == ReplicaId() || std::ranges::any_of(members_, is_drained))
    return proto::COPY_PURPOSE_DRAIN;
  const auto replaced = std::ranges::find(members_, replaced_id, &MemberView::id);
  const bool improves_zone =
      replaced != members_.end() &&
      get_zone_cost(*incoming.host, incoming) < get_zone_cost(*replaced->host, incoming);
  return improves_zone ? proto::COPY_PURPOSE_ZONE : proto::COPY_PURPOSE_BALANCE;
}

// A copy restarts at most once, because its source may be what is slow. The deficit shows that the
// slowness has cost more than the restart does, so a short stall restarts no large copy.
bool VolumeLayout::is_straggler(const MemberView& member) const {
  const std::optional<Slowness>& slowness = member.host->slowness;
  if (!slowness || !member.is_incoming() || !member.is_kept || member.is_replaced ||
      get_copy_purpose(member) != proto::COPY_PURPOSE_DRAIN) {
    return false;
  }
  // The balancer's moves replace a full member, and a restart does not.
  const ReplicaId replaced_id(member.entry->replaced_replica_id());
  const auto replaced = std::ranges::find(members_, replaced_id, &MemberView::id);
  if (replaced_id != ReplicaId() && (replaced == members_.end() || !replaced->is_full()))
    return false;
  const auto copy_bytes = static_cast<double>(get_copy_bytes());
  const double remaining_bytes = copy_bytes - static_cast<double>(member.live_bytes);
  return member.live_bytes <= slowness->deficit_bytes &&
         remaining_bytes * slowness->factor > kMinRestartSpeedup * copy_bytes;
}

uint64_t VolumeLayout::get_expected_local_bytes() const {
  const bool must_move = has_guest(record_) && !record_.has_successor() &&
                         hosts_.get_host(record_.attachment().host()).is_draining;
  return must_move ? get_copy_bytes() : 0;
}

std::vector<Copy> VolumeLayout::list_copies() const {
  std::vector<Copy> copies;
  for (const MemberView& member : members_) {
    if (!member.is_incoming() || member.is_lost) continue;
    // A member that the owner's report does not list yet is about to start.
    const bool is_progressing =
        hosts_.get_host(metadata::get_owner(record_).host()).is_up && member.is_reachable &&
        !history_.sourceless_members.contains(member.id) &&
        (member.is_writable || find_member_state(report_, *member.entry) == nullptr);
    copies.push_back(
        {get_copy_purpose(member),
         is_progressing ? list_copy_sources() : std::vector<const HostView*>(),
         member.host,
         {StoreId(member.entry->store_id()), member.id, get_copy_bytes(), get_request_rate()}});
  }
  return copies;
}

const HostView* choose_internal_owner(const proto::VolumeRecord& record, const HostTable& hosts,
                                      AttemptCounts attempt_counts) {
  std::optional<std::tuple<bool, uint64_t, proto::MaintenanceState, bool, bool, std::string>> best;
  for (const proto::Member& member : record.members()) {
    const HostView& host = hosts.get_host(member.host());
    if (!host.is_healthy() || host.name == record.attachment().host()) continue;
    const bool has_data = member.role() == proto::ROLE_FULL && host.can_serve(member);
    const auto rank = std::tuple(host.has_grant(), attempt_counts[host.name], host.maintenance,
                                 host.is_draining, !has_data, host.name);
    if (!best || rank < *best) best = rank;
  }
  return best ? &hosts.get_host(std::get<std::string>(*best)) : nullptr;
}

const proto::OwnedVolumeReport::MemberState* find_member_state(
    const proto::OwnedVolumeReport* report, const proto::Member& member) {
  if (report == nullptr) return nullptr;
  for (const auto& state : report->members()) {
    if (state.replica_id() == member.replica_id()) return &state;
  }
  return nullptr;
}

}  // namespace remora::placement
