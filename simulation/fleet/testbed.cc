#include "simulation/fleet/testbed.h"

#include <atomic>
#include <random>

#include "os/interrupt.h"
#include "simulation/hosts/invariants.h"

namespace remora::fleet {
namespace {

constexpr int kClientCount = 32;
constexpr Seconds kBootCheckInterval = 2ms;
constexpr Seconds kWaitLogInterval = 20s;
// Covers a poll's timeout and the longest backoff of a step.
constexpr Seconds kSettleMargin = 4s;

}  // namespace

absl::Status Testbed::start() {
  const std::vector<std::string> names = make_host_names(options_);
  REMORA_RETURN_IF_ERROR(control_plane_.start(names));
  hosts_.emplace(options_, control_plane_.get_etcd());
  // In one process, the handshakes of all hosts with etcd would exceed their timeout.
  for (const std::string& name : names) REMORA_RETURN_IF_ERROR(boot_host(name));
  REMORA_RETURN_IF_ERROR(wait_until(
      [&] { return control_plane_.get_cli().list_usable_hosts(names.size()).status(); }));
  return create_volumes();
}

absl::Status Testbed::boot_host(const std::string& name) {
  hosts_->start_host(name);
  const auto check_registration = [&](SimulatedFleet& fleet) {
    return fleet.get_data().get_hosts().at(name).is_online
               ? absl::OkStatus()
               : absl::UnavailableError(name + " has not registered");
  };
  return wait_until([&] { return hosts_->call(check_registration); }, kBootCheckInterval);
}

uint64_t Testbed::get_copied_bytes() {
  return hosts_->call([](SimulatedFleet& fleet) { return fleet.get_data().get_copied_bytes(); });
}

absl::Status Testbed::check_health() {
  if (is_interrupted()) return absl::CancelledError("interrupted");
  return hosts_->call([](SimulatedFleet& fleet) { return fleet.get_violation(); });
}

absl::Status Testbed::sleep_for(Seconds duration) {
  const Clock::time_point deadline = bench::add_seconds(Clock::now(), duration);
  while (Clock::now() < deadline) {
    REMORA_RETURN_IF_ERROR(check_health());
    std::this_thread::sleep_until(
        std::min(deadline, bench::add_seconds(Clock::now(), kCheckInterval)));
  }
  return absl::OkStatus();
}

absl::Status Testbed::wait_until(absl::FunctionRef<absl::Status()> check, Seconds interval) {
  const Clock::time_point deadline = bench::add_seconds(Clock::now(), Seconds(options_.timeout_s));
  Clock::time_point log_time = Clock::now();
  for (absl::Status status = check(); !status.ok(); status = check()) {
    if (Clock::now() - log_time >= kWaitLogInterval) {
      log_time = Clock::now();
      spdlog::info("still waiting: {}", std::string(status.message()));
    }
    if (Clock::now() >= deadline) {
      return absl::DeadlineExceededError(fmt::format("timeout={} s expired: {}", options_.timeout_s,
                                                     std::string(status.message())));
    }
    REMORA_RETURN_IF_ERROR(sleep_for(interval));
  }
  return check_health();
}

absl::StatusOr<Clock::time_point> Testbed::wait_until_converged() {
  const Seconds settle_time = options_.get_replacement_delay() + kSettleMargin;
  uint64_t copied_bytes = get_copied_bytes();
  Clock::time_point copy_time = Clock::now();
  REMORA_RETURN_IF_ERROR(wait_until([&] {
    const uint64_t previous_bytes = std::exchange(copied_bytes, get_copied_bytes());
    if (copied_bytes != previous_bytes) copy_time = Clock::now();
    if (Clock::now() - copy_time < settle_time) return absl::UnavailableError("copies still run");
    return check_convergence();
  }));
  return copy_time;
}

// In one call, the check of a large fleet would block the hosts for longer than a poll's timeout.
absl::Status Testbed::check_convergence() {
  const std::set<VolumeId> volumes =
      hosts_->call([](SimulatedFleet& fleet) { return fleet.get_data().get_volumes(); });
  for (const VolumeId volume : volumes) {
    REMORA_RETURN_IF_ERROR(hosts_->call(
        [&](SimulatedFleet& fleet) { return check_volume_convergence(fleet.get_data(), volume); }));
  }
  for (const std::string& host : make_host_names(options_)) {
    REMORA_RETURN_IF_ERROR(hosts_->call(
        [&](SimulatedFleet& fleet) { return check_host_convergence(fleet.get_data(), host); }));
  }
  return absl::OkStatus();
}

absl::Status Testbed::attach_volumes(const std::vector<proto::AttachVolumeRequest>& requests) {
  return call_concurrently(requests.size(), [&](cli::PlacementClient& client, size_t index) {
    return client.call_idempotent(rpc::kAttachVolume, requests[index]).status();
  });
}

// Sizes are log-uniform, with a mean of 195 GiB.
absl::Status Testbed::create_volumes() {
  const std::vector<std::string> names = make_host_names(options_);
  std::mt19937_64 random(options_.seed);
  std::uniform_real_distribution<double> log_size(std::log(kMinVolumeBytes / kGiB),
                                                  std::log(kMaxModelledVolumeBytes / kGiB));
  std::vector<uint64_t> sizes(get_volume_count());
  for (uint64_t& size_bytes : sizes) size_bytes = std::llround(std::exp(log_size(random))) * kGiB;
  return call_concurrently(sizes.size(), [&](cli::PlacementClient& client, size_t index) {
    proto::CreateVolumeRequest creation;
    creation.set_name(get_volume_name(index));
    creation.set_size_bytes(sizes[index]);
    creation.set_host(names[index % names.size()]);
    REMORA_RETURN_IF_ERROR(client.call_once(rpc::kCreateVolume, creation).status());
    proto::AttachVolumeRequest attachment;
    attachment.set_name(creation.name());
    attachment.set_host(creation.host());
    return client.call_idempotent(rpc::kAttachVolume, attachment).status();
  });
}

absl::Status Testbed::call_concurrently(
    size_t call_count, absl::FunctionRef<absl::Status(cli::PlacementClient&, size_t)> call) {
  std::atomic<size_t> next_index = 0;
  return run_concurrently(kClientCount, [&](size_t /*thread_index*/) -> absl::Status {
    REMORA_ASSIGN_OR_RETURN(cli::PlacementClient client, control_plane_.connect_client());
    for (size_t index = next_index++; index < call_count; index = next_index++) {
      if (is_interrupted()) return absl::CancelledError("interrupted");
      REMORA_RETURN_IF_ERROR(call(client, index));
    }
    return absl::OkStatus();
  });
}

absl::Status run_concurrently(size_t thread_count,
                              absl::FunctionRef<absl::Status(size_t)> function) {
  std::vector<std::future<absl::Status>> results(thread_count);
  for (size_t index = 0; index < thread_count; ++index) {
    results[index] = std::async(std::launch::async, function, index);
  }
  absl::Status status;
  for (auto& result : results) status.Update(result.get());
  return status;
}

double compute_fullest_host_ratio(const DataModel& data) {
  double max_bytes = 0;
  double total_bytes = 0;
  int host_count = 0;
  for (const auto& [name, host] : data.get_hosts()) {
    if (!host.is_online) continue;
    double live_bytes = 0;
    for (const StoreId id : host.stores) {
      live_bytes += data.get_store(id).is_failed ? 0 : data.get_store(id).live_bytes;
    }
    max_bytes = std::max(max_bytes, live_bytes);
    total_bytes += live_bytes;
    ++host_count;
  }
  return bench::round_to_thousandths(max_bytes * host_count / total_bytes);
}

double convert_to_tib(uint64_t byte_count) {
  return bench::round_to_thousandths(static_cast<double>(byte_count) / (1024 * kGiB));
}

}  // namespace remora::fleet
