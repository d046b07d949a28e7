#pragma once

#include <deque>
#include <set>

#include "backup/export_context.h"
#include "base/interval_set.h"
#include "proto/backup.pb.h"
#include "replication/protocol/slice_merger.h"

namespace remora::backup {

// Reads block ranges of one volume with fill requests, spread over its full members. Repeats a
// slice that fails or is rejected, on another member if there is one. A damaged block fails its
// whole slice, so each such failure halves the request, down to one block. After repeated
// rejections, a SliceMerger of all members runs beside the further attempts.
class SliceReader {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // Returns false to reject the slice.
    virtual bool handle_slice(BlockIndex first_block, const proto::FillResponse& slice,
                              Bytes data) = 0;
    // Every member has failed recently, so the record may have changed.
    virtual void handle_missing_sources() = 0;
  };

  SliceReader(ExportContext& context, Listener& listener);

  // Omits each member with lost writes, whose versions the volume has reused. Fails if an earlier
  // call has accepted such a member, which may have supplied slices since.
  absl::Status set_sources(const proto::VolumeSources& sources);
  // Reads the blocks of the non-empty `range` whose version is above `known_through`. One call runs
  // at a time.
  void read_range(BlockSet::Interval range, Sequence known_through, Callback<void()> done);
  // The same for blocks of any version, whose slices have checksums but no data.
  void read_checksums(BlockSet::Interval range, Callback<void()> done);
  // Of the running or last range.
  uint64_t get_scanned_bytes() const { return scanned_bytes_; }

 private:
  // Reads a part of the range, one slice at a time.
  struct Cursor {
    explicit Cursor(EventLoop& loop) : timer(loop) {}

    void halve_request();

    BlockSet::Interval blocks;
    BlockIndex request_end_block;
    std::map<uint64_t, int> failure_counts;  // Of consecutive kDataLoss replies, by replica id.
    int rejection_count = 0;                 // Since the last slice that one member supplied.
    uint64_t slice_count = 0;
    std::optional<SliceMerger> merger;
    BlockIndex merger_end_block;
    Timer timer;
  };
  struct Source {
    Instant retry_time;
    int pending_count = 0;
  };

  void start_cursors(BlockSet::Interval range, Callback<void()> done);
  void advance_cursor(Cursor& cursor);
  proto::FillRequest make_request(const Cursor& cursor) const;
  std::shared_ptr<rpc::Channel> share_channel(const proto::Member& member) const;
  void request_slice(Cursor& cursor);
  void merge_slices(Cursor& cursor);
  void finish_slice(Cursor& cursor, BlockIndex end_block);
  void retry_slice(Cursor& cursor);
  const proto::Member* choose_member(Cursor& cursor);

  ExportContext& context_;
  Listener& listener_;
  proto::VolumeRecord record_;
  std::set<uint64_t> accepted_replica_ids_;
  std::map<uint64_t, Source> sources_;  // By replica id.
  std::deque<Cursor> cursors_;

  BlockSet::Interval unassigned_blocks_;
  uint64_t part_block_count_ = 0;
  uint64_t range_bytes_ = 0;
  uint64_t scanned_bytes_ = 0;
  Sequence known_through_;
  bool omits_data_ = false;
  Callback<void()> done_;
  Lifetime lifetime_;
};

}  // namespace remora::backup
