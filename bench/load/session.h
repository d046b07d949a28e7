// The resources of one run: its threads, its VMs and their volumes, and its report.
// Thread ownership: the scenario's thread.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <list>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "bench/load/cluster.h"
#include "bench/load/io_thread.h"
#include "bench/load/monitor.h"
#include "bench/load/virtual_machine.h"
#include "bench/load/volume_watcher.h"

namespace remora::bench {

struct SessionOptions {
  std::string cli_path;
  std::string cluster_directory;
  Frontend frontend = Frontend::kNbd;
  Seconds timeout{60};
  Seconds copy_timeout{600};
  bool is_polling = true;
  bool is_quiet = false;
  bool is_aging = false;
};

// I/O threads from this index never busy-poll.
inline constexpr size_t kFirstSleepingThreadIndex = 1'000'000;

struct MachineOptions {
  size_t thread_index = 0;  // Machines with the same index share an I/O thread.
  uint64_t request_memory_bytes = kDefaultRequestMemoryBytes;
};

struct InstancePlan {
  std::string group;  // Empty omits the VM from the report.
  uint64_t size_bytes = 0;
  WorkloadOptions workload;
  MachineOptions machine;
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
  // Models and machines live until release_resources().
  VolumeModel& add_model(const VolumeSnapshot& snapshot) { return models_.emplace_back(snapshot); }
  VirtualMachine& add_machine(const std::string& group, Connection connection, VolumeModel& model,
                              const MachineOptions& options = {});
  // Creates and attaches an empty volume. release_resources() deletes it.
  absl::StatusOr<Instance> attach_instance(const std::string& host, const InstancePlan& plan);
  // The same, and then prefills the volume and waits for its copies.
  absl::StatusOr<Instance> create_instance(const std::string& group, const std::string& host,
                                           uint64_t size_bytes, const WorkloadOptions& workload,
                                           size_t thread_index = 0);
  // Writes all that `workload` covers. With `is_aging`, then writes as much as its range again at
  // random offsets. Thread-safe.
  absl::Status prefill(VirtualMachine& machine, const WorkloadOptions& workload) const;
  // Call between the prefill and the workloads. See IoThread::prefault_heap.
  void prefault_heaps();
  // The watcher lives until release_resources().
  VolumeWatcher& watch_volume(const std::string& volume_name);
  // release_resources() runs `arguments`, after the commands that were added later.
  void add_cleanup_command(std::vector<std::string> arguments);
  void clear_cleanup_commands() { cleanup_commands_.clear(); }

  // These return early with a guest's failure, or with kCancelled on an interrupt. Those that
  // start no phase are thread-safe while no machine is added.
  absl::Status check_health();
  absl::Status sleep_for(Seconds duration);
  // Prints the line `prompt`, and returns the next line of stdin, or kCancelled at its end.
  absl::StatusOr<std::string> read_command(const std::string& prompt);
  absl::Status run_phase(const std::string& name, Seconds duration);
  absl::Status warm_up(Seconds duration);
  // Evaluates `condition` every kStatusPollInterval, until the copy timeout after `start_time`. An
  // error from it counts as false, and is reported on a timeout.
  absl::Status wait_until(const std::string& description,
                          absl::FunctionRef<absl::StatusOr<bool>()> condition,
                          Clock::time_point start_time = Clock::now());
  absl::Status wait_for_copies(const std::string& volume_name);

  // Stops all workloads and ends the phase. Returns a guest's failure.
  absl::Status stop_workloads();
  // Reads all that `workload` covers. Thread-safe.
  absl::Status read_back(VirtualMachine& machine, const WorkloadOptions& workload);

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
  std::atomic<uint64_t> read_back_bytes_ = 0;
};

}  // namespace remora::bench
