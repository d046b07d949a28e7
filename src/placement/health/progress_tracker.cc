#include "placement/health/progress_tracker.h"

#include "placement/health/volume_reasons.h"

namespace remora::placement {
namespace {

constexpr Duration kSampleInterval = 1s;
// A drain's sample takes about 10 us for each volume. These bound their share of the thread.
constexpr Duration kMinDrainSampleSpacing = 90ms;
constexpr Duration kDrainSampleSpacingPerVolume = 250us;

// Returns what must be copied before the volume's member on the draining `host` can be removed.
RemainingCopy measure_drain_copy(const VolumeLayout& layout, const HostView& host) {
  const MemberView* leaving = layout.find_member_on(host);
  if ((leaving != nullptr && !leaving->is_full()) ||
      std::ranges::count(layout.get_members(), &host, &MemberView::host) == 0) {
    return {};
  }
  int full_count = 0;
  ReplicaView target;
  for (const MemberView& member : layout.get_members()) {
    if (!member.is_live_copy() || member.host->is_draining) continue;
    full_count += member.is_full() ? 1 : 0;
    if (member.is_incoming() && member.live_bytes >= target.live_bytes) {
      target = member.host->get_replica(member.id);
    }
  }
  if (full_count >= kCopyCount) return {};
  return {layout.get_copy_bytes() - target.live_bytes, target.id, target.filled_bytes};
}

}  // namespace

ProgressTracker::ProgressTracker(Context context, const Reconciler& reconciler)
    : context_(context),
      reconciler_(reconciler),
      sample_timer_(context.loop),
      drain_timer_(context.loop) {
  sample_timer_.start(kSampleInterval, [this] { take_samples(); });
}

proto::DrainStatus ProgressTracker::describe_drain(const HostView& host) const {
  const ProgressMeter empty_meter;
  const auto found = drains_.find(host.name);
  const ProgressMeter& meter = found == drains_.end() ? empty_meter : found->second.meter;
  return make_drain_status(host, meter, measure_drain(host, meter.get_last_sample()));
}

proto::DrainStatus ProgressTracker::describe_sampled_drain(const HostView& host) const {
  const auto found = drains_.find(host.name);
  // A sample must not call a host drained that has received a guest since.
  return found == drains_.end() || found->second.sampled_status.is_complete()
             ? describe_drain(host)
             : found->second.sampled_status;
}

// The catalog can lag, so the host's own report counts too.
bool ProgressTracker::is_drained(const HostView& host) const {
  return context_.catalog.get_volumes_on(host.name).empty() && count_replicas(host) == 0 &&
         !context_.monitor.get_reported_state(host.name).has_owned_volume() &&
         context_.arrivals.list_volumes(host.name).empty();
}

bool ProgressTracker::is_copy_finished(VolumeId volume, const RemainingCopy& copy) const {
  const VersionedVolume* current = context_.catalog.find_volume(volume);
  if (current == nullptr) return false;
  if (copy.target == ReplicaId()) return reconciler_.get_wait_reason(volume).empty();
  const proto::Member* target = metadata::find_member(current->record, copy.target);
  return target != nullptr && target->role() == proto::ROLE_FULL;
}

proto::DrainStatus ProgressTracker::make_drain_status(const HostView& host,
                                                      const ProgressMeter& meter,
                                                      const RemainingCopies& remaining) const {
  proto::DrainStatus status;
  status.set_host(host.name);
  *status.mutable_progress() = meter.make_progress(remaining);
  status.set_is_complete(is_drained(host));
  for (const auto& [volume, record] : context_.catalog.get_volumes_on(host.name)) {
    const std::string reason = get_drain_wait_reason(*record, host);
    if (reason.empty() || reason == kAdmissionWaitReason) continue;
    status.set_stuck_volume_count(status.stuck_volume_count() + 1);
    add_volume_reason(*status.mutable_stuck_volumes(), record->name(), reason);
  }
  for (const auto& replica :
       context_.monitor.get_reported_state(host.name).get_retained_replicas()) {
    const VersionedVolume* volume = context_.catalog.find_volume(VolumeId(replica.volume_id()));
    if (volume == nullptr) continue;
    status.set_stuck_volume_count(status.stuck_volume_count() + 1);
    add_volume_reason(
        *status.mutable_stuck_volumes(), volume->record.name(),
        replica.truncated_epoch() != 0
            ? "its replica has writes that the volume lacks"
            : "its removed replica stays until the host reaches three complete copies");
  }
  const bool is_copying = std::ranges::any_of(
      remaining, [](const auto& entry) { return entry.second.target != ReplicaId(); });
  if (!is_copying && status.stuck_volume_count() == remaining.size()) {
    status.mutable_progress()->clear_bytes_per_second();
    status.mutable_progress()->clear_remaining_seconds();
  }
  return status;
}

std::string ProgressTracker::get_drain_wait_reason(const proto::VolumeRecord& record,
                                                   const HostView& host) const {
  const std::string reason = describe_guest_on_host(context_.catalog, record, host.name);
  return reason.empty() ? reconciler_.get_wait_reason(VolumeId(record.id())) : reason;
}

size_t ProgressTracker::count_replicas(const HostView& host) const {
  std::vector<uint64_t> replicas;
  // A failed store cannot delete its replicas.
  if (host.is_up && std::ranges::none_of(host.stores, &StoreView::is_failed)) {
    for (const ReplicaView& replica : host.replicas) replicas.push_back(replica.id.value());
  }
  for (const auto& [volume, record] : context_.catalog.get_volumes_on(host.name)) {
    for (const proto::Member& member : record->members()) {
      if (member.host() == host.name) replicas.push_back(member.replica_id());
    }
  }
  std::ranges::sort(replicas);
  return replicas.size() - std::ranges::unique(replicas).size();
}

void ProgressTracker::describe_copies(proto::ClusterStatus& status) const {
  const ByPurpose<CopySet> sets = measure_copies();
  for (size_t purpose = 0; purpose < sets.size(); ++purpose) {
    proto::ClusterStatus::Copies& copies = *status.add_copies();
    copies.set_purpose(static_cast<proto::CopyPurpose>(purpose));
    copies.set_running_count(sets[purpose].running_count);
    copies.set_waiting_count(sets[purpose].waiting_count);
    *copies.mutable_progress() = copy_meters_[purpose].make_progress(sets[purpose].remaining);
  }
}

void ProgressTracker::take_samples() {
  ByPurpose<CopySet> sets = measure_copies();
  for (size_t purpose = 0; purpose < sets.size(); ++purpose) {
    copy_meters_[purpose].add_sample(context_.loop.get_time(), std::move(sets[purpose].remaining),
                                     std::bind_front(&ProgressTracker::is_copy_finished, this));
  }
  std::erase_if(drains_, [this](const auto& entry) {
    return !context_.hosts.get_host(entry.first).is_draining;
  });
  sample_timer_.start(kSampleInterval, [this] { take_samples(); });
  if (!unsampled_hosts_.empty()) return;
  for (const auto& [name, host] : context_.hosts.get_hosts()) {
    if (host.is_draining) unsampled_hosts_.push_back(&host);
  }
  sample_next_drain();
}

void ProgressTracker::sample_next_drain() {
  if (unsampled_hosts_.empty()) return;
  const HostView& host = *unsampled_hosts_.back();
  unsampled_hosts_.pop_back();
  const Duration spacing =
      kDrainSampleSpacingPerVolume * std::ssize(context_.catalog.get_volumes_on(host.name));
  drain_timer_.start(std::max(spacing, kMinDrainSampleSpacing), [this] { sample_next_drain(); });
  if (!host.is_draining) return;
  Drain& drain = drains_[host.name];
  drain.meter.add_sample(context_.loop.get_time(), measure_drain(host, {}),
                         std::bind_front(&ProgressTracker::is_copy_finished, this));
  drain.sampled_status = make_drain_status(host, drain.meter, drain.meter.get_last_sample());
}

RemainingCopies ProgressTracker::measure_drain(const HostView& host,
                                               const RemainingCopies& known) const {
  RemainingCopies remaining;
  for (const auto& [volume, record] : context_.catalog.get_volumes_on(host.name)) {
    const auto found = known.find(volume);
    RemainingCopy& copy = remaining[volume];
    const auto is_copy_on_host = [&](const proto::Member& member) {
      return member.role() != proto::ROLE_SPARE && member.host() == host.name;
    };
    if (found != known.end()) {
      copy = found->second;
    } else if (std::ranges::any_of(record->members(), is_copy_on_host)) {
      copy = measure_drain_copy({*record, context_.hosts, /*report=*/nullptr}, host);
    }
  }
  return remaining;
}

ProgressTracker::ByPurpose<ProgressTracker::CopySet> ProgressTracker::measure_copies() const {
  ByPurpose<CopySet> sets;
  reconciler_.get_admission().visit_copies([&](VolumeId volume, const Copy& copy) {
    ++sets[copy.purpose].running_count;
    RemainingCopy& remaining = sets[copy.purpose].remaining[volume];
    remaining.bytes += copy.target->get_unfilled_bytes(copy.reservation);
    remaining.target = copy.reservation.replica;
    remaining.filled_bytes += copy.target->get_replica(remaining.target).filled_bytes;
  });
  for (const auto& [key, copy] : reconciler_.get_waiting_copies()) {
    ++sets[copy.purpose].waiting_count;
    sets[copy.purpose].remaining[key.volume].bytes += copy.reservation.total_bytes;
  }
  return sets;
}

}  // namespace remora::placement
