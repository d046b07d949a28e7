#include "placement/commands/snapshot_queue.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"

namespace remora::placement {
namespace {

// `busy_volume` is null if only the rate has delayed the command.
absl::Status make_timeout_error(const std::string* busy_volume) {
  const std::string message =
      busy_volume != nullptr
          ? fmt::format("other commands are changing the snapshots of volume '{}'", *busy_volume)
          : fmt::format("snapshot commands exceed their limit of {} MiB/s of writes to etcd",
                        SnapshotQueue::kBytesPerSecond / kMiB);
  return set_outcome(absl::UnavailableError(message + "; repeat the command"),
                     ErrorOutcome::kNotApplied);
}

}  // namespace

void SnapshotQueue::enqueue_command(std::set<std::string> volumes, uint64_t size_bytes,
                                    Command command) {
  waiting_entries_.push_back(
      {std::move(volumes), size_bytes, loop_.get_time() + kWaitTimeout, std::move(command)});
  schedule_commands();
}

void SnapshotQueue::schedule_commands() {
  loop_.defer(lifetime_.guard([this] { start_commands(); }));
}

void SnapshotQueue::start_commands() {
  const Instant now = loop_.get_time();
  std::set<std::string_view> awaited_volumes;  // Of the earlier entries, which none overtakes.
  const auto is_busy = [&](const std::string& volume) {
    return busy_volumes_.contains(volume) || awaited_volumes.contains(volume);
  };
  for (auto entry = waiting_entries_.begin(); entry != waiting_entries_.end();) {
    const auto busy_volume = std::ranges::find_if(entry->volumes, is_busy);
    const bool has_busy_volume = busy_volume != entry->volumes.end();
    if (!has_busy_volume && drain_time_ <= now + kBurstDuration) {
      start_command(*entry, now);
    } else if (entry->expiry_time <= now) {
      entry->command(make_timeout_error(has_busy_volume ? &*busy_volume : nullptr));
    } else {
      awaited_volumes.insert(entry->volumes.begin(), entry->volumes.end());
      ++entry;
      continue;
    }
    entry = waiting_entries_.erase(entry);
  }
  if (waiting_entries_.empty()) return timer_.cancel();
  Instant next_time = waiting_entries_.front().expiry_time;
  if (drain_time_ > now + kBurstDuration)
    next_time = std::min(next_time, drain_time_ - kBurstDuration);
  timer_.start(next_time - now, [this] { start_commands(); });
}

void SnapshotQueue::start_command(Entry& entry, Instant now) {
  drain_time_ = std::max(drain_time_, now) +
                Duration(1s) * static_cast<int64_t>(entry.size_bytes) / int64_t{kBytesPerSecond};
  busy_volumes_.insert(entry.volumes.begin(), entry.volumes.end());
  entry.command(Callback<void()>([this, volumes = std::move(entry.volumes)] {
    for (const std::string& volume : volumes) busy_volumes_.erase(volume);
    schedule_commands();
  }));
}

}  // namespace remora::placement
