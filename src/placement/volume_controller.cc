#include "placement/volume_controller.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace remora::placement {
namespace {

constexpr Duration kCallTimeout = 10s;
constexpr Duration kMinRetryDelay = 25ms;
constexpr int kMaxRetryDoublings = 6;
constexpr Duration kMinReattachDelay = 2s;
constexpr int kMaxReattachDoublings = 8;

// Returns the delay after `attempt_count` attempts, and counts another.
Duration advance_backoff(int& attempt_count, Duration min_delay, int max_doublings) {
  const Duration delay = min_delay * (1 << attempt_count);
  attempt_count = std::min(attempt_count + 1, max_doublings);
  return delay;
}

int count_reachable_members(const proto::VolumeRecord& record, const HostTable& hosts) {
  return static_cast<int>(std::ranges::count_if(record.members(), [&](const proto::Member& member) {
    const HostView& host = hosts.get_host(member.host());
    return host.is_healthy() && !host.has_lost(member);
  }));
}

bool has_reachable_incoming_member(const proto::VolumeRecord& record, const HostTable& hosts) {
  return std::ranges::any_of(record.members(), [&](const proto::Member& member) {
    const HostView& host = hosts.get_host(member.host());
    return member.role() == proto::ROLE_INCOMING && host.is_healthy() && !host.has_lost(member);
  });
}

}  // namespace

VolumeController::VolumeController(Context context, VolumeId id, Duration replacement_delay,
                                   Callback<void()> request_run)
    : context_(context),
      id_(id),
      request_run_(std::move(request_run)),
      tracker_(replacement_delay),
      history_timer_(context.loop),
      member_call_(context.loop),
      attachment_call_(context.loop),
      exhaustion_timer_(context.loop) {}

VolumeController::~VolumeController() { set_copy_targets({}); }

Plan VolumeController::run(const VersionedVolume& volume, bool may_start_copy) {
  const proto::VolumeRecord& record = volume.record;
  const std::string& owner = record.attachment().host();
  const proto::OwnedVolumeReport* report = context_.monitor.find_owned_volume(owner, id_);
  const MemberHistory history = update_history(record, report);
  update_copy_targets(record, report, history);
  if (has_guest(record)) allow_internal_attachment();
  const bool may_change_attachment =
      !has_guest(record) && suspension_count_ == 0 && attachment_call_.is_ready(volume.revision);

  if (record.has_attachment() && !context_.hosts.get_host(owner).is_up) {
    wait_reason_ = fmt::format("the owner, host {}, is down", owner);
    if (may_change_attachment) attach_internally(volume);
    return {};
  }
  if (!member_call_.is_ready(volume.revision)) return {};

  Plan plan = plan_members(record, context_.hosts, report, history);
  wait_reason_ = plan.wait_reason;
  if (plan.starts_copy() && !may_start_copy) return plan;
  if (!record.has_attachment()) {
    if (may_change_attachment && needs_internal_attachment(record, plan)) attach_internally(volume);
  } else if (plan.has_step()) {
    change_members(volume, plan, history);
    update_copy_targets(record, report, history);
    return {};
  } else if (may_change_attachment && !plan.copy && is_settled(record, report)) {
    detach_internally(volume);
  }
  return plan;
}

MemberHistory VolumeController::update_history(const proto::VolumeRecord& record,
                                               const proto::OwnedVolumeReport* report) {
  const Instant now = context_.loop.get_time();
  MemberTracker::Result result = tracker_.update(record, report, now);
  history_timer_.cancel();
  if (result.next_change)
    history_timer_.start(*result.next_change - now, [this] { request_run_(); });
  return std::move(result.history);
}

// A copy counts toward the limits only while its owner and its target can make progress.
void VolumeController::update_copy_targets(const proto::VolumeRecord& record,
                                           const proto::OwnedVolumeReport* report,
                                           const MemberHistory& history) {
  const bool is_owner_up = context_.hosts.get_host(record.attachment().host()).is_up;
  std::vector<std::string> targets;
  for (const proto::Member& member : record.members()) {
    const auto* state = find_member_state(report, member);
    const bool is_progressing = state == nullptr || state->is_accepting_writes() ||
                                history.connecting_members.contains(ReplicaId(member.replica_id()));
    if (member.role() == proto::ROLE_INCOMING && is_owner_up && is_progressing &&
        member.host() != requested_copy_target_) {
      targets.push_back(member.host());
    }
  }
  if (!requested_copy_target_.empty()) targets.push_back(requested_copy_target_);
  set_copy_targets(std::move(targets));
}

void VolumeController::set_copy_targets(std::vector<std::string> targets) {
  for (const std::string& name : copy_targets_) {
    context_.hosts.update_host(name, [](HostView& host) { --host.copy_count; });
  }
  copy_targets_ = std::move(targets);
  for (const std::string& name : copy_targets_) {
    context_.hosts.update_host(name, [](HostView& host) { ++host.copy_count; });
  }
}

void VolumeController::change_members(const VersionedVolume& volume, const Plan& plan,
                                      const MemberHistory& history) {
  const proto::VolumeRecord& record = volume.record;
  proto::ChangeMembersRequest request;
  request.set_volume_id(id_.value());
  request.set_record_revision(volume.revision);
  for (const auto& [host, role] : plan.additions) {
    spdlog::info("volume {}: adding a member with {} on {}", record.name(), proto::Role_Name(role),
                 host->name);
    *request.add_additions() = make_member(*host, role, ReplicaId(context_.draw_id()));
  }
  if (plan.starts_copy()) requested_copy_target_ = plan.additions.front().host->name;
  if (plan.removal) {
    const std::string& host = metadata::find_member(record, *plan.removal)->host();
    spdlog::info("volume {}: removing the member on {}", record.name(), host);
    request.set_removed_replica_id(plan.removal->value());
    if (history.unwritable_members.contains(*plan.removal) &&
        !context_.hosts.get_host(host).has_space()) {
      tracker_.exclude_host(host, context_.loop.get_time());
    }
  }
  call_host(member_call_, volume.revision, record.attachment().host(), rpc::kChangeMembers,
            request);
}

bool VolumeController::needs_internal_attachment(const proto::VolumeRecord& record,
                                                 const Plan& plan) {
  if (!plan.additions.empty()) return true;
  const bool has_work = plan.removal || record.needs_repair() ||
                        has_reachable_incoming_member(record, context_.hosts) ||
                        std::ranges::any_of(record.members(), [this](const proto::Member& member) {
                          return context_.monitor.is_unsettled(member.host(), id_);
                        });
  if (!has_work && !is_exhausted_) fruitless_attachment_count_ = 0;
  // A takeover cannot finish on fewer than three hosts.
  return has_work && !is_exhausted_ &&
         count_reachable_members(record, context_.hosts) >= kCopyCount;
}

// The report must describe this record: it may predate the last change.
bool VolumeController::is_settled(const proto::VolumeRecord& record,
                                  const proto::OwnedVolumeReport* report) const {
  return report != nullptr && report->is_settled() && report->epoch() == record.epoch() &&
         std::ranges::all_of(record.members(), [&](const proto::Member& member) {
           const auto* state = find_member_state(report, member);
           const bool awaits_promotion = member.role() == proto::ROLE_INCOMING &&
                                         context_.hosts.get_host(member.host()).is_healthy();
           return state != nullptr && !awaits_promotion;
         });
}

// Never forced, so that a stale view cannot fence a guest.
void VolumeController::attach_internally(const VersionedVolume& volume) {
  const HostView* host = choose_internal_owner(volume.record, context_.hosts);
  if (host == nullptr) {
    wait_reason_ = "no member's host is up with a healthy store";
    return;
  }
  spdlog::info("volume {}: attaching internally on {}", volume.record.name(), host->name);
  proto::HostAttachRequest request;
  request.set_volume_id(id_.value());
  request.set_is_internal(true);
  call_host(attachment_call_, volume.revision, host->name, rpc::kHostAttach, request);
}

void VolumeController::detach_internally(const VersionedVolume& volume) {
  const proto::Attachment& attachment = volume.record.attachment();
  spdlog::info("volume {}: ending the internal attachment on {}", volume.record.name(),
               attachment.host());
  delay_next_attachment(volume.record);
  proto::HostDetachRequest request;
  request.set_volume_id(id_.value());
  request.set_attachment_id(attachment.id());
  call_host(attachment_call_, volume.revision, attachment.host(), rpc::kHostDetach, request);
}

// If a member is unreachable, only a change of a host justifies another attachment. If all are
// reachable from here and work remains, the cause is invisible, such as a partition between hosts.
void VolumeController::delay_next_attachment(const proto::VolumeRecord& record) {
  is_exhausted_ = true;
  exhaustion_timer_.cancel();
  if (count_reachable_members(record, context_.hosts) < record.members_size()) return;
  exhaustion_timer_.start(
      advance_backoff(fruitless_attachment_count_, kMinReattachDelay, kMaxReattachDoublings),
      [this] {
        allow_internal_attachment();
        request_run_();
      });
}

// Whatever the reply, the record decides what happened.
template <class Request, class Response>
void VolumeController::call_host(CallState& call, Revision revision, const std::string& host,
                                 const rpc::Method<Request, Response>& method,
                                 const Request& request) {
  call.is_pending = true;
  call.sent_revision = revision;
  auto read_record = [this, &call, name = method.name](const absl::StatusOr<Response>& response) {
    if (!response.ok()) {
      spdlog::info("volume {:016x}: {} failed: {}", id_.value(), name,
                   response.status().ToString());
    }
    context_.catalog.read_volume(
        id_, lifetime_.guard([this, &call](const absl::StatusOr<VersionedVolume>& volume) {
          finish_call(call, volume.ok() && volume->revision != call.sent_revision);
        }));
  };
  context_.monitor.call_host(host, method, request, kCallTimeout, lifetime_.guard(read_record));
}

void VolumeController::finish_call(CallState& call, bool has_record_changed) {
  call.is_pending = false;
  if (&call == &member_call_) requested_copy_target_.clear();
  if (has_record_changed) {
    call.failure_count = 0;
  } else {
    call.retry_timer.start(advance_backoff(call.failure_count, kMinRetryDelay, kMaxRetryDoublings),
                           [this] { request_run_(); });
  }
  request_run_();
}

}  // namespace remora::placement
