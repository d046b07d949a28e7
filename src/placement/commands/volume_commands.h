#pragma once

#include <map>
#include <set>
#include <vector>

#include "placement/commands/command_limits.h"
#include "placement/commands/dependents_writer.h"
#include "placement/commands/volume_verification.h"
#include "placement/control/context.h"
#include "placement/control/reconciler.h"
#include "placement/planning/planner.h"
#include "proto/admin.pb.h"
#include "proto/backup.pb.h"
#include "proto/volumes.pb.h"

namespace remora::placement {

// The commands that create, change, delete and examine volumes. `done` may run inside the call.
class VolumeCommands {
 public:
  using StatusReply = ResultCallback<proto::VolumeStatus>;
  using EmptyCallback = ResultCallback<proto::Empty>;

  VolumeCommands(Context context, Reconciler& reconciler, DependentsWriter& dependents)
      : context_(context), reconciler_(reconciler), dependents_(dependents) {}

  // Writes only the record. Hosts create the replicas at the first attachment.
  void create_volume(const proto::CreateVolumeRequest& request, const CommandLimits& limits,
                     StatusReply done);
  // Also waits until the hosts have stored the record, so that a recovery keeps the clone.
  void clone_volume(const proto::CreateVolumeRequest& request, const CommandLimits& limits,
                    StatusReply done);
  void delete_volume(const proto::NamedVolumeRequest& request, const CommandLimits& limits,
                     EmptyCallback done);
  void update_volume(const proto::VolumeUpdate& update, const CommandLimits& limits,
                     ResultCallback<proto::VolumeSummary> done);
  void list_volumes(const proto::ListVolumesRequest& request,
                    ResultCallback<proto::ListVolumesResponse> done);
  void show_volume(const proto::NamedVolumeRequest& request, StatusReply done);
  void verify_volume(const proto::NamedVolumeRequest& request, const CommandLimits& limits,
                     ResultCallback<proto::VerifyVolumeResponse> done);
  void find_volume_sources(const proto::VolumeSourcesRequest& request,
                           ResultCallback<proto::VolumeSources> done);
  void find_salvage_sources(const proto::NamedVolumeRequest& request,
                            ResultCallback<proto::VolumeSources> done);
  // Fails if a repeated recovery of the metadata may find a further attachment on the host.
  void check_fence(const proto::NamedHostRequest& request, EmptyCallback done);
  // With a salvage, the operator has given up the members of `record` that do not answer. Its
  // `committed_sequence` is the salvage's last write, and the members on its `awaited_hosts` may
  // have earlier writes that the salvage lacks. It has a `missing_proof` only if an unread member
  // may have any write that the salvage lacks. Succeeds once etcd has stored these fields.
  void finish_salvage(const proto::VolumeRecord& record, const CommandLimits& limits,
                      EmptyCallback done);

 private:
  struct Deletion {
    CommandDeadline deadline;
    VersionedVolume last_volume;  // From the latest read that found the record.
    bool is_forced = false;
    bool requires_importing = false;
    int attempt_count = 0;
    KeyValue salvage{};  // The salvage key, as the attempt of a forced deletion has read it.
    bool is_salvage_outdated = false;
  };

  struct AwaitedHost {
    bool was_up = false;
    bool had_member = false;
  };
  // What only the leader that has recorded a salvage knows.
  struct SalvageObservation {
    Instant time;
    std::map<std::string, AwaitedHost> awaited_hosts;
  };

  using MembersCallback = ResultCallback<std::vector<Addition>>;

  void choose_members(const proto::CreateVolumeRequest& request, MembersCallback done);
  // `first_host` may be null.
  void choose_hosts(const proto::CreateVolumeRequest& request, const HostView* first_host,
                    MembersCallback done);
  // `attempted_ids` are those of earlier attempts whose outcome is unknown.
  void execute_creation(const proto::CreateVolumeRequest& request, CommandDeadline deadline,
                        const std::vector<Addition>& members, std::set<VolumeId> attempted_ids,
                        StatusReply done);
  void reply_to_creation(const VersionedVolume& volume, StatusReply done);
  void attempt_deletion(VolumeId volume, Deletion deletion, EmptyCallback done);
  bool is_salvage_outdated(const proto::VolumeRecord& salvage,
                           const proto::VolumeRecord& record) const;
  // Sets `deletion.is_salvage_outdated`.
  void check_forced_deletion(Deletion& deletion, StatusCallback done);
  void execute_deletion(const VersionedVolume& volume, Deletion deletion, EmptyCallback done);
  void confirm_deletion(const Deletion& deletion, EmptyCallback done);

  Context context_;
  ReadLimiter verification_limiter_{context_.loop};
  SliceReader slice_reader_{context_};
  RunningVerifications verifications_;
  Reconciler& reconciler_;
  DependentsWriter& dependents_;
  Revision last_deletion_revision_ = 0;  // May be outdated; a creation then learns it and retries.
  std::map<VolumeId, SalvageObservation> salvages_;  // Each volume's last one in this term.
  Lifetime lifetime_;
};

}  // namespace remora::placement
