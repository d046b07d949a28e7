#include "bench/load/drain_fault_scenario.h"

#include <sys/stat.h>

#include <algorithm>
#include <future>

#include "base/status_macros.h"
#include "bench/load/shape_instances.h"
#include "bench/load/text_report.h"
#include "os/files.h"

namespace remora::bench {
namespace {

// Only the first database decides the roles. Its owner is its destination.
enum class Victim : uint8_t { kMember, kOwner };

struct Fault {
  const char* name;
  Victim victim;
  std::string disk_fault;  // The content of the host's disk_fault_file.
  // These are `remora dev` commands. The last pause guests, so they follow the measurement.
  std::vector<std::string> start_verbs = {};
  std::vector<std::string> end_verbs = {};
  std::vector<std::string> cleanup_verbs = {};
};

const std::vector<Fault>& get_faults() {
  using enum Victim;
  static const std::vector<Fault> kFaults = {
      {"none", kMember, ""},
      {"member-kill", kMember, "", {"kill"}, {"restart"}},
      {"member-pause", kMember, "", {"pause"}, {"resume"}},
      {"member-wipe", kMember, "", {"kill"}, {"wipe", "restart"}},
      {"member-disk-slow", kMember, "slow"},
      {"member-disk-throttled", kMember, "throttled"},
      {"member-disk-hung", kMember, "hung"},
      {"member-disk-full", kMember, "full"},
      {"member-disk-failed", kMember, "failed", {}, {}, {"restart"}},
      {"owner-disk-slow", kOwner, "slow"},
      {"owner-disk-throttled", kOwner, "throttled"},
      {"owner-disk-hung", kOwner, "hung"},
      {"owner-disk-full", kOwner, "full"},
      {"owner-disk-failed", kOwner, "failed", {}, {}, {"restart"}}};
  return kFaults;
}

std::string get_fault_path(const ProcessStatus& host) { return host.config_path + ".disk-fault"; }

class DrainFaultScenario {
 public:
  DrainFaultScenario(Session& session, const DrainOptions& options)
      : session_(session),
        cluster_(session.get_cluster()),
        options_(options),
        instances_(session, options) {}

  absl::Status run(const std::vector<std::string>& fault_names) {
    REMORA_RETURN_IF_ERROR(enable_disk_faults());
    REMORA_RETURN_IF_ERROR(instances_.prepare_instances());
    REMORA_RETURN_IF_ERROR(instances_.start_workloads());
    for (Instance& instance : instances_.get_instances()) {
      return_moves_.push_back({&instance, instance.host});
    }
    for (const Fault& fault : get_faults()) {
      if (std::ranges::count(fault_names, fault.name) == 0) continue;
      const absl::Status status = run_trial(fault);
      if (!status.ok())
        return {status.code(), fmt::format("{}: {}", fault.name, std::string(status.message()))};
    }
    return instances_.read_back();
  }

 private:
  absl::Status enable_disk_faults() {
    REMORA_ASSIGN_OR_RETURN(processes_, cluster_.list_processes());
    // Three copies must fit on the hosts other than the source and the victim.
    REMORA_ASSIGN_OR_RETURN(hosts_, cluster_.list_usable_hosts(kCopyCount + 2));
    for (const std::string& host : hosts_) {
      const ProcessStatus& process = processes_.at(host);
      REMORA_ASSIGN_OR_RETURN(const std::string config, read_file(process.config_path));
      const std::string line =
          fmt::format("\ndisk_fault_file = {}\n", Json(get_fault_path(process)).dump());
      if (config.find(line) != std::string::npos) continue;
      REMORA_RETURN_IF_ERROR(replace_file(process.config_path, config + line, S_IRUSR | S_IWUSR));
      REMORA_RETURN_IF_ERROR(cluster_.run_command({"dev", "restart", host}));
    }
    return wait_for_hosts();
  }

  absl::Status wait_for_hosts() {
    return session_.wait_until("every host is up",
                               [&] { return cluster_.list_usable_hosts(hosts_.size()).ok(); });
  }

  absl::Status run_trial(const Fault& fault) {
    const std::string name = fault.name;
    session_.get_monitor().start_unmeasured_phase("reset");
    REMORA_RETURN_IF_ERROR(migrate_instances(return_moves_));
    REMORA_RETURN_IF_ERROR(wait_for_copies());
    REMORA_ASSIGN_OR_RETURN(const std::vector<Move> moves, choose_victim(fault));
    REMORA_RETURN_IF_ERROR(session_.warm_up(options_.warm_up));
    REMORA_RETURN_IF_ERROR(session_.run_phase(name + "/baseline", options_.duration));

    session_.get_monitor().start_unmeasured_phase("drain");
    const std::string& source = instances_.get_source();
    session_.add_cleanup_command({"host", "undrain", source});
    REMORA_RETURN_IF_ERROR(cluster_.run_command({"host", "drain", source}));
    const size_t first_count = std::min<size_t>(moves.size(), options_.concurrent_migration_count);
    REMORA_RETURN_IF_ERROR(migrate_instances(std::span(moves).first(first_count)));
    auto migrations = std::async(std::launch::async, [&] {
      return migrate_instances(std::span(moves).subspan(first_count));
    });
    REMORA_RETURN_IF_ERROR(hold_fault(fault));
    // The catch-up of a short fault may be over before its first status.
    REMORA_RETURN_IF_ERROR(session_.sleep_for(std::min(options_.duration, Seconds(1))));
    REMORA_RETURN_IF_ERROR(migrations.get());
    REMORA_RETURN_IF_ERROR(wait_for_copies(source));
    session_.get_monitor().start_unmeasured_phase("reset");
    record_figures(name);
    REMORA_RETURN_IF_ERROR(change_victim("", fault.cleanup_verbs));
    REMORA_RETURN_IF_ERROR(cluster_.run_command({"host", "undrain", source}));
    return wait_for_hosts();
  }

  // Returns the moves of the drain. A member's host gets no guests, and loses those that it has.
  absl::StatusOr<std::vector<Move>> choose_victim(const Fault& fault) {
    const std::string& source = instances_.get_source();
    if (fault.victim == Victim::kOwner) {
      REMORA_ASSIGN_OR_RETURN(std::vector<Move> moves, instances_.plan_moves(source));
      victim_ = moves.front().destination;
      return moves;
    }
    REMORA_ASSIGN_OR_RETURN(VolumeStatus status,
                            cluster_.get_volume(instances_.get_database().volume_name));
    std::erase(status.replica_hosts, source);
    victim_ = status.replica_hosts.at(0);
    std::vector<Move> moves;
    for (Instance& instance : instances_.get_instances()) {
      if (instance.host == victim_)
        moves.push_back({&instance, hosts_[hosts_[1] == victim_ ? 2 : 1]});
    }
    REMORA_RETURN_IF_ERROR(migrate_instances(moves));
    REMORA_RETURN_IF_ERROR(wait_for_copies());
    return instances_.plan_moves(victim_);
  }

  absl::Status hold_fault(const Fault& fault) {
    session_.get_monitor().start_measured_phase(fmt::format("{}/fault", fault.name));
    absl::Status status = change_victim(fault.disk_fault, fault.start_verbs);
    if (status.ok()) status = session_.sleep_for(options_.duration);
    session_.get_monitor().start_measured_phase(fmt::format("{}/repair", fault.name));
    status.Update(change_victim("", fault.end_verbs));
    return status;
  }

  absl::Status change_victim(const std::string& disk_fault, const std::vector<std::string>& verbs) {
    absl::Status status =
        replace_file(get_fault_path(processes_.at(victim_)), disk_fault, S_IRUSR | S_IWUSR);
    for (const std::string& verb : verbs)
      status.Update(cluster_.run_command({"dev", verb, victim_}));
    return status;
  }

  absl::Status migrate_instances(std::span<const Move> moves) {
    std::vector<Move> batch;
    for (const Move& move : moves) {
      if (move.instance->host != move.destination) batch.push_back(move);
      if (std::ssize(batch) < options_.concurrent_migration_count && &move != &moves.back())
        continue;
      REMORA_RETURN_IF_ERROR(
          migrate_together(session_, std::exchange(batch, {}), options_.migration).status());
    }
    return absl::OkStatus();
  }

  // Until each volume has exactly three copies, all complete, and no member on `drained_host`.
  absl::Status wait_for_copies(const std::string& drained_host = "") {
    for (const Instance& instance : instances_.get_instances()) {
      const auto is_converged = [&]() -> absl::StatusOr<bool> {
        REMORA_ASSIGN_OR_RETURN(const VolumeStatus status,
                                cluster_.get_volume(instance.volume_name));
        return status.count_complete_copies() == kCopyCount &&
               std::ranges::all_of(status.members, [&](const MemberStatus& member) {
                 return member.host != drained_host &&
                        (member.is_complete_copy() || member.role == "spare");
               });
      };
      REMORA_RETURN_IF_ERROR(session_.wait_until(
          instance.volume_name + " has exactly three complete copies", is_converged));
    }
    return absl::OkStatus();
  }

  void record_figures(const std::string& name) {
    const Json phases = session_.get_monitor().get_phases();
    const auto get_p99_ms = [&](const char* phase, const char* operation) {
      const Json& database = phases.at(name + phase).at("guests").at(kDatabaseGroup);
      return round_to_thousandths(database.at(operation).at("p99_us").get<double>() / 1e3);
    };
    const auto get_max_ms = [&](const char* phase) {
      double max_us = 0;
      for (const Json& group : phases.at(name + phase).at("guests")) {
        max_us = std::max(max_us, group.at("max_outside_switchovers_us").get<double>());
      }
      return round_to_thousandths(max_us / 1e3);
    };
    session_.get_result()[name] = {
        {"host", victim_},
        {"baseline_max_request_ms", get_max_ms("/baseline")},
        // A request that the fault stalls completes during the repair.
        {"max_request_ms", std::max(get_max_ms("/fault"), get_max_ms("/repair"))},
        {"baseline_write_p99_ms", get_p99_ms("/baseline", "write")},
        {"fault_write_p99_ms", get_p99_ms("/fault", "write")},
        {"fault_read_p99_ms", get_p99_ms("/fault", "read")},
        {"repair_p99_ratio",
         round_to_thousandths(get_p99_ms("/repair", "write") / get_p99_ms("/baseline", "write"))}};
  }

  Session& session_;
  const Cluster& cluster_;
  const DrainOptions& options_;
  ShapeInstances instances_;
  std::map<std::string, ProcessStatus> processes_;
  std::vector<std::string> hosts_;  // The source is first.
  std::vector<Move> return_moves_;  // Of every VM, to its first host.
  std::string victim_;
};

}  // namespace

std::vector<std::string> get_drain_fault_names() {
  std::vector<std::string> names(get_faults().size());
  std::ranges::transform(get_faults(), names.begin(), &Fault::name);
  return names;
}

absl::Status run_drain_faults(Session& session, const DrainOptions& options,
                              const std::vector<std::string>& fault_names) {
  return run_on_cluster(session, options,
                        [&] { return DrainFaultScenario(session, options).run(fault_names); });
}

}  // namespace remora::bench
