#include "simulation/fleet/steps.h"

namespace remora::fleet {
namespace {

Report describe_usage(const DataModel& data) {
  double max_bytes = 0;
  double total_bytes = 0;
  double peak_usage = 0;
  int host_count = 0;
  for (const auto& [name, host] : data.get_hosts()) {
    if (!host.is_online) continue;
    double live_bytes = 0;
    for (const StoreId id : host.stores) {
      const ModelledStore& store = data.get_store(id);
      live_bytes += store.is_failed ? 0 : store.live_bytes;
      peak_usage = std::max(peak_usage, 1.0 * store.peak_filled_bytes / store.capacity_bytes);
    }
    max_bytes = std::max(max_bytes, live_bytes);
    total_bytes += live_bytes;
    ++host_count;
  }
  return {{"fullest_host_ratio", max_bytes * host_count / total_bytes},
          {"peak_store_percent", 100 * peak_usage}};
}

}  // namespace

absl::StatusOr<Report> measure_step(Testbed& testbed, const Step& step) {
  const double start_hour = testbed.get_modelled_hours();
  const double initial_tib = testbed.get_copied_tib();
  REMORA_ASSIGN_OR_RETURN(Report report, step(testbed));
  report["hours"] = testbed.get_modelled_hours() - start_hour;
  report["copied_tib"] = testbed.get_copied_tib() - initial_tib;
  REMORA_ASSIGN_OR_RETURN(const double end_hour, testbed.run_until_converged());
  report["converged_hours"] = end_hour - start_hour;
  report["converged_tib"] = testbed.get_copied_tib() - initial_tib;
  report.update(describe_usage(testbed.fleet.get_data()));
  return report;
}

absl::StatusOr<Report> run_start_step(Testbed& testbed) {
  REMORA_RETURN_IF_ERROR(testbed.create_volumes());
  return Report{{"volume_count", testbed.fleet.get_data().get_volumes().size()}};
}

}  // namespace remora::fleet
