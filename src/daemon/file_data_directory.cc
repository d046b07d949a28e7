#include "daemon/file_data_directory.h"

#include <absl/strings/match.h>
#include <fcntl.h>

#include <atomic>
#include <mutex>
#include <sstream>
#include <stop_token>

#include "base/deleted_file.h"
#include "base/status_macros.h"
#include "base/worker_pool.h"
#include "disk/faulty_disk.h"
#include "disk/file_disk.h"
#include "disk/file_holes.h"
#include "disk/ring_disk.h"
#include "os/files.h"
#include "os/mounts.h"
#include "os/system_error.h"
#include "store/format/geometry.h"
#include "store/format/superblock.h"
#include "store/rocksdb_store.h"

namespace remora {
namespace {

namespace fs = std::filesystem;

constexpr Duration kSpacePollInterval = 250ms;

uint64_t get_log_bytes(const DeviceConfig& device) {
  return device.capacity_bytes / kBlockBytes * kBlockBytes;
}

// A raw device may be larger than its store, so only the superblock shows a wrong capacity.
absl::Status check_formatted_size(const std::string& directory, const proto::Superblock& superblock,
                                  uint64_t size_bytes) {
  const uint64_t formatted_bytes = store::get_formatted_bytes(superblock);
  std::error_code error;
  if (!fs::exists(fs::path(directory) / kStoreMapName / "CURRENT", error) ||
      (size_bytes >= formatted_bytes &&
       size_bytes - formatted_bytes < superblock.segment_blocks() * kBlockBytes)) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      fmt::format("the store in {} has {} bytes, but the configured size is {} bytes", directory,
                  formatted_bytes, size_bytes));
}

// Version 0.4.1 used the three fields that are zero. The list of removed hosts ends at the first
// word that is no hexadecimal number.
std::string encode_label(const DirectoryLabel& label) {
  std::string text = fmt::format("{} {:016x} {:016x} {:016x} 0 {:x} 0 0", label.watermark_revision,
                                 label.generation_id, label.cluster_id, label.store_id,
                                 label.rolled_back_store_id);
  for (const auto& [revision, name] : label.removed_hosts) {
    text += fmt::format(" {:x} {}", revision, name);
  }
  text += fmt::format(" generations {:x}", label.sealed_generation_id);
  for (const auto& [number, id] : label.generation_ids) {
    text += fmt::format(" {:x} {:x}", number, id);
  }
  return text + "\n";
}

// The fields from the first absent or malformed one on are unknown.
DirectoryLabel parse_label(const std::string& text) {
  DirectoryLabel label;
  uint64_t store_id = 0;
  uint64_t rolled_back_store_id = 0;
  uint64_t unused = 0;
  std::istringstream stream(text);
  stream >> label.watermark_revision >> std::hex >> label.generation_id >> label.cluster_id >>
      store_id >> unused >> rolled_back_store_id >> unused >> unused;
  label.rolled_back_store_id = StoreId(rolled_back_store_id);
  label.store_id = StoreId(store_id);
  for (RemovedHosts::value_type host; stream >> host.first >> host.second;) {
    label.removed_hosts.insert(host);
  }
  stream.clear();
  if (std::string word; !(stream >> word) || word != "generations") return label;
  stream >> label.sealed_generation_id;
  for (uint64_t number = 0, id = 0; stream >> number >> id;) label.generation_ids[number] = id;
  return label;
}

// Gives EMFILE and ENFILE the code after which an opening is retried. RocksDB reports them only in
// its message, and the text of ENFILE starts with that of EMFILE.
template <class Value>
ResultCallback<Value> classify_descriptor_shortage(ResultCallback<Value> done) {
  return [done = std::move(done)](absl::StatusOr<Value> result) mutable {
    if (absl::StrContains(result.status().message(), std::generic_category().message(EMFILE)))
      return done(absl::ResourceExhaustedError(result.status().message()));
    done(std::move(result));
  };
}

class FileDataDirectory final : public StoppableDataDirectory {
 public:
  FileDataDirectory(Reactor& reactor, const DeviceConfig& device, StoreOptions options)
      : reactor_(reactor),
        path_(device.directory),
        log_path_(path_ + "/" + kStoreLogName),
        map_path_(path_ + "/" + kStoreMapName),
        revision_path_(path_ + "/" + kStoreLabelName),
        fault_path_(device.fault_path),
        size_bytes_(get_log_bytes(device)),
        options_(std::move(options)) {}
  ~FileDataDirectory() override { stop_source_.request_stop(); }

  EventLoop& get_loop() const override { return reactor_; }
  const std::string& get_path() const override { return path_; }

  void inspect(ResultCallback<State> done) override {
    run_on_thread<absl::StatusOr<State>>([this](const std::stop_token&) { return read_state(); },
                                         classify_descriptor_shortage<State>(std::move(done)));
  }

  void open_store(OpenMode mode, ResultCallback<Store*> done) override {
    auto reopen = [this, mode,
                   done = classify_descriptor_shortage<Store*>(std::move(done))]() mutable {
      store_.reset();
      disk_.reset();
      run_on_thread<absl::StatusOr<Files>>(
          [this, mode](const std::stop_token& stop) {
            absl::StatusOr<Files> files = open_files(mode, stop);
            has_open_files_ = files.ok();
            return files;
          },
          [this, done = std::move(done)](absl::StatusOr<Files> files) mutable {
            files.ok() ? recover_store(*std::move(files), std::move(done)) : done(files.status());
          });
    };
    // A store must not be destroyed inside its own completion.
    auto defer_reopen = [this, reopen = lifetime_.guard(std::move(reopen))]() mutable {
      reactor_.defer(std::move(reopen));
    };
    // Unlike the destructor, close() leaves the waiting for RocksDB to another thread.
    store_ ? close_open_store(*store_, std::move(defer_reopen)) : defer_reopen();
  }

  void close_open_store(Store& store, Callback<void()> done) override {
    // Only a call that follows try_stop() finds the store closing.
    if (std::exchange(is_store_closing_, true)) return;
    store.close([this, done = std::move(done)]() mutable {
      has_open_files_ = false;
      done();
    });
  }

  void write_label(DirectoryLabel label, StatusCallback done) override {
    const auto write_file = [this, label](const std::stop_token&) {
      // As under the mount point of a file system that was unmounted.
      if (!has_log() && !has_map()) return absl::NotFoundError(path_ + " holds no store");
      return replace_file(revision_path_, encode_label(label), S_IRUSR | S_IWUSR);
    };
    run_on_thread<absl::Status>(write_file, std::move(done));
  }

  bool is_log_deleted() const override { return disk_ && is_file_deleted(log_descriptor_); }
  bool is_file_system_full() const override { return is_file_system_full_; }

  bool try_stop() override {
    const std::scoped_lock lock(mutex_);
    if (stop_source_.request_stop()) reactor_.post(std::move(on_stop_));
    return pending_task_count_ == 0 && !has_open_files_;
  }

 private:
  struct Files {
    FileDescriptor log;
    std::unique_ptr<FileMapDatabase> database;
    StoreOptions options;
  };

  template <class Result, class Function>
  void run_on_thread(const Function& function, Callback<void(Result)> done) {
    const std::scoped_lock lock(mutex_);
    if (stop_source_.stop_requested()) return;
    ++pending_task_count_;
    worker_.submit_task([this, function, done = lifetime_.guard(std::move(done))]() mutable {
      Result result;
      try {
        result = function(stop_source_.get_token());
      } catch (const fs::filesystem_error& error) {
        result = absl::UnavailableError(error.what());
      }
      reactor_.post([done = std::move(done), result = std::move(result)]() mutable {
        done(std::move(result));
      });
      const std::scoped_lock completion_lock(mutex_);
      --pending_task_count_;
    });
  }

  bool has_log() const { return fs::exists(fs::symlink_status(log_path_)); }
  // Without this file, RocksDB would create a new database and delete the tables.
  bool has_map() const { return fs::exists(map_path_ + "/CURRENT"); }

  uint64_t count_map_bytes() const {
    uint64_t map_bytes = 0;
    if (!has_map()) return map_bytes;
    for (const auto& file : fs::directory_iterator(map_path_)) {
      std::error_code error;
      const uint64_t file_bytes = file.file_size(error);
      if (!error) map_bytes += file_bytes;
    }
    return map_bytes;
  }

  // A file with more holes than a store lends was created thin, or is compressed.
  bool can_lend_segments(const FileDescriptor& log) const {
    return !options_.is_thin && fs::is_regular_file(log_path_) &&
           find_mount_point(log_path_) == find_mount_point(map_path_) &&
           count_hole_bytes(log) <= size_bytes_ / kLentCapacityDivisor;
  }

  absl::StatusOr<State> read_state() const {
    State state{.mount_point = find_mount_point(map_path_)};
    if (has_map()) {
      state.is_incomplete = !has_log();
      std::error_code error;  // The size of a device, or of a deleted file, is a constant.
      state.file_bytes = fs::file_size(log_path_, error) + count_map_bytes();
    } else if (const auto mount_point = find_absent_mount(map_path_)) {
      return absl::NotFoundError(fmt::format(
          "/etc/fstab lists mount point {}, where nothing is mounted", mount_point->string()));
    } else {
      if (has_log()) {
        REMORA_ASSIGN_OR_RETURN(const auto superblock, read_superblock(log_path_));
        state.is_incomplete = superblock && store::is_format_complete(*superblock);
      }
      state.is_empty = !state.is_incomplete;
    }
    const absl::StatusOr<std::string> label_text = read_file(revision_path_);
    if (absl::IsResourceExhausted(label_text.status())) return label_text.status();
    state.label = parse_label(label_text.value_or(""));
    return state;
  }

  // Creates nothing, so that an absent part can be moved back.
  absl::Status check_files(OpenMode mode) const {
    if (has_log()) {
      bool are_all_slots_intact = false;
      REMORA_ASSIGN_OR_RETURN(const auto superblock,
                              read_superblock(log_path_, &are_all_slots_intact));
      if (superblock) {
        REMORA_RETURN_IF_ERROR(
            store::check_host_name("data file", superblock->host_name(), options_.host_name));
        REMORA_RETURN_IF_ERROR(check_formatted_size(path_, *superblock, size_bytes_));
      }
      // Another program's header may have replaced only one slot.
      if (!are_all_slots_intact && (fs::is_symlink(log_path_) || fs::is_block_file(log_path_))) {
        REMORA_RETURN_IF_ERROR(check_no_foreign_signature(log_path_));
      }
    }
    REMORA_ASSIGN_OR_RETURN(const State state, read_state());
    if (mode == OpenMode::kFormat || !state.is_incomplete) return absl::OkStatus();
    return absl::DataLossError(
        fmt::format("{} does not exist", has_log() ? map_path_ + "/CURRENT" : log_path_));
  }

  absl::StatusOr<Files> open_files(OpenMode mode, const std::stop_token& stop) const {
    REMORA_RETURN_IF_ERROR(read_state().status());  // The mount may be absent by now.
    fs::create_directories(path_);
    // Without the lock, the partial file could be one that another process still writes.
    REMORA_ASSIGN_OR_RETURN(const FileDescriptor lock, lock_file(path_));
    remove_partial_file(log_path_);
    REMORA_RETURN_IF_ERROR(check_files(mode));
    if (!options_.is_thin) REMORA_RETURN_IF_ERROR(check_store_fits(path_, size_bytes_));
    const Allocation allocation = options_.is_thin ? Allocation::kSparse : Allocation::kWritten;
    Files files{.options = options_};
    files.options.is_format_requested = mode == OpenMode::kFormat;
    REMORA_ASSIGN_OR_RETURN(files.log, open_disk_file(log_path_, size_bytes_, allocation, stop));
    if (mode == OpenMode::kFormat) REMORA_RETURN_IF_ERROR(destroy_rocksdb_map_database(map_path_));
    files.options.discards_free_segments &= fs::is_block_file(log_path_);
    files.options.can_lend_segments = can_lend_segments(files.log);
    if (files.options.can_lend_segments) {
      // The map needs space for its patches and for the output of a compaction.
      files.options.hole_blocks = allocate_holes(files.log, 2 * count_map_bytes());
    }
    const auto post = [&reactor = reactor_](Callback<void()> callback) {
      reactor.post(std::move(callback));
    };
    REMORA_ASSIGN_OR_RETURN(
        files.database,
        open_rocksdb_map_database(map_path_, size_bytes_, post,
                                  options_.map_cache_bytes.value_or(kMinDefaultMapCacheBytes)));
    return files;
  }

  void recover_store(Files files, ResultCallback<Store*> done) {
    log_descriptor_ = files.log.get();
    auto disk = RingDisk::create(reactor_, std::move(files.log), log_path_, size_bytes_);
    absl::Status open_status = disk.status();
    open_status.Update(files.database->open_page_disk(
        [this](int descriptor, const std::string& path, uint64_t size_bytes) {
          return RingDisk::create(reactor_, FileDescriptor(descriptor), path, size_bytes);
        }));
    if (!open_status.ok()) {
      has_open_files_ = false;
      return done(open_status);
    }
    disk_ = *std::move(disk);
    if (!fault_path_.empty()) disk_ = inject_disk_faults(reactor_, std::move(disk_), fault_path_);
    store_ =
        remora::open_store(reactor_, *disk_, std::move(files.database), std::move(files.options),
                           [this, done = std::move(done)](absl::Status status) mutable {
                             if (stop_source_.stop_requested()) return;
                             status.ok() ? done(store_.get()) : done(std::move(status));
                           });
    is_store_closing_ = false;
    close_store_if_stopping();
    if (options_.is_thin && !std::exchange(is_polling_space_, true)) poll_free_space();
  }

  // The node closes only the stores that are in service.
  void close_store_if_stopping() {
    if (store_ && stop_source_.stop_requested()) close_open_store(*store_, [] {});
  }

  void poll_free_space() {
    run_on_thread<absl::StatusOr<bool>>(
        [this](const std::stop_token&) {
          return is_file_growth_blocked(log_path_,
                                        store::choose_segment_bytes(size_bytes_, options_));
        },
        [this](const absl::StatusOr<bool>& is_blocked) {
          is_file_system_full_ = is_blocked.value_or(false);
          space_timer_.start(kSpacePollInterval, [this] { poll_free_space(); });
        });
  }

  Reactor& reactor_;
  const std::string path_;
  const std::string log_path_;
  const std::string map_path_;
  const std::string revision_path_;
  const std::string fault_path_;
  const uint64_t size_bytes_;
  const StoreOptions options_;
  std::unique_ptr<Disk> disk_;
  int log_descriptor_ = -1;  // Belongs to `disk_`.
  std::unique_ptr<Store> store_;
  std::atomic<bool> has_open_files_ = false;  // From open_files() until `store_` is closed.
  bool is_store_closing_ = false;
  bool is_polling_space_ = false;
  bool is_file_system_full_ = false;
  Timer space_timer_{reactor_};
  Lifetime lifetime_;
  // Created here because try_stop(), on another thread, must not use `lifetime_`.
  Callback<void()> on_stop_ = lifetime_.guard([this] { close_store_if_stopping(); });
  std::mutex mutex_;
  size_t pending_task_count_ = 0;
  std::stop_source stop_source_;
  WorkerPool worker_{"data-directory", 1};
};

}  // namespace

absl::StatusOr<std::optional<proto::Superblock>> read_superblock(const std::string& log_path,
                                                                 bool* are_all_slots_intact) {
  REMORA_ASSIGN_OR_RETURN(const FileDescriptor log, open_file(log_path, O_RDONLY));
  std::vector<std::byte> slots(store::kSuperblockSlotCount * kBlockBytes);
  if (pread(log.get(), slots.data(), slots.size(), 0) < 0) {
    return absl::UnavailableError(make_errno_status("cannot read {}", log_path).message());
  }
  posix_fadvise(log.get(), 0, 0,
                POSIX_FADV_DONTNEED);  // Cached pages would make direct writes block.
  absl::StatusOr<proto::Superblock> superblock = store::decode_superblock(slots);
  if (absl::IsDataLoss(superblock.status())) return std::nullopt;
  REMORA_RETURN_IF_ERROR(superblock.status());
  if (are_all_slots_intact != nullptr) {
    *are_all_slots_intact = store::decode_superblock(Bytes(slots).first(kBlockBytes)).ok() &&
                            store::decode_superblock(Bytes(slots).last(kBlockBytes)).ok();
  }
  return *std::move(superblock);
}

std::unique_ptr<StoppableDataDirectory> create_file_data_directory(Reactor& reactor,
                                                                   const DeviceConfig& device,
                                                                   StoreOptions options) {
  return std::make_unique<FileDataDirectory>(reactor, device, std::move(options));
}

absl::Status check_capacities(const NodeConfig& config) {
  for (const DeviceConfig& device : config.devices) {
    const std::string log_path = device.directory + "/" + kStoreLogName;
    REMORA_RETURN_IF_ERROR(check_disk_size(log_path, get_log_bytes(device)));
    // An unreadable superblock takes only that device out of service.
    if (const auto superblock = read_superblock(log_path).value_or(std::nullopt)) {
      REMORA_RETURN_IF_ERROR(
          check_formatted_size(device.directory, *superblock, get_log_bytes(device)));
    }
  }
  return absl::OkStatus();
}

}  // namespace remora
