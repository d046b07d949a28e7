#include "placement/events/host_event_reporter.h"

#include <fmt/core.h>

namespace remora::placement {

void HostEventReporter::start(const HostTable& hosts, std::vector<std::string> registered_names) {
  log_.call_when_loaded(lifetime_.guard([this, &hosts, names = std::move(registered_names)] {
    is_started_ = true;
    for (const std::string& name : names) handle_host_change(hosts.get_host(name));
  }));
}

void HostEventReporter::handle_host_change(const HostView& host) {
  // A host that this instance has never reached may just have registered.
  if (!is_started_ || host.is_awaiting_poll || host.report_time == Instant::min()) return;
  bool& was_up =
      is_up_by_host_.try_emplace(host.name, !log_.is_host_logged_as_down(host.name)).first->second;
  if (std::exchange(was_up, host.is_up) == host.is_up) return;
  proto::Event event =
      metadata::make_event(metadata::kPlacementActor, host.is_up ? kHostUpAction : kHostDownAction);
  event.set_host(host.name);
  event.set_detail(host.is_up ? fmt::format("it answers in boot {}", host.boot_count)
                              : "it does not answer the placement service");
  log_.get_recorder().record_event(event);
}

}  // namespace remora::placement
