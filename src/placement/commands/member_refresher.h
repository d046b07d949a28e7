#pragma once

#include <set>

#include "placement/control/context.h"
#include "proto/peer.pb.h"

namespace remora::placement {

// Returns the member's report. Fails at once if its host or store is known to be down.
void inspect_member(Context context, VolumeId volume, const proto::Member& member,
                    ResultCallback<proto::InspectReplicaResponse> done);

// Has each member that lacks a change to the snapshots of `volume` store the record. Fails if one
// may still lack it. `done` may run inside the call.
void refresh_members(Context context, const VersionedVolume& volume, StatusCallback done);

// A command ends once three members have stored its change to the snapshots, and no heartbeat
// passes a detached volume's record to the others. This class repeats refresh_members() for such a
// volume until it has succeeded for the current record.
class MemberRefresher {
 public:
  explicit MemberRefresher(Context context) : context_(context) {}

  // Checks every volume, because an earlier leader may not have finished.
  void start();
  void schedule_check(VolumeId volume);

 private:
  const VersionedVolume* find_detached_volume(VolumeId id) const;
  void start_round();
  void refresh_next_volume();

  Context context_;
  std::set<VolumeId> scheduled_ids_;
  std::set<VolumeId> round_ids_;
  int running_count_ = 0;
  Timer timer_{context_.loop};
  Lifetime lifetime_;
};

}  // namespace remora::placement
