#pragma once

#include "base/slot_pool.h"
#include "replication/member/fill_source.h"
#include "replication/member/fill_target.h"
#include "replication/member/request_rate_meter.h"
#include "replication/member/sharing_detector.h"
#include "replication/member/snapshot_source.h"
#include "replication/member/store_continuity.h"
#include "replication/protocol/latency_meter.h"
#include "replication/protocol/wire.h"
#include "replication/record/replica_report.h"

namespace remora {

// What the members of one store share.
struct MemberContext {
  // Call before a reply that depends on the store's durable state.
  void record_acknowledgement() const {
    if (continuity.acknowledged_watermark != nullptr)
      *continuity.acknowledged_watermark = store.get_watermark();
  }

  HostContext& host;
  Store& store;
  CopyRateController copy_rate;
  StoreContinuity continuity{};
  SharingDetector sharing{};
  CongestionController congestion{copy_rate};
  CopyThrottle receive_throttle{host.loop, copy_rate, CopyThrottle::Direction::kReceive,
                                &congestion};
  CopyThrottle send_throttle{host.loop, copy_rate, CopyThrottle::Direction::kSend};
  LatencyMeter write_latency{};
  LatencyMeter read_latency{};
};

// One replica's side of the protocol. A request with a sender epoch must pass admit_sender() first.
// A reply that reports state or acknowledges a record is sent only once that is durable.
class Member {
 public:
  Member(MemberContext& context, Replica& replica, bool is_unconfirmed);

  const ReplicaInfo& get_info() const { return replica_.get_info(); }
  uint64_t estimate_live_bytes() const { return replica_.estimate_live_bytes(); }
  // The placement service takes a change for progress, which a copy of zeroed ranges also makes.
  uint64_t get_filled_bytes() const {
    return fill_target_.get_totals().byte_count + fill_target_.get_totals().zero_run_bytes;
  }
  uint64_t get_requests_per_second() const {
    return request_rate_.get_requests_per_second(context_.host.loop.get_time());
  }
  const proto::Successor& get_direct_successor() const { return direct_successor_; }
  // True while the replica is unconfirmed or damaged, which only an owner can resolve.
  bool needs_owner() const { return is_unconfirmed_ || !replica_.get_damaged_blocks().empty(); }
  // True once a heartbeat's record has lacked writes of the replica, which then admits no sender.
  bool has_lost_writes() const { return has_lost_writes_; }

  // Fails with rpc::kEpochFenced if `sender_epoch` is fenced. Otherwise fences every lower epoch.
  absl::Status admit_sender(Epoch sender_epoch);

  void handle_append(const RequestHeader& header, rpc::Payload payload, rpc::Responder responder);
  void handle_read(const RequestHeader& header, Bytes encoded_query, rpc::Responder responder);
  void handle_heartbeat(const proto::HeartbeatRequest& request, rpc::Responder responder);
  void handle_read_tail(const proto::ReadTailRequest& request, rpc::Responder responder);
  void handle_fill(const proto::FillRequest& request, rpc::Responder responder);
  void handle_snapshot_read(const proto::ReadSnapshotRequest& request, rpc::Responder responder);
  // True, at most once a second, if etcd's record may let the replica serve `snapshot`. A detached
  // volume has no owner that would send it.
  bool claim_record_refresh(Sequence snapshot);
  // `record` is from etcd. Succeeds once the durable label has its settings.
  void store_settings(const proto::VolumeRecord& record, Revision revision, StatusCallback done);
  void handle_inspect(rpc::Responder responder);

 private:
  void finish_append(SlotPool<rpc::Responder>::Slot slot, IoError error, Instant now);
  // Returns whether another replica of the store is active too.
  bool record_activity(Instant now);
  void note_commit_epoch(Epoch epoch);
  void confirm_replica();
  bool lacks_space() const;
  void read_data(const ReadQuery& query, Sequence commit_point, rpc::Responder responder);
  void report_damaged_version(BlockIndex block, rpc::Responder responder);
  void read_extents(const ReadQuery& query, Sequence commit_point, rpc::Responder responder);
  void cache_stored_record();
  void commit_snapshot_records(const proto::VolumeRecord& record);
  void close_epochs(const proto::HeartbeatRequest& request);
  void trim_spare(Sequence through);
  ReplicaReport make_report() const;
  template <class Message>
  void reply_when_durable(Message message, rpc::Responder responder);

  MemberContext& context_;
  Replica& replica_;
  bool is_unconfirmed_ = true;  // No owner has found it current in this boot.
  bool is_intact_;              // Otherwise the store may have been rolled back unnoticed.
  bool has_lost_writes_ = false;
  proto::Successor direct_successor_;  // Of the stored record.
  uint64_t snapshots_version_;         // Of the stored record.
  Instant last_heartbeat_time_ = context_.host.loop.get_time();
  Instant next_refresh_time_ = Instant::min();
  Epoch commit_epoch_;  // Of the last commit point in this boot.
  Sequence trimmed_through_;
  int outdated_heartbeat_count_ = 0;  // Consecutive ones.
  int pending_reply_count_ = 0;       // Of reply_when_durable().
  SlotPool<rpc::Responder> pending_appends_;
  RequestRateMeter request_rate_;
  FillSource fill_source_;
  SnapshotSource snapshot_source_{replica_, context_.send_throttle};
  FillTarget fill_target_;
  Lifetime lifetime_;
};

}  // namespace remora
