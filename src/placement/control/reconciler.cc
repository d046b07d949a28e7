#include "placement/control/reconciler.h"

#include <algorithm>
#include <iterator>

#include "metadata/clones.h"

namespace remora::placement {
namespace {

// Bounds the time for which a command, such as a migration, waits for the event loop.
constexpr int kMaxVolumesPerBatch = 16;
constexpr size_t kMaxAddedVolumesPerBatch = 512;
constexpr int kMaxAdmissionChecksPerBatch = 512;
constexpr Duration kPostponedBatchDelay = 100ms;
// After each batch of checks, which also scans every host. Bounds their share of the thread.
constexpr Duration kAdmissionPause = 25ms;

Reconciler::QueueKey make_queue_key(VolumeId volume, const Copy& copy) {
  const bool is_drain = copy.purpose == proto::COPY_PURPOSE_DRAIN;
  return {copy.purpose, is_drain ? -static_cast<int64_t>(copy.reservation.total_bytes) : 0, volume};
}

}  // namespace

Reconciler::Entry::Entry(Reconciler& reconciler, VolumeId volume)
    : controller(reconciler.context_, reconciler.admission_, reconciler.pacer_, volume,
                 reconciler.replacement_delay_,
                 [&reconciler, volume] { reconciler.request_run(volume); }) {}

Reconciler::Reconciler(Context context, Duration replacement_delay, Duration step_interval)
    : context_(context),
      replacement_delay_(replacement_delay),
      admission_(context.hosts),
      pacer_(context.loop, step_interval, [this] { schedule_batch(); }),
      batch_timer_(context.loop),
      admission_timer_(context.loop) {
  for (const ConditionType* type : kConditionTypes) volumes_by_condition_[type] = {};
}

void Reconciler::start() {
  is_started_ = true;
  schedule_batch();
}

void Reconciler::call_when_planned(Callback<void()> done) {
  if (is_planned_) return done();
  planning_waiters_.push_back(std::move(done));
}

void Reconciler::call_when_current(Callback<void()> done) {
  if (!runnable_volumes_.empty() || !changed_hosts_.empty()) {
    return planning_waiters_.push_back(std::move(done));
  }
  if (!round_volumes_.empty()) return round_waiters_.push_back(std::move(done));
  call_when_planned(std::move(done));
}

void Reconciler::handle_record_change(VolumeId volume) {
  if (const VersionedVolume* current = context_.catalog.find_volume(volume)) {
    context_.monitor.request_report(metadata::get_owner(current->record).host());
  }
  request_run(volume);
}

void Reconciler::handle_volume_report(VolumeId volume, bool is_newly_suspect) {
  if (is_newly_suspect) get_entry(volume).controller.allow_internal_attachment();
  request_run(volume);
}

void Reconciler::handle_host_change(const HostView& host) {
  changed_hosts_.insert(host.name);
  const size_t domain_count = context_.hosts.count_domains();
  if (std::exchange(domain_count_, domain_count) < domain_count) {
    runnable_volumes_.merge(std::exchange(volumes_needing_domain_, {}));
  }
  if (host.is_healthy()) {
    runnable_volumes_.merge(std::exchange(volumes_needing_host_, {}));
    needs_admission_ = true;
  }
  schedule_batch();
}

bool Reconciler::start_move(VolumeId volume, const BalanceMove& move) {
  VolumeController& controller = get_entry(volume).controller;
  if (controller.is_moving()) return false;
  controller.propose_move(move);
  run_volume(volume, true);
  return controller.is_moving();
}

std::string Reconciler::get_wait_reason(VolumeId volume) const {
  const auto found = entries_.find(volume.value());
  return found == entries_.end() ? "" : found->second.controller.get_wait_reason();
}

const VolumeCondition* Reconciler::find_condition(VolumeId volume) const {
  const auto found = entries_.find(volume.value());
  return found != entries_.end() && found->second.has_run
             ? &found->second.controller.get_condition()
             : nullptr;
}

Reconciler::Entry& Reconciler::get_entry(VolumeId volume) {
  return entries_.try_emplace(volume.value(), *this, volume).first->second;
}

void Reconciler::request_run(VolumeId volume) {
  if (!round_volumes_.contains(volume)) runnable_volumes_.insert(volume);
  schedule_batch();
}

void Reconciler::schedule_batch() {
  if (!is_started_ || batch_timer_.is_running()) return;
  batch_timer_.start(Duration::zero(), [this] { run_batch(); });
}

void Reconciler::run_batch() {
  if (round_volumes_.empty() && !start_round()) return schedule_batch();
  if (context_.monitor.is_reachability_changing()) return postpone_batch();
  if (!postponed_volumes_.empty()) round_volumes_.merge(std::exchange(postponed_volumes_, {}));
  for (int run_count = 0; run_count < kMaxVolumesPerBatch; ++run_count) {
    const std::optional<VolumeId> volume = take_runnable_volume();
    if (!volume) break;
    run_volume(*volume, false);
    if (run_count == kMaxVolumesPerBatch - 1) schedule_batch();
  }
  if (!round_volumes_.empty()) return;
  is_planned_ = true;
  finish_round();
  // Only now has each volume that one event affects joined the queue, so the most urgent is first.
  admit_copies();
}

bool Reconciler::start_round() {
  for (size_t added_count = 0; !changed_hosts_.empty();) {
    if (added_count >= kMaxAddedVolumesPerBatch) return false;
    const auto host = changed_hosts_.extract(changed_hosts_.begin());
    for (const auto& [volume, record] : context_.catalog.get_volumes_on(host.value())) {
      get_entry(volume).controller.allow_internal_attachment();
      runnable_volumes_.insert(volume);
      ++added_count;
    }
  }
  round_volumes_.swap(runnable_volumes_);
  std::ranges::move(std::exchange(planning_waiters_, {}), std::back_inserter(round_waiters_));
  return true;
}

void Reconciler::finish_round() {
  if (!runnable_volumes_.empty() || !changed_hosts_.empty() || !planning_waiters_.empty())
    schedule_batch();
  if (!is_planned_) return;
  for (Callback<void()>& waiter : std::exchange(round_waiters_, {})) waiter();
}

// Takes no step, but keeps the volumes' conditions current.
void Reconciler::postpone_batch() {
  for (int count = 0; !round_volumes_.empty(); ++count) {
    if (count == kMaxVolumesPerBatch) return schedule_batch();
    const VolumeId volume = round_volumes_.extract(round_volumes_.begin()).value();
    const VersionedVolume* current = context_.catalog.find_volume(volume);
    if (current == nullptr) {
      run_volume(volume, false);
      continue;
    }
    Entry& entry = get_entry(volume);
    remove_condition(volume, entry);
    entry.controller.update_condition(current->record);
    add_condition(volume, entry);
    request_related_runs(current->record, entry);
    postponed_volumes_.insert(volume);
  }
  finish_round();
  if (!batch_timer_.is_running()) batch_timer_.start(kPostponedBatchDelay, [this] { run_batch(); });
}

void Reconciler::add_condition(VolumeId volume, Entry& entry) {
  const VolumeCondition& condition = entry.controller.get_condition();
  entry.has_run = true;
  if (condition.type != nullptr) volumes_by_condition_[condition.type].insert(volume);
  attached_volume_count_ += condition.has_guest ? 1 : 0;
}

void Reconciler::remove_condition(VolumeId volume, const Entry& entry) {
  const VolumeCondition& condition = entry.controller.get_condition();
  if (condition.type != nullptr) volumes_by_condition_[condition.type].erase(volume);
  attached_volume_count_ -= condition.has_guest ? 1 : 0;
}

// An ancestor's zones depend on its clones, and their conditions on its copies.
void Reconciler::request_related_runs(const proto::VolumeRecord& record, Entry& entry) {
  if (context_.hosts.has_zones() && metadata::find_required_parent(record) != nullptr) {
    for (const proto::Ancestor& ancestor : record.lineage().ancestors())
      request_run(VolumeId(ancestor.volume_id()));
  }
  const CloneSet* clones = context_.catalog.find_clones(VolumeId(record.id()));
  if (clones == nullptr) return entry.inherited_health.reset();
  const LayerHealth health = assess_layer(context_, context_.make_layout(record));
  if (std::exchange(entry.inherited_health, health) == health) return;
  for (const VolumeId clone : clones->ids) request_run(clone);
}

// The volumes that wait for the pacer come first, so that no other takes their slot.
std::optional<VolumeId> Reconciler::take_runnable_volume() {
  if (const std::optional<VolumeId> volume = pacer_.take_next_volume()) return volume;
  if (round_volumes_.empty()) return std::nullopt;
  return round_volumes_.extract(round_volumes_.begin()).value();
}

void Reconciler::run_volume(VolumeId volume, bool may_start_copy) {
  Entry& entry = get_entry(volume);
  if (const auto key = std::exchange(entry.queue_key, std::nullopt)) copy_queue_.erase(*key);
  volumes_needing_host_.erase(volume);
  volumes_needing_domain_.erase(volume);
  space_requests_.erase(volume);
  remove_condition(volume, entry);
  const uint64_t previous_release_count = admission_.get_release_count();

  if (const VersionedVolume* current = context_.catalog.find_volume(volume)) {
    entry.controller.set_suspended(suspended_volumes_.contains(volume));
    const Plan plan = entry.controller.run(*current, may_start_copy);
    if (plan.copy)
      copy_queue_.emplace(entry.queue_key.emplace(make_queue_key(volume, *plan.copy)), *plan.copy);
    if (plan.needs_domain) volumes_needing_domain_.insert(volume);
    if (plan.needs_host) volumes_needing_host_.insert(volume);
    if (plan.space_request) space_requests_.emplace(volume, *plan.space_request);
    add_condition(volume, entry);
    request_related_runs(current->record, entry);
    needs_admission_ |= plan.is_copy_admitted && !may_start_copy;
  } else {
    entries_.erase(volume.value());
  }
  needs_admission_ |= admission_.get_release_count() != previous_release_count;
}

// Continues a pass over the queue, from the most urgent purpose. Only the volumes whose sources
// have room, and for which a target may have, are planned again.
void Reconciler::admit_copies() {
  if (admission_timer_.is_running() || copy_queue_.empty()) return;
  if (!admission_cursor_ && !std::exchange(needs_admission_, false)) return;
  auto next = admission_cursor_ ? copy_queue_.upper_bound(*admission_cursor_) : copy_queue_.begin();
  int run_count = 0;
  std::map<std::tuple<proto::CopyPurpose, uint64_t, TargetClass>, TargetSpace> target_spaces;
  const auto is_deferred = [&](const Copy& copy) {
    if (copy.target != nullptr) return false;
    const auto [space, is_new] =
        target_spaces.try_emplace({copy.purpose, copy.max_store_percent, copy.target_class});
    if (is_new) space->second = admission_.measure_target_space(copy);
    return space->second.defers_copy(copy.reservation.total_bytes);
  };
  for (int check_count = 0; check_count < kMaxAdmissionChecksPerBatch &&
                            run_count < kMaxVolumesPerBatch && next != copy_queue_.end();
       ++check_count) {
    admission_cursor_ = next->first;
    if (!is_deferred(next->second) && admission_.admits_copy(next->second)) {
      run_volume(admission_cursor_->volume, true);
      next = copy_queue_.upper_bound(*admission_cursor_);
      ++run_count;
    } else {
      ++next;
    }
  }
  if (next == copy_queue_.end()) admission_cursor_.reset();
  admission_timer_.start(kAdmissionPause, [this] { schedule_batch(); });
}

}  // namespace remora::placement
