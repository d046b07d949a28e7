#pragma once

#include <functional>
#include <optional>

#include "patch/leader_client.h"
#include "patch/patch_state.h"
#include "proto/admin.pb.h"

namespace remora::patch {

// What a patch cycle does outside the placement service. Calls for different hosts overlap.
class PatchEnvironment {
 public:
  virtual ~PatchEnvironment() = default;
  virtual void migrate_guests(const std::string& source, const Destinations& destinations,
                              StatusCallback done) = 0;
  // Completes once the host has booted again.
  virtual void patch_host(const std::string& host, StatusCallback done) = 0;
  virtual absl::Status save_state(const PatchState& state) = 0;
  virtual void report_progress(const std::string& message) = 0;
};

// Patches hosts in the batches of `host plan`, starting from a new or a saved state. It performs
// I/O only through its arguments, so the fleet simulation runs it too. See docs/maintenance.md.
// Thread ownership: the event loop's thread.
class Orchestrator {
 public:
  struct Options {
    std::optional<Duration> wait_timeout;  // Of each drain, grant and catch-up.
    bool allows_control_plane_outage = false;
  };

  Orchestrator(EventLoop& loop, LeaderClient& client, PatchEnvironment& environment,
               PatchState state, Options options)
      : loop_(loop),
        client_(client),
        environment_(environment),
        state_(std::move(state)),
        options_(options),
        renewal_timer_(loop) {}

  // After a failure no further host goes down, and those that are rebooting leave maintenance.
  // `done` runs when no call to the environment is pending.
  void run_cycle(StatusCallback done);
  const PatchState& get_state() const { return state_; }

 private:
  using Step = std::function<void(StatusCallback)>;
  using HostStep = void (Orchestrator::*)(const std::string& host, StatusCallback done);

  struct Wait {
    std::string host;
    Instant start_time;
    Instant next_report_time;
    StatusCallback done;
    Instant next_guest_check_time = Instant::max();
  };

  // Stops at the first error.
  static void run_steps(std::deque<Step> steps, StatusCallback done);
  // The step reads `hosts` when it starts, and runs `step` for all of them concurrently.
  Step make_parallel_step(const HostSet& hosts, HostStep step);
  void run_batches(StatusCallback done);

  // The steps of a batch.
  void load_hosts(StatusCallback done);
  void load_host_pages(proto::ListHostsResponse listing, StatusCallback done);
  void plan_batch(StatusCallback done);
  void request_plan(const HostSet& hosts, ResultCallback<proto::MaintenancePlan> done);
  absl::Status add_moves(const proto::MaintenancePlan::Batch& batch);
  absl::Status start_batch(const proto::MaintenancePlan::Batch& batch);
  void return_guests(StatusCallback done);
  void plan_return_moves();
  absl::Status finish_batch();

  // The steps of a host.
  void start_drain(const std::string& host, StatusCallback done);
  void maintain_host(const std::string& host, StatusCallback done);
  void migrate_guests(const std::string& host, StatusCallback done);
  void migrate_remaining_guests(const std::string& host, StatusCallback done);
  void await_drain(const std::string& host, StatusCallback done);
  void await_grant(const std::string& host, StatusCallback done);
  void reboot_host(const std::string& host, StatusCallback done);
  void end_maintenance(const std::string& host, StatusCallback done);
  void release_reservation(const std::string& host, StatusCallback done);
  void end_drain(const std::string& host, StatusCallback done);

  // Completes with `failure` unless a host of `destinations` has entered maintenance.
  void handle_failed_moves(const Destinations& destinations, const absl::Status& failure,
                           StatusCallback done);
  void send_reservation(const std::string& host, Duration duration, StatusCallback done);
  void renew_reservations();
  void set_draining(const std::string& host, bool is_draining, StatusCallback done);
  // Repeats `request` until describe_wait(response) is an error or an empty string.
  template <class Request, class Response, class Function>
  void poll_leader(const rpc::Method<Request, Response>& method, const Request& request,
                   Function describe_wait, Wait wait);
  Wait start_wait(const std::string& host, StatusCallback done) const;
  // For a wait that a guest on `host` would block. Such guests are migrated meanwhile.
  Wait start_evacuation_wait(const std::string& host, StatusCallback done) const;

  EventLoop& loop_;
  LeaderClient& client_;
  PatchEnvironment& environment_;
  PatchState state_;
  Options options_;
  std::map<std::string, proto::HostStatus> host_statuses_;  // From the last load_hosts().
  HostSet batch_hosts_;
  HostSet return_sources_;
  std::map<std::string, Destinations> moves_;  // By source.
  bool has_refused_moves_ = false;
  HostSet reserved_hosts_;  // Other cycles wait for them, until their VMs have returned.
  bool has_waited_for_other_cycle_ = false;  // Since the last renewal.
  Timer renewal_timer_;
  absl::Status first_failure_;
  Lifetime lifetime_;
};

}  // namespace remora::patch
