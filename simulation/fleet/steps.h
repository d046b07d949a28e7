// What remora-fleet does to a converged fleet, and measures. Each step returns its part of the
// report, and fails if an invariant is violated. See docs/scale.md.
#pragma once

#include "simulation/fleet/testbed.h"

namespace remora::fleet {

enum class Loss : uint8_t { kDevice, kHost, kDomain };

// Observes the fleet, and then kills the placement leader the configured number of times.
absl::StatusOr<Json> run_quiet_step(Testbed& testbed);
// Times the commands that list, change, back up and recover volumes. It must be the last step,
// because simulated hosts do not take their attachments back after a recovery.
absl::StatusOr<Json> run_command_step(Testbed& testbed);
// Drains one batch of hosts at once and migrates their first guests, without acceleration. Then
// undrains them. The batch begins with the domain that has the index `first_domain`.
absl::StatusOr<Json> run_drain_latency_step(Testbed& testbed, int first_domain);
// Patches every host with the example orchestrator. `method` is one of bench::kPatchMethods.
absl::StatusOr<Json> run_patch_step(Testbed& testbed, const std::string& method);
// Guests on lost hosts restart elsewhere at once. What is lost does not return.
absl::StatusOr<Json> run_loss_step(Testbed& testbed, Loss loss);

}  // namespace remora::fleet
