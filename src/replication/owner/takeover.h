#pragma once

#include <map>
#include <set>

#include "replication/owner/witness_quorum.h"
#include "replication/owner/write_stream.h"
#include "replication/record/stream_end.h"

namespace remora {

// Steps 2 and 3 of a takeover: waits until enough members have promised the new epoch, finds the
// end of the stream, and copies the records before it that may be uncommitted to three members.
// The owner's heartbeats are the seal, and its stream does the copying.
class Takeover {
 public:
  // `on_copy_start` runs when is_copying() becomes true.
  Takeover(HostContext& host, const proto::VolumeRecord& record, const MemberLinks& links,
           const WitnessQuorum& witnesses, WriteStream& stream, Callback<void()> on_copy_start);

  // Call after every report, link failure and abandonment of a member.
  void advance_seal();
  // True if the member has failed to answer, and the seal lacks replies.
  bool is_awaited(const MemberLink& link) const;

  bool is_copying() const { return is_copying_; }
  // True once the end may be recorded.
  bool is_finished() const { return is_copying_ && stream_.get_commit_point() == end_->get_end(); }
  const StreamEnd& get_end() const { return *end_; }
  // From when no earlier epoch could renew its lease through the members.
  Instant get_seal_time() const { return *seal_time_; }

 private:
  struct FetchedRecord {
    RecordDescriptor descriptor;
    Buffer data;
  };

  bool has_replied(const MemberLink& link) const;
  bool is_store_lost(const MemberLink& link) const;
  bool is_missing(const MemberLink& link) const;
  bool has_enough_replies() const;
  // True while a member has neither answered nor failed.
  bool has_stragglers() const;
  void fetch_records();
  void fetch_record(size_t index);
  absl::Status store_record(size_t index, const proto::ReadTailResponse& response, Bytes data);
  void start_copying();

  HostContext& host_;
  const proto::VolumeRecord& record_;
  const MemberLinks& links_;
  const WitnessQuorum& witnesses_;
  WriteStream& stream_;
  Callback<void()> on_copy_start_;

  std::optional<Instant> seal_time_;
  // Members with a damaged tail. They count as not having replied.
  std::set<ReplicaId> ignored_members_;
  Timer timer_;
  std::optional<StreamEnd> end_;
  std::map<StreamEnd::TailRecord, FetchedRecord> fetched_records_;  // By all attempts.
  std::map<ReplicaId, int> failure_counts_;                         // Of fetches.
  size_t pending_fetch_count_ = 0;
  bool is_copying_ = false;
  Lifetime fetch_lifetime_;
};

}  // namespace remora
