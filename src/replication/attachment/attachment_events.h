// The inputs and outputs of AttachmentMachine. An effect may refer to data of the event that caused
// it, so the event must outlive the execution of its effects.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "io/block_device.h"
#include "proto/attachments.pb.h"
#include "proto/host_control.pb.h"
#include "replication/attachment/attachment_state.h"
#include "replication/owner/record_writer.h"
#include "replication/protocol/command_deadline.h"
#include "replication/record/record_changes.h"

namespace remora {

// A state has at most one pending timeout, which ends with the state.
enum class AttachmentTimeout : uint8_t {
  kRecordRetry,      // Read the record again.
  kRenewal,          // A handover is requested, and the source has not renewed its preparation.
  kReleaseRetry,     // Repeat a release request.
  kSourceReleased,   // Act on SourceReleased, outside the reader's callback.
  kSuccessorRecord,  // The record does not show the successor yet.
};

namespace attachment_event {

struct TakeoverCommand {
  const metadata::VersionedVolume& volume;
  Claim claim;
  CommandContext command;
};
struct PreparationCommand {
  const proto::VolumeRecord& record;
  const proto::HostMigrationRequest& command;
  std::optional<proto::Member> local_member;  // To add as incoming.
};
struct HandoverCommand {
  const proto::HostMigrationRequest& command;
  Instant deadline;  // The command's, on this host's clock.
};
struct DirectHandoverCommand {
  const proto::HostMigrationRequest& command;
};
struct RecordRead {
  const metadata::VersionedVolume& volume;
};
struct VolumeDeleted {};
struct GuestWrote {};
// libvirt has resumed the guest of this former owner, and a request waits.
struct DomainResumed {};
// A client has disconnected, and no write waits.
struct ClientDisconnected {};
struct RestorationEnded {};
struct PreparationAnswered {
  const absl::StatusOr<proto::PrepareHandoverResponse>& response;
};
// No release was requested, because this host could not commit.
struct MembersUnreachable {
  absl::Status status;
  bool is_source_reachable;
};
struct ReleaseAnswered {
  const absl::StatusOr<proto::ReleaseResponse>& response;
};
// The source has refused a forwarded read, because it has released the volume to this attachment.
struct SourceReleased {};
struct SuccessorProbed {
  bool is_serving;
};
struct ServingStarted {};
struct EpochReleased {
  const proto::Successor& successor;  // Empty after a detach.
  const proto::VolumeRecord& record;  // The owner's.
};
struct EpochFailed {
  absl::Status status;
};

using Event = std::variant<TakeoverCommand, PreparationCommand, HandoverCommand,
                           DirectHandoverCommand, RecordRead, VolumeDeleted, GuestEvent, GuestWrote,
                           DomainResumed, ClientDisconnected, RestorationEnded, PreparationAnswered,
                           MembersUnreachable, ReleaseAnswered, SourceReleased, SuccessorProbed,
                           ServingStarted, EpochReleased, EpochFailed, AttachmentTimeout>;

}  // namespace attachment_event

namespace attachment_effect {

// Cancels the previous state's timeout and calls, and destroys its owner or reader.
struct EnterState {
  AttachmentState state;
};
// Replaces the pending timeout.
struct StartTimer {
  AttachmentTimeout timeout;
  Duration delay;
};
struct RequestRecord {};
struct ScheduleDisconnectionCheck {};
struct ScheduleRestorationEnd {};
// A new migration first needs a MemberProbe, whose failure is the answer.
struct SendPreparation {
  proto::PrepareHandoverRequest request;
  Duration timeout;
};
struct ConnectMembers {
  const proto::VolumeRecord& record;
};
struct ForwardReads {};
// The first attempt needs a recent MemberProbe, whose failure causes MembersUnreachable.
struct SendRelease {
  proto::ReleaseRequest request;
  Duration timeout;
  bool is_retry;
};
// Drops a release request that has not left this host.
struct DiscardRelease {};
struct StartTakeover {
  const metadata::VersionedVolume& volume;
  Claim claim;
  CommandContext command;
};
struct OpenReservedEpoch {
  const proto::ReleaseResponse& release;
};
// Adds AttachmentMachine::get_last_handover() to the record.
struct RecordSuccessor {
  const metadata::VersionedVolume& volume;
};
struct CancelSuccessorRecording {};
struct ProbeSuccessor {};
struct CloseQueue {
  // Set if a libvirt migration has taken the volume, which the destination's hook may return.
  std::optional<proto::VirtualMachine> destination;
};
struct NotifyPreparationWaiters {
  absl::Status status;
};
struct NotifyServingWaiters {
  absl::Status status;
};

using Effect = std::variant<EnterState, StartTimer, RequestRecord, ScheduleDisconnectionCheck,
                            ScheduleRestorationEnd, SendPreparation, ConnectMembers, ForwardReads,
                            SendRelease, DiscardRelease, StartTakeover, OpenReservedEpoch,
                            RecordSuccessor, CancelSuccessorRecording, ProbeSuccessor, CloseQueue,
                            NotifyPreparationWaiters, NotifyServingWaiters>;

}  // namespace attachment_effect

using AttachmentEvent = attachment_event::Event;
using AttachmentEffects = std::vector<attachment_effect::Effect>;

// What the caller observes when an event occurs.
struct AttachmentObservation {
  struct OwnerStatus {
    Epoch epoch;  // Zero until the claim has succeeded.
    Revision record_revision = 0;
    bool is_serving = false;
    // There is proof that no later epoch served at GuestState::get_resume_time().
    bool was_current_at_resume = false;
  };

  Instant now;
  std::optional<OwnerStatus> owner;
};

}  // namespace remora
