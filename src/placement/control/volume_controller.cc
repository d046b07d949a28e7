#include "placement/control/volume_controller.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "io/backoff.h"
#include "metadata/generation.h"
#include "metadata/unproven_records.h"
#include "placement/control/volume_condition.h"
#include "replication/record/record_changes.h"

namespace remora::placement {
namespace {

constexpr Duration kCallTimeout = 10s;
// Free space changes, a replica is created, and a slow host falls behind, without an event.
constexpr Duration kSpaceRetryDelay = 5s;
constexpr Duration kReplicaRetryDelay = 1s;
constexpr Duration kRestartRetryDelay = 2s;
// A restarting host claims its volumes before it is seen to be up.
constexpr Duration kAbandonedClaimTimeout = 10s;
constexpr Duration kReadRetryDelay = 500ms;
constexpr Duration kMinRetryDelay = 25ms;
constexpr int kMaxRetryDoublings = 6;
constexpr Duration kMinReattachDelay = 2s;
constexpr int kMaxReattachDoublings = 8;

bool is_reachable(const proto::Member& member, const HostTable& hosts) {
  return hosts.get_host(member.host()).can_serve(member);
}

int count_reachable_members(const proto::VolumeRecord& record, const HostTable& hosts) {
  return static_cast<int>(std::ranges::count_if(
      record.members(), [&](const proto::Member& member) { return is_reachable(member, hosts); }));
}

// An awaited member may have the only copy of an acknowledged write, so no timeout ends the wait:
// only the loss of its store, or the operator. A store that is missing, unresponsive or failed can
// return.
std::vector<uint64_t> list_abandoned_members(const VolumeLayout& layout,
                                             const proto::OwnedVolumeReport* report) {
  if (report == nullptr) return {};
  const auto is_removed = [](const MemberView& member) {
    return !member.host->is_up && member.host->is_declared_lost;
  };
  const auto is_lost = [&](const MemberView& member) {
    return member.host->has_lost(*member.entry) || is_removed(member);
  };
  const auto is_awaited = [&](const MemberView& member) {
    return std::ranges::count(report->awaited_replica_ids(), member.id.value()) != 0;
  };
  const bool can_takeover_finish =
      layout.count_hosts(is_awaited) < kCopyCount &&
      std::ranges::all_of(layout.get_members() | std::views::filter(is_awaited), is_lost);
  std::vector<uint64_t> ids;
  // The owner learns of a lost store itself, and must not take that for the operator's decision.
  for (const MemberView& member : layout.get_members()) {
    const bool is_lost_in_recovery =
        member.host->has_lost(*member.entry) && member.host->is_lost_in_recovery;
    const bool blocks_takeover = can_takeover_finish && is_awaited(member);
    const bool blocks_quorum =
        std::ranges::count(report->awaited_witness_ids(), member.id.value()) != 0;
    if (is_removed(member) ? blocks_takeover || blocks_quorum
                           : is_lost_in_recovery && blocks_takeover) {
      ids.push_back(member.id.value());
    }
  }
  return ids;
}

const char* describe_removal(const MemberView& member) {
  if (member.is_dead) return "repair";
  if (member.host->is_draining) return "drain";
  if (member.is_replaced) return member.is_incoming() ? "slow copy" : "balance";
  return member.is_incoming() ? "no longer needed" : "surplus copy";
}

// Returns the revision of the oldest drain that concerns the volume. Zero if none does, or if a
// member must be replaced for another reason.
Revision get_drain_revision(const VolumeLayout& layout) {
  std::optional<Revision> revision;
  for (const MemberView& member : layout.get_members()) {
    const HostView& host = *member.host;
    if (member.is_dead) return 0;
    if (host.is_draining && (!revision || host.policy_revision < *revision))
      revision = host.policy_revision;
  }
  return revision.value_or(0);
}

bool has_slow_fill(const MemberView& member) {
  return member.is_incoming() && member.host->slowness.has_value();
}

bool lacks_replica(const MemberView& member) {
  return member.is_full() && member.host->is_replica_missing(*member.entry);
}

// Only an owner knows which members are complete, and can fill or replace one. So this holds
// whatever the record lists. The guest's host takes the volume back when it returns.
// A destination may lack the proof of a release, which only a takeover can find.
// A recovery has sealed the guest's epoch, and the members store no change until another opens.
bool needs_deputy(Context context, const proto::VolumeRecord& record, const HostView& guest_host) {
  if (is_host_being_fenced(record, guest_host.name)) return true;
  const bool has_destination =
      context.hosts.get_host(context.catalog.get_destination(record)).is_up;
  const Epoch epoch(record.epoch());
  const bool is_unclaimed_since_recovery =
      has_running_takeover(record) &&
      epoch == metadata::get_first_epoch(metadata::get_generation(epoch));
  const bool is_urgent = has_destination || is_unclaimed_since_recovery;
  return !guest_host.is_up && (guest_host.is_absent || guest_host.is_retiring ||
                               (is_urgent && !guest_host.is_awaiting_poll));
}

bool must_move_deputy(const proto::VolumeRecord& record, const HostTable& hosts) {
  const auto is_leaving = [](const HostView& host) {
    return host.is_draining || host.maintenance != proto::MAINTENANCE_STATE_NONE;
  };
  if (!record.has_deputy() || !is_leaving(hosts.get_host(record.deputy().host()))) return false;
  const HostView* next = choose_internal_owner(record, hosts);
  return next != nullptr && !is_leaving(*next);
}

// True if the owner and another member's host are in a mass restart, and a member is not back yet.
bool is_awaiting_restarts(const Context& context, const VolumeLayout& layout) {
  const auto has_restarted = [&](const std::string& host) {
    return context.monitor.get_restarts().is_in_grace_period(host, context.loop.get_time());
  };
  const auto is_back = [](const MemberView& member) {
    return member.is_accepting && member.is_reachable;
  };
  const std::string& owner = layout.get_record().attachment().host();
  return has_restarted(owner) && !std::ranges::all_of(layout.get_members(), is_back) &&
         std::ranges::any_of(layout.get_members(), [&](const MemberView& member) {
           return member.host->name != owner && has_restarted(member.host->name);
         });
}

}  // namespace

VolumeController::VolumeController(Context context, CopyAdmission& admission, StepPacer& pacer,
                                   VolumeId id, Duration replacement_delay,
                                   Callback<void()> request_run)
    : context_(context),
      admission_(admission),
      pacer_(pacer),
      id_(id),
      request_run_(std::move(request_run)),
      tracker_(replacement_delay),
      history_timer_(context.loop),
      recheck_timer_(context.loop),
      member_call_(context.loop),
      attachment_call_(context.loop),
      reattach_timer_(context.loop),
      internal_owner_timer_(context.loop) {}

VolumeController::~VolumeController() {
  admission_.set_copies(id_, {});
  admission_.set_expected_bytes(id_, 0);
}

void VolumeController::update_condition(const proto::VolumeRecord& record) {
  const proto::OwnedVolumeReport* report = context_.find_owner_report(record);
  const VolumeLayout layout(record, context_.hosts, report, update_history(record, report));
  const bool was_stalled = std::exchange(condition_, assess_volume(context_, layout)).is_stalled();
  if (was_stalled) wait_reason_.clear();
  if (condition_.type == &kVolumeStalled) wait_reason_ = layout.describe_stall();
}

Plan VolumeController::run(const VersionedVolume& volume, bool may_start_copy) {
  const proto::VolumeRecord& record = volume.record;
  const proto::OwnedVolumeReport* report = context_.find_owner_report(record);
  const VolumeLayout layout(record, context_.hosts, report, update_history(record, report));
  condition_ = assess_volume(context_, layout);
  // An admitted copy that the record does not list yet is planned again, and keeps its turn.
  if (member_call_.is_ready(volume.revision) && std::exchange(requested_copy_, std::nullopt)) {
    may_start_copy = true;
  }
  record_applied_step(volume);
  admission_.set_expected_bytes(id_, layout.get_expected_local_bytes());
  register_copies(layout);
  Plan plan = take_step(volume, layout, report, may_start_copy);
  if (requested_copy_) register_copies(layout);
  if (!requested_copy_ || requested_copy_->purpose != proto::COPY_PURPOSE_BALANCE) move_.reset();
  if (plan.needs_space) recheck_timer_.start(kSpaceRetryDelay, [this] { request_run_(); });
  if (std::ranges::any_of(layout.get_members(), has_slow_fill) ||
      (condition_.type != nullptr && std::ranges::any_of(layout.get_members(), lacks_replica))) {
    recheck_timer_.start(kReplicaRetryDelay, [this] { request_run_(); });
  }
  // A repair tries a host that has failed before rather than none.
  if (plan.is_urgent && plan.needs_host && plan.needs_space && tracker_.forget_failing_hosts())
    request_run_();
  return plan;
}

Plan VolumeController::take_step(const VersionedVolume& volume, const VolumeLayout& layout,
                                 const proto::OwnedVolumeReport* report, bool may_start_copy) {
  const proto::VolumeRecord& record = volume.record;
  if (const absl::Status status = metadata::check_record_is_proven(record); !status.ok()) {
    wait_reason_ = std::string(status.message());
    return {};
  }
  const std::string& owner = metadata::get_owner(record).host();
  if (has_guest(record)) allow_internal_attachment();
  const bool may_attach = !is_suspended_ && attachment_call_.is_ready(volume.revision);
  const bool may_change_attachment = !has_guest(record) && may_attach;

  if (record.has_attachment() && !context_.hosts.get_host(owner).is_up) {
    wait_reason_ = describe_down_owner(owner);
    const HostView& guest_host = context_.hosts.get_host(record.attachment().host());
    if (may_attach &&
        (!has_guest(record) || needs_deputy(context_, record, guest_host) ||
         is_claim_abandoned(record, guest_host)) &&
        pacer_.request_slot(id_)) {
      attach_internally(volume);
    }
    return {};
  }
  const HostView* down_host = find_down_guest_host(context_, record);
  const bool is_successor_absent =
      !record.has_deputy() && down_host != nullptr && needs_deputy(context_, record, *down_host);
  if (may_attach && (is_successor_absent || needs_fence_deputy(record) ||
                     must_move_deputy(record, context_.hosts))) {
    attach_internally(volume);
    return {};
  }
  if (has_guest(record) && !record.has_deputy() && down_host == nullptr) internal_owner_ = {};
  if (may_attach && must_replace_internal_owner(volume, layout) && attach_internally(volume))
    return {};
  if (condition_.is_stalled()) wait_reason_ = layout.describe_stall();
  if (!member_call_.is_ready(volume.revision)) return {};
  if (const auto ids = list_abandoned_members(layout, report); !ids.empty()) {
    abandon_members(volume, ids);
    return {};
  }
  if (is_awaiting_restarts(context_, layout)) {
    wait_reason_ = "many hosts have just restarted";
    recheck_timer_.start(kRestartRetryDelay, [this] { request_run_(); });
    return {};
  }

  Plan plan = plan_members(layout, context_.hosts, admission_, move_);
  if (plan.is_urgent && plan.space_request)
    plan.wait_reason += describe_retained_replicas(context_, id_);
  if (!layout.is_takeover_waiting()) wait_reason_ = plan.wait_reason;
  if (wait_reason_.empty()) wait_reason_ = describe_missing_source(context_, layout);
  if (plan.is_copy_admitted && !may_start_copy) return plan;
  if (plan.is_copy_admitted) {
    requested_copy_ = std::exchange(plan.copy, std::nullopt);
    if (plan.starts_copy()) requested_copy_->target = plan.additions.front().host;
  }
  const auto has_slot = [&] {
    return plan.is_urgent ||
           pacer_.request_slot(id_, /*is_first=*/plan.is_copy_admitted, get_drain_revision(layout));
  };
  if (!record.has_attachment()) {
    if (may_change_attachment && !needs_internal_attachment(record, plan)) {
      if (!record.needs_repair()) internal_owner_ = {};
    } else if (may_change_attachment && has_slot()) {
      attach_internally(volume);
    }
  } else if (plan.has_step()) {
    if (has_slot()) change_members(volume, layout, plan);
    return {};
  } else if (may_change_attachment && !plan.copy && is_converged(record, report) && has_slot()) {
    detach_internally(volume);
  }
  return plan;
}

std::string VolumeController::get_wait_reason() const {
  for (const CallState* call : {&member_call_, &attachment_call_}) {
    const bool is_retrying = call->is_pending || call->retry_timer.is_running();
    if (wait_reason_.empty() && is_retrying && call->failure_count == kMaxRetryDoublings) {
      return "its next step keeps failing: " + std::string(call->last_status.message());
    }
  }
  return wait_reason_;
}

MemberHistory VolumeController::update_history(const proto::VolumeRecord& record,
                                               const proto::OwnedVolumeReport* report) {
  const Instant now = context_.loop.get_time();
  MemberTracker::Result result = tracker_.update(record, report, context_.hosts, now);
  history_timer_.cancel();
  if (result.next_change) {
    history_timer_.start(*result.next_change - now, [this] { request_run_(); });
  }
  result.history.sibling_hosts = context_.catalog.list_sibling_hosts(record);
  result.history.clones = context_.catalog.find_clones(id_);
  result.history.partial_removal_count = partial_removal_count_;
  return std::move(result.history);
}

void VolumeController::register_copies(const VolumeLayout& layout) {
  std::vector<Copy> copies = layout.list_copies();
  if (requested_copy_ && std::ranges::count(copies, requested_copy_->target, &Copy::target) == 0) {
    copies.push_back(*requested_copy_);
  }
  admission_.set_copies(id_, std::move(copies));
}

void VolumeController::change_members(const VersionedVolume& volume, const VolumeLayout& layout,
                                      const Plan& plan) {
  const proto::VolumeRecord& record = volume.record;
  allow_internal_attachment();  // The change may overtake a detach, and then needs an owner.
  proto::ChangeMembersRequest request;
  request.set_volume_id(id_.value());
  request.set_record_revision(volume.revision);
  for (const Addition& addition : plan.additions) {
    spdlog::info("volume {}: adding a member with {} on {}", record.name(),
                 proto::Role_Name(addition.role), addition.host->name);
    *request.add_additions() = make_member(addition, ReplicaId(context_.draw_id()));
  }
  if (plan.removal) {
    const MemberView& member = layout.get_member(*plan.removal);
    const HostView& host = *member.host;
    spdlog::info("volume {}: removing the member on {}", record.name(), host.name);
    request.set_removed_replica_id(member.id.value());
    request.set_counts_partial_copies(plan.counts_partial_copies);
    partial_removal_count_ += plan.counts_partial_copies ? 1 : 0;
    if (layout.get_history().unwritable_members.contains(member.id) && member.is_reachable) {
      const Instant now = context_.loop.get_time();
      host.admits_bytes(*host.find_store(*member.entry), 0, kAdmissionPercent)
          ? tracker_.exclude_failing_host(host, now)
          : tracker_.exclude_host(host.name, now);
    }
  }
  prepare_event(layout, plan);
  call_host(member_call_, volume.revision, metadata::get_owner(record).host(), rpc::kChangeMembers,
            request);
}

void VolumeController::abandon_members(const VersionedVolume& volume,
                                       const std::vector<uint64_t>& replica_ids) {
  proto::ChangeMembersRequest request;
  request.set_volume_id(id_.value());
  request.set_record_revision(volume.revision);
  request.mutable_abandoned_replica_ids()->Add(replica_ids.begin(), replica_ids.end());
  call_host(member_call_, volume.revision, metadata::get_owner(volume.record).host(),
            rpc::kChangeMembers, request);
}

// Spares hold no copy, and are not worth an event.
void VolumeController::prepare_event(const VolumeLayout& layout, const Plan& plan) {
  proto::Event event;
  StoreId store;
  if (plan.starts_copy()) {
    store = plan.additions.front().store;
    event = metadata::make_event(metadata::kPlacementActor, "add replica");
    event.set_host(requested_copy_->target->name);
    event.set_detail(format_copy_purpose(requested_copy_->purpose));
  } else if (plan.removal && !layout.get_member(*plan.removal).is_spare()) {
    const MemberView& member = layout.get_member(*plan.removal);
    store = StoreId(member.entry->store_id());
    event = metadata::make_event(metadata::kPlacementActor, "remove replica");
    event.set_previous_host(member.host->name);
    event.set_detail(describe_removal(member));
  } else {
    return;
  }
  event.set_volume(layout.get_record().name());
  pending_event_ = {std::move(event), store, plan.starts_copy()};
}

// A step whose call has failed may still be applied, until the record changes.
void VolumeController::record_applied_step(const VersionedVolume& volume) {
  if (!pending_event_) return;
  const bool has_copy = std::ranges::any_of(volume.record.members(), [this](const auto& member) {
    return StoreId(member.store_id()) == pending_event_->store &&
           member.role() != proto::ROLE_SPARE;
  });
  if (has_copy == pending_event_->adds_copy) {
    context_.events.record_event(std::exchange(pending_event_, std::nullopt)->event);
  } else if (!member_call_.is_pending && volume.revision != member_call_.sent_revision) {
    pending_event_.reset();
  }
}

void VolumeController::allow_internal_attachment() {
  has_attempted_repair_ = false;
  internal_attachment_count_ = 0;
  reattach_timer_.cancel();
}

// An attachment that leaves work undone must not simply be repeated. If an unreachable member
// explains the remaining work, only a change of a host justifies another. Otherwise the cause is
// invisible from here, such as a partition between hosts, and attachments back off exponentially.
bool VolumeController::needs_internal_attachment(const proto::VolumeRecord& record,
                                                 const Plan& plan) {
  if (!plan.additions.empty() || plan.is_copy_admitted) return true;
  if (reattach_timer_.is_running()) return false;
  if (plan.removal) return true;
  const bool needs_repair =
      record.needs_repair() || record.lineage().is_flattening() ||
      std::ranges::any_of(record.members(), [&](const proto::Member& member) {
        const HostView& host = context_.hosts.get_host(member.host());
        return is_replica_suspect(context_, record, member) ||
               (member.role() == proto::ROLE_INCOMING && host.can_serve(member));
      });
  if (!needs_repair) {
    internal_attachment_count_ = 0;
    return false;
  }
  // A takeover cannot finish on fewer than three hosts.
  const int reachable_count = count_reachable_members(record, context_.hosts);
  return reachable_count == record.members_size() ||
         (reachable_count >= kCopyCount && !has_attempted_repair_);
}

// The report must describe this record: it may predate the last change.
bool VolumeController::is_converged(const proto::VolumeRecord& record,
                                    const proto::OwnedVolumeReport* report) const {
  return report != nullptr && report->is_converged() && !record.lineage().is_flattening() &&
         report->epoch() == record.epoch() &&
         std::ranges::all_of(record.members(), [&](const proto::Member& member) {
           const auto* state = find_member_state(report, member);
           if (state == nullptr) return false;
           if (member.role() == proto::ROLE_INCOMING) return !is_reachable(member, context_.hosts);
           return member.role() == proto::ROLE_SPARE || state->is_complete() ||
                  !state->is_accepting_writes();
         });
}

// The members store no change to the snapshots until a takeover finishes.
bool VolumeController::is_claim_abandoned(const proto::VolumeRecord& record,
                                          const HostView& guest_host) {
  if (!has_running_takeover(record) || guest_host.is_up || guest_host.is_awaiting_poll)
    return false;
  if (std::exchange(down_claim_epoch_, record.epoch()) != record.epoch())
    claim_timer_.start(kAbandonedClaimTimeout, [this] { request_run_(); });
  return !claim_timer_.is_running();
}

bool VolumeController::must_replace_internal_owner(const VersionedVolume& volume,
                                                   const VolumeLayout& layout) {
  // Any owner may refuse a removal with counts_partial_copies.
  const bool has_failing_calls =
      attachment_call_.has_failed_for(volume.revision) ||
      (member_call_.has_failed_for(volume.revision) && partial_removal_count_ == 0);
  const Instant now = context_.loop.get_time();
  const auto deadline = internal_owner_.update_deadline(layout, has_failing_calls, now);
  internal_owner_timer_.cancel();
  if (!deadline) return false;
  internal_owner_timer_.start(std::max(*deadline - now, Duration::zero()),
                              [this] { request_run_(); });
  return *deadline <= now && !is_awaiting_restarts(context_, layout);
}

// Never forced, so that a stale view cannot end a guest's attachment.
bool VolumeController::attach_internally(const VersionedVolume& volume) {
  const HostView* host = internal_owner_.choose_next_host(volume.record, context_.hosts);
  if (host == nullptr) {
    wait_reason_ = "no member's host is up with a healthy store";
    return false;
  }
  spdlog::info("volume {}: attaching internally on {}", volume.record.name(), host->name);
  proto::HostAttachRequest request;
  request.set_volume_id(id_.value());
  request.set_is_internal(true);
  if (has_guest(volume.record)) {
    request.set_is_deputy(true);
    *request.mutable_observed_ownership() = metadata::make_ownership(volume.record);
  }
  call_host(attachment_call_, volume.revision, host->name, rpc::kHostAttach, request);
  return true;
}

void VolumeController::detach_internally(const VersionedVolume& volume) {
  const proto::Attachment& attachment = volume.record.attachment();
  spdlog::info("volume {}: ending the internal attachment on {}", volume.record.name(),
               attachment.host());
  has_attempted_repair_ = true;
  // The delay doubles for each attachment, and not for each repetition of its detach.
  if (std::exchange(last_detached_id_, attachment.id()) == attachment.id())
    internal_attachment_count_ = std::max(internal_attachment_count_ - 1, 0);
  reattach_timer_.start(
      advance_backoff(internal_attachment_count_, kMinReattachDelay, kMaxReattachDoublings),
      [this] { request_run_(); });
  proto::HostDetachRequest request;
  request.set_volume_id(id_.value());
  request.set_attachment_id(attachment.id());
  call_host(attachment_call_, volume.revision, attachment.host(), rpc::kHostDetach, request);
}

template <class Request, class Response>
void VolumeController::call_host(CallState& call, Revision revision, const std::string& host,
                                 const rpc::Method<Request, Response>& method,
                                 const Request& request) {
  call.is_pending = true;
  call.sent_revision = revision;
  call.step = pacer_.start_step();
  auto handle_reply = [this, &call, name = method.name](const absl::StatusOr<Response>& response) {
    if (!response.ok()) {
      spdlog::info("volume {:016x}: {} failed: {}", id_.value(), name,
                   format_status(response.status()));
    }
    call.last_status = response.status();
    read_outcome(call);
  };
  context_.monitor.call_host(host, method, request, kCallTimeout, lifetime_.guard(handle_reply));
}

// Whatever the reply, the record decides what happened. The call stays pending until it is read, so
// a leader that is cut off from etcd stops acting on its stale cache.
void VolumeController::read_outcome(CallState& call) {
  context_.catalog.read_volume(
      id_, lifetime_.guard([this, &call](const absl::StatusOr<VersionedVolume>& volume) {
        if (volume.ok()) return finish_call(call, volume->revision != call.sent_revision);
        call.retry_timer.start(kReadRetryDelay, [this, &call] { read_outcome(call); });
      }));
}

void VolumeController::finish_call(CallState& call, bool has_record_changed) {
  call.is_pending = false;
  pacer_.finish_step(call.step);
  if (&call == &member_call_ && call.last_status.ok()) partial_removal_count_ = 0;
  if (has_record_changed) {
    call.failure_count = 0;
  } else {
    call.retry_timer.start(advance_backoff(call.failure_count, kMinRetryDelay, kMaxRetryDoublings),
                           [this] { request_run_(); });
  }
  request_run_();
}

}  // namespace remora::placement
