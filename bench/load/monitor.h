// Collects the guests' statistics once a second on its own thread, into a timeline and into
// per-phase totals, and prints progress. Thread-safe.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "bench/load/json.h"
#include "bench/load/statistics.h"
#include "bench/load/virtual_machine.h"
#include "bench/load/volume_watcher.h"

namespace remora::bench {

class Monitor {
 public:
  explicit Monitor(bool is_quiet);

  // The statistics of machines with the same `group` are merged.
  void add_machine(const std::string& group, VirtualMachine& machine);
  void remove_machine(VirtualMachine& machine);
  // Adds the watched volume's state to the timeline. May be null.
  void set_watcher(const VolumeWatcher* watcher);

  // Each of these ends the current phase. An unmeasured phase appears only in the timeline.
  void start_measured_phase(const std::string& name) { change_phase(name, true); }
  void start_unmeasured_phase(const std::string& name) { change_phase(name, false); }
  void end_phase() { change_phase("", false); }

  // The report's `phases` (those that have ended) and `timeline`.
  Json get_phases() const;
  Json get_timeline() const;

 private:
  struct Source {
    std::string group;
    VirtualMachine* machine;
  };

  void change_phase(const std::string& name, bool is_measured);
  void run(const std::stop_token& stop_token);
  void end_interval();

  const bool is_quiet_;
  const Clock::time_point start_time_ = Clock::now();

  mutable std::mutex mutex_;
  std::vector<Source> sources_;
  const VolumeWatcher* watcher_ = nullptr;
  std::string phase_name_;  // Empty between phases.
  bool is_phase_measured_ = false;
  Clock::time_point phase_start_time_ = start_time_;
  Clock::time_point interval_start_time_ = start_time_;
  std::map<std::string, PhaseStatistics> phase_statistics_;
  Json phases_ = Json::object();
  Json timeline_ = Json::array();

  std::condition_variable_any stop_condition_;
  std::jthread thread_;
};

}  // namespace remora::bench
