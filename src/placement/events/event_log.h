#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "metadata/event_recorder.h"

namespace remora::placement {

inline constexpr const char* kHostUpAction = "host up";
inline constexpr const char* kHostDownAction = "host down";

// A watched copy of the event log in etcd, which it keeps bounded by deleting the oldest events.
// Every placement instance has one, so a new leader lists events at once.
class EventLog {
 public:
  // A migration causes about five events, so this holds one move of each of 20,000 volumes.
  static constexpr size_t kDefaultCapacity = 100'000;
  static constexpr uint32_t kMaxEventsPerReply = 1000;
  // These two bound one step to about a millisecond, since a migration may wait behind it.
  static constexpr int kMaxExaminedEventsPerReply = 10'000;
  static constexpr int kMaxChangesPerStep = 1000;

  EventLog(EventLoop& loop, KeyValueStore& store, size_t capacity = kDefaultCapacity);

  // Its events are listed at once, before they are in etcd.
  metadata::EventRecorder& get_recorder() { return recorder_; }
  // Fails with kUnavailable until the log is loaded.
  absl::StatusOr<proto::ListEventsResponse> list_events(
      const proto::ListEventsRequest& request) const;
  // `done` may run inside the call.
  void call_when_loaded(Callback<void()> done);
  // True if the host's newest event of the two above is kHostDownAction.
  bool is_host_logged_as_down(const std::string& host) const;

 private:
  struct HostState {
    std::string event_key;
    bool is_down = false;
  };

  void queue_changes(const WatchUpdate& update);
  void apply_changes();
  void merge_event(const std::string& key, proto::Event event);
  void delete_oldest_events();

  KeyValueStore& store_;
  const size_t capacity_;
  std::map<std::string, proto::Event, std::less<>> events_;  // By key, and thus by time.
  std::map<std::string, HostState> host_states_;
  std::vector<Callback<void()>> load_callbacks_;
  std::deque<KeyValue> queued_changes_;
  Timer apply_timer_;
  bool is_loaded_ = false;
  bool is_deleting_ = false;
  metadata::EventRecorder recorder_;
  Lifetime lifetime_;
  std::unique_ptr<KeyValueStore::Watch> watch_;
};

}  // namespace remora::placement
