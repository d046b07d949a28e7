#pragma once

#include "backup/image_writer.h"
#include "base/interval_set.h"
#include "base/ring_buffer.h"
#include "proto/peer.pb.h"

namespace remora::backup {

// Merges a volume's stream and the slices of its replicas into an image, without storing a version
// for each block. Records are applied in order, and a slice omits the blocks that the applied
// records beyond its coverage wrote. So a block that a slice of this pass has included is at least
// as new as at get_position(), and is exactly that if is_consistent().
class BlockMerger {
 public:
  // How far a slice's coverage may be behind the position.
  static constexpr size_t kMaxRecentRecordCount = 1 << 19;

  // `image` has the content of `base`, and outlives the merger.
  BlockMerger(ImageWriter& image, const ExportPoint& base)
      : image_(image), position_(base.sequence), newest_write_(base.newest_write) {}

  // Continues the stream after `position`, which is at least get_highest_version().
  void start_pass(Sequence position);
  // The records are encoded as in an append, and follow the position.
  absl::Status apply_records(Bytes records, Bytes data);
  // False if the slice's replica is too far behind.
  bool can_apply_slice(const proto::FillResponse& slice) const;
  absl::Status apply_slice(const proto::FillResponse& slice, Bytes data);
  // Makes is_consistent() require the versions of a slice that is not applied.
  void record_versions(const proto::FillResponse& slice);

  Sequence get_position() const { return position_; }
  Sequence get_highest_version() const { return std::max(position_, highest_slice_version_); }
  bool is_consistent() const { return highest_slice_version_ <= position_; }
  const ExportPoint::NewestWrite& get_newest_write() const { return newest_write_; }

 private:
  BlockSet find_blocks_written_after(Sequence sequence, BlockSet::Interval range) const;
  void record_write(const ExportPoint::NewestWrite& write);
  absl::Status write_sparse_blocks(BlockIndex first_block, Bytes data);

  ImageWriter& image_;
  Sequence position_;
  Sequence highest_slice_version_;
  ExportPoint::NewestWrite newest_write_;
  RingBuffer<BlockSet::Interval> recent_records_;  // Of this pass. The last one is `position_`.
};

}  // namespace remora::backup
