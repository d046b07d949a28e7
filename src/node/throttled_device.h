#pragma once

#include <deque>

#include "io/block_device.h"
#include "io/event_loop.h"
#include "proto/records.pb.h"

namespace remora {

// The guest's pause for an outgoing migration, which NBD does not announce.
enum class MigrationPause : uint8_t { kNotExpected, kExpected, kStarted };

// Holds a guest's requests, in order, until the volume's limits allow them. A read or a write costs
// one operation and its bytes; a discard or zeroing costs one operation; extents are free. After an
// idle time, kBurstDuration's worth passes at once. The frontends bound the waiting requests.
class ThrottledDevice final : public BlockDevice {
 public:
  static constexpr Duration kBurstDuration = 100ms;
  // What may pass ahead of the limits, until those have covered it. A guest can stop its rings at
  // any time, and a pause that waits for more than this is long without a limit too.
  static constexpr uint64_t kMaxExpeditedCount = 4096;
  static constexpr uint64_t kMaxExpeditedBytes = 256 * kMiB;

  // `device` outlives this object. Requests pass at once until has_started() returns true,
  // so that an attachment gets all the writes that are repeated after a restart before it serves,
  // and a destination can drop those of a client that disconnects. They are charged when they
  // succeed, so the frontends' limits on the requests in flight bound their debt.
  ThrottledDevice(EventLoop& loop, BlockDevice& device, Callback<bool(bool is_write)> has_started)
      : loop_(loop), device_(device), has_started_(std::move(has_started)), timer_(loop) {}

  // `get_pause` is polled while requests wait. kStarted has the effect of expedite_requests().
  void set_pause_query(Callback<MigrationPause()> get_pause) { get_pause_ = std::move(get_pause); }
  // Between these calls, which may nest, the device behaves as during MigrationPause::kStarted.
  void start_expediting();
  void stop_expediting() { --expediting_caller_count_; }
  // Also applies to the requests that wait.
  void set_limits(const proto::IoLimits& limits);
  // Runs `start` when a read of `size_bytes` would be passed on, and charges for one.
  void admit_read(uint64_t size_bytes, Callback<void()> start);
  bool has_waiting_request() const { return !waiting_requests_.empty(); }

  uint64_t get_size_bytes() const override { return device_.get_size_bytes(); }
  void read(uint64_t offset_bytes, Buffer destination, Completion done) override;
  void write(uint64_t offset_bytes, Buffer data, Completion done) override;
  void write_zeroes(uint64_t offset_bytes, uint64_t size_bytes, Completion done) override;
  void write_with_progress(TrackedWrite request, Completion done) override;
  void get_extents(uint64_t offset_bytes, uint64_t size_bytes, ExtentsCompletion done) override {
    device_.get_extents(offset_bytes, size_bytes, std::move(done));
  }
  void handle_guest_event(GuestEvent event) override { device_.handle_guest_event(event); }
  // The waiting requests are still charged, which delays later ones.
  void expedite_requests() override;
  bool has_exceeded_limits() override;
  void abandon_write(const AbandonedWrite& write) override;
  void block_reads(uint64_t offset_bytes, uint64_t size_bytes) override {
    device_.block_reads(offset_bytes, size_bytes);
  }
  void unblock_reads(uint64_t offset_bytes, uint64_t size_bytes) override {
    device_.unblock_reads(offset_bytes, size_bytes);
  }

 private:
  // A token bucket, as the time until which the admitted requests have used up the rate. A request
  // is charged after its admission, so one that exceeds the burst does not starve.
  struct Bucket {
    uint64_t units_per_second = 0;  // Zero is unlimited.
    Instant ready_time = Instant::min();

    void set_rate(uint64_t rate);
    void charge(uint64_t unit_count, Instant now);
  };
  struct Request {
    uint64_t cost_bytes = 0;
    Callback<void()> start;
  };

  template <class Function>
  void submit_request(bool is_write, uint64_t cost_bytes, Completion done, Function start);
  template <class Function>
  void start_when_admitted(uint64_t cost_bytes, Function start);
  void charge_request(uint64_t cost_bytes, Instant now);
  MigrationPause poll_pause();
  Instant get_ready_time() const { return std::max(operations_.ready_time, bytes_.ready_time); }
  bool try_admit(uint64_t cost_bytes);
  void start_waiting_requests();
  void schedule_pause_check();
  void forward_abandoned_writes();

  EventLoop& loop_;
  BlockDevice& device_;
  Callback<bool(bool is_write)> has_started_;
  Callback<MigrationPause()> get_pause_;
  Bucket operations_;
  Bucket bytes_;
  uint64_t expedited_count_ = 0;  // These two are zero once the limits have covered the requests.
  uint64_t expedited_bytes_ = 0;
  int expediting_caller_count_ = 0;
  std::deque<Request> waiting_requests_;
  std::vector<AbandonedWrite> abandoned_writes_;
  Timer timer_;
  Timer pause_timer_{loop_};
};

}  // namespace remora
