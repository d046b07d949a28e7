#include "placement/events/event_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/encoding.h"
#include "metadata/keys.h"

namespace remora::placement {
namespace {

bool matches_filter(const proto::Event& event, const proto::ListEventsRequest& request) {
  const auto matches = [](const std::string& filter, const std::string& value) {
    return filter.empty() || filter == value;
  };
  return matches(request.volume(), event.volume()) && matches(request.actor(), event.actor()) &&
         matches(request.action(), event.action()) &&
         (matches(request.host(), event.host()) || request.host() == event.previous_host()) &&
         (request.until_unix_time_us() == 0 || event.unix_time_us() < request.until_unix_time_us());
}

}  // namespace

EventLog::EventLog(EventLoop& loop, KeyValueStore& store, size_t capacity)
    : store_(store),
      capacity_(capacity),
      apply_timer_(loop),
      recorder_(loop, store, std::bind_front(&EventLog::merge_event, this)),
      watch_(store.watch(metadata::kEventPrefix, std::bind_front(&EventLog::queue_changes, this))) {
}

// A snapshot removes nothing, because this instance's newest events are not in it yet. Events that
// it lacks for another reason are the oldest, which are deleted next.
void EventLog::queue_changes(const WatchUpdate& update) {
  queued_changes_.insert(queued_changes_.end(), update.changes.begin(), update.changes.end());
  if (!apply_timer_.is_running()) apply_changes();
}

void EventLog::apply_changes() {
  for (int count = 0; count < kMaxChangesPerStep && !queued_changes_.empty(); ++count) {
    const KeyValue& change = queued_changes_.front();
    if (auto event = metadata::decode_value<proto::Event>(change); event.ok()) {
      merge_event(change.key, *std::move(event));
    } else {
      if (change.revision != 0) spdlog::error("{}", event.status().ToString());
      events_.erase(change.key);
    }
    queued_changes_.pop_front();
  }
  if (!queued_changes_.empty()) return apply_timer_.start(100us, [this] { apply_changes(); });
  is_loaded_ = true;
  for (auto& callback : std::exchange(load_callbacks_, {})) callback();
  delete_oldest_events();
}

void EventLog::call_when_loaded(Callback<void()> done) {
  if (is_loaded_) return done();
  load_callbacks_.push_back(std::move(done));
}

bool EventLog::is_host_logged_as_down(const std::string& host) const {
  const auto entry = host_states_.find(host);
  return entry != host_states_.end() && entry->second.is_down;
}

// The watch may deliver the start of a command after its outcome was recorded here.
void EventLog::merge_event(const std::string& key, proto::Event event) {
  if (event.outcome() == proto::Event::OUTCOME_UNKNOWN && events_.contains(key)) return;
  if (event.action() == kHostUpAction || event.action() == kHostDownAction) {
    HostState& state = host_states_[event.host()];
    if (key > state.event_key) state = {key, event.action() == kHostDownAction};
  }
  events_[key] = std::move(event);
}

// Waits for a full transaction. After a failure, the next update tries again.
void EventLog::delete_oldest_events() {
  constexpr size_t kBatchSize = metadata::EventRecorder::kMaxEventsPerTransaction;
  if (is_deleting_ || events_.size() < capacity_ + kBatchSize) return;
  is_deleting_ = true;
  std::vector<std::string> keys;
  for (auto entry = events_.begin(); keys.size() < kBatchSize; ++entry) {
    keys.push_back(entry->first);
  }
  store_.execute({.deletes = keys}, lifetime_.guard([this, keys](const auto& result) {
    is_deleting_ = false;
    if (!result.ok()) return;
    for (const std::string& key : keys) events_.erase(key);
    delete_oldest_events();
  }));
}

absl::StatusOr<proto::ListEventsResponse> EventLog::list_events(
    const proto::ListEventsRequest& request) const {
  if (!is_loaded_) return absl::UnavailableError("the event log is not loaded yet");
  const uint32_t limit =
      request.limit() == 0 ? kMaxEventsPerReply : std::min(request.limit(), kMaxEventsPerReply);
  const auto end =
      request.page_token().empty() ? events_.end() : events_.lower_bound(request.page_token());
  proto::ListEventsResponse response;
  int examined_count = 0;
  for (auto entry = std::reverse_iterator(end); entry != events_.rend(); ++entry) {
    const proto::Event& event = entry->second;
    if (event.unix_time_us() < request.since_unix_time_us()) break;
    if (std::cmp_equal(response.events_size(), limit) ||
        examined_count++ == kMaxExaminedEventsPerReply) {
      response.set_next_page_token(std::prev(entry)->first);
      break;
    }
    if (matches_filter(event, request)) *response.add_events() = event;
  }
  return response;
}

}  // namespace remora::placement
