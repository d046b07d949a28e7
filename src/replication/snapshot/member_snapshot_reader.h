#pragma once

#include <map>
#include <memory>
#include <set>

#include "proto/snapshots.pb.h"
#include "replication/protocol/read_hedging.h"
#include "replication/protocol/slice_merger.h"
#include "replication/snapshot/snapshot_reader.h"
#include "rpc/host_channels.h"

namespace remora {

// Fails unless `response` and `data` answer `request`.
absl::StatusOr<BlockListing> decode_listing(const proto::ReadSnapshotRequest& request,
                                            const proto::ReadSnapshotResponse& response,
                                            Bytes data);

// Reads a snapshot from its volume's members, on any host and without an owner. Prefers a member on
// `local_host`, and otherwise the one with the fewest requests. Thread ownership: `loop`.
//
// As in an owner's ReadRouter, a request has no timeout. If a member is late, the next is asked
// too, and if each lacks some of the snapshot's writes, a SliceMerger runs beside the further
// attempts.
class MemberSnapshotReader final : public SnapshotReader {
 public:
  // Reads the volume's current record. kNotFound means that the volume was deleted.
  using RecordLoader = Callback<void(ResultCallback<proto::VolumeRecord>)>;

  // Uses the id and the sequence of `snapshot`. Calls `load_record` whenever no member has answered
  // a request. An empty `snapshot` precedes the volume's first write.
  MemberSnapshotReader(EventLoop& loop, rpc::HostChannels& channels, std::string local_host,
                       const proto::Snapshot& snapshot, RecordLoader load_record);

  // Optional. `record` is not older than the snapshot.
  void set_record(const proto::VolumeRecord& record);
  // From now on, probes the members periodically, and loads the record if one fails. So the list of
  // members is current when etcd becomes unavailable.
  void monitor_members();
  // Makes the reads of data obey the members' copy rate. Call it before the first request.
  void set_copy_purpose(proto::FillPurpose purpose) { copy_purpose_ = purpose; }

  void read_blocks(BlockSet::Interval blocks, Completion done) override;
  void list_blocks(BlockSet::Interval blocks, Sequence since, Completion done) override;
  // As list_blocks(), for the volume's blocks that were written after the snapshot. Includes at
  // least the writes up to the committed sequence `through`.
  void list_later_blocks(BlockSet::Interval blocks, Sequence through, Completion done);

 private:
  using RequestId = uint64_t;
  enum class Outcome : uint8_t { kPending, kUnavailable, kOutdated, kDamaged };
  struct Attempt {
    Instant start_time;
    Outcome outcome = Outcome::kPending;
  };
  struct Request {
    bool has_attempt(Outcome outcome) const;

    RequestId id = 0;
    proto::ReadSnapshotRequest message;
    Completion done;
    Instant start_time{};                     // Since then, some attempt has been pending.
    Instant send_time{};                      // Of the last attempt.
    std::map<ReplicaId, Attempt> attempts{};  // In this round.
    std::unique_ptr<SliceMerger> merger{};
  };
  struct Source {
    ReplicaId get_id() const { return ReplicaId(member.replica_id()); }
    bool is_spare() const { return member.role() == proto::ROLE_SPARE; }

    proto::Member member;
    std::shared_ptr<rpc::Channel> channel;
    MemberReadState state;
    // The attempts that wait for `state` to have capacity: listings, then reads of data.
    std::set<std::pair<bool, RequestId>> queue;
    std::multiset<Instant> start_times;  // Of the attempts that were sent, and are unanswered.
    Instant avoidance_end_time = Instant::min();  // After a failure.
    bool is_probed = false;
    bool is_working = false;  // Its last reply was a success, and no probe is overdue.
    Lifetime lifetime;
  };

  void start_request(proto::ReadSnapshotRequest::Kind kind, BlockSet::Interval blocks,
                     Sequence since, Sequence sequence, Completion done);
  Request remove_request(RequestId id);
  rpc::Channel& get_channel(Source& source);
  bool is_candidate(const Source& source, const Request& request) const;
  Source* choose_source(const Request& request);
  void continue_request(Request& request);
  void start_attempt(Request& request, Source& source);
  void send_attempts(Source& source);
  void handle_reply(Request& request, Source& source,
                    const absl::StatusOr<proto::ReadSnapshotResponse>& response, Bytes data);
  void record_answer(const Request& request, const Source& source);
  void hedge_late_requests();
  void request_slices(Request& request);
  void finish_merged_request(RequestId id);
  void finish_round(Request& request);
  void finish_without_member(RequestId id, IoError error);
  void schedule_reload();
  void reload_record();
  void retry_waiting_requests();

  EventLoop& loop_;
  rpc::HostChannels& channels_;
  const std::string local_host_;
  const uint64_t snapshot_id_;
  const Sequence sequence_;
  RecordLoader load_record_;
  std::optional<proto::FillPurpose> copy_purpose_;
  VolumeId volume_id_;
  std::map<ReplicaId, Source> sources_;
  bool is_deleted_ = false;
  bool is_loading_ = false;
  std::map<RequestId, Request> requests_;
  RequestId last_request_id_ = 0;
  std::vector<RequestId> waiting_request_ids_;  // For the next round.
  HedgePolicy hedge_policy_;
  Instant last_answer_time_ = Instant::min();  // Of a member that is not a spare.
  Instant next_load_time_ = Instant::min();
  Timer load_timer_{loop_};
  Timer hedge_timer_{loop_};
  Timer monitor_timer_{loop_};
  Lifetime lifetime_;
};

}  // namespace remora
