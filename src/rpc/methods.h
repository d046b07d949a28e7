// Every remote procedure: its wire id, its messages and the certificate roles that may call it.
#pragma once

#include <cstdint>
#include <initializer_list>

#include "io/network.h"

namespace remora::proto {
class AttachVolumeRequest;
class AttachmentInfo;
class AttachmentStatistics;
class ChangeMembersRequest;
class ClusterStatus;
class ClusterStatusRequest;
class ConfirmMembersRequest;
class CopyLimits;
class CountConnectionsRequest;
class CountConnectionsResponse;
class CreateSnapshotsRequest;
class CreateVolumeRequest;
class CutStepRequest;
class CutStreamsRequest;
class CutStreamsResponse;
class DetachVolumeRequest;
class DomainReport;
class DetachVolumeResponse;
class Empty;
class FillRequest;
class FillResponse;
class ForwardedReadRequest;
class HostAttachRequest;
class HostCancelRequest;
class HostDetachRequest;
class HostMigrationRequest;
class HostReadiness;
class HostReport;
class HostReportRequest;
class ChangeCounts;
class CountChangesRequest;
class HostRollbackRequest;
class HostSnapshotRequest;
class HostUpdateRequest;
class InspectReplicaRequest;
class InspectReplicaResponse;
class Inventory;
class InventoryRequest;
class LeaderRevision;
class ListEventsRequest;
class ListEventsResponse;
class ListHostsRequest;
class ListHostsResponse;
class ListSnapshotsRequest;
class ListVolumesRequest;
class ListVolumesResponse;
class MaintenancePlan;
class MigrateVolumeRequest;
class NamedHostRequest;
class NamedVolumeRequest;
class PlanMaintenanceRequest;
class PrepareHandoverRequest;
class PrepareHandoverResponse;
class RankVolumesRequest;
class ReadSnapshotRequest;
class ReadSnapshotResponse;
class ReadAncestorRequest;
class ReadTailRequest;
class ReadTailResponse;
class ReadTapRequest;
class ReadTapResponse;
class ReleaseRequest;
class ReleaseResponse;
class ReplicaReport;
class RollbackProgress;
class SetHostDrainingRequest;
class SnapshotList;
class SnapshotRequest;
class StartMaintenanceRequest;
class StoreCopyActivity;
class StoreCopyLimits;
class StoreRequest;
class StreamCut;
class HeartbeatRequest;
class VerifyVolumeResponse;
class VolumeActivityRequest;
class VolumeAttachments;
class VolumeRanking;
class VolumeRecord;
class VolumeRequest;
class VolumeSources;
class VolumeSourcesRequest;
class VolumeStatus;
class VolumeSummary;
class VolumeUpdate;
}  // namespace remora::proto

namespace remora::rpc {

using RoleSet = uint8_t;

constexpr RoleSet make_role_set(std::initializer_list<PeerRole> roles) {
  RoleSet set = 0;
  for (const PeerRole role : roles) set |= 1U << static_cast<unsigned>(role);
  return set;
}

// The placement service has an administrator's certificate.
inline constexpr RoleSet kHosts = make_role_set({PeerRole::kHost});
inline constexpr RoleSet kAdministrators = make_role_set({PeerRole::kAdministrator});
// Every volume and snapshot, but neither hosts nor stores.
inline constexpr RoleSet kVolumeManagers =
    kAdministrators | make_role_set({PeerRole::kVolumeManager});
// placement/commands/authorization.h limits a hypervisor further.
inline constexpr RoleSet kHypervisors = kVolumeManagers | make_role_set({PeerRole::kHypervisor});
inline constexpr RoleSet kReaders = kHypervisors | make_role_set({PeerRole::kReadOnly});

// A method whose body is a fixed binary header.
struct RawMethod {
  uint16_t id;
  const char* name;
  RoleSet roles;
  // A call's timeout starts again while earlier calls are being answered, and no later one has
  // been.
  bool tolerates_queueing = false;
  bool has_deadline = false;  // See rpc/deadline.h.
  // The server answers at a limited rate and in any order, so a repeated call would only lengthen
  // its queue. The timeout counts from the last successful reply to such a call of the channel.
  bool is_throttled = false;
};

template <class Request, class Response>
struct Method : RawMethod {};

constexpr RawMethod add_deadline(RawMethod method) {
  method.has_deadline = true;
  return method;
}

// clang-format off
// Host to host. Id 0 is reserved for the channel's keepalive.
inline constexpr RawMethod kAppend{1, "append", kHosts};
inline constexpr RawMethod kRead{2, "read", kHosts};
inline constexpr Method<proto::HeartbeatRequest, proto::ReplicaReport> kHeartbeat{{3, "heartbeat", kHosts, /*tolerates_queueing=*/true}};
inline constexpr Method<proto::ReadTailRequest, proto::ReadTailResponse> kReadTail{{4, "read tail", kHosts}};
inline constexpr Method<proto::ForwardedReadRequest, proto::Empty> kForwardRead{{5, "forward read", kHosts}};
inline constexpr Method<proto::InspectReplicaRequest, proto::InspectReplicaResponse> kProbeReplica{{104, "probe replica", kHosts}};
// Succeeds unless the store has failed or is unresponsive. Uses only `replica.store_id`.
inline constexpr Method<proto::InspectReplicaRequest, proto::Empty> kCheckStore{{108, "check store", kHosts}};
// To a member's store, whose host sends the heartbeat to the member that `record` lists for `replica`.
inline constexpr Method<proto::HeartbeatRequest, proto::Empty> kRelayHeartbeat{{109, "relay heartbeat", kHosts}};
// Succeeds if the attachment serves its volume, without reading etcd.
inline constexpr Method<proto::CountConnectionsRequest, proto::Empty> kCheckServing{{105, "check serving", kHosts}};
inline constexpr Method<proto::FillRequest, proto::FillResponse> kFill{{.id = 6, .name = "fill", .roles = kHosts | kVolumeManagers, .is_throttled = true}};
inline constexpr Method<proto::PrepareHandoverRequest, proto::PrepareHandoverResponse> kPrepareHandover{{7, "prepare handover", kHosts}};
inline constexpr Method<proto::ReleaseRequest, proto::ReleaseResponse> kRelease{{8, "release", kHosts}};

// Placement service to host.
inline constexpr Method<proto::LeaderRevision, proto::LeaderRevision> kExchangeLeaderRevision{{127, "exchange leader revision", kAdministrators}};
inline constexpr Method<proto::HostReportRequest, proto::HostReport> kGetHostReport{{32, "get host report", kAdministrators}};
inline constexpr Method<proto::InspectReplicaRequest, proto::InspectReplicaResponse> kInspectReplica{{33, "inspect replica", kAdministrators}};
// Succeeds once the store has completed a synced write. Uses only `replica.store_id`.
inline constexpr Method<proto::InspectReplicaRequest, proto::Empty> kProbeDevice{{48, "probe device", kAdministrators}};
inline constexpr Method<proto::HostAttachRequest, proto::AttachmentInfo> kHostAttach{{34, "attach", kAdministrators}};
inline constexpr Method<proto::HostDetachRequest, proto::Empty> kHostDetach{{35, "detach", kAdministrators}};
inline constexpr Method<proto::HostMigrationRequest, proto::AttachmentInfo> kHostPrepareMigration{{36, "prepare migration", kAdministrators}};
// Prepares first if needed. Returns once the destination serves I/O, before it updates the record.
inline constexpr Method<proto::HostMigrationRequest, proto::AttachmentInfo> kHostSwitchOver{{37, "commit migration", kAdministrators}};
// To the owner: revokes the preparation. Fails with kAborted if the owner has already released.
inline constexpr Method<proto::HostCancelRequest, proto::Empty> kHostCancelMigration{{38, "cancel migration", kAdministrators}};
inline constexpr Method<proto::HostCancelRequest, proto::Empty> kHostFenceSource{{41, "fence source", kAdministrators}};
// To the successor: returns once the record shows any switchover that has begun.
inline constexpr Method<proto::VolumeRequest, proto::Empty> kAwaitSwitchover{{39, "await switchover", kAdministrators}};
inline constexpr Method<proto::ChangeMembersRequest, proto::Empty> kChangeMembers{{40, "change members", kAdministrators}};
inline constexpr Method<proto::ConfirmMembersRequest, proto::Empty> kConfirmMembers{{47, "confirm members", kAdministrators}};
inline constexpr Method<proto::CountConnectionsRequest, proto::CountConnectionsResponse> kCountConnections{{176, "count connections", kAdministrators}};
inline constexpr Method<proto::CountConnectionsRequest, proto::DomainReport> kInspectDomain{{178, "inspect domain", kAdministrators}};
inline constexpr Method<proto::HostUpdateRequest, proto::Empty> kHostUpdateVolume{{160, "update volume", kAdministrators}};
inline constexpr Method<proto::StoreCopyLimits, proto::StoreCopyActivity> kLimitStoreCopies{{241, "limit store copies", kAdministrators}};
inline constexpr Method<proto::StoreRequest, proto::Empty> kHostDiscardStore{{202, "discard store", kAdministrators}};
inline constexpr Method<proto::StoreRequest, proto::Empty> kHostReadmitStore{{203, "readmit store", kAdministrators}};
// From `remora metadata recover`.
inline constexpr Method<proto::InventoryRequest, proto::Inventory> kGetInventory{{161, "get inventory", kAdministrators}};
// From `remora volume salvage`. Like kReadTail, but ignores sender_epoch and promises nothing.
inline constexpr Method<proto::ReadTailRequest, proto::ReadTailResponse> kInspectTail{{216, "inspect tail", kVolumeManagers}};
// From `remora volume export`, to the owner.
inline constexpr Method<proto::ReadTapRequest, proto::ReadTapResponse> kReadTap{{218, "read tap", kVolumeManagers}};

// CLI to placement service. An instance that is not the leader fails with kUnavailable.
inline constexpr Method<proto::CreateVolumeRequest, proto::VolumeStatus> kCreateVolume{add_deadline({64, "volume create", kHypervisors})};
inline constexpr Method<proto::CreateVolumeRequest, proto::VolumeStatus> kCloneVolume{add_deadline({226, "volume clone", kVolumeManagers})};
inline constexpr Method<proto::VolumeUpdate, proto::VolumeSummary> kFlattenVolume{add_deadline({227, "volume flatten", kVolumeManagers})};
inline constexpr Method<proto::NamedVolumeRequest, proto::Empty> kDeleteVolume{add_deadline({65, "volume delete", kHypervisors})};
inline constexpr Method<proto::AttachVolumeRequest, proto::AttachmentInfo> kAttachVolume{add_deadline({66, "volume attach", kHypervisors})};
inline constexpr Method<proto::DetachVolumeRequest, proto::DetachVolumeResponse> kDetachVolume{add_deadline({67, "volume detach", kHypervisors})};
inline constexpr Method<proto::MigrateVolumeRequest, proto::AttachmentInfo> kPrepareMigration{add_deadline({68, "volume prepare-migration", kHypervisors})};
inline constexpr Method<proto::MigrateVolumeRequest, proto::AttachmentInfo> kMigrateVolume{add_deadline({69, "volume migrate", kHypervisors})};
inline constexpr Method<proto::NamedVolumeRequest, proto::Empty> kAbortMigration{add_deadline({70, "volume abort-migration", kHypervisors})};
inline constexpr Method<proto::NamedVolumeRequest, proto::VolumeStatus> kShowVolume{{71, "volume show", kReaders}};
inline constexpr Method<proto::NamedVolumeRequest, proto::VolumeAttachments> kListAttachments{{177, "list attachments", kReaders}};
inline constexpr Method<proto::NamedVolumeRequest, proto::VerifyVolumeResponse> kVerifyVolume{add_deadline({72, "volume verify", kAdministrators})};
inline constexpr Method<proto::SetHostDrainingRequest, proto::Empty> kSetHostDraining{add_deadline({73, "host drain", kAdministrators})};
inline constexpr Method<proto::ListHostsRequest, proto::ListHostsResponse> kListHosts{{74, "host list", kReaders}};
inline constexpr Method<proto::ClusterStatusRequest, proto::ClusterStatus> kGetClusterStatus{{80, "status", kReaders}};
inline constexpr Method<proto::StartMaintenanceRequest, proto::HostReadiness> kStartMaintenance{add_deadline({81, "host maintenance", kAdministrators})};
// Ends it at once. Idempotent, so a caller repeats it to wait until the host has caught up.
inline constexpr Method<proto::NamedHostRequest, proto::HostReadiness> kEndMaintenance{add_deadline({82, "host maintenance --end", kAdministrators})};
inline constexpr Method<proto::PlanMaintenanceRequest, proto::MaintenancePlan> kPlanMaintenance{{83, "host plan", kReaders}};
// Starts the retirement, and completes it if no replica remains. Idempotent.
inline constexpr Method<proto::NamedHostRequest, proto::HostReadiness> kRemoveHost{add_deadline({84, "host remove", kAdministrators})};
inline constexpr Method<proto::ListVolumesRequest, proto::ListVolumesResponse> kListVolumes{{152, "volume list", kReaders}};
inline constexpr Method<proto::VolumeUpdate, proto::VolumeSummary> kPlaceVolume{add_deadline({159, "volume place", kVolumeManagers})};
inline constexpr Method<proto::VolumeUpdate, proto::VolumeSummary> kLabelVolume{add_deadline({156, "volume label", kVolumeManagers})};
inline constexpr Method<proto::VolumeUpdate, proto::VolumeSummary> kResizeVolume{add_deadline({153, "volume resize", kVolumeManagers})};
inline constexpr Method<proto::VolumeUpdate, proto::VolumeSummary> kLimitVolume{add_deadline({154, "volume limit", kVolumeManagers})};
inline constexpr Method<proto::VolumeUpdate, proto::VolumeSummary> kFinishImport{add_deadline({155, "volume import", kHypervisors})};
inline constexpr Method<proto::CopyLimits, proto::CopyLimits> kLimitCopies{add_deadline({240, "copies limit", kAdministrators})};
inline constexpr Method<proto::NamedVolumeRequest, proto::VolumeSources> kFindSalvageSources{add_deadline({217, "volume salvage", kAdministrators})};
inline constexpr Method<proto::VolumeRecord, proto::Empty> kFinishSalvage{add_deadline({106, "finish salvage", kAdministrators})};
inline constexpr Method<proto::NamedHostRequest, proto::Empty> kCheckFence{add_deadline({107, "host fence", kAdministrators})};
inline constexpr Method<proto::VolumeSourcesRequest, proto::VolumeSources> kFindVolumeSources{add_deadline({219, "volume export", kVolumeManagers})};
inline constexpr Method<proto::VolumeUpdate, proto::VolumeSummary> kStartRestore{add_deadline({220, "volume restore", kHypervisors})};
// The placement service forwards these two to the host.
inline constexpr Method<proto::StoreRequest, proto::Empty> kDiscardStore{add_deadline({200, "host discard-store", kAdministrators})};
inline constexpr Method<proto::StoreRequest, proto::Empty> kReadmitStore{add_deadline({201, "host readmit-store", kAdministrators})};
// Succeeds on the leader, without reading etcd.
inline constexpr Method<proto::Empty, proto::Empty> kCheckLeader{{120, "check leader", kReaders}};

// Snapshots: to a member, between owners, from the placement service to a host, and from the CLI.
inline constexpr Method<proto::ReadAncestorRequest, proto::ReadSnapshotResponse> kReadAncestor{{225, "read ancestor", kHosts}};
inline constexpr Method<proto::ReadSnapshotRequest, proto::ReadSnapshotResponse> kReadSnapshot{{180, "read snapshot", kHosts | kVolumeManagers, /*tolerates_queueing=*/true}};
inline constexpr Method<proto::CutStepRequest, proto::StreamCut> kRunCutStep{{181, "run cut step", kHosts}};
inline constexpr Method<proto::CutStreamsRequest, proto::CutStreamsResponse> kCutStreams{{182, "cut streams", kAdministrators}};
inline constexpr Method<proto::HostSnapshotRequest, proto::AttachmentInfo> kUpdateSnapshotExport{{183, "update snapshot export", kAdministrators}};
inline constexpr Method<proto::HostRollbackRequest, proto::RollbackProgress> kHostRollBack{{184, "roll back", kAdministrators}};
inline constexpr Method<proto::CountChangesRequest, proto::ChangeCounts> kCountChanges{{191, "count changes", kAdministrators}};
inline constexpr Method<proto::CreateSnapshotsRequest, proto::SnapshotList> kCreateSnapshots{add_deadline({185, "snapshot create", kHypervisors})};
inline constexpr Method<proto::ListSnapshotsRequest, proto::SnapshotList> kListSnapshots{{186, "snapshot list", kReaders}};
inline constexpr Method<proto::SnapshotRequest, proto::Empty> kDeleteSnapshot{add_deadline({187, "snapshot delete", kVolumeManagers})};
inline constexpr Method<proto::SnapshotRequest, proto::AttachmentInfo> kAttachSnapshot{add_deadline({188, "snapshot attach", kVolumeManagers})};
inline constexpr Method<proto::SnapshotRequest, proto::Empty> kDetachSnapshot{add_deadline({189, "snapshot detach", kVolumeManagers})};
// Starts or continues the rollback. A caller repeats it until it has finished.
inline constexpr Method<proto::SnapshotRequest, proto::RollbackProgress> kRollBackVolume{add_deadline({190, "volume rollback", kVolumeManagers})};

// Monitoring.
inline constexpr Method<proto::ListEventsRequest, proto::ListEventsResponse> kListEvents{{136, "events", kReaders}};
inline constexpr Method<proto::VolumeActivityRequest, proto::AttachmentStatistics> kGetVolumeActivity{{137, "get volume activity", kReaders}};
inline constexpr Method<proto::RankVolumesRequest, proto::VolumeRanking> kRankVolumes{{138, "top", kReaders}};
// To a host. Returns all of its volumes, unsorted.
inline constexpr Method<proto::RankVolumesRequest, proto::VolumeRanking> kMeasureVolumes{{139, "measure volumes", kAdministrators}};
// clang-format on

}  // namespace remora::rpc
