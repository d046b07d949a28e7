#include "store/rocksdb/rocksdb_environment.h"

#include <rocksdb/file_system.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <filesystem>
#include <thread>

#include "base/pending_syncs.h"
#include "base/types.h"
#include "store/rocksdb/rocksdb_options.h"

namespace remora {
namespace {

constexpr size_t kSliceBytes = 64 * kKiB;

std::atomic<int> environment_count = 0;

// `directory` need not exist yet.
dev_t find_file_system_id(const std::filesystem::path& directory) {
  struct stat attributes{};
  if (stat(directory.c_str(), &attributes) != 0) stat(directory.parent_path().c_str(), &attributes);
  return attributes.st_dev;
}

// Call it before errno changes.
bool is_out_of_space(const rocksdb::IOStatus& status) {
  return status.IsNoSpace() || (status.IsIOError() && errno == EDQUOT);
}

}  // namespace

absl::Status convert_status(const rocksdb::Status& status) {
  if (status.ok()) return absl::OkStatus();
  if (status.IsNoSpace()) return absl::ResourceExhaustedError("map database: " + status.ToString());
  const bool is_damaged = status.IsCorruption() || status.IsPathNotFound();
  return {is_damaged ? absl::StatusCode::kDataLoss : absl::StatusCode::kUnavailable,
          "map database: " + status.ToString()};
}

class RocksDbEnvironment::File final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  File(RocksDbEnvironment& environment, std::unique_ptr<rocksdb::FSWritableFile> file)
      : FSWritableFileOwnerWrapper(std::move(file)), environment_(environment) {}

  rocksdb::IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& options,
                           rocksdb::IODebugContext* context) override {
    environment_.count_written_bytes(data.size());
    rocksdb::IOStatus status;
    for (std::string_view rest = data.ToStringView(); status.ok() && !rest.empty();) {
      const std::string_view slice = rest.substr(0, kSliceBytes - (size_bytes_ % kSliceBytes));
      rest.remove_prefix(slice.size());
      status = environment_.retry_while_full(
          [&] { return target()->PositionedAppend(slice, size_bytes_, options, context); });
      size_bytes_ += slice.size();
      if (status.ok() && size_bytes_ % kSliceBytes == 0) {
        status = target()->RangeSync(size_bytes_ - kSliceBytes, kSliceBytes, options, context);
      }
    }
    return status;
  }

  rocksdb::IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& options,
                           const rocksdb::DataVerificationInfo& /*verification*/,
                           rocksdb::IODebugContext* context) override {
    return Append(data, options, context);
  }

  rocksdb::IOStatus Sync(const rocksdb::IOOptions& options,
                         rocksdb::IODebugContext* context) override {
    return environment_.run_sync([&] { return target()->Sync(options, context); });
  }

 private:
  RocksDbEnvironment& environment_;
  uint64_t size_bytes_ = 0;
};

class RocksDbEnvironment::Directory final : public rocksdb::FSDirectoryWrapper {
 public:
  Directory(RocksDbEnvironment& environment, std::unique_ptr<rocksdb::FSDirectory> directory)
      : FSDirectoryWrapper(std::move(directory)), environment_(environment) {}

  rocksdb::IOStatus FsyncWithDirOptions(const rocksdb::IOOptions& options,
                                        rocksdb::IODebugContext* context,
                                        const rocksdb::DirFsyncOptions& sync_options) override {
    return environment_.run_sync(
        [&] { return FSDirectoryWrapper::FsyncWithDirOptions(options, context, sync_options); });
  }

 private:
  RocksDbEnvironment& environment_;
};

class RocksDbEnvironment::PacedFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit PacedFileSystem(RocksDbEnvironment& environment)
      : FileSystemWrapper(rocksdb::FileSystem::Default()), environment_(environment) {}

  const char* Name() const override { return "PacedFileSystem"; }

  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* context) override {
    rocksdb::FileOptions strict_options = options;
    strict_options.strict_bytes_per_sync = true;  // RangeSync() waits for the previous one.
    rocksdb::IOStatus status = environment_.create_file(
        path, [&] { return target()->NewWritableFile(path, strict_options, file, context); });
    if (status.ok()) *file = std::make_unique<File>(environment_, std::move(*file));
    return status;
  }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path,
                                        const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* context) override {
    return environment_.retry_open(
        [&] { return target()->NewRandomAccessFile(path, options, file, context); });
  }

  rocksdb::IOStatus NewDirectory(const std::string& path, const rocksdb::IOOptions& options,
                                 std::unique_ptr<rocksdb::FSDirectory>* directory,
                                 rocksdb::IODebugContext* context) override {
    rocksdb::IOStatus status = target()->NewDirectory(path, options, directory, context);
    if (status.ok()) *directory = std::make_unique<Directory>(environment_, std::move(*directory));
    return status;
  }

  rocksdb::IOStatus RenameFile(const std::string& source, const std::string& destination,
                               const rocksdb::IOOptions& options,
                               rocksdb::IODebugContext* context) override {
    environment_.deletion_detector_.untrack_file(source);
    environment_.deletion_detector_.untrack_file(destination);
    const rocksdb::IOStatus status = environment_.retry_while_full(
        [&] { return target()->RenameFile(source, destination, options, context); });
    return status.ok() ? environment_.track_file(destination) : status;
  }

  // Another writer would take the space and the inode that the reserve has lent.
  rocksdb::IOStatus DeleteFile(const std::string& path, const rocksdb::IOOptions& options,
                               rocksdb::IODebugContext* context) override {
    environment_.deletion_detector_.untrack_file(path);
    rocksdb::IOStatus status = target()->DeleteFile(path, options, context);
    if (status.ok()) environment_.reserve_.replenish_space();
    return status;
  }

 private:
  RocksDbEnvironment& environment_;
};

RocksDbEnvironment::RocksDbEnvironment(const std::string& directory, uint64_t capacity_bytes)
    : reserve_(directory + "/reserve", std::clamp(capacity_bytes / 32768, 2 * kMiB, 64 * kMiB)),
      pending_sync_count_(get_pending_sync_count(find_file_system_id(directory))),
      env_(rocksdb::NewCompositeEnv(std::make_shared<PacedFileSystem>(*this))) {
  const int database_count = ++environment_count;
  env_->IncBackgroundThreadsIfNeeded(database_count, rocksdb::Env::HIGH);
  env_->IncBackgroundThreadsIfNeeded(database_count * kMaxCompactionCount, rocksdb::Env::LOW);
  // A compaction of a whole map takes minutes, and must not hold up the small ones.
  env_->IncBackgroundThreadsIfNeeded(database_count, rocksdb::Env::BOTTOM);
}

RocksDbEnvironment::~RocksDbEnvironment() { --environment_count; }

rocksdb::IOStatus RocksDbEnvironment::track_file(const std::string& path) {
  return retry_open([&] {
    if (deletion_detector_.track_file(path)) return rocksdb::IOStatus::OK();
    return errno == ENOENT
               ? rocksdb::IOStatus::PathNotFound(path)
               : rocksdb::IOStatus::IOError(path, std::generic_category().message(errno));
  });
}

rocksdb::IOStatus RocksDbEnvironment::create_file(
    const std::string& path, absl::FunctionRef<rocksdb::IOStatus()> open_file) {
  const auto open_with_spare_file = [&] {
    rocksdb::IOStatus status = open_file();
    if (!is_out_of_space(status)) return status;
    reserve_.take_spare_file(path);
    return open_file();
  };
  const rocksdb::IOStatus status =
      retry_while_full([&] { return retry_open(open_with_spare_file); });
  return status.ok() ? track_file(path) : status;
}

rocksdb::IOStatus RocksDbEnvironment::run_sync(absl::FunctionRef<rocksdb::IOStatus()> sync) {
  ++pending_sync_count_;
  rocksdb::IOStatus status = sync();
  --pending_sync_count_;
  return status;
}

rocksdb::IOStatus RocksDbEnvironment::retry_open(absl::FunctionRef<rocksdb::IOStatus()> open_file) {
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    errno = 0;
    rocksdb::IOStatus status = open_file();
    const bool is_transient = errno == EMFILE || errno == ENFILE || errno == ENOMEM;
    if (status.ok() || !is_transient || !waits_for_space_) return status;
    if (is_first_attempt) spdlog::warn("map database: retrying after {}", status.ToString());
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
}

rocksdb::IOStatus RocksDbEnvironment::retry_while_full(
    absl::FunctionRef<rocksdb::IOStatus()> operation) {
  rocksdb::IOStatus status;
  const auto must_wait = [&] {
    do {
      status = operation();
      if (!is_out_of_space(status)) return false;
    } while (reserve_.release_space());
    return waits_for_space_.load();
  };
  if (!must_wait()) return status;
  ++waiting_count_;
  do {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    reserve_.absorb_free_space();
  } while (must_wait());
  --waiting_count_;
  return status;
}

}  // namespace remora
