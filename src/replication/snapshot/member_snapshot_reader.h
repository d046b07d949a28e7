#pragma once

#include <map>
#include <memory>
#include <set>

#include "proto/snapshots.pb.h"
#include "replication/snapshot/snapshot_reader.h"
#include "rpc/host_channels.h"

namespace remora {

// Fails unless `response` and `data` answer `request`.
absl::StatusOr<BlockListing> decode_listing(const proto::ReadSnapshotRequest& request,
                                            const proto::ReadSnapshotResponse& response,
                                            Bytes data);

// Reads a snapshot from its volume's members, on any host and without an owner. Prefers a member on
// `local_host`, and otherwise the one with the fewest requests. Thread ownership: `loop`.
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

  void read_blocks(BlockSet::Interval blocks, Completion done) override;
  void list_blocks(BlockSet::Interval blocks, Sequence since, Completion done) override;
  // As list_blocks(), for the volume's blocks that were written after the snapshot. Includes at
  // least the writes up to the committed sequence `through`.
  void list_later_blocks(BlockSet::Interval blocks, Sequence through, Completion done);

 private:
  struct Request {
    proto::ReadSnapshotRequest message;
    Completion done;
    std::set<ReplicaId> failed_members{};  // In this round.
    bool has_met_damage = false;
    bool may_succeed_later = false;
  };
  struct Source {
    proto::Member member;
    std::shared_ptr<rpc::Channel> channel;
    int pending_count = 0;
    Instant avoidance_end_time = Instant::min();
  };

  void start_request(proto::ReadSnapshotRequest::Kind kind, BlockSet::Interval blocks,
                     Sequence since, Sequence sequence, Completion done);
  Source* choose_source(const Request& request);
  void send_request(std::unique_ptr<Request> request);
  void handle_failure(std::unique_ptr<Request> request, ReplicaId id, const absl::Status& status);
  void finish_round(std::unique_ptr<Request> request);
  void finish_without_member(std::unique_ptr<Request> request, IoError error);
  void reload_record();

  EventLoop& loop_;
  rpc::HostChannels& channels_;
  const std::string local_host_;
  const uint64_t snapshot_id_;
  const Sequence sequence_;
  RecordLoader load_record_;
  VolumeId volume_id_;
  std::map<ReplicaId, Source> sources_;
  bool is_deleted_ = false;
  std::vector<std::unique_ptr<Request>> waiting_requests_;  // For the next record.
  Instant next_load_time_ = Instant::min();
  Timer load_timer_{loop_};
  Lifetime lifetime_;
};

}  // namespace remora
