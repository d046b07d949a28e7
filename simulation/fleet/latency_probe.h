#pragma once

#include <map>
#include <mutex>
#include <string>
#include <thread>

#include "bench/load/histogram.h"
#include "simulation/fleet/testbed.h"

namespace remora::fleet {

// How the CLI reaches the placement service.
enum class Transport : uint8_t { kTls, kCommandSocket };

// Collects the latencies of commands. While it exists, it also times `volume show` as an RPC
// on an open connection, and whole runs of the CLI for `volume show` and `status`. Thread-safe.
class LatencyProbe {
 public:
  explicit LatencyProbe(Testbed& testbed);

  // Runs the CLI, and records its latency under `name` with the suffix "_tls" or "_socket".
  absl::Status measure_command(const std::string& name, Transport transport,
                               const std::vector<std::string>& arguments);
  // Prepares and commits a migration, and records them as "prepare_rpc" and "migrate_rpc".
  absl::Status measure_migration(cli::PlacementClient& client, const std::string& volume,
                                 const std::string& destination, Seconds memory_copy_time);
  // For each name: count, failure_count, p50_ms, p99_ms and max_ms.
  Json summarize();

 private:
  struct Samples {
    bench::Histogram latencies;
    int failure_count = 0;
  };

  absl::Status measure_call(const std::string& name, absl::FunctionRef<absl::Status()> call);
  void sample_rpcs(const std::stop_token& stop_token);
  void sample_commands(const std::stop_token& stop_token);
  std::string choose_volume(size_t sample_index) const;

  Testbed& testbed_;
  std::mutex mutex_;
  std::map<std::string, Samples> samples_;
  std::jthread rpc_thread_;
  std::jthread command_thread_;
};

// Reports the latencies, etcd's writes, the leader's share of a core and the copied bytes while
// `workload` runs.
absl::StatusOr<Json> observe_control_plane(Testbed& testbed,
                                           absl::FunctionRef<absl::Status(LatencyProbe&)> workload);

}  // namespace remora::fleet
