#include "bench/load/shape_instances.h"

#include <algorithm>

#include "base/status_macros.h"
#include "bench/load/parallel.h"
#include "bench/load/store_aging.h"

namespace remora::bench {
namespace {

// Three copies must fit on the hosts other than the source.
constexpr size_t kMinHostCount = kCopyCount + 1;
// Preallocation writes every store in full.
constexpr Seconds kDevUpTimeout{1800};
constexpr size_t kConcurrentSweepCount = 8;

// Lowest for a host without any member of `volume`, then for one that holds only its spare.
int rank_destination(const std::string& host, const VolumeStatus& volume) {
  const MemberStatus* member = volume.find_member(host);
  if (member == nullptr) return 0;
  return member->role == "spare" ? 1 : 2;
}

}  // namespace

absl::Status ShapeInstances::prepare_instances() {
  REMORA_ASSIGN_OR_RETURN(other_hosts_, cluster_.list_usable_hosts(kMinHostCount));
  session_.get_monitor().start_unmeasured_phase("prefill");
  std::vector<Instance> fillers;
  if (options_.is_aging_stores) {
    REMORA_ASSIGN_OR_RETURN(fillers, attach_fillers(session_, other_hosts_));
  }
  source_ = other_hosts_.front();
  std::erase(other_hosts_, source_);
  REMORA_RETURN_IF_ERROR(attach_instances());
  REMORA_RETURN_IF_ERROR(
      run_in_parallel(instances_, kConcurrentSweepCount, [&](const Instance& instance) {
        return session_.prefill(*instance.machine, instance.workload);
      }));
  if (options_.is_aging_stores) {
    session_.get_monitor().start_unmeasured_phase("aging");
    REMORA_RETURN_IF_ERROR(age_stores(session_, fillers));
  }
  // A member may have fallen behind, and its catch-up would distort the phase `before`.
  return wait_for_copies();
}

absl::Status ShapeInstances::wait_for_copies() {
  return run_in_parallel(instances_, kConcurrentSweepCount, [&](const Instance& instance) {
    return session_.wait_for_copies(instance.volume_name);
  });
}

absl::Status ShapeInstances::attach_instances() {
  REMORA_RETURN_IF_ERROR(attach_first_database());
  REMORA_RETURN_IF_ERROR(attach_to_host(source_, std::span(source_plans_).subspan(1)));
  for (size_t index = 0; index < other_hosts_.size(); ++index) {
    const std::string& host = other_hosts_[index];
    if (!options_.shape.is_full_host && host != destination_) continue;
    REMORA_RETURN_IF_ERROR(attach_to_host(host, plan_destination_instances(options_.shape, index)));
  }
  return absl::OkStatus();
}

// A destination that the user chose is drained meanwhile, so that it gets no member.
absl::Status ShapeInstances::attach_first_database() {
  destination_ = options_.destination;
  if (!destination_.empty()) {
    if (std::ranges::count(other_hosts_, destination_) == 0) {
      return absl::InvalidArgumentError(fmt::format(
          "destination={} is not a host in service other than {}", destination_, source_));
    }
    session_.add_cleanup_command({"host", "undrain", destination_});
    REMORA_RETURN_IF_ERROR(cluster_.run_command({"host", "drain", destination_}));
  }
  REMORA_RETURN_IF_ERROR(attach_to_host(source_, std::span(source_plans_).first(1)));
  if (!destination_.empty()) return cluster_.run_command({"host", "undrain", destination_});
  REMORA_ASSIGN_OR_RETURN(const VolumeStatus status,
                          cluster_.get_volume(get_database().volume_name));
  destination_ = std::ranges::min(
      other_hosts_, {}, [&](const std::string& host) { return rank_destination(host, status); });
  return absl::OkStatus();
}

absl::Status ShapeInstances::attach_to_host(const std::string& host,
                                            std::span<const InstancePlan> plans) {
  for (const InstancePlan& plan : plans) {
    REMORA_ASSIGN_OR_RETURN(instances_.emplace_back(), session_.attach_instance(host, plan));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<Move>> ShapeInstances::plan_moves(const std::string& excluded_host) {
  std::vector<Move> moves;
  std::map<std::string, uint64_t> incoming_bytes;
  for (const InstancePlan& plan : source_plans_) {
    Instance& instance = instances_[moves.size()];
    REMORA_ASSIGN_OR_RETURN(const VolumeStatus status, cluster_.get_volume(instance.volume_name));
    const auto get_cost = [&](const std::string& host) {
      const int rank = rank_destination(host, status);
      return std::tuple(host == excluded_host, rank > 1, incoming_bytes[host], rank);
    };
    moves.push_back({&instance, moves.empty() && excluded_host.empty()
                                    ? destination_
                                    : std::ranges::min(other_hosts_, {}, get_cost)});
    incoming_bytes[moves.back().destination] += estimate_data_bytes(plan);
  }
  return moves;
}

absl::Status ShapeInstances::start_workloads() {
  session_.prefault_heaps();
  for (const Instance& instance : instances_) {
    REMORA_RETURN_IF_ERROR(instance.machine->start_workload(instance.workload));
  }
  return absl::OkStatus();
}

absl::Status ShapeInstances::read_back() {
  REMORA_RETURN_IF_ERROR(session_.stop_workloads());
  return run_in_parallel(instances_, kConcurrentSweepCount, [&](const Instance& instance) {
    return session_.read_back(*instance.machine, instance.workload);
  });
}

absl::Status run_on_cluster(Session& session, const DrainOptions& options,
                            absl::FunctionRef<absl::Status()> run_scenario) {
  if (options.dev_cluster.provisioning == Provisioning::kExistingCluster) {
    return run_scenario();
  }
  const Cluster cluster = session.get_cluster().copy_with_timeout(kDevUpTimeout);
  REMORA_RETURN_IF_ERROR(create_dev_cluster(cluster, options.shape, options.dev_cluster));
  absl::Status status = cluster.run_command({"dev", "up"});
  if (status.ok()) status = run_scenario();
  // An overloaded cluster would take a timeout for each volume's deletion.
  session.clear_cleanup_commands();
  session.add_cleanup_command({"dev", "down"});
  return status;
}

}  // namespace remora::bench
