#include "store/rocksdb/rocksdb_options.h"

#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/merge_operator.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include "store/format/map_rows.h"

namespace remora {
namespace {

// With n sorted runs, m flushes cost w rewrites of each byte, where m = (n + w)! / (n! w!).
constexpr int kSortedRunCount = 32;

template <class Slices>
std::vector<std::string_view> view_slices(const Slices& slices) {
  std::vector<std::string_view> views(slices.size());
  std::ranges::transform(slices, views.begin(), &rocksdb::Slice::ToStringView);
  return views;
}

class PatchOperator final : public rocksdb::MergeOperator {
 public:
  const char* Name() const override { return "remora.PagePatch"; }

  bool FullMergeV2(const MergeOperationInput& input, MergeOperationOutput* output) const override {
    const rocksdb::Slice* row = input.existing_value;
    output->new_value =
        store::patch_row(input.key.ToStringView(),
                         row == nullptr ? std::nullopt : std::optional(row->ToStringView()),
                         view_slices(input.operand_list));
    return true;
  }

  bool PartialMergeMulti(const rocksdb::Slice& key, const std::deque<rocksdb::Slice>& operands,
                         std::string* value, rocksdb::Logger* /*logger*/) const override {
    std::optional<std::string> patch =
        store::combine_patches(key.ToStringView(), view_slices(operands));
    if (!patch) return false;
    *value = *std::move(patch);
    return true;
  }
};

// RocksDB's own logger writes a file beside the tables, and aborts if that fails.
class ErrorLogger final : public rocksdb::Logger {
 public:
  ErrorLogger() : Logger(rocksdb::InfoLogLevel::ERROR_LEVEL) {}

  using Logger::Logv;
  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
  [[gnu::format(printf, 2, 0)]] void Logv(const char* format, va_list arguments) override {
    std::array<char, 1024> line{};
    std::vsnprintf(line.data(), line.size(), format, arguments);
    spdlog::error("map database: {}", line.data());
  }
};

// Partitioned and cached indexes and filters keep memory bounded for a map of any size. The cache
// holds those of a full store, so that a lookup reads only blocks that have its key.
rocksdb::BlockBasedTableOptions make_table_options(uint64_t capacity_bytes,
                                                   uint64_t map_cache_bytes) {
  const uint64_t min_cache_bytes = std::min(32 * kMiB, map_cache_bytes);
  rocksdb::BlockBasedTableOptions table;
  table.block_cache =
      rocksdb::NewLRUCache(std::max(min_cache_bytes, capacity_bytes / 32768), /*num_shard_bits=*/4,
                           /*strict_capacity_limit=*/false, /*high_pri_pool_ratio=*/0.9);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  table.cache_index_and_filter_blocks = true;
  // Most sorted runs are small. Each would cost a lookup two locks of the cache for its filter.
  table.metadata_cache_options.partition_pinning = rocksdb::PinningTier::kFlushedAndSimilar;
  return table;
}

// Leveled compaction would rewrite a patch about 30 times on its way to a full store's pages.
void set_compaction_options(rocksdb::Options& options) {
  options.compaction_style = rocksdb::kCompactionStyleUniversal;
  options.level0_file_num_compaction_trigger = kSortedRunCount;
  options.level0_slowdown_writes_trigger = 3 * kSortedRunCount;
  options.level0_stop_writes_trigger = 4 * kSortedRunCount;
  // Bounds the patches per page, and so the reads per lookup.
  options.compaction_options_universal.max_size_amplification_percent = 50;
  options.target_file_size_base = 512 * kMiB;
  options.max_background_jobs = 1 + kMaxCompactionCount;
}

}  // namespace

rocksdb::Options make_rocksdb_options(uint64_t capacity_bytes, uint64_t map_cache_bytes) {
  rocksdb::Options options;
  options.table_factory.reset(
      rocksdb::NewBlockBasedTableFactory(make_table_options(capacity_bytes, map_cache_bytes)));
  options.merge_operator = std::make_shared<PatchOperator>();
  set_compaction_options(options);
  options.create_if_missing = true;
  options.compression = rocksdb::kNoCompression;  // Pages are mostly checksums.
  options.allow_fallocate = false;
  options.max_open_files = 512;
  options.max_manifest_file_size = std::clamp(capacity_bytes / 512, 128 * kKiB, 16 * kMiB);
  options.skip_stats_update_on_db_open = true;
  options.info_log = std::make_shared<ErrorLogger>();
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  options.avoid_unnecessary_blocking_io = true;
  options.avoid_flush_during_shutdown = true;
  return options;
}

}  // namespace remora
