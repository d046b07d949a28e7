#pragma once

#include <tuple>

#include "metadata/batching_store.h"
#include "placement/commands/attachment_commands.h"
#include "placement/commands/copy_limiter.h"
#include "placement/commands/host_commands.h"
#include "placement/commands/maintenance_commands.h"
#include "placement/commands/member_refresher.h"
#include "placement/commands/migration_commands.h"
#include "placement/commands/snapshot_commands.h"
#include "placement/commands/volume_commands.h"
#include "placement/control/balancer.h"
#include "placement/control/reconciler.h"
#include "placement/events/host_event_reporter.h"
#include "placement/leader_election.h"
#include "placement/placement_service.h"

namespace remora::placement {

// One term of leadership. It is created before the election, and until take_over() only keeps its
// caches and its connections to the hosts current, so that a failover loads nothing. Destruction
// abandons the commands in progress; the next leader continues from etcd and the hosts' reports.
class Leader {
 public:
  Leader(EventLoop& loop, Network& network, KeyValueStore& store, EventLog& event_log,
         LeaderElection& election, const PlacementOptions& options);

  void take_over();

  // Commands need the caches to be loaded.
  bool is_ready() const {
    return monitor_.is_loaded() && catalog_.is_loaded() && maintenance_.is_loaded();
  }

  void prioritize_commands() { reconciler_.get_pacer().record_command(); }

  Context get_context() const { return context_; }

  template <class Commands>
  Commands& get_commands() {
    return std::get<Commands&>(std::tie(volume_commands_, attachment_commands_, migration_commands_,
                                        host_commands_, maintenance_commands_, copy_limiter_,
                                        snapshot_commands_));
  }

 private:
  void start_if_ready();
  void handle_host_change(const HostView& host);

  metadata::BatchingStore store_;
  HostEventReporter host_events_;
  HostTable hosts_;
  HostMonitor monitor_;
  VolumeCatalog catalog_;
  ArrivalTracker arrivals_;
  CommandTokens tokens_;
  OvercommitLimit overcommit_;
  Context context_;
  Reconciler reconciler_;
  Balancer balancer_;
  MaintenanceRegistry maintenance_;
  ControlPlaneGuard control_plane_;
  DependentsWriter dependents_{context_};
  MemberRefresher member_refresher_{context_};
  VolumeCommands volume_commands_;
  AttachmentCommands attachment_commands_;
  MigrationCommands migration_commands_{context_};
  SnapshotCommands snapshot_commands_{context_};
  HostCommands host_commands_;
  MaintenanceCommands maintenance_commands_;
  CopyLimiter copy_limiter_;
  bool is_elected_ = false;
  bool is_started_ = false;
};

}  // namespace remora::placement
