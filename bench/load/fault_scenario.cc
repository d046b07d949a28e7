#include "bench/load/fault_scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/status_macros.h"
#include "bench/load/drain_fault_scenario.h"
#include "bench/load/text_report.h"

namespace remora::bench {
namespace {

// Three copies and a spare.
constexpr size_t kMinHostCount = kCopyCount + 1;

// One fault, on a volume of its own.
class FaultTrial {
 public:
  using Injector = absl::Status (FaultTrial::*)();

  FaultTrial(Session& session, const FaultOptions& options, std::string name)
      : session_(session),
        cluster_(session.get_cluster()),
        options_(options.drain),
        absence_(options.absence),
        name_(std::move(name)) {}

  absl::Status run(Injector injector) {
    REMORA_RETURN_IF_ERROR(start_instance());
    REMORA_RETURN_IF_ERROR(session_.run_phase(name_ + "/baseline", options_.duration));
    session_.get_monitor().start_measured_phase(name_ + "/fault");
    fault_time_ = Clock::now();
    absl::Status status = (this->*injector)();
    if (status.ok()) status = session_.sleep_for(options_.duration - (Clock::now() - fault_time_));
    // Stopping first counts the requests that are still stalled.
    if (status.ok()) status = session_.stop_workloads();
    status.Update(restore_host());
    REMORA_RETURN_IF_ERROR(status);
    get_result()["baseline_max_write_ms"] = get_max_write_ms("/baseline");
    get_result()["max_write_ms"] = get_max_write_ms("/fault");
    REMORA_RETURN_IF_ERROR(session_.read_back(*instance_.machine, options_.shape.workload));
    REMORA_RETURN_IF_ERROR(wait_until_host_is_up());
    return session_.release_resources();
  }

  absl::Status kill_member() { return stop_host(member_host_, "kill", "restart"); }

  absl::Status pause_member() { return stop_host(member_host_, "pause", "resume"); }

  absl::Status kill_owner() {
    REMORA_RETURN_IF_ERROR(stop_host(instance_.host, "kill", "restart"));
    REMORA_ASSIGN_OR_RETURN(const std::string uri,
                            cluster_.request_uri({"volume", "attach", instance_.volume_name,
                                                  "--host", member_host_, "--force"}));
    REMORA_ASSIGN_OR_RETURN(Connection connection, session_.connect(uri));
    REMORA_RETURN_IF_ERROR(instance_.machine->replace_connection(std::move(connection)).status());
    return record_first_write();
  }

  absl::Status restart_owner() {
    REMORA_RETURN_IF_ERROR(stop_host(instance_.host, "kill", "restart"));
    REMORA_RETURN_IF_ERROR(restore_host());
    return record_first_write();
  }

  // The member is an original copy, so all of its filled_bytes belong to the catch-up.
  absl::Status return_member() {
    instance_.machine->start_change_tracking();
    REMORA_RETURN_IF_ERROR(kill_member());
    REMORA_RETURN_IF_ERROR(session_.sleep_for(absence_));
    REMORA_RETURN_IF_ERROR(restore_host());
    const uint64_t changed_bytes = instance_.machine->count_changed_bytes();
    REMORA_ASSIGN_OR_RETURN(const uint64_t copied_bytes, wait_for_catch_up());
    get_result().update({{"changed_bytes", changed_bytes},
                         {"copied_bytes", copied_bytes},
                         {"copy_ratio", round_to_thousandths(static_cast<double>(copied_bytes) /
                                                             static_cast<double>(changed_bytes))}});
    return absl::OkStatus();
  }

  // A host that returns empty has its member replaced at once.
  absl::Status wipe_member() {
    REMORA_RETURN_IF_ERROR(kill_member());
    REMORA_RETURN_IF_ERROR(cluster_.run_command({"dev", "wipe", member_host_}));
    REMORA_RETURN_IF_ERROR(restore_host());
    session_.get_monitor().start_measured_phase(name_ + "/repair");
    REMORA_RETURN_IF_ERROR(
        session_.wait_until("three copies are complete", [&]() -> absl::StatusOr<bool> {
          REMORA_ASSIGN_OR_RETURN(const VolumeStatus status,
                                  cluster_.get_volume(instance_.volume_name));
          return status.count_complete_copies() >= kCopyCount;
        }));
    get_result()["repair_time_s"] = to_seconds(Clock::now() - fault_time_);
    session_.get_monitor().start_unmeasured_phase("repaired");
    return absl::OkStatus();
  }

 private:
  Json& get_result() { return session_.get_result()[name_]; }

  absl::Status start_instance() {
    REMORA_ASSIGN_OR_RETURN(const std::vector<std::string> hosts,
                            cluster_.list_usable_hosts(kMinHostCount));
    session_.get_monitor().start_unmeasured_phase("prefill");
    REMORA_ASSIGN_OR_RETURN(
        instance_, session_.create_instance(kDatabaseGroup, hosts.front(),
                                            options_.shape.size_bytes, options_.shape.workload));
    REMORA_RETURN_IF_ERROR(instance_.machine->start_workload(options_.shape.workload));
    REMORA_RETURN_IF_ERROR(session_.warm_up(options_.warm_up));
    return session_.wait_until("a remote member is complete", [&]() -> absl::StatusOr<bool> {
      REMORA_ASSIGN_OR_RETURN(const VolumeStatus status,
                              cluster_.get_volume(instance_.volume_name));
      for (const MemberStatus& member : status.members) {
        if (member.host == instance_.host || !member.is_complete_copy()) continue;
        member_host_ = member.host;
        return true;
      }
      return false;
    });
  }

  absl::Status stop_host(const std::string& host, const char* verb, const char* restore_verb) {
    REMORA_RETURN_IF_ERROR(cluster_.run_command({"dev", verb, host}));
    get_result()["host"] = stopped_host_ = host;
    restore_verb_ = restore_verb;
    return absl::OkStatus();
  }

  absl::Status restore_host() {
    if (restore_verb_.empty()) return absl::OkStatus();
    return cluster_.run_command({"dev", std::exchange(restore_verb_, ""), stopped_host_});
  }

  absl::Status wait_until_host_is_up() {
    return session_.wait_until(stopped_host_ + " is up", [&]() -> absl::StatusOr<bool> {
      REMORA_ASSIGN_OR_RETURN(const std::vector<std::string> hosts, cluster_.list_usable_hosts(0));
      return std::ranges::find(hosts, stopped_host_) != hosts.end();
    });
  }

  absl::Status record_first_write() {
    REMORA_ASSIGN_OR_RETURN(const Seconds delay,
                            instance_.machine->wait_for_first_write(fault_time_));
    get_result()["first_write_ms"] = to_milliseconds(delay);
    return absl::OkStatus();
  }

  // Returns the bytes that were copied to the member.
  absl::StatusOr<uint64_t> wait_for_catch_up() {
    VolumeStatus status;
    REMORA_RETURN_IF_ERROR(
        session_.wait_until(member_host_ + " is complete", [&]() -> absl::StatusOr<bool> {
          REMORA_ASSIGN_OR_RETURN(status, cluster_.get_volume(instance_.volume_name));
          const MemberStatus* member = status.find_member(member_host_);
          return member == nullptr || member->is_complete_copy();
        }));
    if (const MemberStatus* member = status.find_member(member_host_)) return member->filled_bytes;
    return absl::FailedPreconditionError(
        "the member on " + member_host_ +
        " was replaced; --absence must be shorter than the cluster's replacement delay");
  }

  double get_max_write_ms(const char* phase_suffix) {
    const Json phase = session_.get_monitor().get_phases().at(name_ + phase_suffix);
    const double max_us = phase.at("guests").at(kDatabaseGroup).at("write").at("max_us");
    return round_to_thousandths(max_us / 1e3);
  }

  Session& session_;
  const Cluster& cluster_;
  const DrainOptions& options_;
  const Seconds absence_;
  const std::string name_;
  Instance instance_;
  std::string member_host_;  // Of a full member other than the owner's.
  Clock::time_point fault_time_;
  std::string stopped_host_;
  std::string restore_verb_;  // The `dev` command that stopped_host_ still needs, or empty.
};

struct Fault {
  std::string_view name;
  FaultTrial::Injector injector;
};

constexpr std::array kFaults = {Fault{"member-kill", &FaultTrial::kill_member},
                                Fault{"member-pause", &FaultTrial::pause_member},
                                Fault{"owner-kill", &FaultTrial::kill_owner},
                                Fault{"owner-restart", &FaultTrial::restart_owner},
                                Fault{"member-return", &FaultTrial::return_member},
                                Fault{"member-wipe", &FaultTrial::wipe_member}};

std::vector<std::string> get_fault_names() {
  std::vector<std::string> names;
  names.reserve(kFaults.size());
  for (const Fault& fault : kFaults) names.emplace_back(fault.name);
  return names;
}

}  // namespace

absl::Status run_faults(Session& session, const FaultOptions& options) {
  const auto known_names = options.has_shape ? get_drain_fault_names() : get_fault_names();
  const auto& names = options.fault_names.empty() ? known_names : options.fault_names;
  for (const std::string& name : names) {
    if (std::ranges::count(known_names, name) != 0) continue;
    return absl::InvalidArgumentError(
        fmt::format("--faults: {} is not one of the faults {} --shape: {}", name,
                    options.has_shape ? "with" : "without", fmt::join(known_names, ", ")));
  }
  if (options.has_shape) return run_drain_faults(session, options.drain, names);
  for (const auto& [name, injector] : kFaults) {
    if (std::ranges::count(names, name) == 0) continue;
    REMORA_RETURN_IF_ERROR(FaultTrial(session, options, std::string(name)).run(injector));
  }
  return absl::OkStatus();
}

}  // namespace remora::bench
