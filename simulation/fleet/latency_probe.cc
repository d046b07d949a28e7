#include "simulation/fleet/latency_probe.h"

#include <unistd.h>

#include <future>

#include "base/check.h"

namespace remora::fleet {
namespace {

constexpr Duration kRpcInterval = 20ms;
constexpr Duration kCommandInterval = 100ms;
constexpr size_t kCommandsPerTlsSample = 5;
constexpr size_t kVolumeStride = 7919;  // A prime.

}  // namespace

LatencyProbe::LatencyProbe(Testbed& testbed)
    : testbed_(testbed),
      rpc_thread_(std::bind_front(&LatencyProbe::sample_rpcs, this)),
      command_thread_(std::bind_front(&LatencyProbe::sample_commands, this)) {}

absl::Status LatencyProbe::measure_call(const std::string& name,
                                        absl::FunctionRef<absl::Status()> call) {
  const Clock::time_point start_time = Clock::now();
  absl::Status status = call();
  const Duration latency = Clock::now() - start_time;
  const std::scoped_lock lock(mutex_);
  samples_[name].latencies.record(latency);
  if (!status.ok()) ++samples_[name].failure_count;
  return status;
}

absl::Status LatencyProbe::measure_command(const std::string& name, Transport transport,
                                           const std::vector<std::string>& arguments) {
  const bool uses_tls = transport == Transport::kTls;
  const ControlPlane& control_plane = testbed_.get_control_plane();
  const bench::Cluster& cli = uses_tls ? control_plane.get_cli() : control_plane.get_relayed_cli();
  // On a thread with an empty descriptor table. The child would otherwise have to copy and close
  // the descriptors of every simulated host.
  const auto measure_in_thread = [&] {
    REMORA_CHECK_EQ(close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE), 0);
    return measure_call(name + (uses_tls ? "_tls" : "_socket"),
                        [&] { return cli.run_command(arguments); });
  };
  return std::async(std::launch::async, measure_in_thread).get();
}

absl::Status LatencyProbe::measure_migration(cli::PlacementClient& client,
                                             const std::string& volume,
                                             const std::string& destination,
                                             Seconds memory_copy_time) {
  proto::MigrateVolumeRequest request;
  request.set_name(volume);
  request.set_host(destination);
  REMORA_RETURN_IF_ERROR(measure_call("prepare_rpc", [&] {
    return client.call_idempotent(rpc::kPrepareMigration, request).status();
  }));
  REMORA_RETURN_IF_ERROR(testbed_.sleep_for(memory_copy_time));
  return measure_call(
      "migrate_rpc", [&] { return client.call_idempotent(rpc::kMigrateVolume, request).status(); });
}

Json LatencyProbe::summarize() {
  const std::scoped_lock lock(mutex_);
  Json summary = Json::object();
  for (const auto& [name, samples] : samples_) {
    summary[name] = {{"count", samples.latencies.get_count()},
                     {"failure_count", samples.failure_count},
                     {"p50_ms", bench::to_milliseconds(samples.latencies.get_percentile(50))},
                     {"p99_ms", bench::to_milliseconds(samples.latencies.get_percentile(99))},
                     {"max_ms", bench::to_milliseconds(samples.latencies.get_maximum())}};
  }
  return summary;
}

void LatencyProbe::sample_rpcs(const std::stop_token& stop_token) {
  cli::PlacementClient client = testbed_.get_control_plane().connect_client().value();
  client.find_leader().IgnoreError();
  for (size_t index = 0; !stop_token.stop_requested(); ++index) {
    proto::NamedVolumeRequest request;
    request.set_name(choose_volume(index));
    measure_call("show_rpc", [&] {
      return client.call_idempotent(rpc::kShowVolume, request).status();
    }).IgnoreError();
    std::this_thread::sleep_for(kRpcInterval);
  }
}

void LatencyProbe::sample_commands(const std::stop_token& stop_token) {
  for (size_t index = 0; !stop_token.stop_requested(); ++index) {
    const std::vector<std::string> show = {"volume", "show", choose_volume(index)};
    if (index % kCommandsPerTlsSample != 0) {
      measure_command("show", Transport::kCommandSocket, show).IgnoreError();
    } else {
      measure_command("show", Transport::kTls, show).IgnoreError();
      measure_command("status", Transport::kTls, {"status"}).IgnoreError();
    }
    std::this_thread::sleep_for(kCommandInterval);
  }
}

std::string LatencyProbe::choose_volume(size_t sample_index) const {
  return Testbed::get_volume_name(sample_index * kVolumeStride % testbed_.get_volume_count());
}

absl::StatusOr<Json> observe_control_plane(
    Testbed& testbed, absl::FunctionRef<absl::Status(LatencyProbe&)> workload) {
  ControlPlane& control_plane = testbed.get_control_plane();
  LatencyProbe probe(testbed);
  const Clock::time_point start_time = Clock::now();
  const uint64_t initial_bytes = testbed.get_copied_bytes();
  const Seconds initial_cpu_time = control_plane.get_leader_cpu_time();
  REMORA_ASSIGN_OR_RETURN(const Revision first_revision, testbed.get_hosts().read_etcd_revision());
  REMORA_RETURN_IF_ERROR(workload(probe));
  REMORA_ASSIGN_OR_RETURN(const Revision last_revision, testbed.get_hosts().read_etcd_revision());
  const Seconds cpu_time = control_plane.get_leader_cpu_time() - initial_cpu_time;
  const Seconds duration = Clock::now() - start_time;
  return Json{
      {"etcd_writes_per_second", std::round((last_revision - first_revision) / duration.count())},
      {"leader_core_share", bench::round_to_thousandths(cpu_time / duration)},
      {"copied_tib", convert_to_tib(testbed.get_copied_bytes() - initial_bytes)},
      {"latencies", probe.summarize()}};
}

}  // namespace remora::fleet
