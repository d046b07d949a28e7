#include "patch/orchestrator.h"
#include "simulation/fleet/steps.h"
#include "simulation/hosts/invariants.h"

namespace remora::fleet {
namespace {

class SimulatedHypervisor final : public patch::PatchEnvironment {
 public:
  SimulatedHypervisor(Testbed& testbed, int min_copy_count)
      : testbed_(testbed), options_(testbed.get_options()), min_copy_count_(min_copy_count) {}

  // A host sends one VM at a time.
  void migrate_guests(const std::string& source, const patch::Destinations& destinations,
                      StatusCallback done) override {
    if (destinations.empty()) return done(absl::OkStatus());
    proto::MigrateVolumeRequest request;
    request.set_name(destinations.begin()->first);
    request.set_host(destinations.begin()->second);
    migrate_guest(request,
                  [this, source, done = std::move(done),
                   remaining = patch::Destinations(++destinations.begin(), destinations.end())](
                      const absl::Status& status) mutable {
                    status.ok() ? migrate_guests(source, remaining, std::move(done)) : done(status);
                  });
  }

  void patch_host(const std::string& host, StatusCallback done) override {
    if (!testbed_.fleet.list_guests(host).empty()) {
      return done(absl::InternalError("its maintenance was granted while it had guests"));
    }
    testbed_.stop_host(host);
    const absl::Status status =
        check_stopped_host(testbed_.fleet.get_data(), host, min_copy_count_);
    // The failovers are spread evenly over the cycle.
    if (++patched_count_ * (options_.failover_count + 1) / (options_.host_count + 1) >
        failover_count_) {
      ++failover_count_;
      testbed_.crash_leader();
    }
    run_after(kRebootTime, [this, host, status, done = std::move(done)]() mutable {
      testbed_.boot_host(host);
      done(status);
    });
  }

  absl::Status save_state(const patch::PatchState& /*state*/) override { return absl::OkStatus(); }

  void report_progress(const std::string& message) override {
    if (!options_.prints_progress) return;
    fmt::print(stderr, "{:.3f} h, {:.0f} TiB: {}\n", testbed_.get_modelled_hours(),
               testbed_.get_copied_tib(), message);
  }

  int get_failover_count() const { return failover_count_; }

 private:
  void migrate_guest(const proto::MigrateVolumeRequest& request, StatusCallback done) {
    auto copy_memory = [this, request, done = std::move(done)](const auto& preparation) mutable {
      if (!preparation.ok()) return done(preparation.status());
      const auto copy_time =
          std::chrono::duration_cast<Duration>(kMemoryCopyTime * options_.get_vm_share());
      run_after(copy_time, [this, request, done = std::move(done)]() mutable {
        testbed_.get_leader().call_idempotent(
            rpc::kMigrateVolume, request,
            [done = std::move(done)](const auto& response) mutable { done(response.status()); });
      });
    };
    testbed_.get_leader().call_idempotent(rpc::kPrepareMigration, request, std::move(copy_memory));
  }

  void run_after(Duration modelled_delay, Callback<void()> callback) {
    testbed_.client.process.post(options_.convert_to_scheduler_time(modelled_delay),
                                 std::move(callback));
  }

  Testbed& testbed_;
  const FleetOptions& options_;
  int min_copy_count_;
  int patched_count_ = 0;
  int failover_count_ = 0;
};

}  // namespace

absl::StatusOr<Report> run_patch_step(bool drains_hosts, Testbed& testbed) {
  patch::PatchState state{.drains_hosts = drains_hosts,
                          .max_batch_size = testbed.get_options().batch_size};
  for (const auto& [name, host] : testbed.hosts) state.pending_hosts.insert(name);
  SimulatedHypervisor hypervisor(testbed, drains_hosts ? kCopyCount : kCopyCount - 1);
  patch::Orchestrator orchestrator(testbed.client.process, testbed.get_leader(), hypervisor, state,
                                   {});
  absl::Status result;
  absl::Status completion = absl::DeadlineExceededError("the patch cycle has not ended");
  orchestrator.run_cycle([&](absl::Status status) {
    result = std::move(status);
    completion = absl::OkStatus();
  });
  REMORA_RETURN_IF_ERROR(testbed.run_until([&] { return completion; }));
  REMORA_RETURN_IF_ERROR(result);
  return Report{{"host_count", orchestrator.get_state().finished_host_count},
                {"batch_count", orchestrator.get_state().batch_count},
                {"move_count", orchestrator.get_state().move_count},
                {"failover_count", hypervisor.get_failover_count()}};
}

}  // namespace remora::fleet
