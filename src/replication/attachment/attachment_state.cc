#include "replication/attachment/attachment_state.h"

#include <array>

#include "replication/record/record_changes.h"

namespace remora {

using enum AttachmentState;

bool is_transition_allowed(AttachmentState from, AttachmentState to) {
  // A record can end or revive an attachment in any state, and a command can prepare one anew.
  static constexpr std::array<std::string_view, 7> kTransitions{
      // To the states in the order of the rows.
      "xx..xxx",  // From kResolving
      "xxx..xx",  // From kPreparing
      "xx.x.xx",  // From kPrepared
      "xx...xx",  // From kSwitching
      ".....xx",  // From kSwitchingDirectly
      "xx...xx",  // From kOwning
      "xx...xx",  // From kEnded
  };
  return kTransitions.at(static_cast<size_t>(from)).at(static_cast<size_t>(to)) == 'x';
}

RecordReaction choose_reaction(AttachmentId id, const AttachmentFacts& facts,
                               const proto::VolumeRecord& record) {
  using enum RecordReaction;
  const auto is_named = [id](const proto::Attachment& named) { return named.id() == id.value(); };
  for (const auto* guest : {&record.attachment(), &record.successor().attachment(),
                            &record.predecessor().attachment()}) {
    if (is_named(*guest) && is_host_being_fenced(record, guest->host()))
      return facts.state == kEnded ? kNone : kEnd;
  }
  // The record shows a released epoch until its successor updates it.
  const bool is_current = is_named(record.attachment());
  if (is_named(record.deputy()) || (is_current && Epoch(record.epoch()) > facts.released_epoch))
    return kClaim;
  if (lacks_successor(record, facts.last_handover)) {
    if (is_named(facts.last_handover.attachment()))
      return facts.may_claim ? kRecordSuccessor : kAwaitSuccessor;
    if (is_current && facts.is_successor_serving) return kRecordSuccessor;
    // Only a takeover can tell whether a silent successor has accepted the volume.
    if (is_current) return facts.is_successor_overdue ? kClaim : kAwaitSuccessor;
  }
  if (is_current) return kNone;
  if (is_named(record.successor().attachment())) {
    if (facts.state == kPrepared || facts.state == kSwitching) return kNone;
    if (record.is_forced()) return kAwaitForcedTakeover;
    return facts.may_claim || facts.needs_takeover ? kClaim : kRenewPreparation;
  }
  if (facts.is_return_requested && is_named(record.predecessor().attachment()))
    return kAbortMigration;
  // A destination that takes over records its predecessor only when its epoch opens.
  if (facts.is_return_requested && is_named(record.successor().source()) && !record.is_forced())
    return kAwaitSuccessor;
  return facts.state == kEnded ? kNone : kEnd;
}

}  // namespace remora
