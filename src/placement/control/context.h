#pragma once

#include <algorithm>

#include "io/event_loop.h"
#include "io/key_value_store.h"
#include "metadata/event_recorder.h"
#include "placement/planning/volume_layout.h"
#include "placement/state/arrival_tracker.h"
#include "placement/state/command_tokens.h"
#include "placement/state/host_monitor.h"
#include "placement/state/host_table.h"
#include "placement/state/overcommit_limit.h"
#include "placement/state/volume_catalog.h"

namespace remora::placement {

// What the parts of one leader share. The leader destroys them all together, which drops every
// pending callback of `monitor` and `catalog`. Callbacks given to `store` need a Lifetime.
struct Context {
  EventLoop& loop;
  KeyValueStore& store;
  HostTable& hosts;
  HostMonitor& monitor;
  VolumeCatalog& catalog;
  metadata::EventRecorder& events;
  ArrivalTracker& arrivals;
  CommandTokens& tokens;
  OvercommitLimit& overcommit;

  // Returns null if the volume is detached, or its owner's last report lacks it.
  const proto::OwnedVolumeReport* find_owner_report(const proto::VolumeRecord& record) const {
    return monitor.get_reported_state(metadata::get_owner(record).host())
        .find_owned_volume(VolumeId(record.id()));
  }

  VolumeLayout make_layout(const proto::VolumeRecord& record) const {
    MemberHistory history;
    history.clones = catalog.find_clones(VolumeId(record.id()));
    return {record, hosts, find_owner_report(record), std::move(history)};
  }

  // Identifiers are never zero.
  uint64_t draw_id() const { return std::max<uint64_t>(loop.draw_random(), 1); }
};

}  // namespace remora::placement
