#include "bench/load/store_aging.h"

#include <algorithm>

#include "base/status_macros.h"
#include "bench/load/parallel.h"

namespace remora::bench {
namespace {

// Each write begins one block after the previous one, and so overwrites all but one of its blocks.
constexpr uint64_t kWriteBytes = 256 * kKiB;
constexpr int kDepth = 4;
// Allows 64 GiB of writes to each filler.
constexpr uint64_t kFillerBytes = kGiB;
constexpr uint64_t kMaxGarbageFactor = 3;

// By host name.
absl::StatusOr<std::map<std::string, int64_t>> get_required_write_counts(const Cluster& cluster) {
  REMORA_ASSIGN_OR_RETURN(const std::vector<HostStatus> hosts, cluster.list_hosts());
  const uint64_t max_bytes =
      kMaxGarbageFactor * std::ranges::max(hosts, {}, &HostStatus::live_bytes).live_bytes;
  std::map<std::string, int64_t> counts;
  for (const HostStatus& host : hosts) {
    counts[host.name] = static_cast<int64_t>(
        std::min(host.capacity_bytes - host.live_bytes, max_bytes) / kWriteBytes);
  }
  return counts;
}

// Repeatedly gives a write to the filler with the most copies on hosts that still require one.
absl::Status plan_writes(const Cluster& cluster, std::vector<Instance>& fillers) {
  REMORA_ASSIGN_OR_RETURN(auto required_counts, get_required_write_counts(cluster));
  std::map<const Instance*, std::vector<int64_t*>> replica_counts;
  for (const Instance& filler : fillers) {
    REMORA_ASSIGN_OR_RETURN(const VolumeStatus status, cluster.get_volume(filler.volume_name));
    for (const std::string& host : status.replica_hosts)
      replica_counts[&filler].push_back(&required_counts[host]);
  }
  const auto count_useful_copies = [&](const Instance& filler) -> int64_t {
    if (filler.workload.range.length_bytes == kFillerBytes) return 0;
    return std::ranges::count_if(replica_counts[&filler],
                                 [](const int64_t* count) { return *count > 0; });
  };
  while (true) {
    Instance& filler = *std::ranges::min_element(fillers, {}, [&](const Instance& candidate) {
      return std::pair(-count_useful_copies(candidate), candidate.workload.range.length_bytes);
    });
    if (count_useful_copies(filler) == 0) return absl::OkStatus();
    filler.workload.range.length_bytes += kBlockBytes;
    for (int64_t* count : replica_counts[&filler]) --*count;
  }
}

}  // namespace

absl::StatusOr<std::vector<Instance>> attach_fillers(Session& session,
                                                     const std::vector<std::string>& hosts) {
  WorkloadOptions workload = make_sweep_options(Operation::kWrite, {0, kWriteBytes});
  workload.depth = kDepth;
  workload.block_sizes = {kWriteBytes};
  workload.stride_bytes = kBlockBytes;
  std::vector<Instance> fillers;
  for (const std::string& host : hosts) {
    const InstancePlan plan{"",
                            kFillerBytes,
                            workload,
                            {kFirstSleepingThreadIndex + fillers.size(), 2 * kDepth * kWriteBytes}};
    REMORA_ASSIGN_OR_RETURN(fillers.emplace_back(), session.attach_instance(host, plan));
  }
  return fillers;
}

absl::Status age_stores(Session& session, std::vector<Instance>& fillers) {
  REMORA_RETURN_IF_ERROR(plan_writes(session.get_cluster(), fillers));
  return run_in_parallel(fillers, fillers.size(), [&](const Instance& filler) -> absl::Status {
    REMORA_RETURN_IF_ERROR(filler.machine->run_pass(filler.workload));
    REMORA_RETURN_IF_ERROR(session.wait_for_copies(filler.volume_name));
    return session.get_cluster().run_command({"volume", "detach", filler.volume_name});
  });
}

}  // namespace remora::bench
