// The transitions of a volume record, as pure functions.
#pragma once

#include <absl/status/status.h>

#include "proto/records.pb.h"
#include "store/contract/store.h"

namespace remora {

// Why an attachment starts a takeover, which decides what it may take the volume from.
enum class ClaimKind : uint8_t {
  kAttach,        // From no attachment, or an internal one.
  kForcedAttach,  // From any attachment.
  kRecovery,      // From itself, or as the recorded successor.
  kDeputy,        // From a guest's attachment, which stays recorded and may claim the volume back.
};

struct Claim {
  ClaimKind kind;
  proto::Fence fence{};  // Names hosts only in the claim of a deputy that fences them.
};

void add_fence(proto::VolumeRecord& record, const proto::Fence& fence);
// True from a fence's claim until its takeover has removed the guests of `host` from the record.
bool is_host_being_fenced(const proto::VolumeRecord& record, const std::string& host);
// True if the attachment is fenced, and no deputy has the takeover that removes it.
bool needs_fence_deputy(const proto::VolumeRecord& record);

// True for a new volume, and from a detach until the next epoch opens.
bool is_opened_epoch_closed(const proto::VolumeRecord& record);

// Returns whether a takeover that starts from `record` must wait for a read lease to expire.
bool can_epoch_hold_lease(const proto::VolumeRecord& record);
// Step 1 of a takeover: names `attachment`, with an epoch above every one that a handover can open.
absl::Status claim_epoch(proto::VolumeRecord& record, const proto::Attachment& attachment,
                         ClaimKind kind, const proto::Fence& fence = {});
// Step 4 of a takeover. `release` is the last opened epoch's release, or has epoch zero. Unless the
// takeover is forced, a release passes the volume on as the released owner would have, and a
// source that recovers the volume keeps its preparation. A fence is applied to the result.
void record_takeover(proto::VolumeRecord& record, Sequence end, const Release& release);

// Names `successor`, and gives `member`'s host an incoming replica if `member` is not null.
absl::Status record_preparation(proto::VolumeRecord& record, proto::Successor successor,
                                const proto::Member* member);
// Returns the successor of a direct handover from the owner of `record`. Every owner has the next
// epoch reserved for that.
proto::Successor make_direct_successor(const proto::VolumeRecord& record,
                                       const proto::Attachment& attachment, uint64_t boot_count);
// True if `record` predates the release to a direct successor, which should take the volume over.
bool lacks_successor(const proto::VolumeRecord& record, const proto::Successor& successor);
// Opens the reserved epoch for the successor.
void record_handover(proto::VolumeRecord& record, Sequence release_sequence);
void record_detach(proto::VolumeRecord& record, Sequence release_sequence, bool needs_repair);

// Lists `member`. If its store is listed already, only promotes a spare there to incoming.
absl::Status add_member(proto::VolumeRecord& record, const proto::Member& member);
void remove_member(proto::VolumeRecord& record, ReplicaId id);

}  // namespace remora
