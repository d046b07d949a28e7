#include "placement/event_log.h"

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
      recorder_(loop, store, std::bind_front(&EventLog::merge_event, this)),
      watch_(store.watch(metadata::kEventPrefix, std::bind_front(&EventLog::apply_update, this))) {}

// A snapshot removes nothing, because this instance's newest events are not in it yet. Events that
// it lacks for another reason are the oldest, which are deleted next.
void EventLog::apply_update(const WatchUpdate& update) {
  for (const KeyValue& change : update.changes) {
    absl::StatusOr<proto::Event> event = metadata::decode_value<proto::Event>(change);
    if (event.ok()) {
      merge_event(change.key, *std::move(event));
      continue;
    }
    if (change.revision != 0) spdlog::error("{}", event.status().ToString());
    events_.erase(change.key);
  }
  is_loaded_ = true;
  delete_oldest_events();
}

// The watch may deliver the start of a command after its outcome was recorded here.
void EventLog::merge_event(const std::string& key, proto::Event event) {
  if (event.outcome() == proto::Event::OUTCOME_UNKNOWN && events_.contains(key)) return;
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
  store_.commit({.deletes = keys}, lifetime_.guard([this, keys](const auto& result) {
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
  const std::string* last_key = nullptr;
  for (auto entry = std::reverse_iterator(end); entry != events_.rend(); ++entry) {
    const auto& [key, event] = *entry;
    if (event.unix_time_us() < request.since_unix_time_us()) break;
    if (!matches_filter(event, request)) continue;
    if (last_key != nullptr && std::cmp_equal(response.events_size(), limit)) {
      response.set_next_page_token(*last_key);
      break;
    }
    *response.add_events() = event;
    last_key = &key;
  }
  return response;
}

}  // namespace remora::placement
