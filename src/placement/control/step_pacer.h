#pragma once

#include <deque>
#include <map>
#include <optional>
#include <utility>

#include "base/types.h"
#include "io/event_loop.h"
#include "io/key_value_store.h"

namespace remora::placement {

// Limits the rate of background steps and those in flight, and queues the volumes that wait.
//
// Commands share the leader's thread, the hosts and etcd with these steps, and none of those has
// priorities. One drain can request thousands of steps at once, so few of them run while many
// commands arrive or steps are slow. See journal/step-pacing.md and journal/real-fleet.md.
class StepPacer {
 public:
  using StepId = uint64_t;

  static constexpr size_t kSlotCount = 64;
  static constexpr size_t kReducedSlotCount = 8;
  static constexpr Duration kReductionPeriod = 500ms;
  static constexpr size_t kSlotsPerCommand = 4;
  // Every this many turns go to the longest wait instead of the oldest drain, so that a drain whose
  // steps keep failing does not stop the later ones.
  static constexpr uint64_t kFairTurnInterval = 4;
  // A longer step waits for a silent host or an overloaded etcd. It no longer occupies a slot.
  static constexpr Duration kSlotTimeout = 250ms;

  // The slots are reduced once this share of the recent steps has timed out. One slow host causes
  // less.
  static constexpr double kMaxTimeoutShare = 0.25;

  // No slot is free for `step_interval` after a step's start.
  // `on_free_slot` runs when take_next_volume() may have a result.
  StepPacer(EventLoop& loop, Duration step_interval, Callback<void()> on_free_slot)
      : loop_(loop),
        step_interval_(step_interval),
        on_free_slot_(std::move(on_free_slot)),
        interval_timer_(loop),
        reduction_timer_(loop),
        command_timer_(loop) {}

  // Leaves kReducedSlotCount slots for kReductionPeriod.
  void reduce_slots();
  // Removes kSlotsPerCommand slots for kReductionPeriod. At least kReducedSlotCount remain.
  void record_command();

  // Returns true if a slot is free. Otherwise queues `volume`, unless it is queued already.
  // The start of a copy is `is_first`: its target is idle meanwhile, and admission bounds their
  // number. The other steps are ordered by `drain_revision`, so that drains end one after another.
  // It is zero for a step that no drain explains.
  bool request_slot(VolumeId volume, bool is_first = false, Revision drain_revision = 0);
  // Returns the next volume of the queue, if a slot is free.
  std::optional<VolumeId> take_next_volume();

  // Occupies a slot. An urgent step calls this without a request, and may exceed kSlotCount.
  StepId start_step();
  // Does nothing if the step's slot has timed out.
  void finish_step(StepId step);

 private:
  struct QueueKey {
    bool is_ordinary = true;  // The negation of `is_first`.
    Revision drain_revision = 0;
    uint64_t request_index = 0;
    auto operator<=>(const QueueKey&) const = default;
  };

  bool has_free_slot() const;
  void expire_commands();
  void release_slot(StepId step, bool has_timed_out);
  void notify_if_slot_is_free();

  EventLoop& loop_;
  Duration step_interval_;
  Callback<void()> on_free_slot_;
  Timer interval_timer_;
  Timer reduction_timer_;
  std::deque<Instant> command_expiry_times_;
  Timer command_timer_;
  std::map<StepId, Timer> slot_timers_;
  StepId last_step_ = 0;
  double timeout_share_ = 0;  // An exponential moving average over the steps.
  std::map<QueueKey, VolumeId> queue_;
  std::map<VolumeId, QueueKey> queue_keys_;
  std::map<uint64_t, VolumeId> volumes_by_request_index_;
  uint64_t request_count_ = 0;
  uint64_t turn_count_ = 0;  // Of ordinary steps.
};

}  // namespace remora::placement
