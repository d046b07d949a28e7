#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.h"

namespace remora {

// A set of chunks whose cost does not depend on its fragmentation: one bit per chunk up to the
// highest that was added (16 KB at 500 GiB). A second level has a bit per word, so a search skips
// 4,096 chunks per step. A range costs one step per 64 chunks; begin >= end is the empty range.
class ChunkBitmap {
 public:
  void add(ChunkIndex chunk) { add(chunk, chunk + 1); }
  void add(ChunkIndex begin, ChunkIndex end);
  void add(const ChunkBitmap& other);
  void remove(ChunkIndex chunk) { remove(chunk, chunk + 1); }
  void remove(ChunkIndex begin, ChunkIndex end);
  void remove(const ChunkBitmap& other);

  bool contains(ChunkIndex chunk) const;
  uint64_t get_count() const { return chunk_count_; }
  bool empty() const { return chunk_count_ == 0; }
  // Returns the lowest chunk at or above `from` that is in the set.
  std::optional<ChunkIndex> find_first(ChunkIndex from = {}) const;
  // Returns the lowest chunk at or above `from` that is not in the set.
  ChunkIndex find_first_missing(ChunkIndex from = {}) const;
  // Returns the lowest chunk in [from, limit) whose membership differs from that of `from`, or
  // `limit`.
  ChunkIndex find_run_end(ChunkIndex from, ChunkIndex limit) const;
  bool operator==(const ChunkBitmap& other) const;

  // The encoding is a list of groups: three 32-bit counts, of empty, full and literal 64-bit words,
  // then the literal words. It is stored in checkpoints.
  std::string encode() const;
  // Fails if `encoded` is malformed or has a chunk at or above `chunk_count`.
  static absl::StatusOr<ChunkBitmap> decode(std::string_view encoded, uint64_t chunk_count);

 private:
  uint64_t get_word(uint64_t index) const { return index < words_.size() ? words_[index] : 0; }
  void set_word(uint64_t index, uint64_t word);

  std::vector<uint64_t> words_;
  std::vector<uint64_t> nonempty_words_;
  std::vector<uint64_t> full_words_;
  uint64_t chunk_count_ = 0;
};

}  // namespace remora
