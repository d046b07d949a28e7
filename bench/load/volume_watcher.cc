#include "bench/load/volume_watcher.h"

#include <algorithm>

namespace remora::bench {

VolumeWatcher::VolumeWatcher(const Cluster& cluster, std::string volume_name)
    : cluster_(cluster),
      volume_name_(std::move(volume_name)),
      thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

std::optional<VolumeStatus> VolumeWatcher::get_latest_status() const {
  const std::lock_guard lock(mutex_);
  return latest_status_;
}

std::optional<Clock::time_point> VolumeWatcher::get_locality_time(const std::string& host) const {
  const std::lock_guard lock(mutex_);
  const auto found = locality_times_.find(host);
  if (found == locality_times_.end()) return std::nullopt;
  return found->second;
}

Json VolumeWatcher::summarize() const {
  const std::lock_guard lock(mutex_);
  return {{"min_durable_copies", min_durable_copies_ ? Json(*min_durable_copies_) : Json()},
          {"failed_poll_count", failed_poll_count_}};
}

void VolumeWatcher::set_poll_interval(Seconds interval) {
  const std::lock_guard lock(mutex_);
  poll_interval_ = interval;
  interval_condition_.notify_all();
}

void VolumeWatcher::wait_for_interval(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  const Seconds interval = poll_interval_;
  interval_condition_.wait_for(lock, stop_token, interval,
                               [&] { return poll_interval_ != interval; });
}

void VolumeWatcher::run(const std::stop_token& stop_token) {
  for (; !stop_token.stop_requested(); wait_for_interval(stop_token)) {
    const absl::StatusOr<VolumeStatus> status = cluster_.get_volume(volume_name_);
    const std::lock_guard lock(mutex_);
    if (!status.ok() || !status->min_durable_copies) {
      ++failed_poll_count_;
      continue;
    }
    latest_status_ = *status;
    if (status->locality >= 1) locality_times_.try_emplace(status->owner, Clock::now());
    const int copy_count = *status->min_durable_copies;
    min_durable_copies_ = std::min(min_durable_copies_.value_or(copy_count), copy_count);
  }
}

}  // namespace remora::bench
