#pragma once

#include "store/background/checkpointer.h"
#include "store/replica/version_loader.h"

namespace remora::store {

// Finds, reads and verifies the live blocks that checkpoints have recorded in one segment, and
// marks those that are damaged. Works in small steps with a pause after each, and holds the data of
// one section of the segment at a time. The caller holds or pins the segment.
class LiveBlockScan {
 public:
  struct Context {
    Device& device;
    Geometry geometry;
    ReplicaTable& replicas;
    VersionLoader& versions;
    const Checkpointer& checkpointer;
  };
  // A pause lasts at least one iteration of the event loop, so only larger steps can raise the rate
  // on a saturated thread.
  struct Pace {
    Duration pause{};
    uint64_t requests_per_step = 1;
  };
  // It may have been overwritten since the last checkpoint.
  struct Block : BlockReference {
    Bytes data;  // Empty if the device failed to read it.
  };
  using SectionCallback = Callback<void(std::span<const Block>)>;

  explicit LiveBlockScan(const Context& context)
      : context_(context), timer_(context.device.get_loop()) {}

  // `on_section` receives blocks by replica and block index, and must lead to a call of
  // scan_next_section(), until which they are valid. `done` runs after the last section.
  void start(SegmentIndex segment, Pace pace, SectionCallback on_section, Callback<void()> done);
  void scan_next_section();

 private:
  uint64_t get_section_index(const BlockReference& reference) const;
  void look_up_slice();
  // For blocks of older summaries, whose checksums are only in their pages.
  void look_up_pages(std::span<const BlockReference> references);
  // The same if they may be retained.
  void look_up_versions(std::span<const BlockReference> references);
  void add_live_blocks(ReplicaState& state, std::span<const BlockReference> references);
  void add_block(const BlockReference& reference);
  void read_windows();
  // Returns false if no live block is left to read.
  bool read_next_window();
  void read_extent(uint64_t first_offset, uint64_t end_offset);
  void verify_window(uint64_t first_offset, MutableBytes data, IoError error);
  void report_damage();
  void report_damaged_version(const Block& damaged);

  Context context_;
  Timer timer_;
  Pace pace_;
  SectionCallback on_section_;
  Callback<void()> done_;
  std::vector<BlockReference> references_;  // Belongs to the read job while that is pending.
  std::span<const BlockReference> remainder_;
  // The rest describes the current section. Offsets count from its first address.
  Address first_address_;
  std::vector<BlockIndex> slice_blocks_;
  std::vector<Block> blocks_;
  std::vector<Block*> blocks_by_offset_;  // Null where the segment has garbage.
  std::vector<const Block*> damaged_blocks_;
  uint64_t next_offset_ = 0;
  uint64_t pending_read_count_ = 0;
  std::vector<uint64_t> retry_offsets_;  // Read singly, because their window failed.
  std::vector<Buffer> windows_;
};

}  // namespace remora::store
