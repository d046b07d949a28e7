// Measures one store's map at scale. docs/store.md describes the method.
#pragma once

#include <limits>
#include <string>

#include "store/format/store_options.h"

namespace remora::store_bench {

struct BenchmarkOptions {
  std::string directory;
  uint64_t data_bytes = 0;  // Of all replicas together.
  uint64_t capacity_bytes = 0;
  uint64_t replica_count = 144;
  // A new replica gets this many blocks at the start of each chunk.
  uint64_t filled_chunk_blocks = kBlocksPerChunk;
  // Instead, it gets the first block of each page, and so the directory of a dense replica.
  bool fills_page_starts = false;
  double warm_up_seconds = 0;  // Of writes that are reported separately.
  double write_seconds = 0;
  uint32_t write_blocks = 1;
  double zipf_exponent = 0;                                     // Of the writes. Zero is uniform.
  double write_rate = std::numeric_limits<double>::infinity();  // Per second.
  uint64_t snapshot_interval = 0;  // In records of one replica. Zero disables snapshots.
  uint64_t read_count = 0;
  bool copies_replica = false;
  bool crashes = false;
  bool drops_page_cache = false;
  StoreOptions store{.host_name = "bench", .is_thin = false};
};

// Opens or creates the store in `directory`, and fills the replicas that it lacks. Then writes
// and reads at random offsets, copies a replica, stops, and prints one line
// of figures for each of these phases.
void run_scale_benchmark(const BenchmarkOptions& options);

}  // namespace remora::store_bench
