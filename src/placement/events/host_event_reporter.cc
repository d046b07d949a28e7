#include "placement/events/host_event_reporter.h"

#include <fmt/core.h>

namespace remora::placement {

void HostEventReporter::handle_host_change(const HostView& host) {
  if (host.is_awaiting_poll) return;
  if (!host.is_up && !is_up_by_host_.contains(host.name)) return;
  bool& was_up = is_up_by_host_.try_emplace(host.name, true).first->second;
  if (std::exchange(was_up, host.is_up) == host.is_up) return;
  proto::Event event =
      metadata::make_event(metadata::kPlacementActor, host.is_up ? "host up" : "host down");
  event.set_host(host.name);
  event.set_detail(host.is_up ? fmt::format("it answers in boot {}", host.boot_count)
                              : "it does not answer the placement service");
  events_.record_event(event);
}

}  // namespace remora::placement
