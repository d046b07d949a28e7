#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <deque>
#include <string>

#include "base/types.h"
#include "io/disk.h"
#include "io/event_loop.h"

namespace remora::store_bench {

// A disk of any size, without latency, for a store whose guests write only zeros. It keeps the
// superblock, the attestation and the most recent batch headers, which is all that the store reads
// back other than zeros.
class DiscardingDisk final : public Disk {
 public:
  // Loads the blocks that save_blocks() wrote to `path`, if that exists.
  DiscardingDisk(EventLoop& loop, uint64_t size_bytes, std::string path);

  void save_blocks() const;
  uint64_t get_written_bytes() const { return written_bytes_; }
  uint64_t get_read_bytes() const { return read_bytes_; }

  uint64_t get_size_bytes() const override { return size_bytes_; }
  void read(uint64_t offset_bytes, Buffer buffer, Completion done) override;
  void write(uint64_t offset_bytes, Buffer buffer, Durability durability, Completion done) override;
  void sync(Completion done) override;
  void allocate(uint64_t offset_bytes, uint64_t size_bytes, Completion done) override;
  void deallocate(uint64_t offset_bytes, uint64_t size_bytes, Completion done) override;

 private:
  struct Block {
    uint64_t number = 0;  // Counts stored blocks.
    std::array<std::byte, kBlockBytes> bytes{};
  };

  void store_block(uint64_t offset_bytes, Bytes bytes);

  EventLoop& loop_;
  const uint64_t size_bytes_;
  const std::string path_;
  absl::btree_map<uint64_t, std::unique_ptr<Block>> blocks_;  // By offset.
  std::deque<std::pair<uint64_t, uint64_t>> history_;         // Offsets and numbers.
  uint64_t last_number_ = 0;
  uint64_t written_bytes_ = 0;
  uint64_t read_bytes_ = 0;
};

}  // namespace remora::store_bench
