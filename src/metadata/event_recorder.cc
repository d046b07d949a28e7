#include "metadata/event_recorder.h"

#include <algorithm>

#include "metadata/encoding.h"
#include "metadata/keys.h"

namespace remora::metadata {
namespace {

constexpr Duration kRetryDelay = 1s;

// Protobuf requires valid UTF-8, so this removes whole characters only.
void truncate_text(std::string& text) {
  size_t size = EventRecorder::kMaxTextBytes;
  if (text.size() <= size) return;
  while (size > 0 && (static_cast<uint8_t>(text[size]) & 0xC0) == 0x80) --size;
  text.resize(size);
}

}  // namespace

proto::Event make_event(std::string actor, std::string action) {
  proto::Event event;
  event.set_actor(std::move(actor));
  event.set_action(std::move(action));
  return event;
}

EventRecorder::EventRecorder(EventLoop& loop, KeyValueStore& store, RecordCallback on_record)
    : loop_(loop),
      store_(store),
      on_record_(std::move(on_record)),
      recorder_id_(loop.draw_random()),
      write_timer_(loop) {}

std::string EventRecorder::record_event(proto::Event& event) {
  // Distinct times keep this daemon's events in order, and their keys unique.
  const int64_t now_us = loop_.get_wall_time().time_since_epoch() / 1us;
  const bool is_clock_set_back = Duration(1s) < (last_unix_time_us_ - now_us) * 1us;
  last_unix_time_us_ = is_clock_set_back ? now_us : std::max(now_us, last_unix_time_us_ + 1);
  event.set_unix_time_us(last_unix_time_us_);
  std::string key = get_event_key(last_unix_time_us_, recorder_id_);
  replace_event(key, event);
  return key;
}

void EventRecorder::replace_event(const std::string& key, proto::Event event) {
  for (std::string* text : {event.mutable_volume(), event.mutable_host(), event.mutable_detail(),
                            event.mutable_error()}) {
    truncate_text(*text);
  }
  if (on_record_) on_record_(key, event);
  queued_events_[key] = std::move(event);
  drop_excess_events();
  schedule_write(kWriteDelay);
}

void EventRecorder::drop_excess_events() {
  while (queued_events_.size() > kMaxQueuedEvents) queued_events_.erase(queued_events_.begin());
}

void EventRecorder::schedule_write(Duration delay) {
  if (queued_events_.empty() || !sent_events_.empty() || write_timer_.is_running()) return;
  write_timer_.start(delay, [this] { write_events(); });
}

// Repeating a put is harmless, so an unknown outcome needs no resolution.
void EventRecorder::write_events() {
  Transaction transaction;
  while (!queued_events_.empty() && sent_events_.size() < kMaxEventsPerTransaction) {
    auto node = queued_events_.extract(queued_events_.begin());
    transaction.puts.push_back({node.key(), encode_value(node.mapped())});
    sent_events_.insert(std::move(node));
  }
  store_.execute(std::move(transaction), lifetime_.guard([this](const auto& result) {
    if (!result.ok()) queued_events_.merge(sent_events_);  // Keeps newer replacements.
    sent_events_.clear();
    drop_excess_events();
    const bool has_full_batch = queued_events_.size() >= kMaxEventsPerTransaction;
    const Duration delay = has_full_batch ? Duration::zero() : kWriteDelay;
    schedule_write(result.ok() ? delay : kRetryDelay);
  }));
}

}  // namespace remora::metadata
