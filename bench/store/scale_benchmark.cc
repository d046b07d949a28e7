#include "bench/store/scale_benchmark.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <filesystem>
#include <random>

#include "base/check.h"
#include "bench/load/zipf_distribution.h"
#include "bench/store/discarding_disk.h"
#include "disk/ring_disk.h"
#include "os/process.h"
#include "reactor/reactor.h"
#include "store/format/map_types.h"
#include "store/rocksdb_store.h"

namespace remora::store_bench {
namespace {

namespace fs = std::filesystem;

constexpr Epoch kEpoch(1);
// Per batch. With more, the loop would not finish a checkpoint's slices before the next is due.
constexpr uint64_t kBatchBlocks = 16;

double read_clock_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return convert_to_seconds(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

// Totals since the process started. The disk makes no system calls, so these are the map's.
struct Counters {
  double written_bytes = read_process_counter(getpid(), "io", "wchar:");
  double read_count = read_process_counter(getpid(), "io", "syscr:");
  double loop_seconds = read_clock_seconds(CLOCK_THREAD_CPUTIME_ID);
  double map_seconds = read_clock_seconds(CLOCK_PROCESS_CPUTIME_ID) - loop_seconds;
};

std::string format_block_costs(const Counters& before, uint64_t block_count) {
  const Counters after;
  return fmt::format("block_count={} map_cpu_us_per_block={:.2f} loop_cpu_us_per_block={:.2f}",
                     block_count, (after.map_seconds - before.map_seconds) * 1e6 / block_count,
                     (after.loop_seconds - before.loop_seconds) * 1e6 / block_count);
}

// Measures the longest time for which the event loop could not have served a guest.
class StallMeter {
 public:
  explicit StallMeter(EventLoop& loop) : loop_(loop), timer_(loop) { schedule_sample(); }

  std::string format_maximum() const { return fmt::format("max_stall_ms={}", maximum_ / 1ms); }

 private:
  void schedule_sample() {
    timer_.start(1ms, [this, deadline = loop_.get_time() + 1ms] {
      maximum_ = std::max(maximum_, loop_.get_time() - deadline);
      schedule_sample();
    });
  }

  EventLoop& loop_;
  Timer timer_;
  Duration maximum_{};
};

struct UpdateState {
  bool is_running = false;
  uint64_t count = 0;
  uint64_t block_count = 0;  // Appended since the last one began.
};

// Tells when a checkpoint is being merged.
class ObservedDatabase final : public MapDatabase {
 public:
  ObservedDatabase(std::unique_ptr<MapDatabase> database, UpdateState& updates)
      : database_(std::move(database)), updates_(updates) {}

  void read(ReadJob job, StatusCallback done) override {
    database_->read(std::move(job), std::move(done));
  }
  void read_page_extent(const PageExtent& extent, Disk::Completion done) override {
    database_->read_page_extent(extent, std::move(done));
  }
  uint64_t get_written_bytes() const override { return database_->get_written_bytes(); }
  void update(UpdateJob job, StatusCallback done) override {
    updates_ = {.is_running = true, .count = updates_.count + 1};
    database_->update(std::move(job), [this, done = std::move(done)](absl::Status status) mutable {
      updates_.is_running = false;
      done(std::move(status));
    });
  }
  bool is_waiting_for_space() const override { return database_->is_waiting_for_space(); }
  void stop_waiting_for_space() override { database_->stop_waiting_for_space(); }
  void close(Callback<void()> done) override { database_->close(std::move(done)); }

 private:
  std::unique_ptr<MapDatabase> database_;
  UpdateState& updates_;
};

class ScaleBenchmark {
 public:
  explicit ScaleBenchmark(const BenchmarkOptions& options)
      : options_(options),
        map_path_(options.directory + "/map"),
        chunk_count_(get_chunk_count(options.data_bytes / options.replica_count)),
        disk_(*reactor_, options.capacity_bytes, options.directory + "/blocks") {
    checksums_.fill(compute_checksum(Bytes(zeros_).first(kBlockBytes)));
  }

  void run() {
    if (options_.drops_page_cache) drop_page_cache();
    open_store();
    if (store_->get_replicas().size() < options_.replica_count) fill_replicas();
    replicas_ = store_->get_replicas();
    if (options_.warm_up_seconds > 0) write_randomly("warm-up", options_.warm_up_seconds);
    if (options_.write_seconds > 0) write_randomly("write", options_.write_seconds);
    if (options_.read_count > 0) read_randomly();
    if (options_.copies_replica) copy_replica();
    // The log is longest when a checkpoint has begun.
    is_crashing_ = options_.crashes;
    while (is_crashing_ && !updates_.is_running) write_random_batch();
    if (!options_.crashes) close_store();
    disk_.save_blocks();
    if (options_.crashes) std::quick_exit(0);
  }

 private:
  StatusCallback stop_if_ok() {
    return [this](const absl::Status& status) {
      if (!status.ok()) fail_check(__FILE__, __LINE__, status.ToString());
      reactor_->stop();
    };
  }

  void drop_page_cache() const {
    for (const fs::path& path : fs::directory_iterator(map_path_)) {
      const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
      posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
    }
  }

  void open_store() {
    const Instant start = reactor_->get_time();
    const auto post = [this](Callback<void()> callback) { reactor_->post(std::move(callback)); };
    auto files = open_rocksdb_map_database(map_path_, options_.capacity_bytes, post).value();
    const auto create_disk = [this](int descriptor, const std::string& path, uint64_t size_bytes) {
      return RingDisk::create(*reactor_, FileDescriptor(descriptor), path, size_bytes);
    };
    REMORA_CHECK(files->open_page_disk(create_disk).ok());
    auto database = std::make_unique<ObservedDatabase>(std::move(files), updates_);
    const StallMeter stalls(*reactor_);
    store_ =
        remora::open_store(*reactor_, disk_, std::move(database), options_.store, stop_if_ok());
    reactor_->run();
    store_->set_boot_count(store_->get_watermark().boot_count + 1, stop_if_ok());
    reactor_->run();
    print_phase(
        "open", start,
        fmt::format("log_read_mib={} {}", disk_.get_read_bytes() / kMiB, stalls.format_maximum()));
  }

  void close_store() {
    Instant start = reactor_->get_time();
    store_->write_checkpoint(stop_if_ok());
    reactor_->run();
    print_phase("checkpoint", start, "");
    start = reactor_->get_time();
    const StallMeter stalls(*reactor_);
    store_->close([this] { reactor_->stop(); });
    reactor_->run();
    fmt::print("close: seconds={:.2f} memory_mib={} {}\n",
               convert_to_seconds(reactor_->get_time() - start),
               read_process_counter(getpid(), "status", "VmRSS:") / kKiB, stalls.format_maximum());
  }

  void fill_replicas() {
    const uint64_t stride_blocks =
        options_.fills_page_starts ? store::kBlocksPerPage : kMaxTransferBlocks;
    const uint64_t record_blocks = options_.fills_page_starts ? 1 : kMaxTransferBlocks;
    const Instant start = reactor_->get_time();
    for (uint64_t id = store_->get_replicas().size() + 1; id <= options_.replica_count; ++id) {
      Replica& replica =
          store_->create_replica({ReplicaId(id), VolumeId(id), chunk_count_}, kEpoch);
      for (ChunkIndex chunk; chunk.value() < chunk_count_; ++chunk) {
        for (uint64_t offset = 0; offset < options_.filled_chunk_blocks; offset += stride_blocks) {
          append_blocks(replica, get_first_block(chunk) + offset,
                        std::min(record_blocks, options_.filled_chunk_blocks - offset));
          if (batch_blocks_ >= kBatchBlocks) finish_batch();
        }
      }
    }
    finish_batch();
    print_phase("fill", start, "");
  }

  void write_randomly(const char* phase, double duration_seconds) {
    const Instant start = reactor_->get_time();
    const Counters before;
    const uint64_t initial_disk_bytes = disk_.get_written_bytes();
    updates_.count = 0;
    double count = 0;
    for (; convert_to_seconds(reactor_->get_time() - start) < duration_seconds;
         count += kBatchBlocks) {
      write_random_batch();
      while (count > options_.write_rate * convert_to_seconds(reactor_->get_time() - start)) {
        run_for(1ms);
      }
    }
    const Counters after;
    const double guest_bytes = count * options_.write_blocks * kBlockBytes;
    print_phase(
        phase, start,
        fmt::format(
            "write_count={} checkpoint_count={} map_bytes_per_byte={:.3f} "
            "disk_bytes_per_byte={:.2f} "
            "map_reads_per_write={:.2f} map_cpu_us_per_write={:.1f} loop_cpu_us_per_write={:.1f}",
            count, updates_.count, (after.written_bytes - before.written_bytes) / guest_bytes,
            (disk_.get_written_bytes() - initial_disk_bytes) / guest_bytes,
            (after.read_count - before.read_count) / count,
            (after.map_seconds - before.map_seconds) * 1e6 / count,
            (after.loop_seconds - before.loop_seconds) * 1e6 / count));
  }

  void write_random_batch() {
    for (uint64_t count = 0; count < kBatchBlocks; ++count) {
      if (options_.zipf_exponent > 0) {
        write_skewed_extent();
      } else {
        const BlockIndex block = draw_block();
        append_blocks(draw_replica(), block - (block.value() % options_.write_blocks),
                      options_.write_blocks);
      }
    }
    finish_batch();
  }

  void write_skewed_extent() {
    // It exceeds every extent count, so the product permutes the ranks.
    constexpr __uint128_t kScatteringPrime = (1ULL << 61U) - 1;
    const uint64_t index = zipf_.draw_rank(random_) * kScatteringPrime % count_extents();
    append_blocks(*replicas_[index % replicas_.size()],
                  BlockIndex(index / replicas_.size() * options_.write_blocks),
                  options_.write_blocks);
  }

  uint64_t count_extents() const {
    return options_.replica_count * chunk_count_ * kBlocksPerChunk / options_.write_blocks;
  }
  Replica& draw_replica() { return *replicas_[random_() % replicas_.size()]; }
  BlockIndex draw_block() {
    const ChunkIndex chunk(random_() % chunk_count_);
    const uint64_t offset = random_() % options_.filled_chunk_blocks;
    return get_first_block(chunk) + offset -
           (options_.fills_page_starts ? offset % store::kBlocksPerPage : 0);
  }

  void read_randomly() {
    const Instant start = reactor_->get_time();
    const Counters before;
    for (uint64_t count = 0; count < options_.read_count; ++count) {
      ++pending_count_;
      draw_replica().read_blocks(
          std::array{draw_block()}, Sequence(1), ReadPriority::kGuest,
          [this](IoError error, const BlockData&) { count_completion(error); });
      if (pending_count_ == kBatchBlocks) finish_batch();
    }
    finish_batch();
    print_phase("read", start, format_block_costs(before, options_.read_count));
  }

  void copy_replica() {
    const Instant start = reactor_->get_time();
    const Counters before;
    Replica& source = draw_replica();
    const ReplicaId id(random_());
    Replica& target = store_->create_replica({id, VolumeId(id.value()), chunk_count_}, kEpoch);
    for (BlockIndex block; get_chunk(block).value() < chunk_count_;) {
      block = copy_slice(source, target, block);
    }
    store_->write_checkpoint(stop_if_ok());
    reactor_->run();
    print_phase("copy", start,
                format_block_costs(before, chunk_count_ * options_.filled_chunk_blocks));
    ++pending_count_;
    store_->delete_replica(id, 1, [this](IoError error) { count_completion(error); });
    finish_batch();
  }

  // Returns the first block of the next slice.
  BlockIndex copy_slice(Replica& source, Replica& target, BlockIndex first_block) {
    const ChunkIndex end_chunk =
        std::min(ChunkIndex(chunk_count_),
                 get_chunk(first_block) +
                     divide_rounding_up(kMaxTransferBlocks, options_.filled_chunk_blocks));
    BlockIndex end_block;
    std::vector<BlockIndex> blocks;
    const auto write_blocks = [&](IoError error, const BlockData& data) {
      REMORA_CHECK(error == IoError::kNone);
      std::vector<BlockRun> runs;
      runs.reserve(blocks.size());
      for (const BlockIndex block : blocks) runs.push_back({block, 1, data.versions[runs.size()]});
      target.write_blocks(runs, data.checksums, data.buffers.front(),
                          [this](IoError error) { count_completion(error); });
    };
    ++pending_count_;
    source.list_blocks(
        {first_block, get_first_block(end_chunk)}, Sequence(1),
        [&](IoError error, const BlockListing& listing) {
          REMORA_CHECK(error == IoError::kNone);
          for (const BlockRun& run : listing.runs) {
            for (uint64_t offset = 0;
                 offset < run.block_count && blocks.size() < kMaxTransferBlocks; ++offset) {
              blocks.push_back(run.first_block + offset);
            }
          }
          end_block = blocks.size() == kMaxTransferBlocks ? blocks.back() + 1 : listing.end_block;
          source.read_blocks(blocks, Sequence(), ReadPriority::kBackground, write_blocks);
        });
    while (pending_count_ > 0) reactor_->run();
    return end_block;
  }

  void count_completion(IoError error) {
    REMORA_CHECK(error == IoError::kNone);
    if (--pending_count_ == 0) reactor_->stop();
  }

  // Creates a snapshot if one is due, and then deletes the oldest of too many. Returns the last
  // one.
  Sequence rotate_snapshots(Replica& replica) const {
    constexpr size_t kMaxSnapshotCount = 64;
    const SnapshotSet& snapshots = replica.get_snapshots();
    const Sequence commit_point = replica.get_commit_point();
    if (commit_point - snapshots.get_last_snapshot() >= options_.snapshot_interval) {
      std::vector kept(snapshots.get_sequences().begin(), snapshots.get_sequences().end());
      kept.push_back(commit_point);
      if (kept.size() > kMaxSnapshotCount) kept.erase(kept.begin());
      replica.merge_snapshots({kept, commit_point});
    }
    return snapshots.get_last_snapshot();
  }

  void append_blocks(Replica& replica, BlockIndex first_block, uint32_t block_count) {
    RecordView record{{.epoch = kEpoch,
                       .sequence = replica.get_commit_point() + 1,
                       .first_block = first_block,
                       .block_count = block_count},
                      std::span(checksums_).first(block_count),
                      Bytes(zeros_).first(block_count * kBlockBytes)};
    if (options_.snapshot_interval > 0) record.header.set_snapshot_stamp(rotate_snapshots(replica));
    while (replica.append(record, [this](IoError error) { count_completion(error); }) !=
           IoError::kNone) {
      REMORA_CHECK(store_->get_health().ok());
      run_for(1ms);
    }
    replica.commit(kEpoch, record.header.sequence);
    ++pending_count_;
    batch_blocks_ += block_count;
  }

  void finish_batch() {
    while (pending_count_ > 0) reactor_->run();
    updates_.block_count += std::exchange(batch_blocks_, 0);
    // Without latency the disk would outrun the map, whose checkpoints would grow and get cheaper.
    while ((updates_.is_running && !is_crashing_) ||
           updates_.block_count * kBlockBytes > options_.store.checkpoint_interval_bytes) {
      run_for(100us);
    }
  }

  void run_for(Duration duration) {
    Timer timer(*reactor_);
    timer.start(duration, [this] { reactor_->stop(); });
    reactor_->run();
  }

  void print_phase(const char* name, Instant start, const std::string& figures) {
    const double seconds = convert_to_seconds(reactor_->get_time() - start);
    uint64_t map_bytes = 0;
    std::error_code deleted;  // A compaction may finish meanwhile.
    for (const fs::path& path : fs::directory_iterator(map_path_)) {
      const uint64_t size_bytes = fs::file_size(path, deleted);
      if (!deleted) map_bytes += size_bytes;
    }
    fmt::print("{}: seconds={:.2f} live_gib={:.1f} map_mib={} peak_memory_mib={} {}\n", name,
               seconds, 1.0 * store_->get_usage().live_bytes / kGiB, map_bytes / kMiB,
               read_process_counter(getpid(), "status", "VmHWM:") / kKiB, figures);
    std::fflush(stdout);
  }

  const BenchmarkOptions& options_;
  const std::string map_path_;
  const uint64_t chunk_count_;  // Of each replica.
  const std::vector<std::byte> zeros_{kMaxTransferBlocks * kBlockBytes};
  std::array<uint32_t, kMaxTransferBlocks> checksums_{};
  std::unique_ptr<Reactor> reactor_ = Reactor::create().value();
  std::mt19937_64 random_{reactor_->draw_random()};
  bench::ZipfDistribution zipf_{count_extents(), options_.zipf_exponent};
  DiscardingDisk disk_;
  UpdateState updates_;
  bool is_crashing_ = false;
  std::unique_ptr<Store> store_;
  std::vector<Replica*> replicas_;
  uint64_t pending_count_ = 0;
  uint64_t batch_blocks_ = 0;
};

}  // namespace

void run_scale_benchmark(const BenchmarkOptions& options) {
  fs::create_directories(options.directory);
  ScaleBenchmark(options).run();
}

}  // namespace remora::store_bench
