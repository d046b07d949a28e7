// The run state of an attachment's guests, and what it requires of the attachment. Performs no I/O.
#pragma once

#include <optional>
#include <vector>

#include "io/block_device.h"
#include "proto/restart.pb.h"

namespace remora {

enum class ServiceState : uint8_t {
  kServing,  // The attachment is the serving owner.
  kWaiting,  // Its writes wait: it is a destination, or in a takeover or release.
  kEnded,
};

enum class GuestEffect : uint8_t {
  kStartHandover,               // is_handover_requested() is true.
  kStartReturn,                 // is_return_requested() is true.
  kCancelReturn,                // is_return_requested() has become false.
  kScheduleDisconnectionCheck,  // After the frontend has abandoned the connection's writes.
  kScheduleRestorationEnd,      // Call end_restoration() in a later iteration of the event loop.
};

class GuestState {
 public:
  // The caller executes the effects in order.
  std::vector<GuestEffect> handle_event(GuestEvent event, ServiceState service, Instant now);

  void request_handover() { is_handover_requested_ = true; }
  void cancel_handover() { is_handover_requested_ = false; }
  void request_return() { is_return_requested_ = true; }
  void cancel_return() { is_return_requested_ = false; }
  void clear_resume_time() { resume_time_.reset(); }

  void save_state(proto::AttachmentRestartState& state) const;
  void restore_state(const proto::AttachmentRestartState& state);
  void end_restoration() { was_active_before_restart_ = false; }

  // A connection is between kStarted and kDisconnected.
  bool has_started() const { return started_count_ > 0; }
  // The guest has started or written, so a destination must switch over.
  bool is_handover_requested() const { return is_handover_requested_; }
  // The guest was paused on the owner and has resumed, so a release must be aborted.
  bool is_return_requested() const { return is_return_requested_; }
  // Set from a resume in ServiceState::kServing until the next event.
  std::optional<Instant> get_resume_time() const { return resume_time_; }

 private:
  std::vector<GuestEffect> handle_start(ServiceState service);
  void handle_pause(ServiceState service);
  std::vector<GuestEffect> handle_resume(ServiceState service, Instant now);
  std::vector<GuestEffect> handle_disconnection();

  int started_count_ = 0;
  bool is_handover_requested_ = false;
  bool is_return_requested_ = false;
  bool was_paused_as_owner_ = false;
  // A pause during a restart is reported late, possibly after the record has ended the attachment.
  bool was_active_before_restart_ = false;
  std::optional<Instant> resume_time_;
};

}  // namespace remora
