#include "fleet/latency_probe.h"
#include "fleet/steps.h"

namespace remora::fleet {
namespace {

// The period of the watermarks.
constexpr Seconds kObservationTime = 10s;

absl::StatusOr<Json> observe_fleet(Testbed& testbed) {
  ControlPlane& control_plane = testbed.get_control_plane();
  LatencyProbe probe(testbed);
  const uint64_t initial_bytes = testbed.get_copied_bytes();
  const Seconds initial_cpu_time = control_plane.get_leader_cpu_time();
  REMORA_ASSIGN_OR_RETURN(const Revision first_revision, testbed.get_hosts().read_etcd_revision());
  REMORA_RETURN_IF_ERROR(testbed.sleep_for(kObservationTime));
  REMORA_ASSIGN_OR_RETURN(const Revision last_revision, testbed.get_hosts().read_etcd_revision());
  const Seconds cpu_time = control_plane.get_leader_cpu_time() - initial_cpu_time;
  return Json{
      {"etcd_writes_per_second", (last_revision - first_revision) / kObservationTime.count()},
      {"leader_core_share", bench::round_to_thousandths(cpu_time / kObservationTime)},
      {"copied_tib", convert_to_tib(testbed.get_copied_bytes() - initial_bytes)},
      {"latencies", probe.summarize()}};
}

}  // namespace

absl::StatusOr<Json> run_quiet_step(Testbed& testbed) {
  REMORA_ASSIGN_OR_RETURN(Json report, observe_fleet(testbed));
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
