// The resources of one run: its threads, its VMs and their volumes, and its report.
// Thread ownership: the scenario's thread.
#pragma once

#include <absl/functional/function_ref.h>

#include <list>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "bench/cluster.h"
#include "bench/io_thread.h"
#include "bench/monitor.h"
#include "bench/virtual_machine.h"
#include "bench/volume_watcher.h"

namespace remora::bench {

struct SessionOptions {
  std::string cli_path;
  std::string cluster_directory;
  Seconds timeout{60};
  Seconds copy_timeout{600};
  bool is_polling = true;
  bool is_quiet = false;
  bool is_aging = false;
};

// A VM on a volume that the session created.
struct Instance {
  std::string volume_name;
  std::string host;
  WorkloadOptions workload;
  VirtualMachine* machine = nullptr;
};

class Session {
 public:
  explicit Session(const SessionOptions& options);

  const Cluster& get_cluster() const { return cluster_; }
  Monitor& get_monitor() { return monitor_; }
  Seconds get_timeout() const { return options_.timeout; }
  Seconds get_copy_timeout() const { return options_.copy_timeout; }
  // The report's `result`, which the scenario fills.
  Json& get_result() { return result_; }

  absl::StatusOr<Connection> connect(const std::string& uri) const;
  // Models and machines live until release_resources(). Machines with the same `thread_index`
  // share an I/O thread.
  VolumeModel& add_model(const VolumeSnapshot& snapshot) { return models_.emplace_back(snapshot); }
  VirtualMachine& add_machine(const std::string& group, Connection connection, VolumeModel& model,
                              size_t thread_index = 0);
  // Creates, attaches and prefills a volume. release_resources() deletes it.
  absl::StatusOr<Instance> create_instance(const std::string& group, const std::string& host,
                                           uint64_t size_bytes, const WorkloadOptions& workload,
                                           size_t thread_index = 0);
  // Writes all of `range`. With `is_aging`, then writes as much again at random offsets.
  absl::Status prefill(VirtualMachine& machine, ByteRange range) const;
  // The watcher lives until release_resources().
  const VolumeWatcher& watch_volume(const std::string& volume_name);
  // release_resources() runs `arguments`, after the commands that were added later.
  void add_cleanup_command(std::vector<std::string> arguments);

  // These return early with a guest's failure, or with kCancelled on an interrupt. Those that
  // start no phase are thread-safe while no machine is added.
  absl::Status check_health();
  absl::Status sleep_for(Seconds duration);
  absl::Status run_phase(const std::string& name, Seconds duration);
  absl::Status warm_up(Seconds duration);
  // Evaluates `condition` every kStatusPollInterval, for at most the copy timeout. An error from it
  // counts as false, and is reported on a timeout.
  absl::Status wait_until(const std::string& description,
                          absl::FunctionRef<absl::StatusOr<bool>()> condition);

  // Stops all workloads and ends the phase. Returns a guest's failure.
  absl::Status stop_workloads();
  absl::Status read_back(VirtualMachine& machine, ByteRange range);

  // Stops and destroys the machines and runs the cleanup commands. Returns the first failure.
  absl::Status release_resources();
  // Call after release_resources().
  Json make_report(const std::string& scenario, const absl::Status& status) const;

 private:
  absl::Status get_guest_status();

  const SessionOptions options_;
  const Cluster cluster_;
  const std::string volume_name_prefix_;
  int volume_count_ = 0;
  std::vector<std::vector<std::string>> cleanup_commands_;

  std::map<size_t, IoThread> io_threads_;
  std::list<VolumeModel> models_;
  std::list<VirtualMachine> machines_;
  std::optional<VolumeWatcher> watcher_;
  Monitor monitor_;

  Json result_ = Json::object();
  GuestCounters totals_;
  uint64_t read_back_bytes_ = 0;
};

}  // namespace remora::bench
