#pragma once

#include <map>
#include <optional>

#include "frontend/vhost_user_blk/message.h"
#include "frontend/vhost_user_blk/queue.h"

namespace remora::vhost {

// The device that one client configures with vhost-user messages: its features, memory and queues.
// After an error it must be destroyed, before control returns to the reactor.
class Backend {
 public:
  // What a message needs next.
  enum class Outcome : uint8_t {
    kApplied,   // Nothing: it has changed the configuration, and has no reply of its own.
    kAnswered,  // Its reply is ready.
    kStopped,   // Its reply is ready, and makes the client read the dirty log for the last time.
    kDeferred,  // To be handled again after the export's next update.
  };

  // `executor` outlives the backend, and must have abandoned its requests at the destruction.
  explicit Backend(Queue::Environment environment) : environment_(environment) {}
  ~Backend();

  // Appends the reply's payload and descriptors to `reply`.
  absl::StatusOr<Outcome> handle_message(const Message& message, Message& reply);
  // Call it after the saved configuration of a guest that had started, and may be paused.
  void restore_started_guest(bool has_unreported_resume);
  // Call it in each of the export's updates.
  void resume_queues();
  // Tells the client if the device's size differs from the one that it has read.
  void announce_size();
  // Call it after a message whose reply was not sent.
  void reset_announced_size() { announced_size_bytes_ = 0; }
  // Call it after kStopped, once the end of this process can no longer discard the log.
  void clear_log_marks();

  // QEMU 8.0 and later reset the status between their last ring stop and their reading of the log.
  bool expects_status_reset() const { return status_ != 0; }
  bool has_started_guest() const { return guest_state_ != GuestState::kNeverStarted; }
  // True if the guest has resumed in the keeper, which has no attachment to report that to.
  bool has_unreported_resume() const { return has_unreported_resume_; }
  bool has_inflight_region() const { return inflight_region_.has_value(); }

 private:
  enum class GuestState : uint8_t { kNeverStarted, kRunning, kPaused };

  absl::Status apply_message(const Message& message);
  absl::Status apply_ring_state(RequestType type, RingState state);
  absl::Status apply_ring_descriptor(const Message& message);
  absl::Status set_memory_table(const Message& message);
  absl::Status set_inflight_region(const Message& message);
  absl::Status read_config(const Message& message, Message& reply);
  absl::StatusOr<Outcome> set_log(const Message& message, Message& reply);
  absl::Status check_driver_start() const;
  Outcome refuse_guest(const absl::Status& cause);
  absl::StatusOr<Outcome> stop_queue(const Message& message, Message& reply);

  absl::StatusOr<Queue*> open_queue(uint32_t index);
  bool has_queue(bool (Queue::*predicate)() const) const;
  void update_guest_state();
  void report_resume();
  void check_size_marks();
  uint64_t get_size_to_announce() const;

  const Queue::Environment environment_;
  uint64_t features_ = 0;
  uint64_t status_ = 0;
  bool is_new_connection_ = false;  // Until the rings run. False after a planned restart.
  bool is_logging_all_pages_ = false;
  bool is_guest_refused_ = false;
  bool has_read_config_ = false;
  bool has_unreported_resume_ = false;
  std::optional<InflightRegion> inflight_region_;
  std::map<uint32_t, Queue> queues_;
  uint32_t first_resumed_index_ = 0;  // Rotates, so that the queues share the executor's capacity.
  SharedDescriptor backend_channel_;
  uint64_t announced_size_bytes_ = 0;
  bool has_missed_resize_ = false;  // Until the client has read the intermediate size.
  GuestState guest_state_ = GuestState::kNeverStarted;
  Lifetime lifetime_;
};

}  // namespace remora::vhost
