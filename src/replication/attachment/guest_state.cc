#include "replication/attachment/guest_state.h"

namespace remora {

using enum GuestEffect;

std::vector<GuestEffect> GuestState::handle_event(GuestEvent event, ServiceState service,
                                                  Instant now) {
  resume_time_.reset();
  switch (event) {
    case GuestEvent::kStarted:
      return handle_start(service);
    case GuestEvent::kResumed:
      return handle_resume(service, now);
    case GuestEvent::kDisconnected:
      return handle_disconnection();
    case GuestEvent::kPaused:
      handle_pause(service);
  }
  return {};
}

std::vector<GuestEffect> GuestState::handle_start(ServiceState service) {
  ++started_count_;
  std::vector<GuestEffect> effects;
  // A connection from the keeper reports the outage's pause in the same iteration as its start.
  if (was_active_before_restart_) effects.push_back(kScheduleRestorationEnd);
  if (service == ServiceState::kEnded) return effects;
  was_paused_as_owner_ = false;  // The guest has moved to this connection.
  request_handover();
  effects.push_back(kStartHandover);
  return effects;
}

// ServiceState::kWaiting counts as ownership, because an owner may be in a takeover of its own.
void GuestState::handle_pause(ServiceState service) {
  was_paused_as_owner_ |= was_active_before_restart_ || service != ServiceState::kEnded;
  end_restoration();
}

std::vector<GuestEffect> GuestState::handle_resume(ServiceState service, Instant now) {
  if (!was_paused_as_owner_) {
    if (service == ServiceState::kEnded) return {};
    request_handover();
    return {kStartHandover};
  }
  was_paused_as_owner_ = false;
  if (service == ServiceState::kServing) {
    resume_time_ = now;
    return {};
  }
  request_return();
  return {kStartReturn};
}

std::vector<GuestEffect> GuestState::handle_disconnection() {
  --started_count_;
  if (has_started()) return {kScheduleDisconnectionCheck};
  was_paused_as_owner_ = false;
  if (!is_return_requested_) return {kScheduleDisconnectionCheck};
  cancel_return();
  return {kCancelReturn, kScheduleDisconnectionCheck};
}

void GuestState::save_state(proto::AttachmentRestartState& state) const {
  state.set_was_paused_as_owner(was_paused_as_owner_);
  state.set_is_return_requested(is_return_requested_);
}

void GuestState::restore_state(const proto::AttachmentRestartState& state) {
  was_paused_as_owner_ = state.was_paused_as_owner();
  was_active_before_restart_ = state.is_active() && !has_started();
  is_return_requested_ = state.is_return_requested();
}

}  // namespace remora
