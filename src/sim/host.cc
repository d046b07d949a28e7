#include "sim/host.h"

#include "store/log_store.h"

namespace remora::sim {
namespace {

constexpr Duration kRestartDelay = 500ms;

ProcessOptions draw_process_options(Random& random, const Parameters& parameters) {
  // Any two of these rates differ by less than 10%.
  return {.clock_offset = random.draw_log_uniform(1s, 1000h),
          .clock_rate_permille =
              parameters.has_clock_drift ? random.draw_element<int64_t>({953, 1000, 1047}) : 1000,
          .max_iteration_duration = parameters.max_iteration_duration};
}

}  // namespace

Host::Host(Environment& environment, VolumeMonitor& monitor, const Parameters& parameters,
           size_t index)
    : environment_(environment),
      monitor_(monitor),
      parameters_(parameters),
      domain_(fmt::format("domain{}", index % parameters.domain_count)),
      address_(fmt::format("10.0.0.1:{}", 7000 + index)),
      process_(environment.scheduler, fmt::format("host{}", index),
               draw_process_options(environment.get_random(), parameters)),
      disk_(process_, parameters.disk_bytes),
      network_(environment.fabric, process_, PeerRole::kHost),
      key_values_(environment.etcd, process_),
      exporter_(environment, process_, monitor, parameters.workload) {
  process_.add_crash_handler([this](CrashKind /*kind*/) { stop_daemon(); });
}

Host::~Host() { process_.crash(); }

void Host::start_daemon() {
  if (store_ != nullptr || is_lost_) return;
  spdlog::info("{} starts in {}", get_name(), domain_);
  process_.restart();
  StoreOptions options = parameters_.store;
  options.host_name = get_name();
  store_ = open_store(process_, disk_, create_simulated_map_database(process_, map_state_),
                      std::move(options), [this](absl::Status status) {
                        if (!status.ok()) return handle_start_failure(status);
                        check_recovery();
                        start_node();
                      });
}

void Host::start_node() {
  NodeOptions options = parameters_.node;
  options.host_name = get_name();
  options.domain = domain_;
  options.listen_address = address_;
  tracked_store_ = std::make_unique<TrackedStore>(process_, *store_, monitor_, is_full_);
  node_ = std::make_unique<Node>(process_, network_, key_values_, *tracked_store_, exporter_,
                                 std::move(options));
  node_->start([this](absl::Status status) {
    if (!status.ok()) return handle_start_failure(status);
    is_ready_ = true;
  });
}

void Host::handle_start_failure(const absl::Status& status) {
  spdlog::info("{} failed to start: {}", get_name(), status.ToString());
  ++environment_.counters["host: start failed"];
  environment_.scheduler.schedule(0s, process_.guard([this] {
    process_.crash();
    environment_.scheduler.schedule(kRestartDelay, [this] { start_daemon(); });
  }));
}

void Host::check_recovery() {
  if (is_storage_damaged()) return;
  for (MonitoredVolume* volume : monitor_.list_live_volumes()) {
    for (const proto::Member& member : volume->record.members()) {
      if (member.host() != get_name()) continue;
      const ReplicaId id(member.replica_id());
      volume->durability.check_recovery(id, store_->find_replica(id));
    }
  }
}

void Host::check_store_id() {
  if (tracked_store_ == nullptr || tracked_store_->get_replicas().empty()) return;
  used_store_ids_.insert(store_->get_watermark().store_id);
  if (used_store_ids_.size() > 1 + damage_count_) {
    environment_.report_violation("intact store erased: host={}", get_name());
  }
}

void Host::stop_daemon() {
  check_store_id();
  is_ready_ = false;
  node_.reset();
  tracked_store_.reset();
  store_.reset();
}

void Host::lose_host() {
  is_lost_ = true;
  environment_.fabric.isolate_process(get_name());
  process_.crash(CrashKind::kPowerLoss);
}

void Host::replace_host() {
  is_lost_ = false;
  restore_snapshot({});
  environment_.fabric.reconnect_process(get_name());
  start_daemon();
}

void Host::set_failure_probability(double probability) {
  Random& random = environment_.get_random();
  disk_.get_options().write_failure_probability = random.draw_boolean() ? probability : 0;
  disk_.get_options().sync_failure_probability = probability;
  map_state_.fails_updates = random.draw_boolean(probability);
}

StorageSnapshot Host::take_snapshot() { return {disk_.get_image(), map_state_.rows}; }

void Host::restore_snapshot(StorageSnapshot snapshot) {
  disk_.get_image() = std::move(snapshot.image);
  map_state_.rows = std::move(snapshot.map_rows);
}

}  // namespace remora::sim
