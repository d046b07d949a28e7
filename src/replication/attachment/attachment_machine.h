#pragma once

#include <string>

#include "replication/attachment/attachment_events.h"
#include "replication/attachment/guest_state.h"

namespace remora {

// The life cycle of an attachment: every decision to prepare, switch over, claim, abort or end.
// Performs no I/O and reads no clock. `Attachment` supplies the events and executes the effects.
class AttachmentMachine {
 public:
  // After this long without an answer, the destination takes the volume over.
  static constexpr Duration kReleaseTimeout = 2s;

  AttachmentMachine(proto::Attachment identity, const proto::VolumeRecord& record,
                    uint64_t boot_count);

  // The caller executes the effects in order. They may cause further calls of this method.
  AttachmentEffects handle_event(const AttachmentEvent& event,
                                 const AttachmentObservation& observation);

  proto::AttachmentRestartState make_restart_state() const;
  void restore_state(const proto::AttachmentRestartState& state);
  void set_volume_name(const std::string& volume_name) { volume_name_ = volume_name; }

  AttachmentState get_state() const;
  const GuestState& get_guest() const { return guest_; }
  const proto::Attachment& get_identity() const { return identity_; }
  VolumeId get_volume_id() const { return volume_id_; }
  const std::string& get_volume_name() const { return volume_name_; }
  // Of the last migration to this attachment. Empty if there was none.
  const proto::Successor& get_incoming_handover() const { return incoming_.successor; }
  // The last one from or to this attachment whose release has committed.
  const proto::Successor& get_last_handover() const { return last_handover_; }
  const std::string& get_unrecorded_destination() const { return outgoing_.unrecorded_host; }
  const absl::Status& get_last_failure() const { return last_failure_; }
  bool is_ended() const { return is_in_state<Ended>(); }
  bool is_recorded() const { return is_recorded_; }
  bool has_served() const { return has_served_; }
  bool has_released_to(AttachmentId successor_id) const;
  bool has_switchover_begun(Instant now) const;
  bool is_direct_successor_of(const proto::VolumeRecord& record) const;

 private:
  // AttachmentState describes the states.
  struct Resolving {
    static constexpr AttachmentState kState = AttachmentState::kResolving;
  };
  struct Preparing {
    static constexpr AttachmentState kState = AttachmentState::kPreparing;
    Instant request_time;
    bool is_renewal;
  };
  struct Prepared {
    static constexpr AttachmentState kState = AttachmentState::kPrepared;
    Instant request_time;
    proto::PrepareHandoverResponse response;
  };
  struct Switching {
    static constexpr AttachmentState kState = AttachmentState::kSwitching;
    Prepared preparation;
    Instant start_time;
    absl::Status last_refusal;
  };
  struct SwitchingDirectly {
    static constexpr AttachmentState kState = AttachmentState::kSwitchingDirectly;
  };
  struct Owning {
    static constexpr AttachmentState kState = AttachmentState::kOwning;
  };
  struct Ended {
    static constexpr AttachmentState kState = AttachmentState::kEnded;
  };
  using State =
      std::variant<Resolving, Preparing, Prepared, Switching, SwitchingDirectly, Owning, Ended>;

  // A migration to this attachment. It spans several states, and renewals.
  struct IncomingHandover {
    proto::Successor successor;
    // Of the last command that requested the handover, on this host's clock and on the source's.
    Instant command_deadline = Instant::min();
    std::optional<proto::HostTime> source_deadline;
    std::optional<proto::CommandToken> command_token;  // Permits one claim.
    bool may_claim = false;          // The source has released the volume to this attachment.
    bool has_source_failed = false;  // In the last attempt at a requested handover.
  };
  // The last release by this attachment.
  struct OutgoingHandover {
    Epoch released_epoch;
    AttachmentId successor_id;    // Zero once this attachment has another epoch.
    std::string unrecorded_host;  // Of a direct successor, until the record shows the outcome.
    bool is_successor_overdue = false;  // It has not recorded a direct handover.
    bool is_successor_serving = false;  // It has said so since.
  };

  void apply_event(const attachment_event::TakeoverCommand& event);
  void apply_event(const attachment_event::PreparationCommand& event);
  void apply_event(const attachment_event::HandoverCommand& event);
  void apply_event(const attachment_event::DirectHandoverCommand& event);
  void apply_event(const attachment_event::RecordRead& event);
  void apply_event(attachment_event::VolumeDeleted event);
  void apply_event(GuestEvent event);
  void apply_event(attachment_event::GuestWrote event);
  void apply_event(attachment_event::DomainResumed event);
  void apply_event(attachment_event::ClientDisconnected event);
  void apply_event(attachment_event::RestorationEnded event);
  void apply_event(const attachment_event::PreparationAnswered& event);
  void apply_event(const attachment_event::MembersUnreachable& event);
  void apply_event(const attachment_event::ReleaseAnswered& event);
  void apply_event(attachment_event::SourceReleased event);
  void apply_event(attachment_event::SuccessorProbed event);
  void apply_event(attachment_event::ServingStarted event);
  void apply_event(const attachment_event::EpochReleased& event);
  void apply_event(const attachment_event::EpochFailed& event);
  void apply_event(AttachmentTimeout timeout);

  template <class Alternative>
  bool is_in_state() const {
    return std::holds_alternative<Alternative>(state_);
  }
  bool is_claim_pending() const { return observed_.owner && observed_.owner->epoch == Epoch(); }
  bool is_handover_requested(Instant now) const;
  bool is_handover_requested() const { return is_handover_requested(observed_.now); }
  ServiceState get_service_state() const;
  AttachmentFacts collect_facts() const;
  proto::ReleaseRequest make_release_request() const;

  void add_effect(attachment_effect::Effect effect) { effects_.push_back(std::move(effect)); }
  void enter_state(State state);
  void start_timer(AttachmentTimeout timeout, Duration delay);
  // `successor` has received the volume from this attachment.
  void end_attachment(const absl::Status& reason, const proto::Attachment& successor = {});
  void react_to_record(RecordReaction reaction, const metadata::VersionedVolume& volume);
  void claim_epoch(const metadata::VersionedVolume& volume);
  void check_resumed_guest();
  void abort_migration(const proto::VolumeRecord& record);
  void renew_preparation(const proto::VolumeRecord& record);
  void send_preparation(const proto::VolumeRecord& record, proto::PrepareHandoverRequest request);
  void start_handover();
  void send_release(bool is_retry);
  void fail_handover_command(const absl::Status& status);
  void handle_release_failure(const absl::Status& status);
  void handle_source_failure(absl::Status status);

  const proto::Attachment identity_;
  const VolumeId volume_id_;
  const uint64_t boot_count_;
  std::string volume_name_;

  State state_;
  std::optional<AttachmentTimeout> pending_timeout_;
  GuestState guest_;
  IncomingHandover incoming_;
  OutgoingHandover outgoing_;
  proto::Successor last_handover_;
  Revision known_revision_ = 0;
  absl::Status last_failure_;
  bool is_recorded_ = true;
  bool has_served_ = false;

  // Valid during handle_event().
  AttachmentObservation observed_;
  AttachmentEffects effects_;
};

}  // namespace remora
