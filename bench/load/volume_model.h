// The expected content of a volume: generates the data of writes and checks the data of reads.
// Each sector is an independent linearizable register. Performs no I/O. Its memory is
// proportional to the blocks that hold data or have a request in flight.
// Thread-safe, so that requests on different connections are checked against each other.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <vector>

#include "base/bytes.h"
#include "bench/load/register_history.h"

namespace remora::bench {

// A multiple of kSectorBytes in both fields.
struct ByteRange {
  uint64_t offset_bytes = 0;
  uint64_t length_bytes = 0;

  uint64_t get_first_sector() const { return offset_bytes / kSectorBytes; }
  uint64_t get_end_sector() const { return (offset_bytes + length_bytes) / kSectorBytes; }
};

// A model without requests in flight.
struct VolumeSnapshot {
  // Each of these consecutive sectors holds one of `write_numbers`, where 0 stands for zeros.
  struct Extent {
    uint64_t first_sector = 0;
    uint64_t sector_count = 0;
    std::vector<WriteNumber> write_numbers;
  };

  uint64_t size_bytes = 0;
  uint64_t volume_tag = 0;      // Nonzero.
  uint64_t last_tick = 0;       // At least the highest write number.
  std::vector<Extent> extents;  // Other sectors hold zeros.
};

// Describes a volume of zeros with a random tag, so that no other run's data matches it.
VolumeSnapshot make_empty_snapshot(uint64_t size_bytes);

class VolumeModel {
 public:
  explicit VolumeModel(const VolumeSnapshot& snapshot);

  uint64_t get_size_bytes() const { return size_bytes_; }

  // Call begin_* before a request is sent, and one of the others after its reply, with the tick
  // that begin_* returned. `data` has range.length_bytes.
  Tick begin_write(ByteRange range, MutableBytes data);
  void end_write(ByteRange range, Tick start, WriteOutcome outcome);
  // A discarded range must read as zeros.
  Tick begin_discard(ByteRange range);
  void end_discard(ByteRange range, Tick start, WriteOutcome outcome);
  Tick begin_read(ByteRange range);
  // Returns kDataLoss with a description of the first wrong sector.
  absl::Status check_read(ByteRange range, Tick start, Bytes data);
  void cancel_read(ByteRange range, Tick start);

  // No request may be in flight.
  VolumeSnapshot take_snapshot() const;

  // The blocks that take memory.
  size_t get_block_count() const;

 private:
  // An entry holds a write number; or kIndexFlag plus an index into histories_, if the content is
  // uncertain; or kTableFlags plus an index into sector_tables_, for a block whose sectors differ.
  static constexpr uint64_t kIndexFlag = uint64_t{1} << 63;
  static constexpr uint64_t kTableFlags = uint64_t{3} << 62;
  static constexpr uint64_t kBlockSectorCount = kBlockBytes / kSectorBytes;
  using SectorTable = std::array<uint64_t, kBlockSectorCount>;

  // Reuses released elements, without resetting them.
  template <class Element>
  class Pool {
   public:
    uint64_t allocate_entry() {
      if (free_entries_.empty()) {
        elements_.emplace_back();
        return kIndexFlag | (elements_.size() - 1);
      }
      const uint64_t entry = free_entries_.back();
      free_entries_.pop_back();
      return entry;
    }
    void release_entry(uint64_t entry) { free_entries_.push_back(entry); }
    Element& operator[](uint64_t entry) { return elements_[entry & ~kTableFlags]; }
    const Element& operator[](uint64_t entry) const { return elements_[entry & ~kTableFlags]; }

   private:
    std::deque<Element> elements_;
    std::vector<uint64_t> free_entries_;
  };

  // `flags` is 0 or kDiscardFlag.
  Tick begin_mutation(ByteRange range, uint64_t flags);
  void end_mutation(ByteRange range, WriteNumber value, WriteOutcome outcome);
  template <class Update>
  void update_sector(uint64_t sector_index, uint64_t& entry, Update& update);
  template <class Update>
  void update_sectors(ByteRange range, Update update, bool is_uniform = true);
  static bool is_table_entry(uint64_t entry) { return (entry & kTableFlags) == kTableFlags; }
  SectorTable& split_block(uint64_t& entry);
  absl::StatusOr<WriteNumber> decode_sector(uint64_t sector_index, Bytes sector) const;

  const uint64_t size_bytes_;
  const uint64_t volume_tag_;

  mutable std::atomic<bool> is_locked_ = false;  // Guards the members below.
  Tick now_;
  // By block index. Unlike a hash table, a tree never stalls the I/O thread to grow.
  absl::btree_map<uint64_t, uint64_t> block_entries_;
  Pool<SectorTable> sector_tables_;
  Pool<RegisterHistory> histories_;
};

}  // namespace remora::bench
