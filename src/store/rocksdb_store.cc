#include "store/rocksdb_store.h"

#include <fcntl.h>
#include <malloc.h>
#include <rocksdb/db.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <latch>

#include "base/status_macros.h"
#include "base/worker_pool.h"
#include "store/rocksdb/direct_page_file.h"
#include "store/rocksdb/rocksdb_options.h"

namespace remora {
namespace {

// Reads block, so this is the queue depth that a map outside the page cache gets from its device.
constexpr size_t kMaxReadThreads = 16;
// A small map is likely to be cached, and threads would only compete with guests for cores.
constexpr uint64_t kMapBytesPerLookupThread = 256 * kMiB;
constexpr size_t kMinKeysPerLookupThread = 4;

// Returns a string above every key with `prefix`, and below every later key.
std::string make_key_limit(std::string_view prefix) {
  return std::string(prefix).append(kMaxMapKeyBytes + 1, '\xff');
}

// Releases before 0.3.0 cleared a database with a range tombstone from the empty key, which no row
// has. The leveled compaction of 0.1.0 may have left only its later parts.
bool has_range_tombstone(rocksdb::DB& database) {
  std::vector<rocksdb::LiveFileMetaData> tables;
  database.GetLiveFilesMetaData(&tables);
  if (std::ranges::count(tables, "", &rocksdb::LiveFileMetaData::smallestkey) != 0) return true;
  rocksdb::TablePropertiesCollection properties;
  // A damaged table is left to the read that needs it.
  database.GetPropertiesOfAllTables(&properties).PermitUncheckedError();
  return std::ranges::any_of(
      properties, [](const auto& table) { return table.second->num_range_deletions != 0; });
}

// Without the file CURRENT, RocksDB would create a new database and delete the tables.
absl::Status check_tables_have_manifest(const std::vector<std::string>& names) {
  const auto is_table = [](const std::string& name) { return name.ends_with(".sst"); };
  if (std::ranges::count(names, "CURRENT") == 0 && std::ranges::any_of(names, is_table)) {
    return absl::DataLossError("map database: the file CURRENT is missing");
  }
  return absl::OkStatus();
}

absl::StatusOr<std::unique_ptr<rocksdb::DB>> open_database(const std::string& directory,
                                                           const rocksdb::Options& options,
                                                           RocksDbEnvironment& environment) {
  if (mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return absl::ErrnoToStatus(errno, "cannot create " + directory);
  }
  std::vector<std::string> names;
  REMORA_RETURN_IF_ERROR(convert_status(options.env->GetChildren(directory, &names)));
  REMORA_RETURN_IF_ERROR(check_tables_have_manifest(names));
  names.emplace_back(".");
  for (const std::string& name : names) {
    REMORA_RETURN_IF_ERROR(
        convert_status(environment.track_file(std::filesystem::path(directory) / name)));
  }
  rocksdb::DB* opened = nullptr;
  REMORA_RETURN_IF_ERROR(convert_status(rocksdb::DB::Open(options, directory, &opened)));
  std::unique_ptr<rocksdb::DB> database(opened);
  // Scans ignore range tombstones.
  if (has_range_tombstone(*database)) {
    REMORA_RETURN_IF_ERROR(
        convert_status(database->CompactRange({}, /*begin=*/nullptr, /*end=*/nullptr)));
  }
  return database;
}

// Needs no space. Returns null unless the database has tables that a scan reads correctly.
std::unique_ptr<rocksdb::DB> open_read_only_database(const std::string& directory,
                                                     const rocksdb::Options& options) {
  // A killed process may have left its last manifest record unsynced.
  const int descriptor = open(directory.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return nullptr;
  const bool is_synced = syncfs(descriptor) == 0;
  close(descriptor);
  rocksdb::DB* opened = nullptr;
  if (!is_synced || !rocksdb::DB::OpenForReadOnly(options, directory, &opened).ok()) return nullptr;
  std::unique_ptr<rocksdb::DB> database(opened);
  std::vector<rocksdb::LiveFileMetaData> tables;
  database->GetLiveFilesMetaData(&tables);
  if (tables.empty() || has_range_tombstone(*database)) return nullptr;
  return database;
}

// Under a sanitizer, the first call initializes glibc's malloc, which is not thread-safe.
void trim_heaps() {
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  malloc_trim(0);
}

// Has no write-ahead log: the store's log is one, and each batch is flushed to a table file.
class RocksDbMapDatabase : public FileMapDatabase, private MapReader {
 public:
  RocksDbMapDatabase(std::unique_ptr<RocksDbEnvironment> environment,
                     std::unique_ptr<DirectPageFile> page_file,
                     std::unique_ptr<rocksdb::DB> database, rocksdb::Options options,
                     PostFunction post, uint64_t map_cache_bytes)
      : environment_(std::move(environment)),
        page_file_(std::move(page_file)),
        database_(std::move(database)),
        options_(std::move(options)),
        post_(std::move(post)),
        map_bytes_per_lookup_thread_(
            std::clamp<uint64_t>(map_cache_bytes, 1, kMapBytesPerLookupThread)) {
    update_lookup_thread_count();
    environment_->set_waits_for_space(true);
  }
  ~RocksDbMapDatabase() override { environment_->set_waits_for_space(false); }

  void read(ReadJob job, StatusCallback done) override {
    submit_job(read_threads_, std::move(job), std::move(done));
  }

  absl::Status open_page_disk(DiskFactory create_disk) override {
    const std::string& path = page_file_->get_path();
    const int descriptor = fcntl(page_file_->get_descriptor(), F_DUPFD_CLOEXEC, 0);
    if (descriptor < 0) return absl::ErrnoToStatus(errno, "cannot open " + path);
    REMORA_ASSIGN_OR_RETURN(page_disk_,
                            create_disk(descriptor, path, kMaxPageFileBlocks * kBlockBytes));
    return absl::OkStatus();
  }

  void read_page_extent(const PageExtent& extent, Disk::Completion done) override {
    page_disk_->read(extent.first_block * kBlockBytes, extent.buffer, std::move(done));
  }

  void update(UpdateJob job, StatusCallback done) override {
    submit_job(
        update_thread_,
        [this, job = std::move(job)](MapReader& reader) mutable {
          MapBatch batch;
          REMORA_RETURN_IF_ERROR(job(reader, batch));
          if (batch.clears_database) REMORA_RETURN_IF_ERROR(recreate_database());
          environment_->get_reserve().replenish_space();
          REMORA_RETURN_IF_ERROR(page_file_->sync_writes());
          REMORA_RETURN_IF_ERROR(convert_status(write_batch(batch)));
          if (batch.on_durable) batch.on_durable();
          measure_headroom();
          return absl::OkStatus();
        },
        std::move(done));
  }

  absl::Status check_files_exist() override {
    const auto name = environment_->get_deletion_detector().find_deleted_file();
    return name ? absl::DataLossError(fmt::format("map database: the file {} was deleted", *name))
                : absl::OkStatus();
  }

  uint64_t get_written_bytes() const override { return environment_->get_written_bytes(); }
  int64_t get_headroom_bytes() const override { return headroom_bytes_; }
  bool is_waiting_for_space() const override { return environment_->is_waiting_for_space(); }
  void stop_waiting_for_space() override { environment_->set_waits_for_space(false); }

  void close(Callback<void()> done) override {
    page_disk_.reset();
    update_thread_.submit_task([this, done = lifetime_.guard(std::move(done))]() mutable {
      close_database();
      page_file_.reset();
      options_ = {};  // They share the block cache.
      trim_heaps();
      post_(std::move(done));
    });
  }

 private:
  void submit_job(WorkerPool& pool, ReadJob job, StatusCallback done) {
    pool.submit_task(
        [this, job = std::move(job), done = lifetime_.guard(std::move(done))]() mutable {
          post_([status = job(*this), done = std::move(done)]() mutable { done(status); });
        });
  }

  PageFile& get_page_file() override { return *page_file_; }

  absl::StatusOr<Rows> find_rows(std::span<const std::string> keys) override {
    Rows rows(keys.size());
    const size_t count =
        std::clamp<size_t>(keys.size() / kMinKeysPerLookupThread, 1, lookup_thread_count_);
    std::vector<rocksdb::Status> statuses(count);
    std::latch finished(static_cast<ptrdiff_t>(count));
    const auto find_part = [&](size_t part) {
      const size_t begin = keys.size() * part / count;
      const size_t size = (keys.size() * (part + 1) / count) - begin;
      statuses[part] = read_rows(keys.subspan(begin, size), std::span(rows).subspan(begin, size));
      finished.count_down();
    };
    for (size_t part = 1; part < count; ++part)
      lookup_threads_.submit_task([&, part] { find_part(part); });
    find_part(0);
    finished.wait();
    for (const rocksdb::Status& status : statuses) {
      if (!status.ok()) return convert_status(status);
    }
    return rows;
  }

  rocksdb::Status read_rows(std::span<const std::string> keys,
                            std::span<std::optional<std::string>> rows) {
    const std::vector<rocksdb::Slice> slices(keys.begin(), keys.end());
    std::vector<rocksdb::PinnableSlice> values(keys.size());
    std::vector<rocksdb::Status> statuses(keys.size());
    database_->MultiGet(rocksdb::ReadOptions(), database_->DefaultColumnFamily(), keys.size(),
                        slices.data(), values.data(), statuses.data());
    for (size_t index = 0; index < keys.size(); ++index) {
      if (statuses[index].IsNotFound()) continue;
      if (!statuses[index].ok()) return statuses[index];
      rows[index] = values[index].ToString();
    }
    return rocksdb::Status::OK();
  }

  uint64_t get_live_table_bytes() const {
    uint64_t size_bytes = 0;
    database_->GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &size_bytes);
    return size_bytes;
  }

  void update_lookup_thread_count() {
    lookup_thread_count_ =
        std::min(1 + (get_live_table_bytes() / map_bytes_per_lookup_thread_), kMaxReadThreads);
  }

  // Compactions may rewrite every live table before they delete any. The other tables are output
  // that they have already written, or are about to be deleted. A failure keeps the last value.
  void measure_headroom() {
    const uint64_t live_bytes = get_live_table_bytes();
    std::vector<rocksdb::Env::FileAttributes> files;
    if (!options_.env->GetChildrenFileAttributes(database_->GetName(), &files).ok()) return;
    std::error_code error;
    uint64_t usable_bytes = std::filesystem::space(database_->GetName(), error).available;
    if (error) return;
    usable_bytes += environment_->get_reserve().get_releasable_bytes();
    for (const auto& [name, size_bytes] : files) {
      if (name.ends_with(".sst")) usable_bytes += size_bytes;
    }
    headroom_bytes_ = static_cast<int64_t>(usable_bytes) - static_cast<int64_t>(2 * live_bytes);
  }

  absl::Status scan_rows(std::string_view prefix, RowVisitor visit) override {
    // Without a bound, the iterator would skip every deleted row behind the prefix.
    const std::string end_key = make_key_limit(prefix);
    const rocksdb::Slice upper_bound(end_key);
    rocksdb::ReadOptions options;
    options.iterate_upper_bound = &upper_bound;
    options.fill_cache = false;
    // Otherwise RocksDB 7.8 skips the rest of a sorted run, and reports success, if the first block
    // of one of its files is unreadable or corrupt (fixed upstream by pull request 11782).
    options.ignore_range_deletions = true;
    const std::unique_ptr<rocksdb::Iterator> row(database_->NewIterator(options));
    for (row->Seek(prefix); row->Valid(); row->Next()) {
      absl::Status status = visit(row->key().ToStringView(), row->value().ToStringView());
      if (!status.ok()) return status;
    }
    return convert_status(row->status());
  }

  void close_database() {
    database_.reset();
    environment_->get_deletion_detector().untrack_all_files();
  }

  absl::Status recreate_database() {
    const std::string directory = database_->GetName();
    close_database();
    REMORA_RETURN_IF_ERROR(destroy_rocksdb_map_database(directory));
    REMORA_ASSIGN_OR_RETURN(database_, open_database(directory, options_, *environment_));
    return absl::OkStatus();
  }

  rocksdb::Status write_batch(const MapBatch& batch) {
    rocksdb::WriteBatch writes;
    rocksdb::Status status;
    for (const auto& [kind, key, value] : batch.changes) {
      if (!status.ok()) return status;
      if (kind == MapBatch::Kind::kPatch) {
        status = writes.Merge(key, value);
      } else {
        status = kind == MapBatch::Kind::kPut ? writes.Put(key, value) : writes.Delete(key);
      }
    }
    update_lookup_thread_count();
    rocksdb::WriteOptions write_options;
    write_options.disableWAL = true;
    if (status.ok()) status = database_->Write(write_options, &writes);
    return status.ok() ? database_->Flush(rocksdb::FlushOptions()) : status;
  }

  std::unique_ptr<RocksDbEnvironment> environment_;
  std::unique_ptr<DirectPageFile> page_file_;
  std::unique_ptr<Disk> page_disk_;
  std::unique_ptr<rocksdb::DB> database_;
  rocksdb::Options options_;
  PostFunction post_;
  const uint64_t map_bytes_per_lookup_thread_;
  Lifetime lifetime_;
  std::atomic<size_t> lookup_thread_count_ = 1;
  std::atomic<int64_t> headroom_bytes_ = INT64_MAX;
  WorkerPool lookup_threads_{"map-lookup", kMaxReadThreads};  // Outlives the jobs that wait for it.
  WorkerPool read_threads_{"map-read", kMaxReadThreads};
  WorkerPool update_thread_{"map-update", 1};
};

// Its update waits for space until the store closes. The store therefore deallocates free segments
// and fails to open, and the next attempt finds space for a writable database.
class ReadOnlyMapDatabase final : public RocksDbMapDatabase {
 public:
  using RocksDbMapDatabase::RocksDbMapDatabase;

  // The page file may not exist, and the store serves no read.
  absl::Status open_page_disk(DiskFactory /*create_disk*/) override { return absl::OkStatus(); }
  void update(UpdateJob /*job*/, StatusCallback done) override { on_update_ = std::move(done); }
  bool is_waiting_for_space() const override { return true; }
  void stop_waiting_for_space() override {
    RocksDbMapDatabase::stop_waiting_for_space();
    if (!on_update_) return;
    read(
        [](auto& /*reader*/) {
          return absl::ResourceExhaustedError("map database: it is read-only");
        },
        std::exchange(on_update_, {}));
  }

 private:
  StatusCallback on_update_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<FileMapDatabase>> open_rocksdb_map_database(
    const std::string& directory, uint64_t capacity_bytes, PostFunction post,
    uint64_t map_cache_bytes) {
  auto environment = std::make_unique<RocksDbEnvironment>(directory, capacity_bytes);
  rocksdb::Options options = make_rocksdb_options(capacity_bytes, map_cache_bytes);
  options.env = &environment->get_env();
  auto database = open_database(directory, options, *environment);
  auto page_file = std::make_unique<DirectPageFile>(directory, *environment);
  if (database.ok() || absl::IsResourceExhausted(database.status())) {
    if (absl::Status status = page_file->open_file(); !status.ok()) database = std::move(status);
  }
  if (database.ok()) {
    return std::make_unique<RocksDbMapDatabase>(std::move(environment), std::move(page_file),
                                                *std::move(database), options, std::move(post),
                                                map_cache_bytes);
  }
  if (!absl::IsResourceExhausted(database.status())) return database.status();
  auto read_only_database = open_read_only_database(directory, options);
  if (read_only_database == nullptr) return database.status();
  return std::make_unique<ReadOnlyMapDatabase>(std::move(environment), std::move(page_file),
                                               std::move(read_only_database), options,
                                               std::move(post), map_cache_bytes);
}

absl::Status destroy_rocksdb_map_database(const std::string& directory) {
  REMORA_RETURN_IF_ERROR(convert_status(rocksdb::DestroyDB(directory, rocksdb::Options())));
  // A database that clears itself keeps the file open.
  const std::string page_path = directory + "/" + kPageFileName;
  if (truncate(page_path.c_str(), 0) == 0 || errno == ENOENT) return absl::OkStatus();
  return absl::ErrnoToStatus(errno, "cannot truncate " + page_path);
}

}  // namespace remora
