#pragma once

#include "io/switchover_listener.h"
#include "node/throttled_device.h"
#include "replication/attachment/attachment.h"

namespace remora {

// Lets only one instance of a libvirt domain write after a migration, even if libvirt runs both.
//
// - A source that libvirt may have resumed cancels the migration's preparation before it writes.
//   That swap excludes the release and the destination's takeover, and either excludes the swap.
// - Its requests to a volume that has already switched over wait until that one returns.
// - A destination writes once the migration is final for all of the domain's volumes.
//
// libvirt saves its status file before it resumes a source, so the check misses no later write.
class DomainWriteGate final : public IncomingAttachment {
 public:
  // `attachment` outlives this object. `listener` may be destroyed directly before it.
  DomainWriteGate(EventLoop& loop, Attachment& attachment, SwitchoverListener& listener);
  ~DomainWriteGate() override;

  MigrationPause get_migration_pause();
  // A monitor that does not answer in time counts as failed. `done` may run at once.
  void query_outgoing_phase(Callback<void(OutgoingStatus)> done);

  bool is_migration_aborted() const override { return attachment_.is_migration_aborted(); }
  void finalize_migration(Callback<void()> done) override;
  void retry_delayed_writes() override { schedule_retry(Duration::zero()); }
  void fail_delayed_writes() override;

 private:
  // Returns the destination that the hook has prepared for a migration from this owner, or zero.
  AttachmentId find_destination() const;
  OutgoingStatus poll_status();
  void poll_until_answered(Instant deadline, Callback<void(OutgoingStatus)> done);
  bool admit_source_writes();
  void cancel_preparation(AttachmentId destination_id);
  void schedule_retry(Duration delay);
  void rewrite_block(BlockIndex block, Callback<void()> done);

  EventLoop& loop_;
  Attachment& attachment_;
  SwitchoverListener& listener_;
  Epoch cancelling_epoch_;  // Of the owner whose cancel_preparation() is pending.
  Duration poll_interval_{};
  bool has_logged_monitor_failure_ = false;
  Timer retry_timer_;
  Timer failure_timer_;
  Lifetime lifetime_;
};

}  // namespace remora
