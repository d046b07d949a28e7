#include "store/rocksdb_store.h"

#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "store/paced_file_system.h"

namespace remora {
namespace {

// Runs tasks in order. Destruction waits for the running one and drops the others.
class WorkerThread {
 public:
  explicit WorkerThread(const char* name)
      : thread_([this, name](const std::stop_token& stop) {
          pthread_setname_np(pthread_self(), name);
          while (Callback<void()> task = wait_for_task(stop)) task();
        }) {}

  void submit(Callback<void()> task) {
    {
      const std::scoped_lock lock(mutex_);
      tasks_.push_back(std::move(task));
    }
    has_task_.notify_one();
  }

 private:
  Callback<void()> wait_for_task(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    has_task_.wait(lock, stop, [this] { return !tasks_.empty(); });
    if (stop.stop_requested()) return {};
    Callback<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    return task;
  }

  std::mutex mutex_;
  std::condition_variable_any has_task_;
  std::deque<Callback<void()>> tasks_;
  std::jthread thread_;
};

absl::Status convert_status(const rocksdb::Status& status) {
  if (status.ok()) return absl::OkStatus();
  const bool is_damaged = status.IsCorruption() || status.IsPathNotFound();
  return {is_damaged ? absl::StatusCode::kDataLoss : absl::StatusCode::kUnavailable,
          "map database: " + status.ToString()};
}

// Returns a string above every key with `prefix`, and below every later key.
std::string make_key_limit(std::string_view prefix) {
  return std::string(prefix).append(kMaxMapKeyBytes + 1, '\xff');
}

rocksdb::Options make_options() {
  // Partitioned and cached indexes and filters keep memory bounded for a map of any size.
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(32 * kMiB);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  table.cache_index_and_filter_blocks = true;

  rocksdb::Options options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.create_if_missing = true;
  options.compression = rocksdb::kNoCompression;  // Pages are mostly checksums.
  options.level_compaction_dynamic_level_bytes = true;
  static const std::unique_ptr<rocksdb::Env> kEnvironment = create_paced_environment();
  options.env = kEnvironment.get();
  options.allow_fallocate = false;
  options.max_open_files = 512;
  options.max_manifest_file_size = 16 * kMiB;
  options.info_log_level = rocksdb::InfoLogLevel::ERROR_LEVEL;
  options.keep_log_file_num = 2;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  options.avoid_flush_during_shutdown = true;
  return options;
}

// Has no write-ahead log: the store's log is one, and each batch is flushed to a table file.
class RocksDbMapDatabase final : public MapDatabase, private MapReader {
 public:
  RocksDbMapDatabase(std::unique_ptr<rocksdb::DB> database, PostFunction post)
      : database_(std::move(database)), post_(std::move(post)) {}

  void read(ReadJob job, StatusCallback done) override {
    submit_job(read_thread_, std::move(job), std::move(done));
  }

  void update(UpdateJob job, StatusCallback done) override {
    submit_job(
        update_thread_,
        [this, job = std::move(job)](MapReader& reader) mutable {
          MapBatch batch;
          const absl::Status status = job(reader, batch);
          return status.ok() ? convert_status(write_batch(batch)) : status;
        },
        std::move(done));
  }

 private:
  void submit_job(WorkerThread& thread, ReadJob job, StatusCallback done) {
    thread.submit([this, job = std::move(job), done = lifetime_.guard(std::move(done))]() mutable {
      post_([status = job(*this), done = std::move(done)]() mutable { done(status); });
    });
  }

  absl::StatusOr<std::optional<std::string>> find_row(std::string_view key) override {
    std::string value;
    const rocksdb::Status status = database_->Get(rocksdb::ReadOptions(), key, &value);
    if (status.IsNotFound()) return std::nullopt;
    if (!status.ok()) return convert_status(status);
    return value;
  }

  absl::Status scan_rows(std::string_view prefix, RowVisitor visit) override {
    // Without a bound, the iterator would skip every deleted row behind the prefix.
    const std::string end_key = make_key_limit(prefix);
    const rocksdb::Slice upper_bound(end_key);
    rocksdb::ReadOptions options;
    options.iterate_upper_bound = &upper_bound;
    options.fill_cache = false;
    const std::unique_ptr<rocksdb::Iterator> row(database_->NewIterator(options));
    for (row->Seek(prefix); row->Valid(); row->Next()) {
      absl::Status status = visit(row->key().ToStringView(), row->value().ToStringView());
      if (!status.ok()) return status;
    }
    return convert_status(row->status());
  }

  rocksdb::Status write_batch(const MapBatch& batch) {
    rocksdb::WriteBatch writes;
    rocksdb::Status status;
    if (batch.clears_database) status = writes.DeleteRange("", make_key_limit(""));
    for (const auto& [key, value] : batch.rows) {
      if (status.ok()) status = value ? writes.Put(key, *value) : writes.Delete(key);
    }
    rocksdb::WriteOptions write_options;
    write_options.disableWAL = true;
    if (status.ok()) status = database_->Write(write_options, &writes);
    return status.ok() ? database_->Flush(rocksdb::FlushOptions()) : status;
  }

  std::unique_ptr<rocksdb::DB> database_;
  PostFunction post_;
  Lifetime lifetime_;
  WorkerThread read_thread_{"map-read"};
  WorkerThread update_thread_{"map-update"};
};

}  // namespace

absl::StatusOr<std::unique_ptr<MapDatabase>> open_rocksdb_map_database(const std::string& directory,
                                                                       PostFunction post) {
  const rocksdb::Options options = make_options();
  rocksdb::DB* database = nullptr;
  const auto open_database = [&] {
    if (mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
      return absl::ErrnoToStatus(errno, "cannot create " + directory);
    }
    return convert_status(rocksdb::DB::Open(options, directory, &database));
  };
  absl::Status status = open_database();
  if (absl::IsDataLoss(status)) {
    spdlog::error("replacing {}: {}", directory, std::string(status.message()));
    status = destroy_rocksdb_map_database(directory);
    if (status.ok()) status = open_database();
  }
  if (!status.ok()) return status;
  return std::make_unique<RocksDbMapDatabase>(std::unique_ptr<rocksdb::DB>(database),
                                              std::move(post));
}

absl::Status destroy_rocksdb_map_database(const std::string& directory) {
  return convert_status(rocksdb::DestroyDB(directory, rocksdb::Options()));
}

}  // namespace remora
