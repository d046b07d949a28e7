#include "simulation/cluster/host.h"

#include <absl/strings/match.h>

#include "metadata/keys.h"

namespace remora::sim {
namespace {

constexpr Duration kRestartDelay = 500ms;

ProcessOptions draw_process_options(Random& random, const Parameters& parameters) {
  // Linux slews a clock by up to 11%.
  return {.clock_offset = random.draw_log_uniform(1s, 1000h),
          .clock_rate_permille =
              parameters.has_clock_drift ? random.draw_element<int64_t>({890, 1000, 1110}) : 1000,
          .max_iteration_duration = parameters.max_iteration_duration,
          .message_latency = {1us, 5us + 5 * parameters.max_iteration_duration}};
}

}  // namespace

Host::Host(Environment& environment, VolumeMonitor& monitor, const Parameters& parameters,
           size_t index)
    : environment_(environment),
      parameters_(parameters),
      domain_(fmt::format("domain{}", index % parameters.domain_count)),
      address_(fmt::format("10.0.0.1:{}", 7000 + index)),
      process_(environment.scheduler, fmt::format("host{}", index),
               draw_process_options(environment.get_random(), parameters)),
      network_(environment.fabric, process_, PeerRole::kHost),
      key_values_(environment.etcd, process_),
      exporter_(environment, process_, monitor, parameters.workload) {
  environment.host_domains[get_name()] = domain_;
  const size_t device_count = environment.get_random().draw_integer(parameters.min_device_count,
                                                                    parameters.max_device_count);
  for (size_t count = environment.get_random().draw_integer(1, 4); count > 0; --count)
    io_loops_.emplace_back(process_);
  for (size_t i = 0; i < device_count; ++i) {
    devices_.push_back(
        std::make_unique<Device>(environment, monitor, parameters, process_,
                                 io_loops_[get_store_thread_index(i, io_loops_.size())], i));
  }
  acknowledged_watermarks_.resize(device_count);
  restart_proofs_.resize(device_count);
  process_.add_crash_handler([this](CrashKind kind) {
    has_restarted_ = true;
    has_served_ |= is_in_service();
    may_lack_restart_evidence_ |=
        kind == CrashKind::kPowerLoss || !has_served_ || parameters_.loses_metadata;
    stop_daemon();
    if (kind == CrashKind::kPowerLoss) {
      std::ranges::fill(acknowledged_watermarks_, StoreWatermark());
      std::ranges::fill(restart_proofs_, RestartProof());
    }
  });
}

Host::~Host() { process_.crash(); }

void Host::start_daemon() {
  if (node_ != nullptr || is_lost_ || is_absent_) return;
  spdlog::info("{} starts in {}", get_name(), domain_);
  process_.restart();
  last_start_status_ = absl::OkStatus();
  // The order in the configuration means nothing.
  std::vector<DataDirectory*> directories;
  for (const auto& device : devices_) {
    if (!device->is_configured()) continue;
    const auto index =
        static_cast<ptrdiff_t>(environment_.get_random().draw_index(directories.size() + 1));
    directories.insert(directories.begin() + index, device.get());
  }
  NodeOptions options = parameters_.node;
  options.host_name = get_name();
  options.domain = domain_;
  process_ids_ = {.current = process_.draw_random(), .exited = process_ids_.current};
  options.process_ids = process_ids_;
  options.acknowledged_watermarks = acknowledged_watermarks_;
  options.restart_proofs = restart_proofs_;
  options.listen_address = address_;
  // The operator knows that no second machine has this name.
  options.replaced_address =
      select_current_host_record(environment_.etcd.read(metadata::get_host_key(get_name())),
                                 environment_.etcd.read(metadata::get_address_key(get_name())),
                                 environment_.etcd.read(metadata::kGenerationKey))
          .address();
  NodeThreads threads{.control = {process_, network_}, .bulk = {{bulk_loop_, network_}}};
  for (ThreadLoop& loop : io_loops_) threads.io.push_back({loop, network_});
  for (size_t index = std::min(directories.size(), io_loops_.size() / 2); index < io_loops_.size();
       ++index) {
    threads.volumes.push_back(threads.io[index]);
  }
  node_ = std::make_unique<Node>(std::move(threads), key_values_, directories, exporter_,
                                 std::move(options));
  node_->start(std::exchange(next_start_kind_, Node::StartKind::kBoot),
               [this](absl::Status status) {
                 last_start_status_ = status;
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

void Host::shut_down_daemon() {
  if (node_ == nullptr || exporter_.is_shutting_down()) return;
  exporter_.set_shutting_down(true);
  for (const auto& device : devices_) device->check_store_id();
  node_->stop([this] {
    next_start_kind_ = Node::StartKind::kPlannedRestart;
    environment_.scheduler.schedule(0s, process_.guard([this] { process_.crash(); }));
  });
}

void Host::stop_daemon() {
  is_ready_ = false;
  node_.reset();
  exporter_.set_shutting_down(false);
  for (const auto& device : devices_) device->close_store();
}

bool Host::is_in_service() const {
  return is_ready_ && !exporter_.is_shutting_down() &&
         node_->get_stores().size() == devices_.size() &&
         std::ranges::all_of(node_->get_stores(),
                             [](const auto& entry) { return entry.second != nullptr; }) &&
         std::ranges::all_of(devices_, [](const auto& device) {
           return device->get_store() != nullptr && device->get_store()->get_health().ok();
         });
}

std::optional<proto::StoreReport> Host::find_store_failure(const std::string& text) const {
  if (node_ == nullptr) return std::nullopt;
  for (const proto::StoreReport& report : node_->make_store_reports()) {
    if (absl::StrContains(report.failure(), text)) return report;
  }
  return std::nullopt;
}

Device* Host::find_device(StoreId store_id) {
  for (const auto& device : devices_) {
    const Store* store = device->get_store();
    if (store != nullptr && store->get_watermark().store_id == store_id) return device.get();
  }
  return nullptr;
}

bool Host::is_storage_damaged() const { return std::ranges::any_of(devices_, &Device::is_damaged); }

void Host::lose_host() {
  is_lost_ = true;
  environment_.fabric.isolate_process(get_name());
  process_.crash(CrashKind::kPowerLoss);
}

void Host::set_absent(bool is_absent) {
  is_absent_ = is_absent;
  is_absent ? process_.crash() : start_daemon();
}

void Host::replace_host() {
  is_lost_ = false;
  process_ids_ = {};
  for (const auto& device : devices_) device->restore_snapshot({});
  environment_.fabric.reconnect_process(get_name());
  start_daemon();
}

}  // namespace remora::sim
