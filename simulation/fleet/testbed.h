#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "simulation/fleet/control_plane.h"
#include "simulation/fleet/host_thread.h"

namespace remora::fleet {

// The control plane with a fleet of simulated hosts and their attached volumes. Thread-safe.
class Testbed {
 public:
  static constexpr Seconds kCheckInterval = 50ms;

  explicit Testbed(const FleetOptions& options) : options_(options), control_plane_(options) {}

  // Starts everything, and creates and attaches the volumes through the placement service.
  absl::Status start();
  // Returns once the host, which is stopped, has registered.
  absl::Status boot_host(const std::string& name);

  const FleetOptions& get_options() const { return options_; }
  ControlPlane& get_control_plane() { return control_plane_; }
  HostThread& get_hosts() { return *hosts_; }
  size_t get_volume_count() const { return options_.host_count * options_.volumes_per_host; }
  static std::string get_volume_name(size_t index) { return fmt::format("volume{}", index); }
  uint64_t get_copied_bytes();

  // These three return early with a violated invariant, or with kCancelled on an interrupt.
  absl::Status check_health();
  absl::Status sleep_for(Seconds duration);
  // Repeats `check` until it succeeds. After the timeout, returns its last error.
  absl::Status wait_until(absl::FunctionRef<absl::Status()> check,
                          Seconds interval = kCheckInterval);
  // Waits until every volume and host has converged, and nothing has been copied for longer than
  // the planner delays any step. Returns when the last byte was copied.
  absl::StatusOr<Clock::time_point> wait_until_converged();

  // Attaches volumes from many threads, as that many hypervisors would.
  absl::Status attach_volumes(const std::vector<proto::AttachVolumeRequest>& requests);

 private:
  absl::Status check_convergence();
  absl::Status create_volumes();
  absl::Status call_concurrently(
      size_t call_count, absl::FunctionRef<absl::Status(cli::PlacementClient&, size_t)> call);

  const FleetOptions& options_;
  ControlPlane control_plane_;
  std::optional<HostThread> hosts_;
};

// Calls function(index) on `thread_count` threads, and returns the first error.
absl::Status run_concurrently(size_t thread_count,
                              absl::FunctionRef<absl::Status(size_t)> function);

// The live bytes of the fullest online host, over the mean.
double compute_fullest_host_ratio(const DataModel& data);
double convert_to_tib(uint64_t byte_count);

}  // namespace remora::fleet
