// Polls `volume show` on its own thread, so that the samples continue during other commands.
// Thread-safe.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "bench/load/cluster.h"
#include "bench/load/json.h"

namespace remora::bench {

inline constexpr std::chrono::milliseconds kStatusPollInterval{100};

class VolumeWatcher {
 public:
  VolumeWatcher(const Cluster& cluster, std::string volume_name);

  void set_poll_interval(Seconds interval);

  std::optional<VolumeStatus> get_latest_status() const;
  // When a sample first showed `host` as the owner with locality 1.
  std::optional<Clock::time_point> get_locality_time(const std::string& host) const;
  // `min_durable_copies` (null without a sample) and `failed_poll_count`.
  Json summarize() const;

 private:
  void run(const std::stop_token& stop_token);
  void wait_for_interval(const std::stop_token& stop_token);

  const Cluster& cluster_;
  const std::string volume_name_;

  mutable std::mutex mutex_;
  Seconds poll_interval_ = kStatusPollInterval;
  std::optional<VolumeStatus> latest_status_;
  std::map<std::string, Clock::time_point> locality_times_;
  std::optional<int> min_durable_copies_;
  int failed_poll_count_ = 0;

  std::condition_variable_any interval_condition_;
  std::jthread thread_;
};

}  // namespace remora::bench
