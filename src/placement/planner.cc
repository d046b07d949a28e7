#include "placement/planner.h"

#include <algorithm>
#include <functional>
#include <tuple>

#include "metadata/volume_records.h"

namespace remora::placement {
namespace {

// An owner that cannot reach its peers would otherwise receive a member on every host.
constexpr int kMaxReachableMembers = 8;
// One entry stays free for a migration's destination.
constexpr int kMaxPlannedMembers = metadata::kMaxMembers - 1;

struct MemberView {
  ReplicaId id;
  proto::Role role = proto::ROLE_UNSPECIFIED;
  const HostView* host = nullptr;
  bool is_lost = false;         // Its host has another store, and can receive a new member.
  bool is_dead = false;         // It must be replaced.
  bool is_accepting = false;    // The owner reports that it accepts writes.
  bool is_writable = false;     // Its host is up, and it accepts writes or should soon.
  bool is_complete = false;     // It is one of the three full members that permit a removal.
  bool is_local = false;        // It is on the guest's host.
  bool is_destination = false;  // It is on the host of a prepared migration.
  bool is_kept = false;         // It is part of the goal.

  bool is_spare() const { return role == proto::ROLE_SPARE; }
  bool is_live_copy() const { return !is_dead && !is_spare(); }
  bool is_live_full() const { return !is_dead && role == proto::ROLE_FULL; }
  bool is_reachable() const { return !is_lost && host->is_healthy(); }
  // Returns why a member that is not writable accepts no writes.
  const char* describe_rejection() const {
    if (is_lost) return "has lost its store";
    if (!host->is_up) return "is down";
    if (host->is_failed) return "has a failed store";
    return host->has_space() ? "is unreachable from the owner, or full" : "is full";
  }
};

class Planner {
 public:
  Planner(const proto::VolumeRecord& record, const HostTable& hosts,
          const proto::OwnedVolumeReport* report, const MemberHistory& history)
      : record_(record), hosts_(hosts), report_(report), history_(history) {
    for (const proto::Member& member : record.members()) members_.push_back(make_view(member));
    select_kept_members();
  }

  Plan make_plan() && {
    if (is_stalled()) plan_stall_spares();
    if (!plan_.has_step()) plan_copy();
    if (!plan_.has_step()) plan_spare();
    for (const MemberView& member : members_) {
      if (member.role == proto::ROLE_INCOMING && member.host->is_copy_blocked) {
        set_wait_reason(fmt::format("the copy to {} waits for space", member.host->name));
      }
    }
    if (!plan_.has_step()) plan_removal();
    return std::move(plan_);
  }

 private:
  MemberView make_view(const proto::Member& member) const {
    const HostView& host = hosts_.get_host(member.host());
    MemberView view{.id = ReplicaId(member.replica_id()), .role = member.role(), .host = &host};
    view.is_lost = host.has_lost(member);
    view.is_dead = view.is_lost || host.is_failed || host.is_absent ||
                   history_.unwritable_members.contains(view.id);
    const auto* state = find_member_state(report_, member);
    view.is_accepting = state != nullptr && state->is_accepting_writes();
    view.is_writable =
        view.is_reachable() && (view.is_accepting || history_.connecting_members.contains(view.id));
    view.is_complete = view.is_live_full() && host.is_up &&
                       (!record_.has_attachment() || (view.is_accepting && state->is_complete()));
    view.is_local = has_guest(record_) && member.host() == record_.attachment().host();
    view.is_destination = member.host() == record_.successor().attachment().host();
    return view;
  }

  // Sorts the members from the most to the least valuable, and keeps the first three copies and
  // the first spare whose domains differ. The destination of a prepared migration comes last, so
  // that it displaces nothing before the switchover.
  void select_kept_members() {
    std::ranges::sort(members_, {}, [](const MemberView& member) {
      return std::tuple(member.is_spare(), !member.is_local, member.is_destination,
                        member.role != proto::ROLE_FULL, !member.is_complete, !member.host->is_up,
                        member.host->get_load(), member.id);
    });
    for (MemberView& member : members_) {
      const bool must_leave = member.host->is_draining && (!member.is_local || member.is_spare());
      const bool is_needed = member.is_spare() ? !has_kept_spare_ : kept_copy_count_ < kCopyCount;
      if (member.is_dead || must_leave || !is_needed) continue;
      if (kept_domains_.contains(member.host->domain)) continue;
      member.is_kept = true;
      if (member.is_spare()) {
        has_kept_spare_ = true;
      } else {
        kept_domains_.insert(member.host->domain);
        ++kept_copy_count_;
      }
    }
  }

  // A poll of a paused host times out sooner than the owner's connection to it does.
  bool is_stalled() const {
    return (report_ != nullptr && report_->is_stalled()) ||
           (count_members(&MemberView::is_accepting) >= kCopyCount &&
            count_members(&MemberView::is_writable) < kCopyCount);
  }

  void plan_stall_spares() {
    plan_.wait_reason = "writes wait: fewer than three hosts accept them";
    for (const MemberView& member : members_) {
      if (member.is_writable) continue;
      plan_.wait_reason += fmt::format("; {} {}", member.host->name, member.describe_rejection());
    }
    DomainSet domains = collect_domains(&MemberView::is_writable);
    const auto is_unused = [this](const HostView& host) {
      return find_member_on(host) == nullptr &&
             std::ranges::count(plan_.additions, &host, &Addition::host) == 0;
    };
    // Resuming writes outranks domains and the admission limit; stores reserve space for spares.
    for (int count = count_members(&MemberView::is_writable); count < kCopyCount && has_room();
         ++count) {
      const HostView* host = hosts_.find_least_loaded(domains, [&](const HostView& candidate) {
        return is_unused(candidate) && candidate.has_space();
      });
      if (host == nullptr) host = hosts_.find_least_loaded({}, is_unused);
      if (host == nullptr) {
        plan_.needs_host = true;
        plan_.wait_reason += "; no other host is in service";
        return;
      }
      domains.insert(host->domain);
      plan_.additions.push_back({host, proto::ROLE_SPARE});
    }
  }

  void plan_copy() {
    const bool is_repair = count_members(&MemberView::is_live_copy) < kCopyCount;
    const HostView* guest_host = find_locality_target();
    if (!has_room() || (kept_copy_count_ == kCopyCount && guest_host == nullptr)) return;
    const CopyPurpose purpose = is_repair               ? CopyPurpose::kRepair
                                : guest_host != nullptr ? CopyPurpose::kLocality
                                                        : CopyPurpose::kDrain;
    const auto find_target = [&](const auto& predicate) {
      if (guest_host != nullptr && predicate(*guest_host)) return guest_host;
      if (purpose == CopyPurpose::kLocality) return static_cast<const HostView*>(nullptr);
      return find_far_target(is_repair, predicate);
    };
    if (find_target([](const HostView&) { return true; }) == nullptr) {
      plan_.needs_host = true;
      set_wait_reason(fmt::format(
          "no eligible host for a new copy: it must be up, not draining, below {}% full{}",
          kAdmissionPercent, is_repair ? " and without a copy" : " and in an unused domain"));
      return;
    }
    plan_.copy = CopyRank{purpose, count_members(&MemberView::is_live_full)};
    const CopyLimits limits = get_copy_limits(purpose);
    const HostView* target = hosts_.get_total_copy_count() >= limits.total
                                 ? nullptr
                                 : find_target([&](const HostView& host) {
                                     return host.copy_count < limits.per_target_host;
                                   });
    if (target == nullptr) return set_wait_reason("a copy waits for other copies to finish");
    plan_.additions.push_back({target, proto::ROLE_INCOMING});
  }

  // Returns the guest's host if it should receive a copy. A guest that is about to leave gets none.
  const HostView* find_locality_target() const {
    if (!has_guest(record_) || record_.has_successor()) return nullptr;
    const HostView& host = hosts_.get_host(record_.attachment().host());
    return can_receive_copy(host) ? &host : nullptr;
  }

  // Prefers the spare, which has the newest writes and an unused domain. For a repair, a third
  // copy in a used domain is better than none.
  const HostView* find_far_target(bool is_repair,
                                  absl::FunctionRef<bool(const HostView&)> predicate) const {
    const auto is_target = [&](const HostView& host) {
      return can_receive_copy(host) && predicate(host);
    };
    for (const MemberView& member : members_) {
      if (member.is_spare() && member.is_kept && is_target(*member.host)) return member.host;
    }
    if (const HostView* host = hosts_.find_least_loaded(kept_domains_, is_target)) return host;
    const bool has_busy_target =
        hosts_.find_least_loaded(kept_domains_, std::bind_front(&Planner::can_receive_copy, this));
    return is_repair && !has_busy_target ? hosts_.find_least_loaded({}, is_target) : nullptr;
  }

  bool can_receive_copy(const HostView& host) const {
    const MemberView* member = find_member_on(host);
    return host.is_eligible() && !history_.overflowed_hosts.contains(host.name) &&
           (member == nullptr || (member->is_spare() && !member->is_dead));
  }

  void plan_spare() {
    if (has_kept_spare_ || !has_room()) return;
    const HostView* host = hosts_.find_least_loaded(
        collect_domains(&MemberView::is_live_copy), [this](const HostView& candidate) {
          return candidate.has_space() && find_member_on(candidate) == nullptr;
        });
    plan_.needs_host |= host == nullptr;
    if (host != nullptr) plan_.additions.push_back({host, proto::ROLE_SPARE});
  }

  // Of two removable full members, the one that shares a domain goes first, then a draining one.
  void plan_removal() {
    std::vector<const MemberView*> surplus;
    for (const MemberView& member : members_) {
      const bool is_pinned = member.is_destination && !member.is_dead;
      if (!member.is_kept && !is_pinned) surplus.push_back(&member);
    }
    std::ranges::sort(surplus, {}, [this](const MemberView* member) {
      return std::tuple(member->is_live_full(), !kept_domains_.contains(member->host->domain),
                        !member->host->is_draining, member->id);
    });
    for (const MemberView* member : surplus) {
      if (!can_remove(*member)) continue;
      plan_.removal = member->id;
      return;
    }
    const bool is_copying = std::ranges::any_of(members_, [](const MemberView& member) {
      return member.is_kept && member.role == proto::ROLE_INCOMING && member.is_writable;
    });
    if (!surplus.empty() && !is_copying) {
      set_wait_reason(fmt::format("the member on {} stays until three other copies are complete",
                                  surplus.front()->host->name));
    }
  }

  // The owner refuses a removal unless three other full members are complete. In addition, a
  // removal must not leave them in fewer than three domains if that can be avoided.
  bool can_remove(const MemberView& removed) const {
    const auto remains = [&](const MemberView& member) {
      return &member != &removed && member.is_complete &&
             (member.is_kept || !member.is_destination);
    };
    const DomainSet domains = collect_domains(remains);
    return count_members(remains) >= kCopyCount &&
           (!removed.is_live_full() || std::ssize(domains) >= kCopyCount ||
            domains.contains(removed.host->domain));
  }

  bool has_room() const {
    const auto added_count = std::ssize(plan_.additions);
    return std::ssize(members_) + added_count < kMaxPlannedMembers &&
           count_members(&MemberView::is_reachable) + added_count < kMaxReachableMembers;
  }

  // Ignores members on a store that the host no longer has.
  const MemberView* find_member_on(const HostView& host) const {
    const auto found = std::ranges::find_if(members_, [&](const MemberView& member) {
      return member.host == &host && !member.is_lost;
    });
    return found == members_.end() ? nullptr : &*found;
  }

  template <class Predicate>
  int count_members(Predicate predicate) const {
    return static_cast<int>(std::ranges::count_if(members_, predicate));
  }

  template <class Predicate>
  DomainSet collect_domains(Predicate predicate) const {
    DomainSet domains;
    for (const MemberView& member : members_) {
      if (std::invoke(predicate, member)) domains.insert(member.host->domain);
    }
    return domains;
  }

  // The first reason is the most urgent.
  void set_wait_reason(std::string reason) {
    if (plan_.wait_reason.empty()) plan_.wait_reason = std::move(reason);
  }

  const proto::VolumeRecord& record_;
  const HostTable& hosts_;
  const proto::OwnedVolumeReport* report_;
  const MemberHistory& history_;
  std::vector<MemberView> members_;
  DomainSet kept_domains_;  // Of the kept full and incoming members.
  int kept_copy_count_ = 0;
  bool has_kept_spare_ = false;
  Plan plan_;
};

}  // namespace

CopyLimits get_copy_limits(CopyPurpose purpose) {
  if (purpose == CopyPurpose::kRepair) return {.per_target_host = 6, .total = 512};
  if (purpose == CopyPurpose::kLocality) return {.per_target_host = 4, .total = 384};
  return {.per_target_host = 2, .total = 256};
}

Plan plan_members(const proto::VolumeRecord& record, const HostTable& hosts,
                  const proto::OwnedVolumeReport* report, const MemberHistory& history) {
  return Planner(record, hosts, report, history).make_plan();
}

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
    members.push_back({host, index < kCopyCount ? proto::ROLE_FULL : proto::ROLE_SPARE});
  }
  if (std::ssize(members) < kCopyCount) {
    return absl::FailedPreconditionError(
        fmt::format("a volume needs three hosts in distinct domains that are up, not draining and "
                    "below {}% full; found {}",
                    kAdmissionPercent, members.size()));
  }
  return members;
}

const HostView* choose_internal_owner(const proto::VolumeRecord& record, const HostTable& hosts) {
  std::optional<std::tuple<bool, bool, std::string>> best;
  for (const proto::Member& member : record.members()) {
    const HostView& host = hosts.get_host(member.host());
    if (!host.is_healthy() || host.name == record.attachment().host()) continue;
    const bool has_data = member.role() == proto::ROLE_FULL && !host.has_lost(member);
    const auto rank = std::tuple(host.is_draining, !has_data, host.name);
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
