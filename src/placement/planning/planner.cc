#include "placement/planning/planner.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <ranges>
#include <tuple>

#include "metadata/volume_records.h"

namespace remora::placement {
namespace {

// An owner that cannot reach its peers would otherwise receive a member on every host.
constexpr int kMaxReachableMembers = 8;
constexpr int kMaxPlannedMembers = metadata::kMaxMembers - 1;
// The other entries are reserved for repairs.
constexpr int kMaxMembersWithoutRepair = kMaxPlannedMembers - kCopyCount;

// A drain promotes no spare on a host that is fuller than its best target by more than this share.
constexpr double kMaxSpareUsageExcess = 0.05;

double get_usage(const HostView& host) {
  return static_cast<double>(host.get_bytes_after_copies()) /
         static_cast<double>(std::max<uint64_t>(host.get_capacity_bytes(), 1));
}

bool is_repair(const VolumeLayout& layout) {
  return layout.count_hosts(&MemberView::is_live_copy) < kCopyCount;
}

int get_member_limit(const VolumeLayout& layout) {
  return is_repair(layout) ? kMaxPlannedMembers : kMaxMembersWithoutRepair;
}

bool accepts_copy(const VolumeLayout& layout, const HostView& host) {
  return host.is_in_service() && !layout.get_history().overflowed_hosts.contains(host.name) &&
         !layout.get_history().failing_hosts.contains(host.name);
}

// True for a copy on a full store that is still complete, because the volume's writes wait.
bool is_blocking_copy(const MemberView& member) {
  return member.is_online_full() && member.is_reported_complete && !member.is_writable &&
         member.lacks_space();
}

bool is_live_incoming(const MemberView& member) { return member.is_incoming() && !member.is_dead; }

const StoreView* choose_new_member_store(const VolumeLayout& layout, const HostView& host,
                                         uint64_t max_percent) {
  uint64_t copy_bytes = layout.get_copy_bytes();
  std::vector<StoreId> used_stores;
  for (const MemberView& member : layout.get_members()) {
    if (member.host != &host) continue;
    used_stores.emplace_back(member.entry->store_id());
    if (!is_blocking_copy(member)) continue;
    // The new member resumes the writes, which `member` then misses and which compete with the fill
    // for space. So there is one such copy at a time, and its store has room for growth.
    if (layout.count_members(is_live_incoming) != 0) return nullptr;
    copy_bytes = std::clamp(layout.get_record().size_bytes(), copy_bytes, 2 * copy_bytes);
  }
  const StoreView* store =
      host.find_reusing_store(VolumeId(layout.get_record().id()), copy_bytes, max_percent);
  if (store != nullptr && std::ranges::count(used_stores, store->id) == 0) return store;
  return host.choose_store(copy_bytes, max_percent, used_stores);
}

bool is_ready_for_move(const VolumeLayout& layout) {
  const auto prevents_move = [](const MemberView& member) {
    // A volume on full stores has surplus spares until a move has freed space.
    const bool is_surplus = !member.is_kept && !member.is_spare();
    return is_surplus || !member.is_reachable || member.is_incoming() ||
           member.host->maintenance != proto::MAINTENANCE_STATE_NONE;
  };
  return !layout.get_record().has_successor() &&
         layout.count_members(&MemberView::is_full) == kCopyCount &&
         std::ranges::none_of(layout.get_members(), prevents_move);
}

class Planner {
 public:
  Planner(const VolumeLayout& layout, const HostTable& hosts, const CopyAdmission& admission)
      : layout_(layout),
        record_(layout.get_record()),
        members_(layout.get_members()),
        hosts_(hosts),
        admission_(admission),
        zone_goal_(layout.get_zone_goal()),
        is_repair_(is_repair(layout)),
        max_percent_(std::ssize(layout.collect_domains(&MemberView::is_live_copy)) < kCopyCount
                         ? kRepairAdmissionPercent
                         : kAdmissionPercent) {}

  Plan make_plan(const std::optional<BalanceMove>& move) && {
    plan_.is_urgent = layout_.is_stalled() || is_repair_;
    if (layout_.is_stalled()) plan_stall_spares();
    if (!plan_.has_step()) plan_copy();
    if (!plan_.has_step() && !plan_.copy) plan_straggler_move();
    if (!plan_.has_step() && !plan_.copy) plan_zone_move();
    if (!plan_.has_step() && !plan_.copy && move) plan_move(*move);
    if (!plan_.has_step()) plan_spare();
    if (!plan_.has_step()) plan_maintenance_spare();
    for (const MemberView& member : members_) {
      if (member.host->is_copy_blocked(*member.entry)) {
        set_wait_reason(fmt::format("the copy to {} waits for space", member.host->name));
      } else if (layout_.get_history().stuck_members.contains(member.id)) {
        set_wait_reason(fmt::format("the copy to {} makes no progress", member.host->name));
      } else if (member.is_incoming() && hosts_.get_copy_limits().is_paused() &&
                 layout_.count_members(&MemberView::is_complete) >= kCopyCount) {
        set_wait_reason(fmt::format("the copy to {} is paused", member.host->name));
      }
    }
    if (!plan_.has_step()) plan_removal();
    if (!plan_.has_step() && !plan_.copy) plan_partial_removal();
    return std::move(plan_);
  }

 private:
  void plan_stall_spares() {
    plan_.wait_reason = layout_.describe_stall();
    DomainSet domains = layout_.collect_domains(&MemberView::is_writable);
    const DomainSet partitioned_domains = layout_.collect_domains(&MemberView::is_partitioned);
    domains.insert(partitioned_domains.begin(), partitioned_domains.end());
    for (int count = layout_.count_hosts(&MemberView::is_writable);
         count < kCopyCount && has_room(); ++count) {
      const HostView* host = partitioned_domains.empty() ? nullptr : find_connected_host();
      if (host == nullptr) host = find_extra_spare_host(domains);
      if (host == nullptr) host = find_emergency_host([](const HostView&) { return true; });
      if (host == nullptr) {
        plan_.needs_host = true;
        const bool has_full_host =
            std::ranges::any_of(hosts_.get_hosts(), [this](const auto& entry) {
              return entry.second.is_healthy() && is_unused(entry.second);
            });
        const bool has_full_member = std::ranges::any_of(members_, [](const MemberView& member) {
          return member.is_reachable && member.host->find_store(*member.entry)->is_nearly_full;
        });
        plan_.wait_reason += has_full_host || has_full_member
                                 ? "; no other host has space: free some, or add a host"
                                 : "; no other host is up";
        return;
      }
      domains.insert(host->domain);
      add_spare(*host);
    }
    if (!plan_.has_step() && has_room()) plan_spanning_spare();
  }

  // Three hosts accept writes, but a commit may also need one outside their domain or zone. A host
  // that has not answered since the stall began may have failed together with its zone, and a
  // takeover would await a spare on it.
  void plan_spanning_spare() {
    const HostList writable_hosts = layout_.collect_hosts(&MemberView::is_writable);
    if (layout_.spans_domains(writable_hosts)) return;
    const HostView* host = find_emergency_host([&](const HostView& candidate) {
      HostList hosts = writable_hosts;
      hosts.push_back(&candidate);
      return candidate.report_time >= layout_.get_history().stall_time &&
             layout_.spans_domains(hosts);
    });
    if (host != nullptr) return add_spare(*host);
    plan_.needs_host = true;
    plan_.wait_reason += "; no host outside it is up and has space";
  }

  bool accepts_spare(const HostView& host) const {
    return is_unused(host) && host.has_space() &&
           !layout_.get_history().failing_hosts.contains(host.name);
  }

  int count_members_in(const std::string& domain, auto predicate) const {
    return layout_.count_members([&](const MemberView& member) {
      return member.host->domain == domain && std::invoke(predicate, member);
    });
  }

  // Returns a host of a domain in which the owner reaches a member, and has failed to reach none.
  const HostView* find_connected_host() const {
    return hosts_.find_least_loaded(
        layout_.collect_domains(&MemberView::is_partitioned), [this](const HostView& host) {
          return count_members_in(host.domain, &MemberView::is_writable) != 0 &&
                 accepts_spare(host);
        });
  }

  // For a spare that takes writes soon, beside the reachable members.
  const HostView* find_extra_spare_host(const DomainSet& excluded_domains) const {
    return zone_goal_.find_cheapest_host(
        layout_.collect_hosts(&MemberView::is_reachable),
        [&](HostPredicate is_in_zone) { return find_spare_host(excluded_domains, is_in_zone); });
  }

  const HostView* find_spare_host(const DomainSet& excluded_domains,
                                  HostPredicate predicate) const {
    const auto is_candidate = [&](const HostView& host) {
      return predicate(host) && accepts_spare(host);
    };
    const HostView* preferred = hosts_.find_least_loaded(excluded_domains, [&](const auto& host) {
      return !hosts_.has_excess_spares(host) && is_candidate(host);
    });
    return preferred != nullptr ? preferred
                                : hosts_.find_least_loaded(excluded_domains, is_candidate);
  }

  // Unlike a copy, a spare that fails again has cost nothing.
  const HostView* find_or_retry_spare_host(const DomainSet& excluded_domains,
                                           HostPredicate predicate) const {
    if (const HostView* host = find_spare_host(excluded_domains, predicate)) return host;
    const std::set<std::string>& retryable_hosts = layout_.get_history().retryable_hosts;
    if (retryable_hosts.empty()) return nullptr;
    return hosts_.find_least_loaded(excluded_domains, [&](const HostView& host) {
      return retryable_hosts.contains(host.name) && predicate(host) && is_unused(host) &&
             host.has_space();
    });
  }

  // Resuming writes outranks domains, drains, maintenance and the admission limit. A spare never
  // goes to a store that has only the margin for its full members left.
  const HostView* find_emergency_host(HostPredicate predicate) const {
    const auto get_rank = [this](const HostView& host) {
      return std::tuple(count_members_in(host.domain, &MemberView::is_partitioned),
                        host.has_grant(), host.is_retiring, host.is_draining, host.load);
    };
    const HostView* best = nullptr;
    for (const auto& [name, host] : hosts_.get_hosts()) {
      if (!host.is_up || host.choose_emergency_store() == nullptr || !is_unused(host)) continue;
      if (predicate(host) && (best == nullptr || get_rank(host) < get_rank(*best))) best = &host;
    }
    return best;
  }

  bool is_unused(const HostView& host) const {
    return layout_.find_member_on(host) == nullptr &&
           std::ranges::count(plan_.additions, &host, &Addition::host) == 0;
  }

  // Prefers a store in which the spare could be promoted.
  void add_spare(const HostView& host) {
    const StoreView* store = choose_new_member_store(layout_, host, max_percent_);
    if (store == nullptr) store = host.choose_store(0);
    if (store == nullptr) store = host.choose_emergency_store();
    plan_.additions.push_back({&host, store->id, proto::ROLE_SPARE});
  }

  void plan_copy() {
    const HostView* guest_host = find_locality_target();
    if (guest_host == nullptr && layout_.count_members(&MemberView::is_kept_copy) == kCopyCount) {
      return;
    }
    const proto::CopyPurpose purpose = is_repair_              ? layout_.get_repair_purpose()
                                       : guest_host != nullptr ? proto::COPY_PURPOSE_LOCALITY
                                                               : proto::COPY_PURPOSE_DRAIN;
    const auto find_target = [&](HostPredicate predicate) -> const HostView* {
      if (guest_host != nullptr && predicate(*guest_host)) return guest_host;
      return purpose == proto::COPY_PURPOSE_LOCALITY ? nullptr : find_far_target(predicate);
    };
    if (find_target([](const HostView&) { return true; }) == nullptr) {
      plan_.needs_host = plan_.needs_space = true;
      plan_.space_request = make_space_request();
      return set_wait_reason(describe_missing_target(plan_.space_request->excluded_domains));
    }
    plan_.copy = make_copy(purpose, is_repair_ ? nullptr : guest_host);
    if (purpose == proto::COPY_PURPOSE_DRAIN) {
      plan_.copy->target_class = choose_target_class(*plan_.copy, nullptr);
      return start_drain_copy(nullptr);
    }
    if (!admission_.admits_copy(*plan_.copy)) return set_wait_reason(kAdmissionWaitReason);
    const auto is_admitted = [&](const HostView& host) {
      return admission_.admits_target(purpose, host);
    };
    // A host's copies share its rate, and a third of a device's volumes have their guests there.
    const HostView* target = !is_repair_ ? nullptr : find_target([&](const HostView& host) {
      return !admission_.receives_repair(host) && !host.slowness && is_admitted(host);
    });
    if (target == nullptr) target = find_target(is_admitted);
    if (target == nullptr) return set_wait_reason(kAdmissionWaitReason);
    start_copy(*target, ReplicaId());
  }

  bool is_in_target_class(const Copy& copy, const HostView& host) const {
    return !copy.excludes_host(host) &&
           choose_copy_store(layout_, host, admission_.get_max_store_percent(copy)) != nullptr;
  }

  TargetClass choose_target_class(Copy copy, const MemberView* straggler) const {
    for (const TargetClass candidate : {TargetClass::kFastWithReserve, TargetClass::kFast}) {
      copy.target_class = candidate;
      const auto is_target = std::bind_front(&Planner::is_in_target_class, this, std::cref(copy));
      if (find_far_target(is_target, straggler) != nullptr) return candidate;
    }
    return TargetClass::kAny;
  }

  void start_drain_copy(const MemberView* straggler) {
    const Copy& copy = *plan_.copy;
    const auto is_admitted = [&](const HostView& host) {
      return admission_.admits_target(copy.purpose, host) && is_in_target_class(copy, host);
    };
    const HostView* target = admission_.admits_copy(copy)
                                 ? find_far_target(is_admitted, straggler, /*is_drain=*/true)
                                 : nullptr;
    if (target == nullptr) return set_wait_reason(kAdmissionWaitReason);
    start_copy(*target, straggler != nullptr ? straggler->id : ReplicaId());
  }

  // Restarts a drain's copy to a slow host on another one.
  void plan_straggler_move() {
    const auto straggler = std::ranges::find_if(
        members_, std::bind_front(&VolumeLayout::is_straggler, std::cref(layout_)));
    if (straggler == members_.end()) return;
    Copy copy = make_copy(proto::COPY_PURPOSE_DRAIN, nullptr);
    copy.target_class = choose_target_class(copy, &*straggler);
    if (copy.target_class == TargetClass::kAny) return;
    plan_.copy = std::move(copy);
    start_drain_copy(&*straggler);
  }

  Copy make_copy(proto::CopyPurpose purpose, const HostView* target) const {
    return {purpose,
            layout_.list_copy_sources(),
            target,
            {.total_bytes = layout_.get_copy_bytes(), .request_rate = layout_.get_request_rate()},
            max_percent_};
  }

  void start_copy(const HostView& target, ReplicaId replaced_replica) {
    const uint64_t max_percent = admission_.get_max_store_percent(*plan_.copy);
    const StoreId store = choose_copy_store(layout_, target, max_percent, replaced_replica)->id;
    plan_.copy->reservation.store = store;
    plan_.is_copy_admitted = true;
    plan_.additions.push_back({&target, store, proto::ROLE_INCOMING, replaced_replica});
  }

  // Returns the guest's host if it should receive a copy. A guest that is about to leave gets none.
  const HostView* find_locality_target() {
    if (!has_guest(record_) || record_.has_successor()) return nullptr;
    const HostView& host = hosts_.get_host(record_.attachment().host());
    if (can_receive_copy(host)) return &host;
    const MemberView* member = layout_.find_member_on(host);
    plan_.needs_space = host.is_in_service() && (member == nullptr || member->is_spare());
    return nullptr;
  }

  // Waits for a busy host of the best zone that has space. There it prefers a host with another
  // volume of the VM, so that the VM can move there without a copy. Next is the first listed spare
  // in an unused domain, which has the newest writes. A drain skips that spare for a host that is
  // emptier or receives fewer copies, since those share a host's rate. For a repair, a third copy
  // in a used domain is better than none.
  const HostView* find_far_target(HostPredicate predicate, const MemberView* replaced = nullptr,
                                  bool is_drain = false) const {
    const auto is_remaining = [&](const MemberView& member) {
      return member.is_kept_copy() && &member != replaced;
    };
    const DomainSet domains = layout_.collect_domains(is_remaining);
    const HostList copy_hosts = layout_.collect_hosts(is_remaining);
    // A complete copy moves only to a better zone.
    const int max_cost = replaced != nullptr ? zone_goal_.get_cost(*replaced->host, copy_hosts) -
                                                   (replaced->is_full() ? 1 : 0)
                                             : zone_goal_.get_max_cost();
    const HostView* any_target =
        zone_goal_.find_cheapest_host(copy_hosts, max_cost, [&](HostPredicate is_in_zone) {
          return hosts_.find_least_loaded(domains, [&](const HostView& host) {
            return is_in_zone(host) && can_receive_copy(host);
          });
        });
    const auto is_target = [&](const HostView& host) {
      return (any_target == nullptr || zone_goal_.get_cost(host, copy_hosts) ==
                                           zone_goal_.get_cost(*any_target, copy_hosts)) &&
             predicate(host) && can_receive_copy(host);
    };
    if (any_target == nullptr)
      return is_repair_ ? hosts_.find_least_loaded({}, is_target) : nullptr;
    for (const std::string& name : layout_.get_history().sibling_hosts) {
      const HostView& host = hosts_.get_host(name);
      if (host.is_eligible() && !domains.contains(host.domain) && is_target(host)) return &host;
    }
    const HostView* drain_target = is_drain ? find_least_busy_host(domains, is_target) : nullptr;
    if (is_drain && drain_target == nullptr) return nullptr;
    for (const proto::Member& entry : record_.members()) {
      const MemberView& member = layout_.get_member(ReplicaId(entry.replica_id()));
      const HostView& host = *member.host;
      if (member.is_kept_spare() && !domains.contains(host.domain) && is_target(host) &&
          (!is_drain || is_equally_suited(host, *drain_target)))
        return &host;
    }
    return is_drain ? drain_target : hosts_.find_least_loaded(domains, is_target);
  }

  bool is_equally_suited(const HostView& host, const HostView& best) const {
    return admission_.count_incoming_copies(host) <= admission_.count_incoming_copies(best) &&
           get_usage(host) <= get_usage(best) + kMaxSpareUsageExcess;
  }

  const HostView* find_least_busy_host(const DomainSet& excluded_domains,
                                       HostPredicate predicate) const {
    const HostView* best = nullptr;
    int best_count = std::numeric_limits<int>::max();
    hosts_.find_least_loaded(excluded_domains, [&](const HostView& host) {
      const int count = admission_.count_incoming_copies(host);
      if (count < best_count && predicate(host))
        std::tie(best, best_count) = std::pair(&host, count);
      return best_count == 0;
    });
    return best;
  }

  // Moves one far copy at a time to a better zone, after the local copy. The copies of a guest that
  // is about to leave stay. So do those of a detached volume, unless they must spread.
  void plan_zone_move() {
    const bool has_settled_guest =
        has_guest(record_) && !hosts_.get_host(record_.attachment().host()).is_draining;
    if (zone_goal_.get_max_cost() == 0 || !(has_settled_guest || zone_goal_.is_spread()) ||
        !has_room() || !is_ready_for_move(layout_))
      return;
    for (const MemberView& member : members_ | std::views::reverse) {
      if (!member.is_kept_copy() || member.is_local ||
          layout_.get_zone_cost(*member.host, member) == 0)
        continue;
      if (find_far_target([](const HostView&) { return true; }, &member) == nullptr) {
        plan_.needs_domain = plan_.needs_space = true;
        continue;
      }
      plan_.copy = make_copy(proto::COPY_PURPOSE_ZONE, nullptr);
      const auto is_admitted = [this](const HostView& host) {
        return admission_.admits_target(proto::COPY_PURPOSE_ZONE, host);
      };
      const HostView* target =
          admission_.admits_copy(*plan_.copy) ? find_far_target(is_admitted, &member) : nullptr;
      return target != nullptr ? start_copy(*target, member.id)
                               : set_wait_reason(kAdmissionWaitReason);
    }
  }

  bool can_receive_copy(const HostView& host) const {
    return choose_copy_store(layout_, host, max_percent_) != nullptr;
  }

  SpaceRequest make_space_request() const {
    const MemberHistory& history = layout_.get_history();
    SpaceRequest request{
        is_repair_ ? layout_.get_repair_purpose() : proto::COPY_PURPOSE_DRAIN, max_percent_,
        is_repair_ ? DomainSet() : layout_.collect_domains(&MemberView::is_kept_copy),
        history.overflowed_hosts};
    request.excluded_hosts.insert(history.failing_hosts.begin(), history.failing_hosts.end());
    return request;
  }

  std::string describe_missing_target(const DomainSet& domains) const {
    const HostView* full_host = hosts_.find_least_loaded(domains, [this](const HostView& host) {
      const MemberView* member = layout_.find_member_on(host);
      return member == nullptr || member->is_spare();
    });
    if (full_host != nullptr && std::ssize(members_) >= get_member_limit(layout_))
      return fmt::format("no new copy: the volume has {} members", members_.size());
    const char* condition = is_repair_ ? "without a copy" : "in an unused domain";
    if (full_host == nullptr) {
      return fmt::format("no eligible host for a new copy: none {} is in service", condition);
    }
    return fmt::format("no eligible host for a new copy: none {} has capacity for {} MiB",
                       condition, (layout_.get_copy_bytes() + kMiB - 1) / kMiB);
  }

  bool is_standing_spare(const MemberView& member) const {
    return member.is_kept_spare() && !layout_.get_history().offline_spares.contains(member.id);
  }

  // Adds a missing spare, or one that displaces a spare in a worse zone or in a shared domain.
  void plan_spare() {
    if (!has_room()) return;
    if (layout_.count_members(std::bind_front(&Planner::is_standing_spare, this)) < kSpareCount)
      return plan_spare_in_place_of(nullptr);
    for (const MemberView& member : members_ | std::views::reverse) {
      if (is_standing_spare(member) && !plan_.has_step()) plan_spare_in_place_of(&member);
    }
  }

  void plan_spare_in_place_of(const MemberView* displaced) {
    const auto is_other_member = [&](const MemberView& member) {
      return &member != displaced && (is_standing_spare(member) || member.is_kept_copy());
    };
    const HostList other_hosts = layout_.collect_occupied_hosts(is_other_member);
    DomainUsage usage;
    for (const HostView* host : other_hosts) usage.add_member(*host);
    const DomainSet occupied_domains = usage.used;
    usage.used = layout_.collect_domains(is_other_member);
    const bool shares_domain = displaced != nullptr && usage.used.contains(displaced->host->domain);
    const int current_cost = displaced != nullptr
                                 ? zone_goal_.get_cost(*displaced->host, other_hosts)
                                 : zone_goal_.get_max_cost() + 1;
    if (current_cost == 0 && !shares_domain) return;
    const auto find_in_unused_domain = [&](HostPredicate is_in_zone) {
      const HostView* host = find_spare_host(occupied_domains, is_in_zone);
      if (host != nullptr) return host;
      // A surplus copy stops counting before its removal, so a spare must not wait for its domain.
      return find_spare_host(usage.used, [&](const HostView& candidate) {
        return !usage.full.contains(candidate.domain) && is_in_zone(candidate);
      });
    };
    const auto find_in_any_domain = [&](HostPredicate is_in_zone) {
      const HostView* host = find_in_unused_domain(is_in_zone);
      return host != nullptr ? host : find_or_retry_spare_host(usage.full, is_in_zone);
    };
    const HostView* host =
        zone_goal_.find_cheapest_host(other_hosts, current_cost - 1, find_in_any_domain);
    if (host == nullptr && shares_domain)
      host = zone_goal_.find_cheapest_host(other_hosts, current_cost, find_in_unused_domain);
    if (host != nullptr) return add_spare(*host);
    // With few domains or zones this holds for every volume, which must not run at each host's
    // change.
    const bool has_avoidable_cost =
        current_cost > (zone_goal_.is_spread() && displaced != nullptr ? 1 : 0);
    const bool may_find_host = has_avoidable_cost
                                   ? hosts_.has_other_domain(usage.full)
                                   : shares_domain && hosts_.has_other_domain(usage.used);
    (may_find_host ? plan_.needs_host : plan_.needs_domain) = true;
  }

  // The standing spares may be on hosts that are in maintenance too.
  void plan_maintenance_spare() {
    if (layout_.count_maintenance_deficit(/*counts_draining=*/false) == 0 || !has_room()) return;
    const HostView* host =
        find_extra_spare_host(layout_.collect_domains(&MemberView::is_reachable));
    if (host == nullptr) host = find_or_retry_spare_host({}, [](const HostView&) { return true; });
    plan_.needs_host |= host == nullptr;
    if (host != nullptr) add_spare(*host);
  }

  // Of two removable full members, the one that shares a domain goes first, then a draining one.
  void plan_removal() {
    std::vector<const MemberView*> surplus;
    for (const MemberView& member : members_) {
      if (member.is_kept || (member.is_destination && !member.is_dead)) continue;
      if (!layout_.is_needed_for_maintenance(member)) {
        surplus.push_back(&member);
      } else if (member.host->is_draining) {
        set_wait_reason(fmt::format("the member on {} stays until another host's maintenance ends",
                                    member.host->name));
      }
    }
    if (surplus.empty()) return;
    const DomainSet kept_domains = layout_.collect_domains(&MemberView::is_kept_copy);
    std::ranges::sort(surplus, {}, [&](const MemberView* member) {
      return std::tuple(member->is_live_full(), !kept_domains.contains(member->host->domain),
                        !member->host->is_draining, member->id);
    });
    for (const MemberView* member : surplus) {
      if (!can_remove(*member)) continue;
      plan_.removal = member->id;
      return;
    }
    const bool is_copying = std::ranges::any_of(members_, [](const MemberView& member) {
      return member.is_kept && member.is_incoming() && member.is_writable;
    });
    if (!is_copying) {
      set_wait_reason(fmt::format("the member on {} stays until three other copies are complete",
                                  surplus.front()->host->name));
    }
  }

  // The owner refuses a removal unless three other full members are complete. In addition, a
  // removal must not leave them in fewer than three domains if that can be avoided.
  bool can_remove(const MemberView& removed) const {
    // Members on full stores would otherwise each wait for the other's removal to free space.
    const bool frees_space = removed.is_reachable && !removed.is_writable && removed.lacks_space();
    const auto is_remaining = [&](const MemberView& member) {
      const bool is_current =
          member.is_online_full() && member.is_reported_complete && !member.host->has_grant();
      return &member != &removed && (member.is_complete || (frees_space && is_current)) &&
             (member.is_kept || !member.is_destination);
    };
    if (layout_.count_hosts(is_remaining) < kCopyCount) return false;
    // `removed` may have the only copy of a write outside their domain or zone.
    const HostList kept_hosts = layout_.collect_hosts(
        [](const MemberView& member) { return member.is_kept && member.is_full(); });
    if (!layout_.spans_domains(layout_.collect_hosts(is_remaining), kept_hosts)) return false;
    const DomainSet domains = layout_.collect_domains(is_remaining);
    if (std::ssize(domains) >= kCopyCount || domains.contains(removed.host->domain)) return true;
    return !removed.is_live_full() && !(removed.may_return_intact() && expects_copy(domains));
  }

  // True if a copy waits for admission, or a kept one outside `complete_domains` is incomplete.
  bool expects_copy(const DomainSet& complete_domains) const {
    const int kept_count = layout_.count_members([&](const MemberView& member) {
      return member.is_kept_copy() && !complete_domains.contains(member.host->domain);
    });
    return has_room() && (plan_.copy || kept_count != 0);
  }

  // A volume that has outgrown two stores may have no space for three complete copies until one of
  // the incomplete ones is removed. The owner refuses the removal of a member that holds the third
  // copy of a write, so successive requests name each candidate in turn.
  void plan_partial_removal() {
    std::vector<const MemberView*> candidates;
    for (const MemberView& member : members_) {
      if (!member.is_reachable || member.is_spare()) continue;
      const bool can_catch_up = member.is_writable && !member.host->is_copy_blocked(*member.entry);
      // Its fill may complete a third copy.
      if (!member.is_reported_complete && !member.is_dead && !member.is_destination && can_catch_up)
        return;
      const int other_full_count = layout_.count_hosts([&](const MemberView& other) {
        return &other != &member && other.is_online_full() && !other.host->has_grant() &&
               (other.is_kept || !other.is_destination);
      });
      if (!can_catch_up && !member.is_reported_complete && member.lacks_space() &&
          (member.is_full() || !member.is_kept) && !member.is_destination &&
          other_full_count >= kCopyCount && !layout_.is_needed_for_maintenance(member)) {
        candidates.push_back(&member);
      }
    }
    if (candidates.empty() || !record_.has_attachment()) return;
    std::ranges::sort(candidates, {}, [](const MemberView* member) {
      return std::tuple(member->is_full(), member->is_local, !member->is_replaced, member->id);
    });
    plan_.removal = candidates[layout_.get_history().partial_removal_count % candidates.size()]->id;
    plan_.counts_partial_copies = true;
  }

  void plan_move(const BalanceMove& move) {
    Copy copy = make_copy(proto::COPY_PURPOSE_BALANCE, move.target);
    if (!can_move_copy(layout_, move) || !admission_.admits_copy(copy)) return;
    plan_.copy = std::move(copy);
    start_copy(*move.target, move.replica);
  }

  bool has_room() const {
    const auto added_count = std::ssize(plan_.additions);
    return std::ssize(members_) + added_count < kMaxMembersWithoutRepair &&
           layout_.count_members(&MemberView::is_reachable) + added_count < kMaxReachableMembers;
  }

  // The first reason is the most urgent.
  void set_wait_reason(std::string reason) {
    if (plan_.wait_reason.empty()) plan_.wait_reason = std::move(reason);
  }

  const VolumeLayout& layout_;
  const proto::VolumeRecord& record_;
  const std::vector<MemberView>& members_;
  const HostTable& hosts_;
  const CopyAdmission& admission_;
  const ZoneGoal& zone_goal_;
  const bool is_repair_;
  const uint64_t max_percent_;
  Plan plan_;
};

}  // namespace

const StoreView* choose_copy_store(const VolumeLayout& layout, const HostView& host,
                                   uint64_t max_percent, ReplicaId replaced) {
  if (!accepts_copy(layout, host)) return nullptr;
  const StoreView* spare_store = nullptr;
  for (const MemberView& member : layout.get_members()) {
    if (member.host != &host || member.is_lost || member.id == replaced) continue;
    if (member.is_live_copy() || (member.is_dead && !member.lacks_space())) return nullptr;
    const StoreView* store = host.find_store(*member.entry);
    if (!member.is_dead &&
        host.admits_copy(*store, layout.get_copy_bytes(), member.live_bytes, max_percent)) {
      spare_store = store;
    }
  }
  if (spare_store != nullptr || std::ssize(layout.get_members()) >= get_member_limit(layout))
    return spare_store;
  return choose_new_member_store(layout, host, max_percent);
}

Plan plan_members(const VolumeLayout& layout, const HostTable& hosts,
                  const CopyAdmission& admission, const std::optional<BalanceMove>& move) {
  return Planner(layout, hosts, admission).make_plan(move);
}

bool can_move_copy(const VolumeLayout& layout, const BalanceMove& move) {
  const auto permits_move = [&](const MemberView& member) {
    if (member.id != move.replica)
      return member.is_spare() || member.host->domain != move.target->domain;
    if (member.host == move.target) return member.is_full();
    const StoreView& store = *member.host->find_store(*member.entry);
    const bool keeps_zone_goal =
        layout.get_zone_cost(*move.target, member) <= layout.get_zone_cost(*member.host, member);
    return member.is_full() && ((!member.is_local && keeps_zone_goal) || store.is_nearly_full);
  };
  return is_ready_for_move(layout) && std::ranges::all_of(layout.get_members(), permits_move) &&
         std::ranges::count(layout.get_members(), move.replica, &MemberView::id) == 1 &&
         choose_copy_store(layout, *move.target, kAdmissionPercent, move.replica) != nullptr;
}

proto::Member make_member(const Addition& addition, ReplicaId replica) {
  proto::Member member;
  member.set_replica_id(replica.value());
  member.set_host(addition.host->name);
  member.set_store_id(addition.store.value());
  member.set_role(addition.role);
  member.set_boot_count(addition.host->boot_count);
  member.set_replaced_replica_id(addition.replaced_replica.value());
  return member;
}

}  // namespace remora::placement
