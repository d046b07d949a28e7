#include "placement/reconciler.h"

namespace remora::placement {
namespace {

// Bounds the time for which a command, such as a migration, waits for the event loop.
constexpr int kMaxVolumesPerBatch = 64;

}  // namespace

Reconciler::Entry::Entry(Reconciler& reconciler, VolumeId volume)
    : controller(reconciler.context_, volume, reconciler.replacement_delay_,
                 [&reconciler, volume] { reconciler.request_run(volume); }) {}

Reconciler::Reconciler(Context context, Duration replacement_delay)
    : context_(context), replacement_delay_(replacement_delay), batch_timer_(context.loop) {}

void Reconciler::start() {
  is_started_ = true;
  schedule_batch();
}

void Reconciler::handle_record_change(VolumeId volume) {
  if (const VersionedVolume* current = context_.catalog.find_volume(volume)) {
    context_.monitor.request_report(current->record.attachment().host());
  }
  request_run(volume);
}

void Reconciler::handle_volume_report(VolumeId volume, bool is_newly_unsettled) {
  if (is_newly_unsettled) get_entry(volume).controller.allow_internal_attachment();
  request_run(volume);
}

void Reconciler::handle_host_change(const HostView& host) {
  for (const auto& [volume, record] : context_.catalog.get_volumes_on(host.name)) {
    get_entry(volume).controller.allow_internal_attachment();
    runnable_volumes_.insert(volume);
  }
  if (host.is_in_service()) {
    runnable_volumes_.merge(volumes_needing_host_);
    needs_admission_ = true;
  }
  schedule_batch();
}

std::string Reconciler::get_wait_reason(VolumeId volume) const {
  return entries_.contains(volume) ? entries_.at(volume).controller.get_wait_reason() : "";
}

Reconciler::Entry& Reconciler::get_entry(VolumeId volume) {
  return entries_.try_emplace(volume, *this, volume).first->second;
}

void Reconciler::request_run(VolumeId volume) {
  runnable_volumes_.insert(volume);
  schedule_batch();
}

void Reconciler::schedule_batch() {
  if (!is_started_ || batch_timer_.is_running()) return;
  batch_timer_.start(Duration::zero(), [this] { run_batch(); });
}

// Copies start only after every runnable volume has joined the queue, so that the most urgent of
// the volumes that one event affects starts first.
void Reconciler::run_batch() {
  for (int count = 0; count < kMaxVolumesPerBatch && !runnable_volumes_.empty(); ++count) {
    run_volume(runnable_volumes_.extract(runnable_volumes_.begin()).value(), false);
  }
  if (!runnable_volumes_.empty()) return schedule_batch();
  if (std::exchange(needs_admission_, false)) admit_copies();
}

void Reconciler::run_volume(VolumeId volume, bool may_start_copy) {
  Entry& entry = get_entry(volume);
  if (entry.queued_rank) copy_queue_.erase({*entry.queued_rank, volume});
  volumes_needing_host_.erase(volume);
  const int previous_copy_count = context_.hosts.get_total_copy_count();

  if (const VersionedVolume* current = context_.catalog.find_volume(volume)) {
    const Plan plan = entry.controller.run(*current, may_start_copy);
    entry.queued_rank = plan.copy;
    if (plan.copy) copy_queue_.emplace(*plan.copy, volume);
    if (plan.needs_host) volumes_needing_host_.insert(volume);
    needs_admission_ |= plan.starts_copy() && !may_start_copy;
  } else {
    entries_.erase(volume);
  }
  needs_admission_ |= context_.hosts.get_total_copy_count() < previous_copy_count;
}

void Reconciler::admit_copies() {
  auto next = copy_queue_.begin();
  while (next != copy_queue_.end() &&
         context_.hosts.get_total_copy_count() < get_copy_limits(next->first.purpose).total) {
    const auto current = *next;
    run_volume(current.second, true);
    next = copy_queue_.upper_bound(current);
  }
}

}  // namespace remora::placement
