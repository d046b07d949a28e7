#include "simulation/cluster/simulation.h"

#include <set>

#include "metadata/encoding.h"
#include "simulation/cluster/convergence.h"

namespace remora::sim {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kConvergenceTimeout = 180s;
// Less than the timeout of a heartbeat, also on a fast clock.
constexpr Duration kProgressTimeout = 2s;
constexpr Duration kStableRecordDuration = 10s;
constexpr int kMaxRepairRounds = 5;

Parameters make_parameters(Random& random, Simulation::ParameterEditor edit_parameters) {
  Parameters parameters = draw_parameters(random);
  edit_parameters(parameters);
  return parameters;
}

// Clones and parents are deleted around a loss of etcd's data.
void focus_on_lost_clones(Parameters& parameters) {
  parameters.loses_metadata = true;
  parameters.commands.insert(parameters.commands.end(), {Command::kDetach, Command::kDelete});
}

}  // namespace

Simulation::Simulation(uint64_t seed, spdlog::level::level_enum log_level,
                       ParameterEditor edit_parameters)
    : environment_(seed),
      logger_(environment_.scheduler, log_level),
      cluster_(environment_, make_parameters(environment_.get_random(), edit_parameters)) {}

bool Simulation::run_for(Duration duration) {
  std::ignore = cluster_.run_until([] { return false; }, duration);
  return environment_.violation.empty();
}

bool Simulation::poll_until_resolved(absl::FunctionRef<std::string()> step) {
  const Duration deadline = environment_.scheduler.get_time() + kConvergenceTimeout;
  for (std::string problem = step(); !problem.empty(); problem = step()) {
    if (environment_.scheduler.get_time() > deadline) {
      environment_.report_violation("no convergence: {}", problem);
    }
    if (!run_for(kPollInterval)) return false;
  }
  return environment_.violation.empty();
}

bool Simulation::start_cluster() {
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

void Simulation::attach_volumes() {
  for (MonitoredVolume* volume : cluster_.monitor.list_live_volumes()) {
    operator_.send_command(Command::kAttach, *volume, draw_live_host());
  }
}

bool Simulation::run_faults() {
  attach_volumes();
  if (!run_for(environment_.get_random().draw_log_uniform(1ms, 1s))) return false;
  faults_.start_faults();
  operator_.start_random_commands();
  if (cluster_.parameters.takes_snapshots) snapshot_client_.start_random_commands();
  if (cluster_.parameters.runs_transfers) transfer_client_.start_random_commands();
  if (cluster_.parameters.loses_metadata) {
    cluster_.monitor.enable_restore_detection();
    metadata_loss_.schedule_loss(cluster_.parameters.fault_phase_duration);
  }
  if (!run_for(cluster_.parameters.fault_phase_duration)) return false;
  operator_.stop_random_commands();
  snapshot_client_.stop_random_commands();
  transfer_client_.stop_random_commands();
  faults_.stop_faults();
  return run_for(environment_.get_random().draw_log_uniform(1ms, 1s));
}

bool Simulation::check_recovery() {
  cluster_.parameters.workload.is_running = false;
  if (!converge_cluster() || !check_guest_reads() || !check_copies() || !check_snapshot_reads())
    return false;
  for (const auto& host : cluster_.hosts) {
    for (const auto& device : host->get_devices()) device->check_store_id();
  }
  return environment_.violation.empty();
}

bool Simulation::check_progress() {
  // A member is not usable while a fault still stalls its connection, or the watch of its address.
  Duration start_time = environment_.fabric.find_last_arrival_time();
  for (const auto& host : cluster_.hosts)
    start_time = std::max(start_time, host->get_key_values().get_last_update_time());
  if (!run_for(start_time - environment_.scheduler.get_time())) return false;
  for (MonitoredVolume* volume : cluster_.monitor.list_live_volumes()) {
    if (!converge_cluster()) return false;
    WriteOutcome outcome = write_with_three_members(*volume);
    // A removal that was under way does not recur once the record is stable, unlike one that the
    // blocked links cause.
    if (outcome == WriteOutcome::kMemberLost) {
      environment_.record_exemption("write repeated after the loss of a member");
      if (!wait_for_stable_record(*volume)) return false;
      outcome = write_with_three_members(*volume);
    }
    if (outcome == WriteOutcome::kCommitted) continue;
    environment_.report_violation("no progress with three usable members: volume={}",
                                  volume->record.name());
  }
  return environment_.violation.empty();
}

Simulation::WriteOutcome Simulation::write_with_three_members(MonitoredVolume& volume) {
  Guest* guest = cluster_.find_guest(volume);
  if (guest == nullptr || volume.record.size_bytes() < kBlockBytes) return WriteOutcome::kCommitted;
  const proto::VolumeRecord record = volume.record;
  std::vector<std::string> hosts;
  for (const proto::Member& member : record.members()) {
    if (!member.is_excluded() && !member.is_unannounced()) hosts.push_back(member.host());
  }
  while (hosts.size() > kCopyCount) {
    const std::string host = environment_.get_random().draw_element(hosts);
    std::erase(hosts, host);
    environment_.fabric.block_link(record.attachment().host(), host);
  }
  const uint64_t& write_count = environment_.counters["guest: write"];
  guest->schedule_request(RequestKind::kWrite, {0, kSectorsPerBlock});
  const bool is_committed = cluster_.run_until(
      [&, count = write_count] { return write_count > count; }, kProgressTimeout);
  environment_.fabric.heal_partitions();
  if (is_committed) return WriteOutcome::kCommitted;
  // A store may fail only at this write.
  const auto is_lost = [&](const proto::Member& member) {
    const proto::Member* current =
        metadata::find_member(volume.record, ReplicaId(member.replica_id()));
    const Host& host = cluster_.get_host(member.host());
    return std::ranges::count(hosts, member.host()) != 0 &&
           (current == nullptr || (current->is_excluded() && host.is_storage_damaged()));
  };
  return std::ranges::any_of(record.members(), is_lost) ? WriteOutcome::kMemberLost
                                                        : WriteOutcome::kStalled;
}

bool Simulation::wait_for_stable_record(const MonitoredVolume& volume) {
  std::string encoding;
  Duration change_time{};
  return poll_until_resolved([&]() -> std::string {
    const Duration now = environment_.scheduler.get_time();
    std::string problem = continue_convergence();
    const std::string current = metadata::encode_value(volume.record);
    if (std::exchange(encoding, current) != current) change_time = now;
    if (!problem.empty() || now >= change_time + kStableRecordDuration) return problem;
    return fmt::format("the record keeps changing: volume={}", volume.record.name());
  });
}

bool Simulation::converge_cluster() {
  return poll_until_resolved([this] { return continue_convergence(); });
}

std::string Simulation::continue_convergence() {
  metadata_loss_.resolve_unseen_stores(operator_);
  wait_resolver_.resolve_waits(/*may_remove_host=*/!metadata_loss_.is_pending());
  if (metadata_loss_.is_pending()) return "the metadata is not recovered";
  if (operator_.get_pending_count() == 0) send_recovery_commands();
  if (transfer_client_.get_pending_count() > 0) return "a transfer is running";
  if (snapshot_client_.get_pending_count() > 0) return "a snapshot command or read is pending";
  const std::string divergence = describe_divergence(cluster_);
  return divergence.empty() && operator_.get_pending_count() > 0 ? "a command is pending"
                                                                 : divergence;
}

// What remora leaves to the operator: a VM on a lost host, an unfinished migration, transfer or
// maintenance, and drains that leave too few hosts.
void Simulation::send_recovery_commands() {
  const proto::MaintenanceRecord maintenance = read_maintenance_record(cluster_);
  for (const auto& entry : maintenance.entries()) operator_.end_maintenance(entry.host());
  std::set<std::string> usable_domains;
  for (const auto& host : cluster_.hosts) {
    if (!host->is_lost() && !is_draining(cluster_, host->get_name()))
      usable_domains.insert(host->get_domain());
  }
  for (const auto& host : cluster_.hosts) {
    // An undrain would cancel the removal.
    if (host->is_lost() || wait_resolver_.is_removing(*host)) continue;
    if (usable_domains.size() >= kCopyCount) continue;
    if (usable_domains.insert(host->get_domain()).second)
      operator_.set_draining(host->get_name(), false);
  }
  for (MonitoredVolume* volume : cluster_.monitor.list_live_volumes()) {
    const proto::VolumeRecord& record = volume->record;
    if (record.is_importing() || record.attachment().transfer_id() != 0) {
      if (transfer_client_.get_pending_count() == 0)
        transfer_client_.repair_volume(*volume, draw_live_host());
      continue;
    }
    if (!volume->has_guest()) continue;
    // Half of the VMs on lost hosts restart only once a deputy has repaired their volume.
    if (cluster_.get_host(record.attachment().host()).is_lost() && record.id() % 2 == 0 &&
        !has_three_complete_copies(cluster_, *volume)) {
      continue;
    }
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

bool Simulation::check_guest_reads() {
  std::set<const MonitoredVolume*> checked_volumes;
  return poll_until_resolved([&]() -> std::string {
    wait_resolver_.resolve_waits();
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

bool Simulation::check_copies() {
  for (int round = 0; converge_cluster(); ++round) {
    if (check_stored_data(cluster_)) return check_reports();
    if (round == kMaxRepairRounds) environment_.report_violation("stored data stays unreadable");
  }
  return false;
}

// The reads during the faults may fail. These must succeed, also through a clone's ancestors.
bool Simulation::check_snapshot_reads() {
  std::optional<uint64_t> initial_failure_count;
  return poll_until_resolved([&]() -> std::string {
    if (snapshot_client_.get_pending_count() > 0) return "a snapshot read is pending";
    const uint64_t failure_count = snapshot_client_.get_failed_read_count();
    if (std::exchange(initial_failure_count, failure_count) == failure_count) return "";
    for (MonitoredVolume* volume : cluster_.monitor.list_live_volumes()) {
      for (const proto::Snapshot& snapshot : volume->record.snapshots()) {
        if (snapshot.deletion_id() == 0) snapshot_client_.read_snapshot(*volume, snapshot);
      }
    }
    const bool is_finished = snapshot_client_.get_pending_count() == 0 &&
                             snapshot_client_.get_failed_read_count() == failure_count;
    return is_finished ? "" : "a snapshot is unreadable";
  });
}

bool Simulation::check_reports() {
  for (MonitoredVolume* volume : cluster_.monitor.list_live_volumes()) {
    // Verification reads every block, which takes longer than the rest of most simulations.
    const bool is_verified = environment_.get_random().draw_boolean(0.2);
    if (!run_command(is_verified ? Command::kVerify : Command::kShow, *volume)) return false;
  }
  return true;
}

// Repeats `command` until it succeeds.
bool Simulation::run_command(Command command, MonitoredVolume& volume) {
  operator_.send_command(command, volume, "");
  return poll_until_resolved([&]() -> std::string {
    if (operator_.get_pending_count() > 0) return "a command is pending";
    if (operator_.get_last_status().ok()) return "";
    operator_.send_command(command, volume, "");
    return operator_.get_last_status().ToString();
  });
}

std::string Simulation::draw_live_host() {
  while (true) {
    const Host& host = *environment_.get_random().draw_element(cluster_.hosts);
    if (!host.is_lost()) return host.get_name();
  }
}

SimulationResult Simulation::get_result() const {
  SimulationResult result{environment_.violation, environment_.scheduler.get_trace_hash(),
                          environment_.counters};
  result.counters["total: events"] = environment_.scheduler.get_event_count();
  result.counters["total: simulated seconds"] = environment_.scheduler.get_time() / 1s;
  result.counters["host: wrote more than its disk's size"] =
      std::ranges::count_if(cluster_.hosts, [this](const auto& host) {
        return host->get_device().get_disk().get_counters().written_bytes >
               cluster_.parameters.disk_bytes;
      });
  return result;
}

SimulationResult run_simulation(uint64_t seed, spdlog::level::level_enum log_level) {
  Simulation simulation(seed, log_level, [seed](Parameters& parameters) {
    parameters.takes_snapshots = seed % 3 == 0;
    parameters.creates_clones = seed % 6 == 0;
    if (seed % 30 == 0) focus_on_lost_clones(parameters);
    if (seed % 24 == 0 && seed % 30 != 0) focus_on_deputies(parameters);
    // A restore fills every window, and the verification of many at a low copy rate would time out.
    parameters.runs_transfers =
        seed % 9 == 0 && parameters.max_initial_chunk_count == Parameters().max_initial_chunk_count;
  });
  std::ignore = simulation.start_cluster() && simulation.run_faults() &&
                simulation.check_recovery() && simulation.check_progress();
  return simulation.get_result();
}

}  // namespace remora::sim
