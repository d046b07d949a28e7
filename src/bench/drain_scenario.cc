#include "bench/drain_scenario.h"

#include <algorithm>

#include "base/status_macros.h"
#include "bench/text_report.h"

namespace remora::bench {
namespace {

// Three copies must fit on the hosts other than the source.
constexpr size_t kMinHostCount = kCopyCount + 1;

// Prefers a host without any member of `volume`, then one that holds only its spare.
std::string choose_destination(const std::vector<std::string>& hosts, const VolumeStatus& volume) {
  return std::ranges::min(hosts, {}, [&](const std::string& host) {
    const MemberStatus* member = volume.find_member(host);
    return std::pair(member != nullptr, member != nullptr && member->role != "spare");
  });
}

class DrainScenario {
 public:
  DrainScenario(Session& session, const DrainOptions& options)
      : session_(session), cluster_(session.get_cluster()), options_(options) {}

  absl::Status run() {
    REMORA_RETURN_IF_ERROR(create_instances());
    for (const Instance& instance : instances_) {
      REMORA_RETURN_IF_ERROR(instance.machine->start_workload(instance.workload));
    }
    const VolumeWatcher& watcher = session_.watch_volume(get_database().volume_name);
    REMORA_RETURN_IF_ERROR(session_.warm_up(options_.warm_up));
    REMORA_RETURN_IF_ERROR(session_.run_phase("before", options_.duration));
    REMORA_RETURN_IF_ERROR(drain_source(watcher));
    REMORA_RETURN_IF_ERROR(session_.run_phase("after", options_.duration));
    REMORA_RETURN_IF_ERROR(session_.stop_workloads());
    session_.get_result().update(watcher.summarize());
    for (const Instance& instance : instances_) {
      REMORA_RETURN_IF_ERROR(session_.read_back(*instance.machine, instance.workload.range));
    }
    return absl::OkStatus();
  }

 private:
  Instance& get_database() { return instances_.front(); }

  absl::Status create_instances() {
    REMORA_ASSIGN_OR_RETURN(other_hosts_, cluster_.list_usable_hosts(kMinHostCount));
    source_ = other_hosts_.front();
    std::erase(other_hosts_, source_);
    session_.get_monitor().start_unmeasured_phase("prefill");
    REMORA_RETURN_IF_ERROR(add_database());
    REMORA_ASSIGN_OR_RETURN(const VolumeStatus status,
                            cluster_.get_volume(get_database().volume_name));
    destination_ = options_.destination.empty() ? choose_destination(other_hosts_, status)
                                                : options_.destination;
    std::erase(other_hosts_, destination_);
    for (int index = 0; index < options_.neighbour_count; ++index) {
      REMORA_RETURN_IF_ERROR(add_neighbour("source_neighbours", source_));
      REMORA_RETURN_IF_ERROR(add_neighbour("destination_neighbours", destination_));
    }
    return absl::OkStatus();
  }

  // A destination that the user chose is drained meanwhile, so that it gets no member.
  absl::Status add_database() {
    const std::string& destination = options_.destination;
    if (!destination.empty()) {
      if (std::ranges::count(other_hosts_, destination) == 0) {
        return absl::InvalidArgumentError(fmt::format(
            "destination={} is not a host in service other than {}", destination, source_));
      }
      session_.add_cleanup_command({"host", "undrain", destination});
      REMORA_RETURN_IF_ERROR(cluster_.run_command({"host", "drain", destination}));
    }
    REMORA_RETURN_IF_ERROR(
        add_instance(kDatabaseGroup, source_, options_.size_bytes, options_.workload));
    return destination.empty() ? absl::OkStatus()
                               : cluster_.run_command({"host", "undrain", destination});
  }

  absl::Status add_neighbour(const std::string& group, const std::string& host) {
    return add_instance(group, host, options_.neighbour_size_bytes,
                        {.write_rate = options_.neighbour_rate,
                         .read_rate = options_.neighbour_rate,
                         .seed = options_.workload.seed + instances_.size()});
  }

  absl::Status add_instance(const std::string& group, const std::string& host, uint64_t size_bytes,
                            const WorkloadOptions& workload) {
    REMORA_ASSIGN_OR_RETURN(Instance instance,
                            session_.create_instance(group, host, size_bytes, workload));
    instances_.push_back(std::move(instance));
    return absl::OkStatus();
  }

  absl::Status drain_source(const VolumeWatcher& watcher) {
    Json& result = session_.get_result();
    result = {{"source", source_},
              {"destination", destination_},
              {"mode", get_mode_name(options_.migration.mode)}};
    session_.get_monitor().start_measured_phase("during");
    const Clock::time_point drain_start_time = Clock::now();
    session_.add_cleanup_command({"host", "undrain", source_});
    REMORA_RETURN_IF_ERROR(cluster_.run_command({"host", "drain", source_}));
    REMORA_ASSIGN_OR_RETURN(const VolumeStatus status,
                            cluster_.get_volume(get_database().volume_name));
    result["destination_had_member"] = status.find_member(destination_) != nullptr;

    const Clock::time_point migration_start_time = Clock::now();
    REMORA_ASSIGN_OR_RETURN(
        const Seconds pause,
        migrate_instance(session_, get_database(), destination_, options_.migration));
    result["pause_ms"] = to_milliseconds(pause);
    REMORA_RETURN_IF_ERROR(record_resume_reads());
    REMORA_RETURN_IF_ERROR(migrate_neighbours());

    REMORA_RETURN_IF_ERROR(
        session_.wait_until(source_ + " holds no replica", [&] { return is_source_empty(); }));
    const Seconds drain_time = Clock::now() - drain_start_time;
    Clock::time_point locality_time;
    REMORA_RETURN_IF_ERROR(session_.wait_until("locality is 1 on " + destination_, [&] {
      locality_time = watcher.get_locality_time(destination_).value_or(Clock::time_point());
      return locality_time != Clock::time_point();
    }));
    result["time_to_locality_s"] = to_seconds(locality_time - migration_start_time);
    result["drain_time_s"] = to_seconds(drain_time);
    return record_relocation_rate(locality_time - migration_start_time);
  }

  // The counts belong to the destination's epoch, so they start at the switchover.
  absl::Status record_resume_reads() {
    REMORA_ASSIGN_OR_RETURN(const VolumeStatus status,
                            cluster_.get_volume(get_database().volume_name));
    session_.get_result().update({{"resume_local_read_count", status.read_counts.local},
                                  {"resume_remote_read_count", status.read_counts.remote},
                                  {"resume_locality", round_to_thousandths(status.locality)}});
    return absl::OkStatus();
  }

  absl::Status record_relocation_rate(Seconds copy_time) {
    REMORA_ASSIGN_OR_RETURN(const VolumeStatus status,
                            cluster_.get_volume(get_database().volume_name));
    const MemberStatus* member = status.find_member(destination_);
    if (member == nullptr) return absl::InternalError(destination_ + " has lost its member");
    const double relocated_mib = static_cast<double>(member->filled_bytes) / kMiB;
    session_.get_result().update(
        {{"relocated_bytes", member->filled_bytes},
         {"relocation_mib_per_s", round_to_thousandths(relocated_mib / copy_time.count())}});
    return absl::OkStatus();
  }

  absl::Status migrate_neighbours() {
    size_t migration_count = 0;
    for (Instance& instance : instances_) {
      if (instance.host != source_) continue;
      const std::string& host = other_hosts_[migration_count++ % other_hosts_.size()];
      REMORA_RETURN_IF_ERROR(
          migrate_instance(session_, instance, host, options_.migration).status());
    }
    return absl::OkStatus();
  }

  absl::StatusOr<bool> is_source_empty() const {
    REMORA_ASSIGN_OR_RETURN(const std::vector<HostStatus> hosts, cluster_.list_hosts());
    return std::ranges::any_of(hosts, [&](const HostStatus& host) {
      return host.name == source_ && host.replica_count == 0;
    });
  }

  Session& session_;
  const Cluster& cluster_;
  const DrainOptions& options_;
  std::string source_;
  std::string destination_;
  std::vector<std::string> other_hosts_;
  std::vector<Instance> instances_;  // The database, then the neighbours.
};

}  // namespace

absl::Status run_drain(Session& session, const DrainOptions& options) {
  return DrainScenario(session, options).run();
}

}  // namespace remora::bench
