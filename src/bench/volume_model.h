// The expected content of a volume: generates the data of writes and checks the data of reads.
// Each sector is an independent linearizable register. Performs no I/O.
// Thread-safe, so that requests on different connections are checked against each other.
#pragma once

#include <absl/status/status.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "bench/register_history.h"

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
  Tick begin_read(ByteRange range);
  // Returns kDataLoss with a description of the first wrong sector.
  absl::Status check_read(ByteRange range, Tick start, Bytes data);
  void cancel_read(ByteRange range, Tick start);

  // No request may be in flight.
  VolumeSnapshot take_snapshot() const;

 private:
  // An entry holds the sector's write number, or kHistoryFlag plus an index into histories_.
  // Unlike a hash table, this never stalls the I/O thread to grow.
  static constexpr uint64_t kHistoryFlag = uint64_t{1} << 63;
  static constexpr uint64_t kSectorsPerPage = 512;
  using Page = std::array<uint64_t, kSectorsPerPage>;

  uint64_t& get_entry(uint64_t sector_index);
  template <class Update>
  void update_sectors(ByteRange range, Update update);
  absl::Status check_sector(uint64_t sector_index, RegisterHistory& history, Tick start,
                            Bytes sector) const;

  const uint64_t size_bytes_;
  const uint64_t volume_tag_;

  mutable std::atomic<bool> is_locked_ = false;  // Guards the members below.
  Tick now_;
  std::vector<std::unique_ptr<Page>> pages_;
  std::deque<RegisterHistory> histories_;
  std::vector<uint64_t> free_history_indexes_;
};

}  // namespace remora::bench
