#include "bench/load/monitor.h"

#include <iostream>

#include "bench/load/text_report.h"

namespace remora::bench {
namespace {

constexpr std::chrono::seconds kIntervalDuration{1};
// The remainder of a phase that is shorter than this gets no progress line.
constexpr std::chrono::milliseconds kMinPrintedDuration{200};

}  // namespace

Monitor::Monitor(bool is_quiet)
    : is_quiet_(is_quiet),
      thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

void Monitor::add_machine(const std::string& group, VirtualMachine& machine) {
  const std::lock_guard lock(mutex_);
  sources_.push_back({group, &machine});
}

void Monitor::remove_machine(VirtualMachine& machine) {
  const std::lock_guard lock(mutex_);
  std::erase_if(sources_, [&](const Source& source) { return source.machine == &machine; });
}

void Monitor::set_watcher(const VolumeWatcher* watcher) {
  const std::lock_guard lock(mutex_);
  watcher_ = watcher;
}

Json Monitor::get_phases() const {
  const std::lock_guard lock(mutex_);
  return phases_;
}

Json Monitor::get_timeline() const {
  const std::lock_guard lock(mutex_);
  return timeline_;
}

void Monitor::change_phase(const std::string& name, bool is_measured) {
  const std::lock_guard lock(mutex_);
  if (!is_measured && name == phase_name_) return;
  end_interval();
  if (is_phase_measured_) {
    Json& phase = phases_[phase_name_];
    phase["duration_s"] = to_seconds(interval_start_time_ - phase_start_time_);
    for (const auto& [group, statistics] : phase_statistics_) {
      phase["guests"][group] = statistics.summarize();
    }
  }
  phase_statistics_.clear();
  phase_name_ = name;
  is_phase_measured_ = is_measured;
  phase_start_time_ = interval_start_time_;
}

void Monitor::run(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    const Clock::time_point deadline = interval_start_time_ + kIntervalDuration;
    if (Clock::now() >= deadline) {
      end_interval();
    } else {
      stop_condition_.wait_until(lock, stop_token, deadline, [] { return false; });
    }
  }
}

void Monitor::end_interval() {
  const Clock::time_point now = Clock::now();
  const Seconds duration = now - std::exchange(interval_start_time_, now);
  std::map<std::string, Statistics> intervals;
  for (const Source& source : sources_) {
    intervals[source.group].merge(*source.machine->take_statistics());
  }
  if (phase_name_.empty()) return;

  Json entry = {{"time_s", to_seconds(now - start_time_)},
                {"duration_s", to_seconds(duration)},
                {"phase", phase_name_},
                {"guests", Json::object()}};
  for (const auto& [group, statistics] : intervals) {
    entry["guests"][group] = statistics.summarize(duration);
    phase_statistics_[group].add_interval(statistics, duration);
  }
  if (const auto status = watcher_ != nullptr ? watcher_->get_latest_status() : std::nullopt) {
    entry["owner"] = status->owner;
    entry["locality"] = status->locality;
    entry["min_durable_copies"] =
        status->min_durable_copies ? Json(*status->min_durable_copies) : Json();
  }
  if (!is_quiet_ && duration >= kMinPrintedDuration) std::cerr << format_progress(entry);
  timeline_.push_back(std::move(entry));
}

}  // namespace remora::bench
