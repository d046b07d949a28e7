#pragma once

#include <map>
#include <string>

#include "io/key_value_store.h"
#include "metadata/names.h"
#include "proto/events.pb.h"

namespace remora::metadata {

inline constexpr const char* kPlacementActor = kPlacementName;

proto::Event make_event(std::string actor, std::string action);

// Appends one daemon's events to the log in etcd. Recording only queues the event, so it is allowed
// inside a migration's pause. Events that are queued when the daemon stops are lost.
//
// Commands need not call this: the placement service records every command that the read-only role
// may not send. Thread ownership: `loop`.
class EventRecorder {
 public:
  // Longer than a prepared migration's pause, so that the write does not compete with it.
  static constexpr Duration kWriteDelay = 20ms;
  // While etcd is unavailable, the oldest events beyond this count are dropped.
  static constexpr size_t kMaxQueuedEvents = 4096;
  // `detail`, `error` and names are truncated to this size.
  static constexpr size_t kMaxTextBytes = 256;
  // etcd's default limit is 128 operations.
  static constexpr size_t kMaxEventsPerTransaction = 64;

  using RecordCallback = Callback<void(const std::string& key, const proto::Event&)>;

  // `on_record`, if set, runs inside each call that records or replaces an event.
  EventRecorder(EventLoop& loop, KeyValueStore& store, RecordCallback on_record = {});

  // Sets the time of `event` and returns its key.
  std::string record_event(proto::Event& event);
  // Overwrites the event that record_event() returned `key` for.
  void replace_event(const std::string& key, proto::Event event);

 private:
  using EventMap = std::map<std::string, proto::Event>;

  void schedule_write(Duration delay);
  void write_events();
  void drop_excess_events();

  EventLoop& loop_;
  KeyValueStore& store_;
  RecordCallback on_record_;
  const uint64_t recorder_id_;
  int64_t last_unix_time_us_ = 0;
  EventMap queued_events_;
  EventMap sent_events_;  // Of the transaction in flight.
  Timer write_timer_;
  Lifetime lifetime_;
};

}  // namespace remora::metadata
