#pragma once

#include <absl/status/statusor.h>

#include <map>

#include "base/interval_set.h"
#include "proto/replica.pb.h"

namespace remora {

// For each chunk of a replica, the sequences whose committed writes its block map reflects.
// Stored as the set common to all chunks plus additions for ranges of chunks. Adjacent ranges with
// equal coverage merge, and what every chunk has moves to the common set, so a replica that is not
// being filled needs one set whatever the volume's size.
class Coverage {
 public:
  // A maximal range of chunks with equal coverage.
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
  // Returns the chunks that do not cover [1, through].
  ChunkSet find_incomplete_chunks(Sequence through) const;
  // Returns the highest sequence that any chunk covers, or zero.
  Sequence get_highest_sequence() const;
  uint64_t get_chunk_count() const { return chunk_count_; }

 private:
  using Ranges = std::map<ChunkIndex, SequenceSet>;  // Keyed by the first chunk of each range.

  ChunkIndex get_range_end(Ranges::const_iterator range) const;
  Ranges::iterator split_range(ChunkIndex chunk);
  void add_to_range(ChunkIndex begin_chunk, ChunkIndex end_chunk, SequenceSet sequences);
  void remove_from_additions(Sequence begin, Sequence end);
  void merge_equal_ranges(Ranges::iterator range, ChunkIndex last_chunk);
  void extract_common_sequences();

  uint64_t chunk_count_;
  SequenceSet all_chunks_;
  Ranges additions_;
  Sequence highest_addition_;
};

}  // namespace remora
