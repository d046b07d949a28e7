#include "fleet/latency_probe.h"

namespace remora::fleet {
namespace {

constexpr Duration kRpcInterval = 20ms;
constexpr Duration kCommandInterval = 500ms;
constexpr size_t kVolumeStride = 7919;  // A prime.

}  // namespace

LatencyProbe::LatencyProbe(Testbed& testbed)
    : testbed_(testbed),
      rpc_thread_(std::bind_front(&LatencyProbe::sample_rpcs, this)),
      command_thread_(std::bind_front(&LatencyProbe::sample_commands, this)) {}

absl::Status LatencyProbe::measure(const std::string& name,
                                   absl::FunctionRef<absl::Status()> command) {
  const Clock::time_point start_time = Clock::now();
  absl::Status status = command();
  const Duration latency = Clock::now() - start_time;
  const std::scoped_lock lock(mutex_);
  samples_[name].latencies.record(latency);
  if (!status.ok()) ++samples_[name].failure_count;
  return status;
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
    measure("show_rpc", [&] {
      return client.call_idempotent(rpc::kShowVolume, request).status();
    }).IgnoreError();
    std::this_thread::sleep_for(kRpcInterval);
  }
}

void LatencyProbe::sample_commands(const std::stop_token& stop_token) {
  const bench::Cluster& cli = testbed_.get_control_plane().get_cli();
  for (size_t index = 0; !stop_token.stop_requested(); ++index) {
    measure("show_cli", [&] {
      return cli.run_command({"volume", "show", choose_volume(index)});
    }).IgnoreError();
    measure("status_cli", [&] { return cli.run_command({"status"}); }).IgnoreError();
    std::this_thread::sleep_for(kCommandInterval);
  }
}

std::string LatencyProbe::choose_volume(size_t sample_index) const {
  return Testbed::get_volume_name(sample_index * kVolumeStride % testbed_.get_volume_count());
}

}  // namespace remora::fleet
