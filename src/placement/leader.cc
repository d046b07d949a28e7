#include "placement/leader.h"

#include <functional>

namespace remora::placement {

Leader::Leader(EventLoop& loop, Network& network, KeyValueStore& store,
               metadata::EventRecorder& events, Duration replacement_delay)
    : host_events_(events),
      monitor_(
          loop, network, store, hosts_, replacement_delay,
          {.on_cache_update = [this] { start_if_ready(); },
           .on_host_change =
               [this](const HostView& host) {
                 host_events_.handle_host_change(host);
                 reconciler_.handle_host_change(host);
               },
           .on_volume_report = std::bind_front(&Reconciler::handle_volume_report, &reconciler_)}),
      catalog_(store, hosts_, std::bind_front(&Reconciler::handle_record_change, &reconciler_),
               [this] { start_if_ready(); }),
      context_{loop, store, hosts_, monitor_, catalog_, events},
      reconciler_(context_, replacement_delay),
      balancer_(context_, reconciler_, replacement_delay),
      maintenance_(context_, std::bind_front(&Reconciler::handle_host_change, &reconciler_),
                   [this] { start_if_ready(); }),
      volume_commands_(context_, reconciler_),
      attachment_commands_(context_, reconciler_),
      host_commands_(context_, reconciler_, maintenance_),
      maintenance_commands_(context_, reconciler_, maintenance_) {}

// Planning waits until every host was polled once: before that, all of them seem down.
void Leader::start_if_ready() {
  if (!is_ready() || std::exchange(is_started_, true)) return;
  monitor_.refresh_all_hosts([this] { reconciler_.start(); });
}

}  // namespace remora::placement
