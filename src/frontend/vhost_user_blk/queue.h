#pragma once

#include <deque>
#include <optional>

#include "frontend/vhost_user_blk/request_executor.h"
#include "frontend/vhost_user_blk/split_ring.h"
#include "reactor/reactor.h"

namespace remora::vhost {

// Drives one virtqueue. After a notification from the guest the ring is polled, with further
// notifications suppressed, until it has been empty for a while or the reactor sleeps. The requests
// that complete in one iteration are published together, with at most one interrupt.
class Queue final : private IoLoop::DescriptorHandler,
                    private IoLoop::Poller,
                    private RequestExecutor::Listener {
 public:
  // What the queues of one connection share.
  struct Environment {
    IoLoop& reactor;
    ExportContext& context;
    GuestMemory& memory;
    RequestExecutor& executor;
  };

  struct StartOptions {
    bool has_event_index = false;
    bool is_reconnection = false;  // See SplitRing::recover_state().
  };

  Queue(Environment environment, uint32_t index) : environment_(environment), index_(index) {}
  // Requires that no request is in flight, or that the executor has abandoned them.
  ~Queue() override;

  absl::Status set_size(uint32_t size);
  void set_base_index(uint16_t index) { base_index_ = index; }
  absl::Status set_addresses(const RingAddresses& addresses);
  // Call it after the memory's regions have changed. After an error only destruction is allowed.
  absl::Status remap_ring();
  // A null descriptor disables interrupts.
  void set_call_descriptor(SharedDescriptor descriptor);
  void set_enabled(bool is_enabled);

  // Requests are taken while the queue is started and enabled. On a started queue this only
  // replaces `kick`, the descriptor of the guest's notifications. `record` is valid until the stop.
  // Fails with kDataLoss, and changes nothing, if the guest must not run.
  absl::Status start(SharedDescriptor kick, InflightRecord& record, StartOptions options);
  // Takes no new request. Returns the available index once all others are published, and the queue
  // is then stopped. If it returns nothing, call it again in each of the export's updates.
  // A nonzero `known_size_bytes` becomes the ring's size mark.
  std::optional<uint16_t> try_stop(uint64_t known_size_bytes);
  // See SplitRing.
  std::optional<bool> take_size_mark(uint64_t device_bytes) {
    return is_started() ? ring_->take_size_mark(device_bytes) : std::nullopt;
  }
  // Call it in each of the export's updates, to continue if the executor had no capacity.
  void resume_if_blocked();

  bool is_started() const { return ring_.has_value(); }
  bool is_running() const { return is_started() && is_enabled_; }
  bool has_chains() const { return is_started() && ring_->has_chains(); }
  bool was_served() const { return is_started() && ring_->was_served(); }

 private:
  enum class State : uint8_t {
    kWaiting,  // For a notification, or to be started and enabled.
    kPolling,
    kBlocked,  // The executor has no capacity.
  };

  void handle_events(uint32_t events) override;
  bool poll() override;
  bool prepare_sleep() override;
  uint32_t get_queue_index() const override { return index_; }
  void handle_progress(uint16_t head_index, uint8_t completed_part_count) override;
  void handle_completion(uint16_t head_index, uint32_t written_bytes) override;

  void set_state(State state);
  void start_polling();
  // Returns false if the ring has requests, and is therefore still polled.
  bool try_stop_polling();
  bool accepts_new_requests() const { return is_enabled_ && !is_stopping_ && !is_halted_; }
  bool has_requests() const;
  // Returns false if a new request must stay in the ring until resume_if_blocked().
  bool check_new_request();
  RequestExecutor::Progress take_request();
  RequestExecutor::Progress submit_next_part();
  void publish_completions();
  void send_interrupt();
  void set_kick_descriptor(SharedDescriptor kick);

  const Environment environment_;
  const uint32_t index_;
  uint32_t size_ = 0;
  std::optional<uint16_t> base_index_;
  RingAddresses addresses_;
  SharedDescriptor kick_;
  SharedDescriptor call_;
  bool is_enabled_ = false;

  std::optional<SplitRing> ring_;
  State state_ = State::kWaiting;
  uint32_t empty_poll_count_ = 0;
  size_t request_count_ = 0;  // In flight.
  // Their remaining parts precede the ring's next request, and run while the queue is stopping too.
  // Recovered mutations are first, because reads may wait for them.
  std::deque<RequestExecutor::RequestSlot> unfinished_requests_;
  bool is_publication_scheduled_ = false;
  bool is_stopping_ = false;
  // The guest has violated the ring's format, and must reset the device. Requests that were taken
  // still complete, because reads and the stop may wait for them.
  bool is_halted_ = false;
  bool has_logged_violation_ = false;
  uint16_t stopped_index_ = 0;
  Timer limit_timer_{environment_.reactor};
  Lifetime lifetime_;
};

}  // namespace remora::vhost
