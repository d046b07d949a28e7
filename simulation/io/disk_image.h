#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/types.h"
#include "simulation/io/random.h"

namespace remora::sim {

// The sparse contents of a disk, and every version of them that a power loss could leave. Copies
// share their blocks, so a snapshot is cheap. Ranges are multiples of kBlockBytes.
class DiskImage {
 public:
  void read(uint64_t offset_bytes, MutableBytes destination) const;
  void write(uint64_t offset_bytes, Bytes data, bool is_durable);
  void deallocate(uint64_t offset_bytes, uint64_t size_bytes);

  // sync() makes the mutations durable that preceded the get_mutation_count() call.
  uint64_t get_mutation_count() const { return mutation_count_; }
  void sync(uint64_t mutation_count);
  // Each sector keeps its durable contents or takes those of one unsynced write.
  void lose_power(Random& random);

  // Inverts one bit in every version of the byte.
  void flip_bit(uint64_t offset_bytes, unsigned bit_index = 0);
  // Offsets of the blocks that were written and not deallocated, ascending.
  std::vector<uint64_t> list_allocated_offsets() const;
  uint64_t get_allocated_bytes() const { return blocks_.size() * kBlockBytes; }

 private:
  using BlockBytes = std::array<std::byte, kBlockBytes>;
  using Block = std::shared_ptr<const BlockBytes>;  // Null is a hole.
  struct Version {
    uint64_t mutation_number = 0;
    Block block;
  };

  static Block tear_block(const std::vector<Version>& versions, Random& random);
  Block find_block(uint64_t offset_bytes) const;
  void store_block(uint64_t offset_bytes, Block block);
  void store_unsynced_block(uint64_t offset_bytes, Block block);

  absl::btree_map<uint64_t, Block> blocks_;  // What reads return, by offset.
  // For each block with unsynced writes: its durable version, then those writes in order.
  absl::btree_map<uint64_t, std::vector<Version>> unsynced_;
  uint64_t mutation_count_ = 0;
};

}  // namespace remora::sim
