#include "simulation/cluster/parameters.h"

namespace remora::sim {
namespace {

template <class Kind>
std::vector<Kind> draw_kinds(Random& random, double enable_probability) {
  std::vector<Kind> kinds;
  for (uint8_t index = 0; index < static_cast<uint8_t>(Kind::kCount); ++index) {
    if (!random.draw_boolean(enable_probability)) continue;
    kinds.insert(kinds.end(), random.draw_log_uniform(1, 7), static_cast<Kind>(index));
  }
  return kinds;
}

Workload draw_workload(Random& random, Duration duration) {
  Workload workload{.mean_burst_interval = duration / random.draw_log_uniform(4, 127),
                    .max_queue_depth = random.draw_log_uniform(1, 15),
                    .max_sector_count = random.draw_element<uint64_t>({8, 8, 32, 32, 128, 1024}),
                    .unaligned_probability = random.draw_element({0.0, 0.2, 1.0})};
  const auto add_kind = [&](RequestKind kind, uint64_t min_weight, uint64_t max_weight) {
    workload.kinds.insert(workload.kinds.end(), random.draw_integer(min_weight, max_weight), kind);
  };
  add_kind(RequestKind::kRead, 1, 8);
  add_kind(RequestKind::kWrite, 1, 12);
  add_kind(RequestKind::kWriteZeroes, 0, 2);
  add_kind(RequestKind::kGetExtents, 0, 1);
  return workload;
}

Latency draw_latency(Random& random, Duration min, Duration max) {
  return {.min = min,
          .max = random.draw_log_uniform(2 * min, max),
          .outlier_probability = random.draw_element({0.0, 0.0, 0.001, 0.02}),
          .max_outlier = random.draw_log_uniform(10ms, 3s)};
}

KeyValueOptions draw_key_value_options(Random& random) {
  const auto draw_probability = [&] { return random.draw_element({0.0, 0.0, 0.0, 0.01, 0.1}); };
  return {.latency = draw_latency(random, 100us, 20ms),
          .timeout = random.draw_element<Duration>({300ms, 2s}),
          .lost_request_probability = draw_probability(),
          .lost_reply_probability = draw_probability(),
          .late_request_probability = draw_probability(),
          .watch_lag = {100us, random.draw_log_uniform(1ms, 50ms), 3 * draw_probability(), 5s},
          .compaction_probability = draw_probability()};
}

// Writes several times the disk's size.
void focus_on_cleaning(Parameters& parameters) {
  parameters.store.segment_bytes = kMinSegmentBytes;
  parameters.disk_bytes = 64 * kMinSegmentBytes;
  parameters.workload.mean_burst_interval = parameters.fault_phase_duration / 400;
  parameters.workload.max_sector_count = 1024;
  parameters.workload.max_queue_depth = 15;
}

// Fills have more chunks than passes, and are slow enough for reads to fragment their coverage.
void focus_on_many_chunks(Random& random, Parameters& parameters) {
  parameters.max_initial_chunk_count = 200;
  parameters.volume_count = 1;
  parameters.disk_bytes = 1024 * parameters.store.segment_bytes;
  parameters.workload.mean_burst_interval = parameters.fault_phase_duration / 100;
  parameters.workload.max_queue_depth = 15;
  parameters.workload.max_sector_count = random.draw_element<uint64_t>({8, 32});
  parameters.node.copy_rates = {256 * kKiB, random.draw_log_uniform(256 * kKiB, 4 * kMiB)};
  parameters.commands.push_back(Command::kMigrate);
}

// An owner that is cut off keeps serving its guest while another host takes over.
void focus_on_stale_owners(Parameters& parameters) {
  using enum Fault;
  parameters.faults = {kIsolation, kIsolation,       kIsolation, kPartition,
                       kPartition, kEtcdUnreachable, kRollback};
  parameters.commands = {Command::kUndrain, Command::kPrepareMigration, Command::kMigrate};
  parameters.mean_fault_interval = 1500ms;
  parameters.targeted_fault_probability = 0;
  parameters.failover_probability = 1;
}

void focus_on_handovers(Parameters& parameters) {
  using enum Fault;
  parameters.faults = {kCrash,           kPause,          kConnectionReset,
                       kConnectionStall, kOneWayLinkLoss, kEtcdUnreachable};
  parameters.commands = {Command::kPrepareMigration, Command::kMigrate, Command::kMigrate,
                         Command::kAbortMigration, Command::kForcedAttach};
  parameters.mean_command_interval = 700ms;
  parameters.mean_fault_interval = 5s;
  parameters.targeted_fault_probability = 0.15;
}

// Spares take writes, serve slow fills, and are trimmed and promoted.
void focus_on_spares(Parameters& parameters) {
  using enum Fault;
  parameters.faults = {kConnectionStall, kConnectionStall, kConnectionStall, kOneWayLinkLoss,
                       kOneWayLinkLoss,  kCrash,           kFullDisk};
  parameters.commands = {Command::kDrain, Command::kUndrain, Command::kUndrain, Command::kMigrate};
  parameters.mean_fault_interval = 300ms;
  parameters.host_replacement_delay = 500ms;
  parameters.failover_probability = 0.1;
}

// Hosts with new or old stores restart while etcd loses their requests.
void focus_on_boots(Parameters& parameters) {
  using enum Fault;
  parameters.faults = {kWipe, kRollback, kCrash, kCrash, kPowerLoss, kMissingMount};
  parameters.commands = {Command::kPrepareMigration, Command::kMigrate, Command::kForcedAttach};
  parameters.mean_command_interval = 200ms;
  parameters.max_fault_duration = 100ms;
  parameters.key_values.lost_request_probability = 0.2;
}

// Interleavings of many steps are too rare with uniformly chosen faults and commands.
void focus_on_one_volume(Random& random, Parameters& parameters) {
  parameters.host_count = parameters.domain_count = random.draw_integer(4, 6);
  parameters.volume_count = 1;
  parameters.max_fault_duration = 4s;
  parameters.workload.mean_burst_interval = 50ms;
  parameters.workload.max_queue_depth = 2;
  parameters.workload.max_sector_count = 32;
  random.draw_element({focus_on_stale_owners, focus_on_handovers, focus_on_spares, focus_on_boots})(
      parameters);
}

void draw_cluster_size(Random& random, Parameters& parameters) {
  parameters.host_count = random.draw_element<size_t>({3, 4, 4, 4, 5, 5, 5, 6, 7});
  parameters.domain_count = random.draw_boolean(0.2)
                                ? random.draw_integer(kCopyCount, parameters.host_count)
                                : parameters.host_count;
  parameters.max_device_count = random.draw_element<size_t>({1, 2, 3});
  parameters.placement_count = random.draw_element<size_t>({1, 1, 1, 2});
  parameters.volume_count = random.draw_element<size_t>({1, 1, 1, 2, 3});
}

void draw_faults_and_commands(Random& random, Parameters& parameters) {
  const Duration duration = parameters.fault_phase_duration = random.draw_duration(1s, 15s);
  parameters.faults = draw_kinds<Fault>(random, random.draw_element({0.05, 0.15, 0.3, 0.7}));
  parameters.commands = draw_kinds<Command>(random, random.draw_element({0.2, 0.5, 0.9}));
  if (random.draw_boolean()) {
    parameters.commands.insert(parameters.commands.end(), parameters.commands.size() / 2 + 1,
                               Command::kPrepareMigration);
  }
  parameters.mean_fault_interval = duration / random.draw_log_uniform(1, 31);
  parameters.max_fault_duration = random.draw_element<Duration>({50ms, 2s, 2s, 10s});
  parameters.mean_command_interval = duration / random.draw_log_uniform(4, 63);
  parameters.targeted_fault_probability = random.draw_element({0.0, 0.05, 0.3});
  parameters.failover_probability = random.draw_element({0.0, 0.0, 0.2, 0.8});
}

void draw_timing(Random& random, Parameters& parameters) {
  parameters.network = {.latency = draw_latency(random, 10us, 5ms),
                        .window_bytes = random.draw_log_uniform(16 * kKiB, kMiB),
                        .split_probability = random.draw_element({0.0, 0.0, 0.1, 0.5})};
  parameters.key_values = draw_key_value_options(random);
  parameters.disk = {.latency = draw_latency(random, 10us, 10ms)};
  parameters.max_iteration_duration = random.draw_element<Duration>({0us, 20us, 500us});
  parameters.has_clock_drift = random.draw_boolean();
}

void draw_daemon_options(Random& random, Parameters& parameters) {
  parameters.store = {.segment_bytes = kMinSegmentBytes + random.draw_index(32) * kBlockBytes,
                      .checkpoint_interval_bytes = random.draw_log_uniform(64 * kKiB, 8 * kMiB),
                      .checkpoint_delay = random.draw_log_uniform(100ms, 10s),
                      .map_cache_bytes = random.draw_log_uniform(16 * kKiB, kMiB),
                      .scrub_period = random.draw_element<Duration>({10s, 1h, 1h})};
  parameters.disk_bytes = parameters.store.segment_bytes * random.draw_log_uniform(64, 255);
  parameters.store.recycles_early = parameters.disk_bytes / parameters.store.segment_bytes % 2 == 0;
  parameters.node.copy_rates.min_bytes_per_second = random.draw_log_uniform(256 * kKiB, 256 * kMiB);
  parameters.node.copy_rates.max_bytes_per_second =
      4 * parameters.node.copy_rates.min_bytes_per_second;
  parameters.host_replacement_delay = random.draw_log_uniform(500ms, 10s);
}

}  // namespace

void focus_on_deputies(Parameters& parameters) {
  parameters.host_count = parameters.domain_count = std::max<size_t>(parameters.host_count, 5);
  parameters.volume_count = 1;
  parameters.max_initial_chunk_count = Parameters().max_initial_chunk_count;
  parameters.fault_phase_duration = 25s;
  parameters.workload.mean_burst_interval = 300ms;
  parameters.faults = {Fault::kIsolation, Fault::kIsolation, Fault::kPause};
  parameters.commands = {Command::kPrepareMigration, Command::kMigrate, Command::kAbortMigration};
  parameters.mean_fault_interval = 25s;
  parameters.mean_command_interval = 2s;
  parameters.min_fault_duration = 8s;
  parameters.max_fault_duration = 12s;
  parameters.targeted_fault_probability = 0;
  parameters.failover_probability = 0;
  parameters.host_replacement_delay = 500ms;
  parameters.interrupts_flattens = true;
}

Parameters draw_parameters(Random& random) {
  Parameters parameters;
  draw_cluster_size(random, parameters);
  draw_faults_and_commands(random, parameters);
  parameters.workload = draw_workload(random, parameters.fault_phase_duration);
  draw_timing(random, parameters);
  draw_daemon_options(random, parameters);
  if (random.draw_boolean(0.02)) {
    focus_on_cleaning(parameters);
  } else if (random.draw_boolean(0.35)) {
    focus_on_one_volume(random, parameters);
  } else if (random.draw_boolean(0.06)) {
    focus_on_many_chunks(random, parameters);
  }
  parameters.loses_metadata = random.draw_boolean(0.1);
  return parameters;
}

}  // namespace remora::sim
