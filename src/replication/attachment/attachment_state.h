// The states of an attachment, and its reactions to the volume record. Performs no I/O.
#pragma once

#include "base/types.h"
#include "proto/records.pb.h"

namespace remora {

enum class AttachmentState : uint8_t {
  kResolving,          // Waits for a record that says what to do.
  kPreparing,          // Has asked the source to record it as the successor.
  kPrepared,           // Reads through the source.
  kSwitching,          // Was prepared, and has asked the source to release the volume.
  kSwitchingDirectly,  // Has asked for that without a preparation.
  kOwning,             // Claims an epoch, or has opened one.
  kEnded,              // Fails every request, until an abort or a record revives it.
};

bool is_transition_allowed(AttachmentState from, AttachmentState to);

// What an attachment knows that the record may not show.
struct AttachmentFacts {
  AttachmentState state = AttachmentState::kResolving;
  bool may_claim = false;            // The source has released the volume to this attachment.
  bool needs_takeover = false;       // The source has failed, and a guest or a command still waits.
  bool is_return_requested = false;  // The guest has resumed, so a release must be aborted.
  Epoch released_epoch;              // The last one that it ended by a release.
  proto::Successor last_handover;    // From or to this attachment.
  bool is_successor_overdue = false;  // It has not recorded a direct handover from this attachment.
  bool is_successor_serving = false;  // It has said so since.
};

enum class RecordReaction : uint8_t {
  kNone,
  kRecordSuccessor,  // That of a direct handover, which has served but has not recorded it.
  kAwaitSuccessor,
  kClaim,
  kRenewPreparation,
  kAwaitForcedTakeover,
  kAbortMigration,
  kEnd,
};

// `record` is newer than any epoch that the attachment with `id` owns.
RecordReaction choose_reaction(AttachmentId id, const AttachmentFacts& facts,
                               const proto::VolumeRecord& record);

}  // namespace remora
