#include <CLI/CLI.hpp>

#include "bench/store/scale_benchmark.h"

int main(int argc, char** argv) try {
  remora::store_bench::BenchmarkOptions options;
  CLI::App app("Measures a store's block map on RocksDB, over a disk that discards the data.");
  const auto add_size = [&](const char* name, auto& value, const char* description) {
    return app.add_option(name, value, description)->transform(CLI::AsSizeValue(false));
  };
  app.add_option("directory", options.directory, "Keeps the store between runs")->required();
  add_size("--data", options.data_bytes, "The size of all replicas together")->required();
  add_size("--capacity", options.capacity_bytes, "The size of the disk")->required();
  app.add_option("--replicas", options.replica_count, "Their number")->check(CLI::PositiveNumber);
  CLI::Option* const page_starts = app.add_flag("--page-starts", options.fills_page_starts,
                                                "Use only the first block of each page of the map");
  app.add_option("--chunk-blocks", options.filled_chunk_blocks,
                 "Use only this many blocks of each chunk")
      ->check(CLI::Range(uint64_t{1}, remora::kBlocksPerChunk))
      ->excludes(page_starts);
  add_size("--map-cache", options.store.map_cache_bytes, "As map_cache in a host's configuration");
  add_size("--segment", options.store.segment_bytes, "The segment size of a new store");
  add_size("--checkpoint-interval", options.store.checkpoint_interval_bytes,
           "Log bytes between checkpoints, for a store that is scaled down");
  app.add_option("--host", options.store.host_name, "The host that may open the store");
  app.add_option("--seconds", options.write_seconds, "How long to write at random offsets");
  app.add_option("--warm-up", options.warm_up_seconds, "How long to write before that");
  app.add_option("--write-blocks", options.write_blocks, "The blocks of each write")
      ->check(CLI::IsMember({1, 2, 4, 8, 16, 32}))
      ->excludes(page_starts)
      ->excludes("--chunk-blocks");
  app.add_option("--zipf-exponent", options.zipf_exponent, "The skew of the writes")
      ->check(CLI::NonNegativeNumber)
      ->excludes(page_starts)
      ->excludes("--chunk-blocks");
  app.add_flag("!--no-recycling", options.store.can_recycle_segments,
               "As recycle_segments = false");
  app.add_option("--rate", options.write_rate, "At most this many writes per second")
      ->check(CLI::PositiveNumber);
  app.add_option("--snapshot-interval", options.snapshot_interval,
                 "Records of a replica between its snapshots, of which the last 64 are kept");
  app.add_option("--reads", options.read_count, "Then read this many random blocks");
  app.add_flag("--copy", options.copies_replica,
               "Then copy a replica as a fill does, and delete the copy")
      ->excludes(page_starts);
  app.add_flag("--crash", options.crashes, "End with a full log instead of a checkpoint");
  app.add_flag("--cold", options.drops_page_cache, "First drop the map from the page cache");
  CLI11_PARSE(app, argc, argv);
  remora::store_bench::run_scale_benchmark(options);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
