#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include <vector>

#include "base/chunk_bitmap.h"
#include "base/interval_set.h"
#include "proto/replica.pb.h"

namespace remora {

// For each chunk of a replica, the sequences whose committed writes its block map reflects.
//
// Stored as the set common to all chunks, a table of the distinct sets that chunks cover besides,
// and each chunk's index in that table. The indexes are bit-sliced: one bitmap holds each of their
// bits. So a replica that is not being filled needs one set whatever the volume's size, a fill
// needs a few bits per chunk, and no operation on one chunk or sequence depends on fragmentation.
class Coverage {
 public:
  // A range of chunks with the same index. The next run may have equal coverage too.
  struct Run {
    ChunkIndex end_chunk;
    SequenceSet sequences;
  };

  explicit Coverage(uint64_t chunk_count);
  static absl::StatusOr<Coverage> decode(const proto::Coverage& message, uint64_t chunk_count);
  proto::Coverage encode() const;

  // Adds one sequence to every chunk. Amortized O(1), and allocates nothing if it extends an
  // interval: it runs for every write.
  void add_to_all_chunks(Sequence sequence);
  void add(ChunkIndex begin_chunk, ChunkIndex end_chunk, const SequenceSet& sequences);
  void remove_through(Sequence sequence);
  // Adds chunks that cover what every chunk covers. `chunk_count` is above the current count.
  void grow(uint64_t chunk_count);

  // Returns the run that starts at `chunk`.
  Run get_run(ChunkIndex chunk) const;
  // Returns the highest sequence in [1, through] that `chunk` does not cover, or zero. A block of
  // that chunk is current at `through` if its version is at least the result. Runs for every read.
  Sequence find_last_gap(ChunkIndex chunk, Sequence through) const;
  // Returns the highest sequence `c` such that every chunk covers [1, c].
  Sequence get_complete_through() const;
  // Returns the chunks that do not cover [1, through]. Visits every run.
  ChunkSet find_incomplete_chunks(Sequence through) const;
  // Returns the highest sequence that any chunk covers, or zero.
  Sequence get_highest_sequence() const;
  uint64_t get_chunk_count() const { return chunk_count_; }
  // Of the table. The encoding grows with it.
  size_t get_set_count() const { return sets_.size() - free_indexes_.size(); }

 private:
  using SetIndex = uint32_t;

  struct SharedSet {
    SequenceSet sequences;  // May overlap `all_chunks_`, so that a write need not update it.
    uint64_t chunk_count = 0;
  };

  absl::Status decode_additions(const proto::Coverage& message);
  absl::Status decode_sets(const proto::Coverage& message);
  SetIndex get_index(ChunkIndex chunk) const;
  ChunkIndex find_run_end(ChunkIndex chunk) const;
  void assign_set(ChunkIndex begin_chunk, ChunkIndex end_chunk, const SequenceSet& sequences);
  // Returns true if no chunk has the set any more.
  bool release_set(SetIndex index, uint64_t chunk_count);
  void rebuild_lookup();
  void add_common_sequences(Sequence begin, Sequence end);
  void extract_common_sequences();
  void clear_table_if_uniform();

  uint64_t chunk_count_;
  SequenceSet all_chunks_;
  SequenceSet some_chunks_;  // Covered by a chunk, but not by all. If empty, so is the table.
  std::vector<SharedSet> sets_;
  std::vector<ChunkBitmap> index_bitmaps_;
  absl::flat_hash_map<SequenceSet, SetIndex> indexes_by_set_;
  std::vector<SetIndex> free_indexes_;
  // The set that ended the last search for common sequences, and so is likely to end the next.
  size_t search_start_index_ = 0;
};

}  // namespace remora
