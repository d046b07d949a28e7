#include "bench/load/dev_cluster.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <ctime>
#include <fstream>

#include "base/status_macros.h"
#include "os/files.h"

namespace remora::bench {
namespace {

constexpr uint64_t kHostCount = 5;
constexpr uint64_t kFullHostHostCount = 7;
constexpr double kFullness = 0.5;
constexpr double kFullHostFullness = 0.75;
// How much more than the mean a destination may receive.
constexpr double kImbalance = 1.1;
constexpr double kMinCapacityMib = 256;

std::string format_capacity(double data_bytes, double fullness) {
  return fmt::format("{:.0f}MiB", std::max(data_bytes / fullness / kMiB, kMinCapacityMib));
}

absl::Status set_capacity(const std::string& config_path, const std::string& capacity) {
  REMORA_ASSIGN_OR_RETURN(std::string config, read_file(config_path));
  const size_t start = config.find("\ncapacity = ");
  if (start == std::string::npos) return absl::InternalError(config_path + " has no capacity");
  config.replace(start, config.find('\n', start + 1) - start,
                 fmt::format("\ncapacity = \"{}\"", capacity));
  return replace_file(config_path, config, S_IRUSR | S_IWUSR);
}

std::optional<Seconds> get_cpu_time(int pid) {
  clockid_t clock = 0;
  timespec time = {};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0)
    return std::nullopt;
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

uint64_t get_peak_memory_bytes(int pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  uint64_t size_kib = 0;
  for (std::string word; status >> word;) {
    if (word == "VmHWM:") status >> size_kib;
  }
  return size_kib * kKiB;
}

}  // namespace

absl::Status create_dev_cluster(const Cluster& cluster, const Shape& shape,
                                const DevClusterOptions& options) {
  uint64_t total_bytes = 0;
  uint64_t largest_bytes = 0;
  for (const auto& plans : {plan_source_instances(shape), plan_destination_instances(shape, 0)}) {
    for (const InstancePlan& plan : plans) {
      total_bytes += estimate_data_bytes(plan);
      largest_bytes = std::max(largest_bytes, estimate_data_bytes(plan));
    }
  }
  const uint64_t host_count = shape.is_full_host ? kFullHostHostCount : kHostCount;
  const double default_fullness = shape.is_full_host ? kFullHostFullness : kFullness;
  const double fullness = options.fullness > 0 ? options.fullness : default_fullness;
  const uint64_t share_bytes =
      std::max(kCopyCount * total_bytes / (host_count - 1), 2 * largest_bytes);
  const auto source_bytes = static_cast<double>(total_bytes);
  const double destination_bytes =
      std::min(kImbalance * static_cast<double>(share_bytes), source_bytes);

  std::vector<std::string> command = {"dev",        "init",
                                      "--nodes",    std::to_string(host_count),
                                      "--capacity", format_capacity(destination_bytes, fullness)};
  if (options.provisioning == Provisioning::kPreallocated) command.emplace_back("--preallocate");
  command.insert(command.end(), options.arguments.begin(), options.arguments.end());
  REMORA_RETURN_IF_ERROR(cluster.run_command(command));
  REMORA_ASSIGN_OR_RETURN(const auto processes, cluster.list_processes());
  return set_capacity(processes.at("host0").config_path, format_capacity(source_bytes, fullness));
}

DaemonMeter::DaemonMeter(const Cluster& cluster) {
  const auto processes = cluster.list_processes();
  if (!processes.ok()) return;
  for (const auto& [name, process] : *processes) {
    if (process.pid == 0) continue;
    pids_[name] = process.pid;
    cpu_times_[name] = get_cpu_time(process.pid).value_or(Seconds());
  }
  sample_time_ = Clock::now();
}

void DaemonMeter::record_phase(const std::string& phase, Json& daemons) {
  const Clock::time_point now = Clock::now();
  const Seconds duration = now - std::exchange(sample_time_, now);
  for (const auto& [name, pid] : pids_) {
    const std::optional<Seconds> cpu_time = get_cpu_time(pid);
    if (!cpu_time) continue;
    daemons[name]["peak_memory_mib"] = get_peak_memory_bytes(pid) / kMiB;
    daemons[name][phase + "_cores"] =
        round_to_thousandths((*cpu_time - std::exchange(cpu_times_[name], *cpu_time)) / duration);
  }
}

}  // namespace remora::bench
