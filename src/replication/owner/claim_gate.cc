#include "replication/owner/claim_gate.h"

#include "replication/owner/owner_probe.h"

namespace remora {

void ClaimGate::start_probe() {
  probe_.emplace(host_, record_, MemberProbe::Goal::kSeal, [this](const absl::Status& status) {
    status.ok() ? done_(status) : check_owner(status);
  });
}

// Members report an owner that has just died as alive, for kOwnerSilence.
void ClaimGate::check_owner(const absl::Status& probe_error) {
  const bool is_last_attempt = host_.loop.get_time() >= start_time_ + kOwnerSilence;
  check_owner_is_gone(host_, lifetime_, record_, [=, this](const absl::Status& status) {
    if (status.ok()) return done_(status);
    is_last_attempt ? done_(probe_error) : start_probe();
  });
}

}  // namespace remora
