#include "base/thread_cores.h"

#include <fmt/core.h>

#include <map>

#include "base/status_macros.h"

namespace remora {
namespace {

// On fewer cores, a daemon's I/O threads would displace each other.
constexpr int kMinCacheCoreCount = 8;

thread_local CoreSet helper_cores;

// Returns the cores that share the L3 cache of `core`, or none if Linux reports no such cache.
const cpu_set_t& get_cache_cores(int core) {
  thread_local std::map<int, cpu_set_t> masks;
  if (!masks.contains(core)) {
    const CoreSet cores = read_core_file(
        fmt::format("/sys/devices/system/cpu/cpu{}/cache/index3/shared_cpu_list", core));
    masks[core] = make_affinity_mask(cores);
    for (const int sibling : cores) masks[sibling] = masks[core];
  }
  return masks[core];
}

}  // namespace

CoreSet get_thread_cores() {
  cpu_set_t mask{};
  sched_getaffinity(0, sizeof mask, &mask);
  CoreSet cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &mask)) cores.insert(core);
  }
  return cores;
}

absl::Status set_thread_cores(const CoreSet& cores) {
  const cpu_set_t mask = make_affinity_mask(cores);
  if (sched_setaffinity(0, sizeof mask, &mask) == 0) return absl::OkStatus();
  return absl::FailedPreconditionError(
      "core " + format_cores(cores) +
      " does not exist, is offline, or is outside the process's cpuset (AllowedCPUs=)");
}

void migrate_thread() {
  const int core = sched_getcpu();
  cpu_set_t allowed_mask{};
  sched_getaffinity(0, sizeof allowed_mask, &allowed_mask);
  cpu_set_t target_mask{};
  CPU_AND(&target_mask, &allowed_mask, &get_cache_cores(core));
  if (CPU_COUNT(&target_mask) < kMinCacheCoreCount) target_mask = allowed_mask;
  CPU_CLR(core, &target_mask);
  if (sched_setaffinity(0, sizeof target_mask, &target_mask) != 0) return;
  // The affinity stays if another process has set it during the migration.
  cpu_set_t current_mask{};
  sched_getaffinity(0, sizeof current_mask, &current_mask);
  if (CPU_EQUAL(&current_mask, &target_mask))
    sched_setaffinity(0, sizeof allowed_mask, &allowed_mask);
}

absl::Status exclude_thread_cores(const CoreSet& cores) {
  if (cores.empty()) return absl::OkStatus();
  CoreSet remaining_cores = get_thread_cores();
  for (const int core : cores) remaining_cores.erase(core);
  if (remaining_cores.empty())
    return absl::FailedPreconditionError("no core would remain for the other threads");
  return set_thread_cores(remaining_cores);
}

absl::Status check_reservable_cores(const CoreSet& cores) {
  if (cores.empty()) return absl::OkStatus();
  const CoreSet previous_cores = get_thread_cores();
  absl::Status status;
  for (const int core : cores) status.Update(set_thread_cores({core}));
  status.Update(set_thread_cores(previous_cores));
  status.Update(exclude_thread_cores(cores));
  status.Update(set_thread_cores(previous_cores));
  if (status.ok()) return status;
  return absl::FailedPreconditionError("cannot reserve cores " + format_cores(cores) + ": " +
                                       std::string(status.message()));
}

absl::Status pin_thread(int core) {
  CoreSet previous_cores = get_thread_cores();
  REMORA_RETURN_IF_ERROR(set_thread_cores({core}));
  helper_cores = std::move(previous_cores);
  return absl::OkStatus();
}

const CoreSet& get_helper_cores() { return helper_cores; }

}  // namespace remora
