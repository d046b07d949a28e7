#pragma once

#include <memory>
#include <vector>

#include "replication/attachment/forwarding_reader.h"
#include "replication/attachment/read_path.h"
#include "replication/attachment/write_path.h"

namespace remora {

// One use of a volume on this host, and the device that its guest sees. It lasts across epochs: as
// a prepared destination, as the owner, through takeovers after it was fenced, and as a former
// owner, whose requests fail until an aborted migration returns the volume to it.
class Attachment final : public BlockDevice, private Owner::Listener {
 public:
  // `request_record` asks for a later call of reconcile() with a record read after the request.
  Attachment(HostContext& host, proto::Attachment identity, const proto::VolumeRecord& record,
             Callback<void()> request_record);

  uint64_t get_size_bytes() const override { return size_bytes_; }
  void read(uint64_t offset_bytes, Buffer destination, BlockDevice::Completion done) override;
  // The first write to a prepared destination commits the handover.
  void write(uint64_t offset_bytes, Buffer data, BlockDevice::Completion done) override;
  void write_zeroes(uint64_t offset_bytes, uint64_t size_bytes,
                    BlockDevice::Completion done) override;
  void get_extents(uint64_t offset_bytes, uint64_t size_bytes, ExtentsCompletion done) override;
  // A guest that starts on a prepared destination commits the handover. A guest that was paused on
  // the owner and resumes after the release aborts the migration; its requests wait for the result.
  void handle_guest_event(GuestEvent event) override;

  // These two start a new or ended attachment. A nonzero `store_id` receives a local replica.
  void start_takeover(const metadata::VersionedVolume& volume, ClaimKind kind,
                      Instant deadline = Instant::max());
  void start_preparation(const proto::VolumeRecord& record,
                         const proto::HostMigrationRequest& command, StoreId store_id);
  // Takes the volume over as soon as the handover is prepared.
  void request_handover();
  // Acts on what the record says about this attachment. Ignores records older than it has seen.
  void reconcile(const metadata::VersionedVolume& volume);
  void handle_volume_deletion();
  // `size_bytes` is that of a record, and not below the current size.
  void set_size_bytes(uint64_t size_bytes) { size_bytes_ = size_bytes; }

  // Each runs `done`, possibly at once, in the named state or when the attachment has ended.
  void await_preparation(StatusCallback done);
  void await_serving(StatusCallback done);
  // Runs `done` once the record shows a switchover that has begun, or at once if none has.
  void await_switchover(StatusCallback done);

  const proto::Attachment& get_identity() const { return identity_; }
  VolumeId get_volume_id() const { return volume_id_; }
  bool is_prepared() const { return state_ == State::kPrepared && !successor_.is_abort(); }
  bool is_ended() const { return state_ == State::kEnded; }
  // True if the attachment has ended and no peer or record can refer to it any more.
  bool is_obsolete() const { return is_ended() && !is_recorded_; }
  // Null unless an epoch is being claimed or is open.
  Owner* get_owner() { return owner_.get(); }
  // False until it can first serve a request.
  bool has_started() const { return has_started_; }
  // Fails with kAborted if the volume was released to `successor_id`.
  absl::StatusOr<Owner*> get_serving_owner(AttachmentId successor_id);

 private:
  enum class State : uint8_t {
    kResolving,   // Waits for a record that says what to do.
    kPreparing,   // Has asked the source to record it as the successor.
    kPrepared,    // Reads through the source.
    kCommitting,  // Has asked the source to release the volume.
    kOwning,
    kEnded,
  };

  bool has_started_guest() const override { return started_guest_count_ > 0; }
  void handle_serving_change() override;
  void handle_write_progress() override;
  void handle_epoch_end(const absl::Status& status, AttachmentId successor_id) override;

  void set_state(State state);
  void end_attachment(const absl::Status& reason);
  void fail_requests_if_ended();
  void resume_as_successor(const metadata::VersionedVolume& volume);
  void send_preparation(const proto::VolumeRecord& record, proto::PrepareHandoverRequest request);
  void handle_preparation(bool is_renewal,
                          const absl::StatusOr<proto::PrepareHandoverResponse>& response);
  void send_release_request();
  BlockDevice::Completion track_initial_write(BlockDevice::Completion done);
  void set_reader(Owner* owner);
  void handle_source_failure(const absl::Status& status);
  void notify_waiters(std::vector<StatusCallback>& waiters, const absl::Status& status);

  HostContext& host_;
  const proto::Attachment identity_;
  const VolumeId volume_id_;
  const std::string volume_name_;
  uint64_t size_bytes_;
  Callback<void()> request_record_;

  int started_guest_count_ = 0;  // Connections between kStarted and kDisconnected.
  State state_ = State::kResolving;
  Revision known_revision_ = 0;
  bool is_recorded_ = true;
  absl::Status last_failure_;

  // As a destination.
  proto::Successor successor_;
  bool is_handover_requested_ = false;
  bool may_claim_ = false;  // The handover cannot finish as planned, so a takeover must.
  // Connected in advance, which keeps the TLS handshakes out of the pause.
  std::vector<std::shared_ptr<rpc::Channel>> member_channels_;
  std::shared_ptr<rpc::Channel> source_channel_;
  std::optional<ForwardingReader> forwarding_reader_;

  // As an owner, and as a former one.
  std::unique_ptr<Owner> owner_;
  Epoch released_epoch_;
  AttachmentId released_to_;
  bool was_paused_as_owner_ = false;
  bool is_return_requested_ = false;  // The guest has resumed, so a release must be aborted.

  bool has_started_ = false;
  size_t initial_write_count_ = 0;  // Pending writes that arrived before the start.
  Owner* reader_ = nullptr;         // For `reads_`, once those have completed.
  ReadPath reads_;
  WritePath writes_;
  std::vector<StatusCallback> preparation_waiters_;
  std::vector<StatusCallback> serving_waiters_;
  Timer retry_timer_;
  Timer failure_timer_;
  Lifetime state_lifetime_;  // Guards the request that the current state waits for.
};

}  // namespace remora
