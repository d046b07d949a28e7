#pragma once

#include <absl/container/inlined_vector.h>

#include <list>

#include "store/log/log_writer.h"
#include "store/replica/version_loader.h"

namespace remora::store {

// Reads and verifies blocks, from the disk or from batches that are still being written. A sector
// that cannot be read counts as damaged. The methods have the contracts of Replica's.
class BlockReader {
 public:
  using ReadCallback = Callback<void(IoError, const BlockData&)>;

  BlockReader(Device& device, const Geometry& geometry, SegmentTable& segments, LogWriter& log,
              ReplicaTable& replicas, VersionLoader& versions, std::pmr::memory_resource& memory)
      : device_(device),
        geometry_(geometry),
        segments_(segments),
        log_(log),
        replicas_(replicas),
        versions_(versions),
        reads_(&memory) {}

  // Allocates nothing if the map pages are cached.
  void read_blocks(ReplicaState& state, std::span<const BlockIndex> blocks, Sequence min_version,
                   ReadPriority priority, ReadCallback done);
  void read_snapshot_blocks(ReplicaState& state, Sequence snapshot,
                            std::span<const BlockIndex> blocks, Sequence min_version,
                            ReadPriority priority, ReadCallback done);
  void read_versions(ReplicaState& state, std::span<const BlockVersion> versions,
                     ReadPriority priority, ReadCallback done);
  void read_tail(ReplicaState& state, Epoch epoch, Sequence sequence,
                 Callback<void(IoError, const RecordView&)> done);

 private:
  struct Read {
    ReplicaKey replica_key = 0;
    absl::InlinedVector<BlockIndex, kMaxTransferBlocks> blocks;  // Empty for a tail record.
    absl::InlinedVector<BlockEntry, kMaxTransferBlocks> entries;
    // For each block, a sequence in the interval to read. Empty for current versions.
    std::vector<Sequence> sequences;
    // If set, each of `sequences`. Otherwise they are also minimum versions.
    std::optional<Sequence> snapshot;
    ReadPriority priority = ReadPriority::kGuest;
    Buffer buffer;
    // Of the entries that are read from the disk, by address.
    absl::InlinedVector<uint8_t, kMaxTransferBlocks> disk_indexes;
    int pending_extent_count = 0;
    ReadCallback done;
  };
  using ReadIterator = std::pmr::list<Read>::iterator;
  // One request.
  struct Extent {
    Address address;
    Buffer buffer;
    bool is_staged = false;  // Otherwise `buffer` is part of that of the read.
  };

  ReadIterator add_read(const ReplicaState& state, ReadCallback done);
  void start_read(ReplicaState& state, ReadIterator read, std::span<const BlockIndex> blocks,
                  Sequence min_version, ReadPriority priority);
  void look_up_entries(ReadIterator read, Sequence min_version, uint64_t drop_count);
  // Replaces the current entries of `read` with those of its intervals.
  void look_up_history(ReadIterator read, ReplicaState& state, Sequence min_version,
                       uint64_t drop_count);
  void read_unless_outdated(ReadIterator read, ReplicaState& state, Sequence min_version,
                            uint64_t drop_count);
  void read_entries(ReadIterator read);
  // Calls `visit(begin, end)` for each range of `disk_indexes` that one request reads.
  template <class Function>
  void for_each_extent(const Read& read, Function visit) const;
  static Extent make_extent(const Read& read, uint8_t begin, uint8_t end);
  // Reads and verifies off the event loop. After a failure, continues with read_extents().
  void read_in_bulk(ReadIterator read);
  void read_extents(ReadIterator read);
  // Makes one request for the entries [begin, end) of `disk_indexes`.
  void read_extent(ReadIterator read, uint8_t begin, uint8_t end);
  // Continues a failed read_extent() with one request at a time for each entry.
  void read_serially(ReadIterator read, uint8_t begin, uint8_t end);
  // `extent` is empty if the request has read into the buffer of `read`.
  void finish_extent(ReadIterator read, uint8_t begin, uint8_t end, IoError error, Bytes extent);
  void verify_entries(ReadIterator read);
  void finish_verification(ReadIterator read, const BlockMask& damaged_mask);
  void report_damage(ReadIterator read, const BlockMask& damaged_mask);
  void report_damaged_versions(ReadIterator read, const BlockMask& damaged_mask);
  void fail_read(ReadIterator read, IoError error);
  void finish_read(ReadIterator read, IoError error, BlockData data);

  Device& device_;
  Geometry geometry_;
  SegmentTable& segments_;
  LogWriter& log_;
  ReplicaTable& replicas_;
  VersionLoader& versions_;
  std::pmr::list<Read> reads_;
};

}  // namespace remora::store
