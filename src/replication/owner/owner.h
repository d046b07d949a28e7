#pragma once

#include <memory>

#include "replication/owner/claim_gate.h"
#include "replication/owner/clone_reader.h"
#include "replication/owner/epoch_closer.h"
#include "replication/owner/heartbeat_barrier.h"
#include "replication/owner/member_announcer.h"
#include "replication/owner/member_exclusion.h"
#include "replication/owner/membership.h"
#include "replication/owner/read_router.h"
#include "replication/owner/stream_cutter.h"
#include "replication/owner/takeover.h"
#include "replication/owner/witness_relay.h"
#include "replication/record/record_changes.h"

namespace remora {

// One epoch of one attachment, from its claim or handover until it is released or fenced. Owns the
// epoch's state machines and routes the events between them.
class Owner final : public BlockReader,
                    private WriteStream::Listener,
                    private Heartbeats::Listener,
                    private EpochCloser::Listener {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // Whether a guest that has run on this attachment is still connected.
    virtual bool has_started_guest() const = 0;
    // True from a guest's resume on the serving owner until its next pause.
    virtual bool has_resumed_guest() const = 0;
    // is_serving() has changed.
    virtual void handle_serving_change() = 0;
    // The commit point advanced, or can_append() may have become true.
    virtual void handle_write_progress() = 0;
    // The epoch is over. Only this call may destroy the owner. `status` is ok if it ended by a
    // release, which passes the volume to `successor` unless that is empty.
    virtual void handle_epoch_end(const absl::Status& status,
                                  const proto::Successor& successor) = 0;
  };

  // One of the two start methods must follow.
  Owner(HostContext& host, proto::Attachment attachment, metadata::VersionedVolume volume,
        Listener& listener);
  void start_takeover(const Claim& claim, const CommandContext& command);
  // `volume` was the record in the source's reply to the release. Serves at once after
  // a preparation, and otherwise once three hosts have stored the handover.
  void start_after_handover(const proto::ReleaseResponse& release);

  bool is_serving() const { return phase_ == Phase::kServing; }
  // True if there is proof that no later epoch served at `time`.
  bool was_current_at(Instant time) const { return lease_.was_extended_since(time); }
  // Zero until the claim has succeeded.
  Epoch get_epoch() const { return stream_.get_epoch(); }
  const proto::VolumeRecord& get_record() const { return writer_.get_volume().record; }
  // Unlike get_record(), it includes a handover whose swap has not been confirmed.
  const proto::VolumeRecord& get_effective_record() const { return record_; }
  Revision get_record_revision() const { return writer_.get_volume().revision; }
  uint64_t get_chunk_count() const { return remora::get_chunk_count(record_.size_bytes()); }
  const WriteStream& get_stream() const { return stream_; }
  const MemberLinks& get_links() const { return links_; }
  proto::OwnedVolumeReport make_report() const;

  // Only while serving.
  void read(const ReadQuery& query, Completion done) override;
  CloneReader& get_clone_reader() { return *clone_reader_; }  // Only while it has ancestors.
  bool can_append(RecordKind kind);
  // `is_copy` if it is not a guest's.
  Sequence append(const RecordHeader& header, Buffer data, bool is_copy = false);
  const HostContext& get_host() const { return host_; }
  void set_commit_observer(WriteStream::CommitObserver observer) {
    stream_.set_commit_observer(std::move(observer));
  }
  EpochCloser& get_closer() { return closer_; }
  StreamCutter& get_cutter() { return cutter_; }

  // Starts a round of heartbeats before the periodic one, because a failed member may have
  // returned.
  void send_heartbeats();
  void change_members(const proto::ChangeMembersRequest& request, StatusCallback done);
  // See ConfirmMembersRequest. `done` may run at once, and is dropped if the epoch ends.
  void confirm_members(const std::string& ignored_host, StatusCallback done);
  // If serving, stops for good and records that, so that the next takeover serves at once. `done`
  // may run at once, waits for as long as etcd is unavailable, and is dropped if the epoch ends.
  void release_lease(StatusCallback done);
  // For an `attach --force` that finds this attachment. Needs no swap if no store is lost.
  void waive_lost_members(const CommandContext& command);
  // For a change that concerns neither ownership nor members.
  void change_settings(const CommandContext& command, RecordWriter::Change change,
                       StatusCallback done) {
    writer_.submit_command_change(command, std::move(change), std::move(done));
  }
  // Adopts a record whose snapshots the placement service has changed, and ignores any other.
  void adopt_snapshots(const metadata::VersionedVolume& volume) { writer_.adopt_snapshots(volume); }
  // Runs `done` once the record shows this epoch, or never will.
  void await_record(StatusCallback done);

 private:
  enum class Phase : uint8_t {
    kClaiming,
    kTakingOver,
    kRecordingEnd,
    kOpening,
    kServing,
    kReleasing,
    kEnded,
  };

  void handle_commit(Instant issue_time) override;
  void handle_nearly_full_member() override { reset_heartbeat_interval(); }
  void reset_heartbeat_interval();
  void handle_report() override;
  void handle_link_failure(MemberLink& link, const absl::Status& status) override;
  bool has_started_guest() const override { return listener_.has_started_guest(); }
  bool has_resumed_guest() const override { return listener_.has_resumed_guest(); }
  bool may_lower_quorum() const override { return witnesses_.may_lower_quorum(); }
  void handle_release_start() override;
  void handle_release_end(const proto::Successor& successor) override;

  bool is_sealed() const;
  bool is_opening_witnessed() const;
  MemberMask find_awaited_witnesses() const;
  void abandon_members(const proto::ChangeMembersRequest& request);
  void handle_record_change();
  void adopt_record();
  void submit_claim(const Claim& claim, const CommandContext& command);
  void start_seal();
  void record_end_if_finished();
  void open_epoch();
  void start_serving_if_ready();
  void set_phase(Phase phase);
  void end_epoch(const absl::Status& status, const proto::Successor& successor = {});
  void record_guest_request();
  void renew_lease_from_etcd();

  HostContext& host_;
  const proto::Attachment attachment_;
  Listener& listener_;
  Phase phase_ = Phase::kClaiming;
  std::deque<Sequence> copy_sequences_;  // Those that are not committed.
  bool can_earlier_epoch_hold_lease_ = true;
  bool has_previous_owner_exited_ = false;

  // Equals the stored record, except between a handover and the swap that records it.
  proto::VolumeRecord record_;
  Revision record_revision_;
  RecordWriter writer_;
  MemberLinks links_;
  WitnessQuorum witnesses_{host_, record_, record_revision_, links_};
  MemberAnnouncer announcer_{writer_, links_, witnesses_};
  FairShare share_;
  WriteStream stream_;
  ReadHeat heat_;
  Heartbeats heartbeats_;
  WitnessRelay witness_relay_{links_, heartbeats_, *this};
  HeartbeatBarrier heartbeat_barrier_{links_};
  ReadLease lease_;
  std::optional<ReadRouter> reads_;          // While serving.
  std::optional<CloneReader> clone_reader_;  // Uses `reads_`.
  Membership membership_;
  MemberExclusion exclusion_;
  EpochCloser closer_;
  StreamCutter cutter_{host_.loop, writer_, links_, stream_, heartbeats_};
  std::optional<ClaimGate> claim_gate_;
  std::optional<Takeover> takeover_;

  int idle_round_count_ = 0;
  bool is_reading_record_ = false;
  Duration heartbeat_interval_;
  Timer heartbeat_timer_;
  Timer lease_expiry_timer_;
  Lifetime lifetime_;
};

}  // namespace remora
