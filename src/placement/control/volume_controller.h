#pragma once

#include <optional>
#include <string>
#include <vector>

#include "placement/control/context.h"
#include "placement/control/internal_owner_tracker.h"
#include "placement/control/member_tracker.h"
#include "placement/control/step_pacer.h"
#include "placement/control/volume_condition.h"
#include "placement/planning/planner.h"

namespace remora::placement {

// Sends one volume's planned steps to its owner, and attaches the volume internally while it has
// no guest and needs an owner. Level-triggered: run() derives its action from the current state,
// so a lost reply or a new leader only causes another run.
class VolumeController {
 public:
  // `request_run` asks for a later call of run().
  VolumeController(Context context, CopyAdmission& admission, StepPacer& pacer, VolumeId id,
                   Duration replacement_delay, Callback<void()> request_run);
  ~VolumeController();

  // Starts at most one action. A step that starts a copy is sent only if `may_start_copy`.
  // An action that is not urgent needs a slot of the pacer; an admitted copy keeps its admission
  // while it waits for one. Returns the plan, which is empty if no step can be sent now.
  Plan run(const VersionedVolume& volume, bool may_start_copy);
  // Like run(), but plans and requests nothing.
  void update_condition(const proto::VolumeRecord& record);

  // The next run starts this move if the planner accepts it, and otherwise forgets it.
  void propose_move(const BalanceMove& move) { move_ = move; }
  bool is_moving() const { return move_.has_value(); }

  // Reports that an internal attachment may achieve more than the last one did.
  void allow_internal_attachment();
  // While suspended, internal attachments are neither started nor ended.
  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }

  // Why writes, repair or a drain cannot progress, or empty.
  std::string get_wait_reason() const;
  // As of the last run.
  const VolumeCondition& get_condition() const { return condition_; }

 private:
  // At most one call at a time, with exponential backoff after a call that changed nothing.
  struct CallState {
    explicit CallState(EventLoop& loop) : retry_timer(loop) {}
    bool is_ready(Revision revision) const {
      return !is_pending && (!retry_timer.is_running() || revision != sent_revision);
    }
    bool has_failed_for(Revision revision) const {
      return failure_count != 0 && revision == sent_revision;
    }

    bool is_pending = false;
    Revision sent_revision = 0;
    StepPacer::StepId step = 0;
    int failure_count = 0;
    absl::Status last_status;
    Timer retry_timer;
  };

  // Of a step that was sent. It is recorded once the volume's record shows the change.
  struct PendingEvent {
    proto::Event event;
    StoreId store;
    bool adds_copy = false;  // Otherwise the step removes the copy in `store`.
  };

  MemberHistory update_history(const proto::VolumeRecord& record,
                               const proto::OwnedVolumeReport* report);
  Plan take_step(const VersionedVolume& volume, const VolumeLayout& layout,
                 const proto::OwnedVolumeReport* report, bool may_start_copy);
  void register_copies(const VolumeLayout& layout);
  void change_members(const VersionedVolume& volume, const VolumeLayout& layout, const Plan& plan);
  void abandon_members(const VersionedVolume& volume, const std::vector<uint64_t>& replica_ids);
  void prepare_event(const VolumeLayout& layout, const Plan& plan);
  void record_applied_step(const VersionedVolume& volume);
  bool needs_internal_attachment(const proto::VolumeRecord& record, const Plan& plan);
  bool is_converged(const proto::VolumeRecord& record,
                    const proto::OwnedVolumeReport* report) const;
  // Call while the owner's host is down.
  bool is_claim_abandoned(const proto::VolumeRecord& record, const HostView& guest_host);
  bool must_replace_internal_owner(const VersionedVolume& volume, const VolumeLayout& layout);
  // Returns false if no host can receive the attachment.
  bool attach_internally(const VersionedVolume& volume);
  void detach_internally(const VersionedVolume& volume);
  template <class Request, class Response>
  void call_host(CallState& call, Revision revision, const std::string& host,
                 const rpc::Method<Request, Response>& method, const Request& request);
  void read_outcome(CallState& call);
  void finish_call(CallState& call, bool has_record_changed);

  Context context_;
  CopyAdmission& admission_;
  StepPacer& pacer_;
  VolumeId id_;
  Callback<void()> request_run_;
  MemberTracker tracker_;
  Timer history_timer_;
  Timer recheck_timer_;
  CallState member_call_;
  CallState attachment_call_;  // Separate, because a takeover can wait for additional members.
  // Admitted by the last plan. The record may not list it yet.
  std::optional<Copy> requested_copy_;
  std::optional<BalanceMove> move_;
  uint64_t partial_removal_count_ = 0;
  std::optional<PendingEvent> pending_event_;
  bool has_attempted_repair_ = false;  // Since the members' hosts last changed.
  int internal_attachment_count_ = 0;  // Since the volume last needed none.
  uint64_t last_detached_id_ = 0;      // Of the last internal attachment that was asked to end.
  Timer reattach_timer_;
  InternalOwnerTracker internal_owner_;
  Timer internal_owner_timer_;
  uint64_t down_claim_epoch_ = 0;  // Of the last takeover whose host was seen down.
  Timer claim_timer_{context_.loop};
  bool is_suspended_ = false;
  std::string wait_reason_;
  VolumeCondition condition_;
  Lifetime lifetime_;
};

}  // namespace remora::placement
