#include "bench/load/drain_scenario.h"

#include <algorithm>
#include <future>
#include <numeric>

#include "base/status_macros.h"
#include "bench/load/shape_instances.h"

namespace remora::bench {
namespace {

// Outside the drain, so that `volume show` hardly affects the phases that it is compared with.
constexpr Seconds kIdlePollInterval{2};
constexpr int kPreparationReadDepth = 16;

double compute_mib_per_s(uint64_t size_bytes, Seconds duration) {
  return round_to_thousandths(static_cast<double>(size_bytes) / kMiB / duration.count());
}

class DrainScenario {
 public:
  DrainScenario(Session& session, const DrainOptions& options)
      : session_(session),
        cluster_(session.get_cluster()),
        options_(options),
        result_(session.get_result()),
        instances_(session, options) {}

  absl::Status run() {
    REMORA_RETURN_IF_ERROR(instances_.prepare_instances());
    source_ = instances_.get_source();
    destination_ = instances_.get_destination();
    if (options_.is_interactive) REMORA_RETURN_IF_ERROR(serve_preparation_commands());
    REMORA_ASSIGN_OR_RETURN(const std::vector<Move> moves, instances_.plan_moves());
    REMORA_RETURN_IF_ERROR(instances_.start_workloads());
    VolumeWatcher& watcher = session_.watch_volume(get_database().volume_name);
    const absl::Status status = run_phases(moves, watcher);
    result_.update(watcher.summarize());
    REMORA_RETURN_IF_ERROR(status);
    return instances_.read_back();
  }

 private:
  const Instance& get_database() const { return instances_.get_database(); }

  absl::Status serve_preparation_commands() {
    while (true) {
      REMORA_ASSIGN_OR_RETURN(const std::string command, session_.read_command("prepared"));
      if (command.empty()) return absl::OkStatus();
      REMORA_RETURN_IF_ERROR(execute_preparation_command(command));
    }
  }

  absl::Status execute_preparation_command(const std::string& command) {
    if (command == "stop") {
      REMORA_RETURN_IF_ERROR(session_.stop_workloads());
      return instances_.wait_for_copies();
    }
    if (command != "read" && command != "write") {
      return absl::InvalidArgumentError("unknown command `" + command +
                                        "`; expected `read`, `write`, `stop` or an empty line");
    }
    const bool is_read = command == "read";
    return get_database().machine->start_workload(
        {.write_rate = is_read ? 0.0 : 1.0,
         .read_rate = is_read ? 1.0 : 0.0,
         .depth = is_read ? kPreparationReadDepth : kMaxDepth,
         .distribution = Distribution::kUniform});
  }

  // The workloads continue meanwhile.
  absl::Status announce_step(const std::string& name) {
    return options_.is_interactive ? session_.read_command(name).status() : absl::OkStatus();
  }

  absl::Status run_phases(const std::vector<Move>& moves, VolumeWatcher& watcher) {
    result_ = {{"source", source_},
               {"destination", destination_},
               {"mode", get_mode_name(options_.migration.mode)},
               {"migration_count", moves.size()}};
    watcher.set_poll_interval(kIdlePollInterval);
    REMORA_RETURN_IF_ERROR(session_.warm_up(options_.warm_up));
    REMORA_RETURN_IF_ERROR(announce_step("before"));
    DaemonMeter meter(cluster_);
    REMORA_RETURN_IF_ERROR(session_.run_phase("before", options_.duration));
    REMORA_RETURN_IF_ERROR(announce_step("during"));
    meter.record_phase("before", result_["daemons"]);

    watcher.set_poll_interval(kStatusPollInterval);
    session_.get_monitor().start_measured_phase("during");
    const absl::Status status = drain_source(moves, watcher);
    meter.record_phase("during", result_["daemons"]);
    if (!status.ok())
      return {status.code(), "the drain did not finish: " + std::string(status.message())};

    watcher.set_poll_interval(kIdlePollInterval);
    session_.get_monitor().start_measured_phase("after");
    REMORA_RETURN_IF_ERROR(announce_step("after"));
    REMORA_RETURN_IF_ERROR(session_.sleep_for(options_.duration));
    REMORA_RETURN_IF_ERROR(announce_step("read-back"));
    meter.record_phase("after", result_["daemons"]);
    REMORA_ASSIGN_OR_RETURN(const Json fields, resume_reads_.get());
    result_.update(fields);
    return absl::OkStatus();
  }

  absl::Status drain_source(const std::vector<Move>& moves, const VolumeWatcher& watcher) {
    drain_start_time_ = Clock::now();
    session_.add_cleanup_command({"host", "undrain", source_});
    REMORA_RETURN_IF_ERROR(cluster_.run_command({"host", "drain", source_}));
    REMORA_ASSIGN_OR_RETURN(const VolumeStatus status,
                            cluster_.get_volume(get_database().volume_name));
    const MemberStatus* member = status.find_member(destination_);
    result_["destination_had_member"] = member != nullptr;
    result_["destination_had_data"] =
        member != nullptr && (member->role != "spare" || member->completeness > 0);

    const Clock::time_point migration_start_time = Clock::now();
    REMORA_RETURN_IF_ERROR(migrate_instances(moves));
    REMORA_RETURN_IF_ERROR(session_.wait_until(
        source_ + " holds no replica", [&] { return is_source_empty(); }, drain_start_time_));
    result_["drain_time_s"] = to_seconds(Clock::now() - drain_start_time_);
    Clock::time_point locality_time;
    const auto is_database_local = [&] {
      locality_time = watcher.get_locality_time(destination_).value_or(Clock::time_point());
      return locality_time != Clock::time_point();
    };
    REMORA_RETURN_IF_ERROR(session_.wait_until("locality is 1 on " + destination_,
                                               is_database_local, drain_start_time_));
    const Seconds copy_time = locality_time - migration_start_time;

    REMORA_ASSIGN_OR_RETURN(const std::vector<uint64_t> sizes, wait_for_local_copies(moves));
    const Seconds total_time = Clock::now() - migration_start_time;
    const uint64_t total_bytes = std::reduce(sizes.begin(), sizes.end());
    result_.update({{"time_to_locality_s", to_seconds(copy_time)},
                    {"relocated_bytes", sizes.front()},
                    {"relocation_mib_per_s", compute_mib_per_s(sizes.front(), copy_time)},
                    {"total_time_to_locality_s", to_seconds(total_time)},
                    {"total_relocated_bytes", total_bytes},
                    {"total_relocation_mib_per_s", compute_mib_per_s(total_bytes, total_time)}});
    return absl::OkStatus();
  }

  absl::Status migrate_instances(std::vector<Move> moves) {
    moves.front().handle_resume = [&] {
      resume_reads_ =
          std::async(std::launch::async, &DrainScenario::sample_resume_reads, this, Clock::now());
    };
    Histogram pauses;
    for (auto next = moves.begin(); next != moves.end();) {
      if (Clock::now() - drain_start_time_ > session_.get_copy_timeout()) {
        return absl::DeadlineExceededError(
            fmt::format("copy_timeout={} s expired after {} of {} migrations",
                        session_.get_copy_timeout().count(), pauses.get_count(), moves.size()));
      }
      const auto first = std::exchange(
          next, std::ranges::next(next, options_.concurrent_migration_count, moves.end()));
      REMORA_ASSIGN_OR_RETURN(const std::vector<Seconds> batch_pauses,
                              migrate_together(session_, {first, next}, options_.migration));
      for (const Seconds pause : batch_pauses) {
        pauses.record(std::chrono::duration_cast<Clock::duration>(pause));
        result_["pauses_ms"].push_back(to_milliseconds(pause));
      }
      result_.emplace("pause_ms", to_milliseconds(batch_pauses.front()));
      result_.update(summarize_pauses(pauses));
    }
    return absl::OkStatus();
  }

  // The counts belong to the destination's epoch, so they start at the switchover.
  absl::StatusOr<Json> sample_resume_reads(Clock::time_point resume_time) const {
    const auto is_moved = [&](const VolumeStatus& status) { return status.owner == destination_; };
    REMORA_ASSIGN_OR_RETURN(
        const VolumeStatus first,
        wait_for_status(get_database(), "is attached to " + destination_, is_moved));
    REMORA_RETURN_IF_ERROR(session_.sleep_for(Seconds(1) - (Clock::now() - resume_time)));
    REMORA_ASSIGN_OR_RETURN(
        const VolumeStatus second,
        wait_for_status(get_database(), "is attached to " + destination_, is_moved));
    const auto [local_count, remote_count] = second.read_counts;
    const auto read_count = static_cast<double>(local_count + remote_count);
    return Json{
        {"resume_local_read_count", first.read_counts.local},
        {"resume_remote_read_count", first.read_counts.remote},
        {"resume_locality", round_to_thousandths(first.locality)},
        {"first_second_local_read_fraction",
         read_count > 0 ? Json(round_to_thousandths(static_cast<double>(local_count) / read_count))
                        : Json()}};
  }

  // Returns the bytes that were copied to the destination of each move.
  absl::StatusOr<std::vector<uint64_t>> wait_for_local_copies(
      const std::vector<Move>& moves) const {
    std::vector<uint64_t> sizes;
    for (const Move& move : moves) {
      const auto is_local = [&](const VolumeStatus& status) {
        return status.is_local_to(move.destination) &&
               status.find_member(move.destination) != nullptr;
      };
      REMORA_ASSIGN_OR_RETURN(
          const VolumeStatus status,
          wait_for_status(*move.instance, "is local to " + move.destination, is_local));
      sizes.push_back(status.find_member(move.destination)->filled_bytes);
    }
    return sizes;
  }

  absl::StatusOr<VolumeStatus> wait_for_status(
      const Instance& instance, const std::string& description,
      absl::FunctionRef<bool(const VolumeStatus&)> predicate) const {
    VolumeStatus status;
    const auto is_satisfied = [&]() -> absl::StatusOr<bool> {
      REMORA_ASSIGN_OR_RETURN(status, cluster_.get_volume(instance.volume_name));
      return predicate(status);
    };
    REMORA_RETURN_IF_ERROR(session_.wait_until(instance.volume_name + " " + description,
                                               is_satisfied, drain_start_time_));
    return status;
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
  Json& result_;
  ShapeInstances instances_;
  std::string source_;
  std::string destination_;  // Of the first database.
  Clock::time_point drain_start_time_;
  std::future<absl::StatusOr<Json>> resume_reads_;  // Last, because its thread uses the others.
};

}  // namespace

absl::Status run_drain(Session& session, const DrainOptions& options) {
  return run_on_cluster(session, options, [&] { return DrainScenario(session, options).run(); });
}

}  // namespace remora::bench
