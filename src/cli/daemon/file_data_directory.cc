#include "cli/daemon/file_data_directory.h"

#include <thread>

#include "base/status_macros.h"
#include "os/files.h"
#include "os/mounts.h"
#include "reactor/file_disk.h"
#include "reactor/ring_disk.h"
#include "store/rocksdb_store.h"

namespace remora::cli {
namespace {

namespace fs = std::filesystem;

class FileDataDirectory final : public DataDirectory {
 public:
  FileDataDirectory(Reactor& reactor, DeviceConfig device, StoreOptions options)
      : reactor_(reactor),
        path_(std::move(device.directory)),
        log_path_(path_ + "/" + kStoreLogName),
        map_path_(path_ + "/map"),
        size_bytes_(device.capacity_bytes / kBlockBytes * kBlockBytes),
        options_(std::move(options)) {}

  const std::string& get_path() const override { return path_; }

  void inspect(ResultCallback<State> done) override {
    run_on_thread<State>([this](const std::stop_token&) { return read_state(); }, std::move(done));
  }

  void open_store(OpenMode mode, ResultCallback<Store*> done) override {
    // The caller may be inside a completion of the store.
    reactor_.defer(lifetime_.guard([this, mode, done = std::move(done)]() mutable {
      store_.reset();
      disk_.reset();
      run_on_thread<Files>(std::bind_front(&FileDataDirectory::open_files, this, mode),
                           [this, done = std::move(done)](absl::StatusOr<Files> files) mutable {
                             files.ok() ? recover_store(*std::move(files), std::move(done))
                                        : done(files.status());
                           });
    }));
  }

 private:
  struct Files {
    FileDescriptor log;
    std::unique_ptr<MapDatabase> database;
  };

  template <class Result, class Function>
  void run_on_thread(Function function, ResultCallback<Result> done) {
    thread_ = std::jthread([this, function, done = lifetime_.guard(std::move(done))](
                               const std::stop_token& stop) mutable {
      absl::StatusOr<Result> result;
      try {
        result = function(stop);
      } catch (const fs::filesystem_error& error) {
        result = absl::UnavailableError(error.what());
      }
      reactor_.post([done = std::move(done), result = std::move(result)]() mutable {
        done(std::move(result));
      });
    });
  }

  absl::StatusOr<State> read_state() const {
    const bool is_empty = !fs::exists(map_path_) || fs::is_empty(map_path_);
    if (const auto mount_point = find_absent_mount(map_path_); mount_point && is_empty) {
      return absl::NotFoundError(fmt::format(
          "/etc/fstab lists mount point {}, where nothing is mounted", mount_point->string()));
    }
    return State{find_mount_point(map_path_), is_empty};
  }

  absl::StatusOr<Files> open_files(OpenMode mode, const std::stop_token& stop) const {
    fs::create_directories(path_);
    // Without the lock, the partial file could be one that another process still writes.
    REMORA_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_file(path_));
    fs::remove(log_path_ + kPartialFileSuffix);
    if (!options_.is_thin) REMORA_RETURN_IF_ERROR(check_store_fits(path_, size_bytes_));
    const Allocation allocation = options_.is_thin ? Allocation::kSparse : Allocation::kWritten;
    Files files;
    REMORA_ASSIGN_OR_RETURN(files.log, open_disk_file(log_path_, size_bytes_, allocation, stop));
    if (mode == OpenMode::kFormat) REMORA_RETURN_IF_ERROR(destroy_rocksdb_map_database(map_path_));
    const auto post = [&reactor = reactor_](Callback<void()> callback) {
      reactor.post(std::move(callback));
    };
    REMORA_ASSIGN_OR_RETURN(files.database,
                            open_rocksdb_map_database(map_path_, size_bytes_, post));
    return files;
  }

  void recover_store(Files files, ResultCallback<Store*> done) {
    auto disk = RingDisk::create(reactor_, std::move(files.log), log_path_, size_bytes_);
    if (!disk.ok()) return done(disk.status());
    disk_ = *std::move(disk);
    store_ = remora::open_store(reactor_, *disk_, std::move(files.database), options_,
                                [this, done = std::move(done)](absl::Status status) mutable {
                                  status.ok() ? done(store_.get()) : done(std::move(status));
                                });
  }

  Reactor& reactor_;
  const std::string path_;
  const std::string log_path_;
  const std::string map_path_;
  const uint64_t size_bytes_;
  const StoreOptions options_;
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<Store> store_;
  Lifetime lifetime_;
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<DataDirectory> create_file_data_directory(Reactor& reactor, DeviceConfig device,
                                                          StoreOptions options) {
  return std::make_unique<FileDataDirectory>(reactor, std::move(device), std::move(options));
}

absl::Status check_host_is_stopped(const NodeConfig& config) {
  // A killed process holds its locks until its last requests have completed.
  constexpr Duration kUnlockTimeout = 2s;
  for (const DeviceConfig& device : config.devices) {
    absl::Status status =
        wait_until_unlocked(device.directory + "/" + kStoreLogName, kUnlockTimeout);
    // Any other error takes only that device out of service.
    if (absl::IsAborted(status)) return status;
  }
  return absl::OkStatus();
}

}  // namespace remora::cli
