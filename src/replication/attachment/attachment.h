#pragma once

#include <memory>
#include <vector>

#include "replication/attachment/attachment_machine.h"
#include "replication/attachment/forwarding_reader.h"
#include "replication/attachment/guest_queue.h"
#include "replication/owner/ancestor_probe.h"

namespace remora {

// One use of a volume on this host, and the device that its guest sees. It lasts across epochs: as
// a prepared destination, as the owner, through takeovers after it was fenced, and as a former
// owner, whose requests fail until an aborted migration returns the volume to it.
// AttachmentMachine makes the decisions; this class performs their I/O.
class Attachment final : public BlockDevice, private Owner::Listener {
 public:
  // Receives the source's record, whose settings may be newer than those that this host has read.
  using HandoverListener = Callback<void(const metadata::VersionedVolume&)>;

  // `request_record` asks for a later call of reconcile() with a record read after the request.
  Attachment(HostContext& host, proto::Attachment identity, const proto::VolumeRecord& record,
             Callback<void()> request_record, HandoverListener on_handover);

  uint64_t get_size_bytes() const override { return size_bytes_; }
  void read(uint64_t offset_bytes, Buffer destination, BlockDevice::Completion done) override;
  // The first write to a prepared destination starts the switchover.
  void write(uint64_t offset_bytes, Buffer data, BlockDevice::Completion done) override;
  void write_zeroes(uint64_t offset_bytes, uint64_t size_bytes,
                    BlockDevice::Completion done) override;
  void write_with_progress(TrackedWrite request, BlockDevice::Completion done) override;
  void get_extents(uint64_t offset_bytes, uint64_t size_bytes, ExtentsCompletion done) override;
  // A guest that starts on a prepared destination starts the switchover. A guest that was paused on
  // the owner and resumes after the switchover aborts the migration; its requests wait for the
  // result.
  void handle_guest_event(GuestEvent event) override;
  // A destination drops the writes of disconnected clients, and does not switch over for them.
  void abandon_write(const AbandonedWrite& write) override;
  void block_reads(uint64_t offset_bytes, uint64_t size_bytes) override {
    queue_.block_reads(offset_bytes, size_bytes);
  }
  void unblock_reads(uint64_t offset_bytes, uint64_t size_bytes) override {
    queue_.unblock_reads(offset_bytes, size_bytes);
  }

  // See GuestQueue.
  void await_repeated_writes(uint64_t offset_bytes, uint64_t size_bytes, Callback<void()> done) {
    queue_.await_repeated_writes(offset_bytes, size_bytes, std::move(done));
  }
  // See WritePath.
  void rewrite_block(BlockIndex block, BlockDevice::Completion done) {
    queue_.rewrite_block(block, std::move(done));
  }
  void set_write_gate(Callback<bool()> gate) { queue_.set_write_gate(std::move(gate)); }
  // A former owner asks `query` whether libvirt has resumed its guest after the migration to
  // `destination`. If so, requests wait for the volume's return instead of failing.
  using ResumeQuery =
      Callback<void(const proto::VirtualMachine& destination, Callback<void(bool)> done)>;
  void set_resume_query(ResumeQuery query) { resume_query_ = std::move(query); }
  void fail_waiting_writes() { queue_.fail_waiting_writes(); }
  // Consults the gate again.
  void retry_waiting_writes();

  // These two start a new or ended attachment. A nonzero `store_id` receives a local replica.
  void start_takeover(const metadata::VersionedVolume& volume, const Claim& claim,
                      const CommandContext& command);
  void start_preparation(const proto::VolumeRecord& record,
                         const proto::HostMigrationRequest& command, StoreId store_id);
  // Takes the volume from the owner of the command's record, without etcd. The attachment must be
  // new.
  void start_direct_handover(const proto::HostMigrationRequest& command);
  // Takes the volume over as soon as the handover is prepared, unless `command` has expired by
  // then.
  void request_handover(const proto::HostMigrationRequest& command);
  // Acts on what the record says about this attachment. Ignores records older than it has seen.
  void reconcile(const metadata::VersionedVolume& volume);
  void handle_volume_deletion();
  void set_volume_name(const std::string& volume_name) { machine_.set_volume_name(volume_name); }
  // `size_bytes` is that of a record, and not below the current size.
  void set_size_bytes(uint64_t size_bytes) { size_bytes_ = size_bytes; }

  // Each runs `done`, possibly at once, in the named state or when the attachment has ended.
  void await_preparation(StatusCallback done);
  void await_serving(StatusCallback done);
  // Runs `done` once the record shows a switchover that has begun, or at once if none has.
  void await_switchover(StatusCallback done);

  proto::AttachmentRestartState make_restart_state() const { return machine_.make_restart_state(); }
  // Call it after the connections have resumed, and before the first reconcile().
  // `listener` runs whenever that state may have changed, before the change has any effect.
  void set_restart_state_listener(Callback<void()> listener) {
    on_restart_state_change_ = std::move(listener);
  }
  void restore_state(const proto::AttachmentRestartState& state) { machine_.restore_state(state); }

  const proto::Attachment& get_identity() const { return machine_.get_identity(); }
  VolumeId get_volume_id() const { return machine_.get_volume_id(); }
  bool is_prepared() const {
    return machine_.get_state() == AttachmentState::kPrepared &&
           !machine_.get_incoming_handover().is_abort();
  }
  // True from start_direct_handover() until the record shows the result, or the attachment ends.
  bool is_direct_successor_of(const proto::VolumeRecord& record) const {
    return machine_.is_direct_successor_of(record);
  }
  // The host of a direct handover from this attachment, until the record shows the outcome.
  const std::string& get_unrecorded_destination() const {
    return machine_.get_unrecorded_destination();
  }
  bool has_started_guest() const override { return machine_.get_guest().has_started(); }
  bool is_ended() const { return machine_.is_ended(); }
  // True if the attachment has ended and no peer or record can refer to it any more.
  bool is_obsolete() const { return is_ended() && !machine_.is_recorded(); }
  // True if it serves, and has sequenced a write since a migration made it the owner.
  bool has_written_since_migration() const;
  // True if it has ended without having served, or by an abort of the migration to it.
  bool is_migration_aborted() const;
  // Null unless an epoch is being claimed or is open.
  Owner* get_owner() { return owner_.get(); }
  // False until it can first serve a write, or a read.
  bool has_started(bool is_write) const {
    return is_write ? machine_.has_served() : queue_.has_started();
  }
  // Fails with rpc::kVolumeReleased if the volume was released to `successor_id`.
  absl::StatusOr<Owner*> get_serving_owner(AttachmentId successor_id);

 private:
  bool has_resumed_guest() const override {
    return machine_.get_guest().get_resume_time().has_value();
  }
  void handle_serving_change() override;
  void handle_write_progress() override;
  void handle_epoch_end(const absl::Status& status, const proto::Successor& successor) override;

  const std::string& get_source_host() const {
    return machine_.get_incoming_handover().source().host();
  }
  void handle_disconnection();
  void create_owner(const metadata::VersionedVolume& volume);
  void probe_ancestors(StatusCallback done);
  void probe_members(StatusCallback done);
  void schedule_member_probe();
  void send_preparation(const attachment_effect::SendPreparation& effect);
  void send_release(const attachment_effect::SendRelease& effect);
  void dispatch_event(const AttachmentEvent& event);
  void execute_effect(attachment_effect::EnterState effect);
  void execute_effect(attachment_effect::StartTimer effect);
  void execute_effect(attachment_effect::RequestRecord effect);
  void execute_effect(attachment_effect::ScheduleDisconnectionCheck effect);
  void execute_effect(attachment_effect::ScheduleRestorationEnd effect);
  void execute_effect(const attachment_effect::SendPreparation& effect);
  void execute_effect(const attachment_effect::ConnectMembers& effect);
  void execute_effect(attachment_effect::ForwardReads effect);
  void execute_effect(const attachment_effect::SendRelease& effect);
  void execute_effect(attachment_effect::DiscardRelease effect);
  void execute_effect(const attachment_effect::StartTakeover& effect);
  void execute_effect(const attachment_effect::OpenReservedEpoch& effect);
  void execute_effect(const attachment_effect::RecordSuccessor& effect);
  void execute_effect(attachment_effect::CancelSuccessorRecording effect);
  void execute_effect(attachment_effect::ProbeSuccessor effect);
  void execute_effect(const attachment_effect::CloseQueue& effect);
  void execute_effect(const attachment_effect::NotifyPreparationWaiters& effect);
  void execute_effect(const attachment_effect::NotifyServingWaiters& effect);

  HostContext& host_;
  AttachmentMachine machine_;
  uint64_t size_bytes_;
  Callback<void()> request_record_;
  HandoverListener on_handover_;
  ResumeQuery resume_query_;
  Callback<void()> on_restart_state_change_ = [] {};

  proto::VolumeRecord probed_record_;  // The last one that it has seen.
  bool adds_local_member_ = false;     // Its preparation does, which `probed_record_` may lack.
  std::optional<AncestorProbe> ancestor_probe_;  // Remains while it is prepared.
  std::optional<MemberProbe> member_probe_;
  Instant probe_expiry_time_ = Instant::min();  // Until then, a release needs no further probe.
  Timer probe_timer_{host_.loop};
  // Connected in advance, which keeps the TLS handshakes out of the pause.
  std::vector<std::shared_ptr<rpc::Channel>> member_channels_;
  std::shared_ptr<rpc::Channel> source_channel_;
  std::optional<ForwardingReader> forwarding_reader_;  // Only in kPrepared.
  std::unique_ptr<Owner> owner_;                       // Only in kOwning.

  std::optional<RecordWriter> successor_writer_;
  GuestQueue queue_{host_.loop};
  std::vector<StatusCallback> preparation_waiters_;
  std::vector<StatusCallback> serving_waiters_;
  Timer state_timer_{host_.loop};  // For the machine's pending AttachmentTimeout.
  Timer disconnection_timer_{host_.loop};
  Timer restoration_timer_{host_.loop};
  Lifetime state_lifetime_;  // Guards the request that the current state waits for.
};

}  // namespace remora
