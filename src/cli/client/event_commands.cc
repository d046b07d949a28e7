#include "cli/client/event_commands.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/time/clock.h>
#include <fmt/core.h>

#include <algorithm>
#include <deque>

#include "proto/events.pb.h"

namespace remora::cli {
namespace {

std::string format_event_time(const proto::Event& event, const char* format) {
  return absl::FormatTime(format, absl::FromUnixMicros(event.unix_time_us()), absl::UTCTimeZone());
}

const char* get_outcome_name(const proto::Event& event) {
  if (event.outcome() == proto::Event::OUTCOME_SUCCEEDED) return "succeeded";
  return event.outcome() == proto::Event::OUTCOME_FAILED ? "failed" : "unknown";
}

Json make_event_json(const proto::Event& event) {
  return {{"time", format_event_time(event, "%Y-%m-%dT%H:%M:%E6SZ")},
          {"actor", event.actor()},
          {"action", event.action()},
          {"volume", make_string_or_null(event.volume())},
          {"host", make_string_or_null(event.host())},
          {"previous_host", make_string_or_null(event.previous_host())},
          {"epoch", event.epoch() != 0 ? Json(event.epoch()) : Json()},
          {"detail", make_string_or_null(event.detail())},
          {"outcome", get_outcome_name(event)},
          {"error", make_string_or_null(event.error())}};
}

std::string format_hosts(const proto::Event& event) {
  if (event.previous_host().empty() || event.host().empty()) {
    return event.previous_host() + event.host();
  }
  return event.previous_host() + " -> " + event.host();
}

std::string format_detail(const proto::Event& event) {
  std::string text = event.detail();
  const auto append_part = [&](const std::string& part) {
    text += (text.empty() ? "" : "; ") + part;
  };
  if (event.epoch() != 0) append_part(fmt::format("epoch {}", event.epoch()));
  if (event.outcome() == proto::Event::OUTCOME_FAILED) append_part("failed: " + event.error());
  if (event.outcome() == proto::Event::OUTCOME_UNKNOWN) append_part("outcome unknown");
  return text;
}

std::vector<std::string> make_event_row(const proto::Event& event) {
  std::vector<std::string> row{format_event_time(event, "%Y-%m-%dT%H:%M:%E3SZ"),
                               event.actor(),
                               event.action(),
                               event.volume(),
                               format_hosts(event),
                               format_detail(event)};
  for (std::string& cell : row) {
    // A refused command's arguments are arbitrary text, which must not control the terminal.
    std::ranges::replace_if(cell, absl::ascii_iscntrl, '?');
    if (cell.empty()) cell = "-";
  }
  return row;
}

// Returns them oldest first.
absl::StatusOr<std::deque<proto::Event>> fetch_events(PlacementClient& client,
                                                      const EventArguments& arguments) {
  proto::ListEventsRequest request;
  request.set_volume(arguments.volume);
  request.set_host(arguments.host);
  request.set_actor(arguments.actor);
  request.set_action(arguments.action);
  request.set_since_unix_time_us(absl::ToUnixMicros(arguments.since));
  request.set_until_unix_time_us(std::max<int64_t>(absl::ToUnixMicros(arguments.until), 1));
  std::deque<proto::Event> events;
  do {
    request.set_limit(arguments.limit - events.size());
    REMORA_ASSIGN_OR_RETURN(const auto page, client.call_idempotent(rpc::kListEvents, request));
    std::ranges::copy(page.events(), std::front_inserter(events));
    request.set_page_token(page.next_page_token());
  } while (!request.page_token().empty() && std::ssize(events) < arguments.limit);
  return events;
}

}  // namespace

absl::StatusOr<absl::Time> parse_event_time(const std::string& text) {
  absl::Time time;
  if (absl::ParseTime(absl::RFC3339_full, text, &time, nullptr)) return time;
  absl::Duration age;
  if (absl::ParseDuration(text, &age) && age >= absl::ZeroDuration()) return absl::Now() - age;
  // ParseDuration() has no unit for days.
  uint32_t day_count = 0;
  if (text.ends_with('d') && absl::SimpleAtoi(text.substr(0, text.size() - 1), &day_count)) {
    return absl::Now() - absl::Hours(24) * day_count;
  }
  return absl::InvalidArgumentError(
      fmt::format("expected an age such as 90s, 15m, 48h or 7d, or a time such as "
                  "2027-01-07T13:00:00Z, found '{}'",
                  text));
}

CommandResult list_events(PlacementClient& client, const EventArguments& arguments) {
  REMORA_ASSIGN_OR_RETURN(const auto events, fetch_events(client, arguments));
  Json list = Json::array();
  Table rows{{"TIME", "ACTOR", "ACTION", "VOLUME", "HOST", "DETAIL"}};
  for (const proto::Event& event : events) {
    list.push_back(make_event_json(event));
    rows.push_back(make_event_row(event));
  }
  return Output{{{"events", std::move(list)}}, format_table(rows)};
}

}  // namespace remora::cli
