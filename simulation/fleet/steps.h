// What remora-fleet does to a fleet, and measures. Each step returns its part of the report, and
// fails if an invariant is violated. See docs/scale.md.
#pragma once

#include <nlohmann/json.hpp>

#include "base/status_macros.h"
#include "simulation/fleet/testbed.h"

namespace remora::fleet {

using Report = nlohmann::ordered_json;
using Step = std::function<absl::StatusOr<Report>(Testbed&)>;

enum class Loss : uint8_t { kDevice, kHost, kDomain };

// Runs `step`, waits for convergence, and adds the hours, bytes and usage to its report.
absl::StatusOr<Report> measure_step(Testbed& testbed, const Step& step);

absl::StatusOr<Report> run_start_step(Testbed& testbed);
// Patches every host with the orchestrator of `remora host patch`.
absl::StatusOr<Report> run_patch_step(bool drains_hosts, Testbed& testbed);
// Drains the domain of host0, and migrates its guests to the other hosts in turn. Ends when the
// domain has no replica, and then undrains it.
absl::StatusOr<Report> run_domain_drain_step(Testbed& testbed);
// Ends when every volume has three online copies. Guests on lost hosts restart elsewhere at once.
// What is lost does not return.
absl::StatusOr<Report> run_loss_step(Loss loss, Testbed& testbed);

}  // namespace remora::fleet
