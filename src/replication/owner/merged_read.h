#pragma once

#include "replication/owner/member_links.h"
#include "replication/protocol/slice_merger.h"

namespace remora {

// An owner's read through a SliceMerger.
class MergedRead {
 public:
  // The result reflects every write up to `commit_point`. `on_slice` runs after each slice that was
  // merged, and may destroy this object.
  MergedRead(EventLoop& loop, const ReadQuery& query, Sequence commit_point,
             Callback<void()> on_slice);

  void request_slices(const MemberLinks& links);
  // Has the format of the query's result. Empty while the slices prove too little.
  std::optional<Buffer> build_result() const;
  Sequence get_max_version() const;
  bool has_damaged_slice() const { return merger_.has_damaged_slice(); }

 private:
  const ReadQuery query_;
  const Sequence commit_point_;
  SliceMerger merger_;
};

}  // namespace remora
