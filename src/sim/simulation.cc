#include "sim/simulation.h"

#include <spdlog/sinks/base_sink.h>

#include <set>

#include "sim/convergence.h"
#include "sim/fault_injector.h"
#include "sim/operator.h"

namespace remora::sim {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kConvergenceTimeout = 180s;
constexpr Duration kHostReplacementDelay = 10s;
constexpr int kMaxRepairRounds = 5;

class TraceSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit TraceSink(const Scheduler& scheduler) : scheduler_(scheduler) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const Process* process = scheduler_.get_running_process();
    fmt::print("{:11.6f} {:<10} {}\n", std::chrono::duration<double>(scheduler_.get_time()).count(),
               process == nullptr ? "-" : process->get_name(), message.payload);
    flush_();  // A failed check aborts the process.
  }
  void flush_() override { std::fflush(stdout); }

  const Scheduler& scheduler_;
};

// The phases of a simulation. Each returns false once there is a violation.
class Simulation {
 public:
  explicit Simulation(Cluster& cluster) : cluster_(cluster), environment_(cluster.environment) {}

  void run_phases() {
    std::ignore = start_cluster() && run_faults() && converge_cluster() && check_guest_reads() &&
                  check_copies();
  }

 private:
  bool run_for(Duration duration) {
    std::ignore = cluster_.run_until([] { return false; }, duration);
    return environment_.violation.empty();
  }

  // Calls `step` periodically until it returns no remaining problem.
  bool poll_until_resolved(absl::FunctionRef<std::string()> step) {
    const Duration deadline = environment_.scheduler.get_time() + kConvergenceTimeout;
    for (std::string problem = step(); !problem.empty(); problem = step()) {
      if (environment_.scheduler.get_time() > deadline) {
        environment_.report_violation("no convergence: {}", problem);
      }
      if (!run_for(kPollInterval)) return false;
    }
    return environment_.violation.empty();
  }

  bool start_cluster() {
    for (const auto& host : cluster_.hosts) host->start_daemon();
    for (const auto& placement : cluster_.placements) placement->start_service();
    if (!poll_until_resolved([this] { return describe_divergence(cluster_); })) return false;
    return poll_until_resolved([this] {
      if (operator_.get_pending_count() > 0) return "a command is pending";
      const size_t count = cluster_.monitor.list_live_volumes().size();
      for (size_t i = count; i < cluster_.parameters.volume_count; ++i) operator_.create_volume();
      return count < cluster_.parameters.volume_count ? "volumes are not created" : "";
    });
  }

  bool run_faults() {
    for (MonitoredVolume* volume : cluster_.monitor.list_live_volumes()) {
      operator_.send_command(Command::kAttach, *volume, draw_live_host());
    }
    if (!run_for(environment_.get_random().draw_log_uniform(1ms, 1s))) return false;
    faults_.start_faults();
    operator_.start_random_commands();
    if (!run_for(cluster_.parameters.fault_phase_duration)) return false;
    operator_.stop_random_commands();
    faults_.stop_faults();
    if (!run_for(environment_.get_random().draw_log_uniform(1ms, 1s))) return false;
    cluster_.parameters.workload.is_running = false;
    return true;
  }

  bool converge_cluster() {
    return poll_until_resolved([this] {
      replace_lost_hosts_if_blocked();
      if (operator_.get_pending_count() == 0) send_recovery_commands();
      const std::string divergence = describe_divergence(cluster_);
      return divergence.empty() && operator_.get_pending_count() > 0 ? "a command is pending"
                                                                     : divergence;
    });
  }

  // What remora leaves to the operator: a VM on a lost host, an unfinished migration, and drains
  // that leave too few hosts.
  void send_recovery_commands() {
    std::set<std::string> usable_domains;
    for (const auto& host : cluster_.hosts) {
      if (!host->is_lost() && !is_draining(cluster_, host->get_name()))
        usable_domains.insert(host->get_domain());
    }
    for (const auto& host : cluster_.hosts) {
      if (host->is_lost() || usable_domains.size() >= kCopyCount) continue;
      if (usable_domains.insert(host->get_domain()).second)
        operator_.set_draining(host->get_name(), false);
    }
    for (MonitoredVolume* volume : cluster_.monitor.list_live_volumes()) {
      const proto::VolumeRecord& record = volume->record;
      if (!volume->has_guest()) continue;
      // A source that has released the volume to a lost destination cannot take it back.
      const bool is_successor_lost =
          record.has_successor() &&
          cluster_.get_host(record.successor().attachment().host()).is_lost();
      if (cluster_.get_host(record.attachment().host()).is_lost() ||
          (is_successor_lost && environment_.get_random().draw_boolean(0.3))) {
        operator_.send_command(Command::kForcedAttach, *volume, draw_live_host());
      } else if (record.has_successor()) {
        operator_.send_command(
            environment_.get_random().draw_element({Command::kAbortMigration, Command::kMigrate}),
            *volume, record.successor().attachment().host());
      }
    }
  }

  // With two members lost or damaged, a seal cannot tell a restarted third one from a rolled-back
  // one. It waits until the missing stores are known to be lost, which takes their hosts' return.
  void replace_lost_hosts_if_blocked() {
    const auto is_damaged = [this](const proto::Member& member) {
      return cluster_.get_host(member.host()).is_storage_damaged();
    };
    const bool is_blocked = std::ranges::any_of(
        cluster_.monitor.list_live_volumes(), [&](const MonitoredVolume* volume) {
          return volume->record.opened_epoch() < volume->record.epoch() &&
                 std::ranges::count_if(volume->record.members(), is_damaged) >= kCopyCount - 1;
        });
    blocked_duration_ = is_blocked ? blocked_duration_ + kPollInterval : 0s;
    if (blocked_duration_ < kHostReplacementDelay) return;
    for (const auto& host : cluster_.hosts) {
      if (!host->is_lost()) continue;
      ++environment_.counters["host: replaced to unblock a takeover"];
      host->replace_host();
    }
  }

  bool check_guest_reads() {
    std::set<const MonitoredVolume*> checked_volumes;
    return poll_until_resolved([&]() -> std::string {
      replace_lost_hosts_if_blocked();
      if (operator_.get_pending_count() > 0) return "a command is pending";
      send_recovery_commands();
      std::string problem;
      for (MonitoredVolume* volume : cluster_.monitor.list_live_volumes()) {
        if (checked_volumes.contains(volume)) continue;
        problem = fmt::format("volume is not attached: volume={} status={}", volume->record.name(),
                              operator_.get_last_status().ToString());
        if (Guest* guest = cluster_.find_guest(*volume)) {
          guest->schedule_full_check();
          checked_volumes.insert(volume);
        } else if (!volume->has_guest()) {
          operator_.send_command(Command::kAttach, *volume, draw_live_host());
        }
      }
      return problem;
    });
  }

  bool check_copies() {
    for (int round = 0; converge_cluster(); ++round) {
      if (check_stored_data(cluster_)) return check_reports();
      if (round == kMaxRepairRounds) environment_.report_violation("stored data stays unreadable");
    }
    return false;
  }

  bool check_reports() {
    for (MonitoredVolume* volume : cluster_.monitor.list_live_volumes()) {
      // Verification reads every block, which takes longer than the rest of most simulations.
      const bool is_verified = environment_.get_random().draw_boolean(0.2);
      if (!run_command(is_verified ? Command::kVerify : Command::kShow, *volume)) return false;
    }
    return true;
  }

  // Repeats `command` until it succeeds.
  bool run_command(Command command, MonitoredVolume& volume) {
    operator_.send_command(command, volume, "");
    return poll_until_resolved([&]() -> std::string {
      if (operator_.get_pending_count() > 0) return "a command is pending";
      if (operator_.get_last_status().ok()) return "";
      operator_.send_command(command, volume, "");
      return operator_.get_last_status().ToString();
    });
  }

  std::string draw_live_host() {
    while (true) {
      const Host& host = *environment_.get_random().draw_element(cluster_.hosts);
      if (!host.is_lost()) return host.get_name();
    }
  }

  Cluster& cluster_;
  Environment& environment_;
  Operator operator_{cluster_};
  FaultInjector faults_{cluster_, operator_};
  Duration blocked_duration_{};
};

}  // namespace

SimulationResult run_simulation(uint64_t seed, spdlog::level::level_enum log_level) {
  Cluster cluster(seed);
  Environment& environment = cluster.environment;
  const auto previous_logger = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(
      "simulation", std::make_shared<TraceSink>(environment.scheduler)));
  spdlog::default_logger()->set_level(log_level);
  Simulation(cluster).run_phases();
  for (const auto& host : cluster.hosts) {
    if (host->get_disk().get_counters().written_bytes > cluster.parameters.disk_bytes) {
      ++environment.counters["host: wrote more than its disk's size"];
    }
  }
  environment.counters["total: events"] = environment.scheduler.get_event_count();
  environment.counters["total: simulated seconds"] = environment.scheduler.get_time() / 1s;
  SimulationResult result{environment.violation, environment.scheduler.get_trace_hash(),
                          environment.counters};
  spdlog::default_logger()->set_level(spdlog::level::off);
  cluster.hosts.clear();
  cluster.placements.clear();
  spdlog::set_default_logger(previous_logger);
  return result;
}

}  // namespace remora::sim
