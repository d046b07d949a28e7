#pragma once

#include <map>

#include "proto/peer.pb.h"
#include "rpc/channel.h"
#include "store/contract/store.h"

namespace remora {

// Reads blocks that no single member can supply, because each lacks some committed writes. That
// lasts while the full members have no space for a fill from the spares, or no owner orders one. It
// merges the members' slices by version, as a fill would, and unites their coverage.
class SliceMerger {
 public:
  // `request` has no source, and neither accepts damage nor includes history. `on_slice` runs after
  // each slice that was merged, and may destroy this object.
  SliceMerger(EventLoop& loop, proto::FillRequest request, Callback<void()> on_slice);

  // Does nothing while `source` is being asked, or if it was asked recently.
  void request_slice(rpc::Channel& channel, const proto::ReplicaAddress& source);
  // True if a member has refused a slice for a damaged block. Smaller ranges may then succeed.
  bool has_damaged_slice() const { return has_damaged_slice_; }

  // The remaining methods describe the prefix of the request's blocks that all slices include.
  BlockListing build_listing() const;
  // True if the coverage proves that no block has a later version up to `sequence`.
  bool is_current_at(Sequence sequence) const;
  // Copies each block with data to its offset in `destination`, and zeroes the rest.
  void copy_blocks(MutableBytes destination) const;
  // As one member's reply. Appends the data that follows it to `data`.
  proto::FillResponse encode_slice(std::string& data) const;

 private:
  // A run of zeros, or one block with data.
  struct Part {
    BlockRun run;
    uint32_t checksum = 0;
    std::string data{};
  };

  absl::StatusOr<std::vector<Part>> decode_parts(const proto::FillResponse& slice,
                                                 Bytes data) const;
  absl::Status merge_slice(const proto::FillResponse& slice, Bytes data);

  EventLoop& loop_;
  proto::FillRequest request_;
  Callback<void()> on_slice_;
  const BlockIndex first_block_;
  BlockIndex end_block_;
  std::vector<Part> parts_;  // Ascending and disjoint.
  SequenceSet coverage_;
  bool has_damaged_slice_ = false;
  std::map<uint64_t, Instant> next_request_times_;  // By replica id.
  Lifetime lifetime_;
};

}  // namespace remora
