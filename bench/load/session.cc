#include "bench/load/session.h"

#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include <iostream>
#include <random>

#include "base/status_macros.h"
#include "os/interrupt.h"

namespace remora::bench {
namespace {

constexpr std::chrono::milliseconds kHealthCheckInterval{10};
constexpr int kInputPollTimeoutMs = 10;

absl::Status sweep_volume(VirtualMachine& machine, Operation operation,
                          const WorkloadOptions& workload) {
  if (workload.covers_all_chunks) {
    REMORA_RETURN_IF_ERROR(machine.run_pass(make_chunk_sweep_options(operation)));
  }
  return machine.run_pass(make_sweep_options(operation, workload.range));
}

}  // namespace

Session::Session(const SessionOptions& options)
    : options_(options),
      cluster_(options.cli_path, options.cluster_directory, options.timeout, options.frontend),
      volume_name_prefix_(fmt::format("bench-{:08x}-", std::random_device()())),
      monitor_(options.is_quiet) {}

absl::StatusOr<Connection> Session::connect(const std::string& uri) const {
  return Connection::connect(uri, options_.timeout);
}

VirtualMachine& Session::add_machine(const std::string& group, Connection connection,
                                     VolumeModel& model, const MachineOptions& options) {
  const bool is_polling = options_.is_polling && options.thread_index < kFirstSleepingThreadIndex;
  IoThread& io_thread = io_threads_.try_emplace(options.thread_index, is_polling).first->second;
  VirtualMachine& machine = machines_.emplace_back(io_thread, std::move(connection), model,
                                                   options_.timeout, options.request_memory_bytes);
  if (!group.empty()) monitor_.add_machine(group, machine);
  return machine;
}

absl::StatusOr<Instance> Session::attach_instance(const std::string& host,
                                                  const InstancePlan& plan) {
  REMORA_RETURN_IF_ERROR(check_health());
  REMORA_RETURN_IF_ERROR(Workload::create(plan.workload, plan.size_bytes, Clock::now()).status());
  const std::string name = volume_name_prefix_ + std::to_string(volume_count_++);
  REMORA_RETURN_IF_ERROR(cluster_.run_command(
      {"volume", "create", name, "--size", std::to_string(plan.size_bytes), "--host", host}));
  add_cleanup_command({"volume", "delete", name});
  REMORA_ASSIGN_OR_RETURN(const std::string uri,
                          cluster_.request_uri({"volume", "attach", name, "--host", host}));
  add_cleanup_command({"volume", "detach", name});
  REMORA_ASSIGN_OR_RETURN(Connection connection, connect(uri));
  VolumeModel& model = add_model(make_empty_snapshot(connection.get_size_bytes()));
  return Instance{name, host, plan.workload,
                  &add_machine(plan.group, std::move(connection), model, plan.machine)};
}

absl::StatusOr<Instance> Session::create_instance(const std::string& group, const std::string& host,
                                                  uint64_t size_bytes,
                                                  const WorkloadOptions& workload,
                                                  size_t thread_index) {
  REMORA_ASSIGN_OR_RETURN(Instance instance,
                          attach_instance(host, {group, size_bytes, workload, {thread_index}}));
  REMORA_RETURN_IF_ERROR(prefill(*instance.machine, workload));
  // A member may have fallen behind during the prefill, and its catch-up would distort a baseline.
  REMORA_RETURN_IF_ERROR(wait_for_copies(instance.volume_name));
  io_threads_.at(thread_index).prefault_heap();
  return instance;
}

absl::Status Session::wait_for_copies(const std::string& volume_name) {
  return wait_until(volume_name + " has three complete copies", [&]() -> absl::StatusOr<bool> {
    REMORA_ASSIGN_OR_RETURN(const VolumeStatus status, cluster_.get_volume(volume_name));
    return status.count_complete_copies() >= kCopyCount;
  });
}

absl::Status Session::prefill(VirtualMachine& machine, const WorkloadOptions& workload) const {
  REMORA_RETURN_IF_ERROR(sweep_volume(machine, Operation::kWrite, workload));
  return options_.is_aging ? machine.run_pass(make_overwrite_options(workload.range))
                           : absl::OkStatus();
}

void Session::prefault_heaps() {
  for (auto& [index, io_thread] : io_threads_) io_thread.prefault_heap();
}

VolumeWatcher& Session::watch_volume(const std::string& volume_name) {
  VolumeWatcher& watcher = watcher_.emplace(cluster_, volume_name);
  monitor_.set_watcher(&watcher);
  return watcher;
}

void Session::add_cleanup_command(std::vector<std::string> arguments) {
  cleanup_commands_.push_back(std::move(arguments));
}

absl::Status Session::check_health() {
  REMORA_RETURN_IF_ERROR(get_guest_status());
  return is_interrupted() ? absl::CancelledError("interrupted") : absl::OkStatus();
}

absl::Status Session::sleep_for(Seconds duration) {
  const Clock::time_point deadline = add_seconds(Clock::now(), duration);
  while (Clock::now() < deadline) {
    REMORA_RETURN_IF_ERROR(check_health());
    std::this_thread::sleep_until(std::min(deadline, Clock::now() + kHealthCheckInterval));
  }
  return check_health();
}

absl::StatusOr<std::string> Session::read_command(const std::string& prompt) {
  std::cout << prompt << '\n' << std::flush;
  std::string line;
  while (true) {
    REMORA_RETURN_IF_ERROR(check_health());
    pollfd request{.fd = STDIN_FILENO, .events = POLLIN};
    if (poll(&request, 1, kInputPollTimeoutMs) <= 0) continue;
    char character = 0;
    if (read(STDIN_FILENO, &character, 1) != 1) return absl::CancelledError("end of stdin");
    if (character == '\n') return line;
    line += character;
  }
}

absl::Status Session::run_phase(const std::string& name, Seconds duration) {
  monitor_.start_measured_phase(name);
  return sleep_for(duration);
}

absl::Status Session::warm_up(Seconds duration) {
  monitor_.start_unmeasured_phase("warm-up");
  return sleep_for(duration);
}

absl::Status Session::wait_until(const std::string& description,
                                 absl::FunctionRef<absl::StatusOr<bool>()> condition,
                                 Clock::time_point start_time) {
  const Clock::time_point deadline = add_seconds(start_time, options_.copy_timeout);
  while (true) {
    const absl::StatusOr<bool> is_satisfied = condition();
    if (is_satisfied.value_or(false)) return absl::OkStatus();
    if (Clock::now() >= deadline) {
      return absl::DeadlineExceededError(
          fmt::format("copy_timeout={} s expired while waiting until {}{}{}",
                      options_.copy_timeout.count(), description, is_satisfied.ok() ? "" : ": ",
                      std::string(is_satisfied.status().message())));
    }
    REMORA_RETURN_IF_ERROR(sleep_for(kStatusPollInterval));
  }
}

absl::Status Session::stop_workloads() {
  for (VirtualMachine& machine : machines_) machine.stop_workload();
  monitor_.end_phase();
  return get_guest_status();
}

absl::Status Session::read_back(VirtualMachine& machine, const WorkloadOptions& workload) {
  monitor_.start_unmeasured_phase("read-back");
  const uint64_t initial_read_bytes = machine.get_counters().read_bytes;
  const absl::Status status = sweep_volume(machine, Operation::kRead, workload);
  read_back_bytes_ += machine.get_counters().read_bytes - initial_read_bytes;
  return status;
}

absl::Status Session::release_resources() {
  absl::Status status = stop_workloads();
  monitor_.set_watcher(nullptr);
  watcher_.reset();
  for (VirtualMachine& machine : machines_) {
    monitor_.remove_machine(machine);
    const GuestCounters counters = machine.get_counters();
    totals_.wrong_read_count += counters.wrong_read_count;
    totals_.io_error_count += counters.io_error_count;
    totals_.reconnect_count += counters.reconnect_count;
  }
  machines_.clear();
  models_.clear();
  for (; !cleanup_commands_.empty(); cleanup_commands_.pop_back()) {
    status.Update(cluster_.run_command(cleanup_commands_.back()));
  }
  return status;
}

Json Session::make_report(const std::string& scenario, const absl::Status& status) const {
  return {{"scenario", scenario},
          {"passed", status.ok()},
          {"error", std::string(status.message())},
          {"wrong_read_count", totals_.wrong_read_count},
          {"io_error_count", totals_.io_error_count},
          {"reconnect_count", totals_.reconnect_count},
          {"read_back_bytes", read_back_bytes_.load()},
          {"result", result_},
          {"phases", monitor_.get_phases()},
          {"timeline", monitor_.get_timeline()}};
}

absl::Status Session::get_guest_status() {
  for (VirtualMachine& machine : machines_) REMORA_RETURN_IF_ERROR(machine.get_status());
  return absl::OkStatus();
}

}  // namespace remora::bench
