#pragma once

#include <algorithm>
#include <optional>
#include <string>

#include "base/interval_set.h"
#include "base/types.h"
#include "io/event_loop.h"

namespace remora {

// A segment holds at least two batches of the largest record.
inline constexpr uint64_t kMinSegmentBytes = 2 * (1 + kMaxTransferBlocks) * kBlockBytes;
// The disk holds at least this many segments, of which 10 are reserved.
inline constexpr uint64_t kMinSegmentCount = 16;

// A preallocated store lends its map at most the capacity divided by this.
inline constexpr uint64_t kLentCapacityDivisor = 16;

inline constexpr uint64_t kMinDefaultMapCacheBytes = 256 * kMiB;

// 2 GiB for 12 TiB.
constexpr uint64_t choose_map_cache_bytes(uint64_t capacity_bytes) {
  return std::max(kMinDefaultMapCacheBytes, capacity_bytes / 6144);
}

struct StoreOptions {
  // Recorded when the store is formatted. A store with another name refuses to open.
  std::string host_name;
  // Permits formatting a data file that holds a store, if the map database is empty.
  bool is_format_requested = false;
  // A thin store grows its file as needed, and cleans and deallocates to keep it near twice the
  // live data. Otherwise the whole disk is the store's, and cleaning starts only when space runs
  // low.
  bool is_thin = true;
  // The data file is preallocated on the map's file system, so deallocating free segments gives a
  // full map space.
  bool can_lend_segments = false;
  // The blocks of such a file that an earlier run has deallocated.
  BlockSet hole_blocks;
  // A full store writes appended data over garbage blocks. Otherwise it writes only sequentially,
  // with fewer requests and about three times the bytes; see journal/recycling.md.
  bool can_recycle_segments = true;
  // It also recycles while much space is free. A thin store's file is then a third smaller, but a
  // disk that is limited in requests accepts a third fewer writes; see journal/recycling.md. Tests
  // turn it on to recycle without filling a store.
  bool recycles_early = false;
  // For a block device. A thin store deallocates them instead.
  bool discards_free_segments = false;
  // Used when the store is formatted: a multiple of kBlockBytes, at least kMinSegmentBytes. Zero
  // selects 512 KiB to 32 MiB by the disk's size.
  uint64_t segment_bytes = 0;
  // A checkpoint starts after this much was written, or 1/64 of the disk if that is less. It bounds
  // the replay after a crash and the memory for recent map changes.
  uint64_t checkpoint_interval_bytes = 128 * kMiB;
  // A checkpoint also starts this long after a mutation, and 20 times sooner if that frees space.
  Duration checkpoint_delay = 10s;
  // The size of the page cache. A MiB covers about 300 MiB of dense data. The default is that of
  // choose_map_cache_bytes().
  std::optional<uint64_t> map_cache_bytes;
  // The scrub reads all live data once in this time.
  Duration scrub_period = 7 * 24h;
};

}  // namespace remora
