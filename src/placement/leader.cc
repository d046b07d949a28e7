#include "placement/leader.h"

#include <functional>

namespace remora::placement {

Leader::Leader(EventLoop& loop, Network& network, KeyValueStore& store, EventLog& event_log,
               LeaderElection& election, const PlacementOptions& options)
    : store_(loop, store),
      host_events_(event_log),
      monitor_(loop, network, store_, hosts_, options.host_replacement_delay, options.domain_groups,
               {.on_cache_update = [this] { start_if_ready(); },
                .on_host_change = std::bind_front(&Leader::handle_host_change, this),
                .on_volume_report =
                    [this](VolumeId volume, bool is_newly_suspect) {
                      if (is_elected_) reconciler_.handle_volume_report(volume, is_newly_suspect);
                    },
                .on_stored_handover =
                    [this](const proto::StoredHandover& handover) {
                      catalog_.add_direct_handover(VolumeId(handover.volume_id()),
                                                   handover.source_epoch(), handover.destination());
                    },
                .get_leader_revision =
                    [this, &election] {
                      return is_elected_ ? std::optional(election.get_leased_revision())
                                         : std::nullopt;
                    },
                .on_leader_revision =
                    std::bind_front(&LeaderElection::handle_reported_revision, &election)}),
      catalog_(
          store_, hosts_,
          [this](VolumeId volume) {
            if (is_elected_) reconciler_.handle_record_change(volume);
            if (!is_started_) return;
            dependents_.schedule_check(volume);
            member_refresher_.schedule_check(volume);
          },
          [this] { start_if_ready(); }),
      arrivals_(loop,
                [this](const std::string& volume, auto done) {
                  read_current_volume(context_, volume, std::move(done));
                }),
      tokens_(loop, store_, std::bind_front(&LeaderElection::get_key_revision, &election),
              std::bind_front(&LeaderElection::get_leased_revision, &election),
              std::bind_front(&LeaderElection::get_lease, &election)),
      overcommit_(hosts_, monitor_, catalog_, options.max_overcommit),
      context_{loop,      store_,  hosts_,     monitor_, catalog_, event_log.get_recorder(),
               arrivals_, tokens_, overcommit_},
      reconciler_(context_, options.host_replacement_delay, options.step_interval),
      balancer_(context_, reconciler_, options.host_replacement_delay),
      maintenance_(context_, std::bind_front(&Leader::handle_host_change, this),
                   [this] { start_if_ready(); }),
      control_plane_(context_, network, options.control_plane, options.listen_address),
      volume_commands_(context_, reconciler_, dependents_),
      attachment_commands_(context_, reconciler_),
      host_commands_(context_, reconciler_, maintenance_, control_plane_),
      maintenance_commands_(context_, reconciler_, maintenance_, control_plane_),
      copy_limiter_(context_, reconciler_) {}

void Leader::take_over() {
  monitor_.start_leading();
  is_elected_ = true;
  for (const auto& [name, host] : hosts_.get_hosts()) handle_host_change(host);
  start_if_ready();
}

// Planning waits until every host was polled once: before that, all of them seem down.
void Leader::start_if_ready() {
  if (!is_elected_ || !is_ready() || std::exchange(is_started_, true)) return;
  monitor_.poll_all_hosts([this] {
    host_events_.start(hosts_, monitor_.list_hosts());
    reconciler_.start();
  });
  dependents_.start();
  member_refresher_.start();
}

void Leader::handle_host_change(const HostView& host) {
  if (!is_elected_) return;
  host_events_.handle_host_change(host);
  reconciler_.handle_host_change(host);
}

}  // namespace remora::placement
