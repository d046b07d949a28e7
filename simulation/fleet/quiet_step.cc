#include "simulation/fleet/latency_probe.h"
#include "simulation/fleet/steps.h"

namespace remora::fleet {
namespace {

// The period of the watermarks.
constexpr Seconds kObservationTime = 10s;

}  // namespace

absl::StatusOr<Json> run_quiet_step(Testbed& testbed) {
  const auto wait_idly = [&](LatencyProbe& /*probe*/) {
    return testbed.sleep_for(kObservationTime);
  };
  REMORA_ASSIGN_OR_RETURN(Json report, observe_control_plane(testbed, wait_idly));
  report["failover_s"] = Json::array();
  for (int index = 0; index < testbed.get_options().failover_count; ++index) {
    REMORA_ASSIGN_OR_RETURN(const Seconds time, testbed.get_control_plane().measure_failover(
                                                    Testbed::get_volume_name(0)));
    report["failover_s"].push_back(bench::to_seconds(time));
    REMORA_RETURN_IF_ERROR(testbed.wait_until_converged().status());
  }
  return report;
}

}  // namespace remora::fleet
