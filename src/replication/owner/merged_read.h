#pragma once

#include <set>

#include "replication/owner/member_links.h"

namespace remora {

// A read that no single member can answer, because each lacks some committed writes. That lasts
// while the full members have no space for a fill from the spares. It merges the members' slices by
// version, as a fill would, until their coverage together shows that each block is current.
class MergedRead {
 public:
  // The result reflects every write up to `commit_point`. `on_slice` runs after each slice that was
  // merged, and may destroy this object.
  MergedRead(EventLoop& loop, const ReadQuery& query, Sequence commit_point,
             Callback<void()> on_slice);

  // Asks each member that is not being asked, unless the last call was too recent.
  void request_slices(const MemberLinks& links);
  // Has the format of the query's result. Empty while the slices prove too little.
  std::optional<Buffer> build_result() const;
  Sequence get_max_version() const;

 private:
  struct Block {
    Sequence version;  // Zero if it is unwritten.
    bool is_zero = true;
  };

  absl::Status merge_slice(const proto::FillResponse& slice, Bytes data);
  Buffer build_extents() const;

  EventLoop& loop_;
  const ReadQuery query_;
  const Sequence commit_point_;
  Callback<void()> on_slice_;
  std::vector<Block> blocks_;  // A query of extents is answered for a prefix.
  std::vector<std::byte> data_;
  SequenceSet coverage_;
  std::set<ReplicaId> pending_members_;
  Instant next_request_time_ = Instant::min();
  Lifetime lifetime_;
};

}  // namespace remora
