#pragma once

#include <memory>
#include <vector>

#include "proto/restart.pb.h"
#include "replication/attachment/attachment_state.h"
#include "replication/attachment/forwarding_reader.h"
#include "replication/attachment/guest_queue.h"

namespace remora {

// One use of a volume on this host, and the device that its guest sees. It lasts across epochs: as
// a prepared destination, as the owner, through takeovers after it was fenced, and as a former
// owner, whose requests fail until an aborted migration returns the volume to it.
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

  // These two start a new or ended attachment. A nonzero `store_id` receives a local replica.
  void start_takeover(const metadata::VersionedVolume& volume, ClaimKind kind,
                      Instant deadline = Instant::max());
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
  void set_volume_name(const std::string& volume_name) { volume_name_ = volume_name; }
  // `size_bytes` is that of a record, and not below the current size.
  void set_size_bytes(uint64_t size_bytes) { size_bytes_ = size_bytes; }

  // Each runs `done`, possibly at once, in the named state or when the attachment has ended.
  void await_preparation(StatusCallback done);
  void await_serving(StatusCallback done);
  // Runs `done` once the record shows a switchover that has begun, or at once if none has.
  void await_switchover(StatusCallback done);

  proto::AttachmentRestartState make_restart_state() const;
  // Call it after the connections have resumed, and before the first reconcile().
  void restore_state(const proto::AttachmentRestartState& state);

  const proto::Attachment& get_identity() const { return identity_; }
  VolumeId get_volume_id() const { return volume_id_; }
  bool is_prepared() const { return facts_.state == State::kPrepared && !successor_.is_abort(); }
  // True from start_direct_handover() until the record shows the result, or the attachment ends.
  bool is_direct_successor_of(const proto::VolumeRecord& record) const;
  // The host of a direct handover from this attachment, until the record shows the outcome.
  const std::string& get_unrecorded_destination() const { return unrecorded_destination_; }
  bool has_started_guest() const override { return started_guest_count_ > 0; }
  bool is_ended() const { return facts_.state == State::kEnded; }
  // True if the attachment has ended and no peer or record can refer to it any more.
  bool is_obsolete() const { return is_ended() && !is_recorded_; }
  // Null unless an epoch is being claimed or is open.
  Owner* get_owner() { return owner_.get(); }
  // False until it can first serve a write, or a read.
  bool has_started(bool is_write) const { return is_write ? has_served_ : queue_.has_started(); }
  // Fails with kAborted if the volume was released to `successor_id`.
  absl::StatusOr<Owner*> get_serving_owner(AttachmentId successor_id);

 private:
  using State = AttachmentState;

  bool has_resumed_guest() const override { return resume_time_.has_value(); }
  void handle_serving_change() override;
  void handle_write_progress() override;
  void handle_epoch_end(const absl::Status& status, const proto::Successor& successor) override;

  void request_handover_for_guest();
  void handle_disconnection();
  void start_handover();
  bool is_handover_requested() const;
  void check_resumed_guest();
  void claim_epoch(const metadata::VersionedVolume& volume);
  void set_state(State state);
  void end_attachment(const absl::Status& reason);
  void record_successor(const metadata::VersionedVolume& volume);
  void await_successor();
  void renew_preparation(const proto::VolumeRecord& record);
  void abort_migration(const proto::VolumeRecord& record);
  void connect_members(const proto::VolumeRecord& record);
  void send_preparation(const proto::VolumeRecord& record, proto::PrepareHandoverRequest request);
  void handle_preparation(const absl::StatusOr<proto::PrepareHandoverResponse>& response);
  void send_release_request(proto::ReleaseRequest request = {});
  void call_release(proto::ReleaseRequest request, const std::shared_ptr<rpc::Channel>& channel);
  void handle_release(const absl::StatusOr<proto::ReleaseResponse>& response);
  void handle_source_failure(const absl::Status& status);
  void notify_waiters(std::vector<StatusCallback>& waiters, const absl::Status& status);

  HostContext& host_;
  const proto::Attachment identity_;
  const VolumeId volume_id_;
  std::string volume_name_;
  uint64_t size_bytes_;
  Callback<void()> request_record_;
  HandoverListener on_handover_;

  int started_guest_count_ = 0;  // Connections between kStarted and kDisconnected.
  AttachmentFacts facts_;
  Revision known_revision_ = 0;
  bool is_recorded_ = true;
  absl::Status last_failure_;

  // As a destination.
  proto::Successor successor_;
  bool is_handover_requested_by_guest_ = false;
  // Of the last command that requested the handover, on this host's clock and on the source's.
  Instant command_deadline_ = Instant::min();
  std::optional<proto::HostTime> source_deadline_;
  proto::PrepareHandoverResponse preparation_;
  Instant preparation_time_;  // When its request was sent.
  bool has_served_ = false;
  bool has_source_failed_ = false;  // In the last attempt at a requested handover.
  bool is_renewing_ = false;        // Only in kPreparing.
  Instant release_start_time_;
  // Connected in advance, which keeps the TLS handshakes out of the pause.
  std::vector<std::shared_ptr<rpc::Channel>> member_channels_;
  std::shared_ptr<rpc::Channel> source_channel_;
  std::optional<ForwardingReader> forwarding_reader_;

  // As an owner, and as a former one.
  std::unique_ptr<Owner> owner_;
  AttachmentId released_to_;
  std::string unrecorded_destination_;
  bool was_paused_as_owner_ = false;
  // A pause during the outage is reported late, possibly after the record has ended this object.
  bool was_active_before_restart_ = false;
  std::optional<Instant> resume_time_;  // Of a guest that resumed while `owner_` seemed to serve.

  std::optional<RecordWriter> successor_writer_;
  GuestQueue queue_;
  std::vector<StatusCallback> preparation_waiters_;
  std::vector<StatusCallback> serving_waiters_;
  Timer retry_timer_;
  Timer disconnection_timer_;
  Timer restoration_timer_;
  Lifetime state_lifetime_;  // Guards the request that the current state waits for.
};

}  // namespace remora
