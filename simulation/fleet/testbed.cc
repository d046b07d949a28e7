#include "simulation/fleet/testbed.h"

#include "base/status_macros.h"
#include "simulation/fleet/volume_sizes.h"
#include "simulation/hosts/invariants.h"

namespace remora::fleet {
namespace {

constexpr Duration kModelledTimeout = 365 * 24h;
constexpr Duration kCheckInterval = 100ms;
constexpr Duration kInstanceDowntime = 10s;
// Covers a poll's timeout and the longest backoff of a step.
constexpr Duration kIdleMargin = 12s;

}  // namespace

Testbed::Testbed(const FleetOptions& options)
    : options_(options), leader_(client.process, client.network, {"placement0:1", "placement1:1"}) {
  rates = {options.copy_mib_per_second * kMiB * options.timer_scale,
           options.get_change_bytes_per_second() * options.timer_scale, 500ms};
  fleet.get_data().set_rates(rates);
  replacement_delay = options.convert_to_scheduler_time(kModelledReplacementDelay);
  fabric.get_options().split_probability = 0;
  scale_latency(fabric.get_options().latency);
  scale_etcd_latencies(client);
  for (int index = 0; index < options.host_count; ++index) {
    add_host(get_host_name(index), options.get_domain_name(index), kStoresPerHost,
             options.get_store_capacity_bytes());
    scale_etcd_latencies(hosts.at(get_host_name(index)));
    if (index >= options.host_count - options.slow_host_count)
      fleet.get_data().set_receive_speed(get_host_name(index), kSlowHostSpeed);
  }
  for (int index = 0; options.domains_per_group > 1 && index < options.domain_count; ++index) {
    domain_groups[options.get_domain_name(index)] =
        fmt::format("group{}", index / options.domains_per_group);
  }
  for (const char* name : {"placement0", "placement1"}) scale_etcd_latencies(start_instance(name));
  scheduler.run_for(1s);
}

void Testbed::scale_latency(sim::Latency& latency) const {
  latency.min = options_.convert_to_scheduler_time(latency.min);
  latency.max = options_.convert_to_scheduler_time(latency.max);
}

void Testbed::scale_etcd_latencies(Daemon& daemon) const {
  scale_latency(daemon.store.get_options().latency);
  scale_latency(daemon.store.get_options().watch_lag);
}

template <class Request, class Response>
absl::Status Testbed::call_leader(const rpc::Method<Request, Response>& method,
                                  const Request& request) {
  absl::Status status;
  bool has_reply = false;
  leader_.call_idempotent(method, request, [&](const auto& response) {
    status = response.status();
    has_reply = true;
  });
  REMORA_CHECK(
      scheduler.run_until([&] { return has_reply; }, 2 * patch::LeaderClient::kRetryPeriod));
  return status;
}

absl::Status Testbed::create_volumes() {
  VolumeSizes sizes(options_);
  for (int index = 0; index < options_.get_volume_count(); ++index) {
    const proto::CreateVolumeRequest request = sizes.make_request(index);
    REMORA_RETURN_IF_ERROR(call_leader(rpc::kCreateVolume, request));
    REMORA_RETURN_IF_ERROR(attach_volume(request.name(), request.host()));
  }
  return absl::OkStatus();
}

absl::Status Testbed::attach_volume(const std::string& name, const std::string& host) {
  proto::AttachVolumeRequest request;
  request.set_name(name);
  request.set_host(host);
  request.set_is_forced(true);
  return call_leader(rpc::kAttachVolume, request);
}

absl::Status Testbed::migrate_volume(const std::string& name, const std::string& host) {
  proto::MigrateVolumeRequest request;
  request.set_name(name);
  request.set_host(host);
  REMORA_RETURN_IF_ERROR(call_leader(rpc::kPrepareMigration, request));
  scheduler.run_for(options_.convert_to_scheduler_time(kMemoryCopyTime));
  return call_leader(rpc::kMigrateVolume, request);
}

absl::Status Testbed::set_host_draining(const std::string& host, bool is_draining) {
  proto::SetHostDrainingRequest request;
  request.set_host(host);
  request.set_is_draining(is_draining);
  return call_leader(rpc::kSetHostDraining, request);
}

void Testbed::crash_leader() {
  const auto leader = metadata::decode_value<proto::Leader>(etcd.read(metadata::kLeaderKey));
  if (!leader.ok()) return;
  const std::string name = leader->address().substr(0, leader->address().find(':'));
  instances.at(name).process.crash();
  instances.at(name).service.reset();
  scheduler.schedule(kInstanceDowntime, [this, name] { start_instance(name); });
}

double Testbed::get_modelled_hours() const {
  return convert_to_seconds(scheduler.get_time()) * options_.timer_scale / convert_to_seconds(1h);
}

double Testbed::get_copied_tib() {
  return static_cast<double>(fleet.get_data().get_copied_bytes()) / (1024 * kGiB);
}

absl::Status Testbed::run_until(absl::FunctionRef<absl::Status()> check) {
  const Duration deadline =
      scheduler.get_time() + options_.convert_to_scheduler_time(kModelledTimeout);
  for (absl::Status status = check(); !status.ok(); status = check()) {
    if (scheduler.get_time() >= deadline) return status;
    scheduler.run_for(kCheckInterval);
    REMORA_RETURN_IF_ERROR(fleet.get_violation());
  }
  return absl::OkStatus();
}

absl::StatusOr<double> Testbed::run_until_converged() {
  double copied_tib = get_copied_tib();
  double copy_hour = get_modelled_hours();
  Duration copy_time = scheduler.get_time();
  REMORA_RETURN_IF_ERROR(run_until([&] {
    if (std::exchange(copied_tib, get_copied_tib()) != get_copied_tib()) {
      copy_time = scheduler.get_time();
      copy_hour = get_modelled_hours();
    }
    return scheduler.get_time() - copy_time < replacement_delay + kIdleMargin
               ? absl::UnavailableError("copies still run")
               : check_convergence();
  }));
  return copy_hour;
}

absl::Status Testbed::check_convergence() {
  for (const VolumeId volume : fleet.get_data().get_volumes()) {
    REMORA_RETURN_IF_ERROR(check_volume_convergence(fleet.get_data(), volume));
  }
  for (const auto& [name, host] : hosts) {
    REMORA_RETURN_IF_ERROR(check_host_convergence(fleet.get_data(), name));
  }
  return absl::OkStatus();
}

}  // namespace remora::fleet
