#include "daemon/store_eraser.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/capability.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>

#include "base/buffer.h"
#include "base/status_macros.h"
#include "config/sizes.h"
#include "daemon/file_data_directory.h"
#include "disk/file_disk.h"
#include "os/files.h"
#include "os/system_error.h"
#include "os/users.h"
#include "store/format/superblock.h"

namespace remora {
namespace {

namespace fs = std::filesystem;

constexpr off_t kSuperblockBytes = store::kSuperblockSlotCount * kBlockBytes;

// The result keeps the store's lock.
absl::StatusOr<std::unique_ptr<DataDirectory>> lock_empty_store(Reactor& reactor,
                                                                const DeviceConfig& device,
                                                                const std::string& host_name) {
  // A thin store would deallocate old segments, which could then no longer be overwritten.
  std::unique_ptr<DataDirectory> directory =
      create_file_data_directory(reactor, device, {.host_name = host_name, .is_thin = false});
  absl::StatusOr<size_t> replica_count;
  directory->open_store(DataDirectory::OpenMode::kRecover, [&](absl::StatusOr<Store*> store) {
    if (!store.ok()) {
      replica_count = store.status();
      return reactor.stop();
    }
    const absl::Status health = (*store)->get_health();
    replica_count = health.ok() ? absl::StatusOr<size_t>((*store)->get_replicas().size()) : health;
    reactor.defer(
        [&, store = *store] { directory->close_open_store(*store, [&] { reactor.stop(); }); });
  });
  reactor.run();
  if (!replica_count.ok()) {
    return absl::FailedPreconditionError(
        fmt::format("cannot verify that the store in {} holds no replica: {}", device.directory,
                    std::string(replica_count.status().message())));
  }
  if (*replica_count == 0) return directory;
  return absl::FailedPreconditionError(
      fmt::format("the store in {} holds {}; drain host {} first. --force destroys them, and any "
                  "write that has no other copy",
                  device.directory, format_count(*replica_count, "replica"), host_name));
}

absl::Status zero_range(const FileDescriptor& file, const std::string& path, off_t begin,
                        off_t end) {
  const Buffer zeros(4 * kMiB);
  std::memset(zeros.data(), 0, zeros.size());
  while (begin < end) {
    const ssize_t written_bytes =
        pwrite(file.get(), zeros.data(), std::min<size_t>(zeros.size(), end - begin), begin);
    if (written_bytes < 0) return make_errno_status("cannot write {} at offset={}", path, begin);
    begin += written_bytes;
  }
  return absl::OkStatus();
}

absl::Status sync_file(const FileDescriptor& file, const std::string& path) {
  return fdatasync(file.get()) == 0 ? absl::OkStatus() : make_errno_status("cannot sync {}", path);
}

// Skips a file's holes. The superblock is last, so that an interrupted erasure can be repeated.
absl::StatusOr<uint64_t> zero_log(const FileDescriptor& log, const std::string& path,
                                  off_t size_bytes) {
  const bool is_device = fs::is_block_file(path);
  uint64_t zeroed_bytes = kSuperblockBytes;
  for (off_t end = kSuperblockBytes; end < size_bytes;) {
    const off_t begin = is_device ? end : lseek(log.get(), end, SEEK_DATA);
    if (begin < 0 && errno == ENXIO) break;
    end = is_device ? size_bytes : lseek(log.get(), begin, SEEK_HOLE);
    if (begin < 0 || end < 0) return make_errno_status("cannot find the extents of {}", path);
    REMORA_RETURN_IF_ERROR(zero_range(log, path, begin, end));
    zeroed_bytes += end - begin;
  }
  REMORA_RETURN_IF_ERROR(sync_file(log, path));
  REMORA_RETURN_IF_ERROR(zero_range(log, path, 0, kSuperblockBytes));
  REMORA_RETURN_IF_ERROR(sync_file(log, path));
  return zeroed_bytes;
}

}  // namespace

CommandResult erase_store(const std::string& directory, bool is_forced) {
  const std::string log_path = fs::path(directory) / kStoreLogName;
  REMORA_ASSIGN_OR_RETURN(const FileDescriptor log, open_file(log_path, O_RDWR));
  bool are_all_slots_intact = false;
  REMORA_ASSIGN_OR_RETURN(const auto superblock, read_superblock(log_path, &are_all_slots_intact));
  if (!superblock)
    return absl::NotFoundError(fmt::format("{} has no superblock of a store", log_path));
  // Another program's header may have replaced only one slot.
  if (!are_all_slots_intact) REMORA_RETURN_IF_ERROR(check_no_foreign_signature(log_path));
  const off_t size_bytes = lseek(log.get(), 0, SEEK_END);
  if (size_bytes < 0) return make_errno_status("cannot determine the size of {}", log_path);
  // A raw device may be larger than its store.
  const DeviceConfig device{directory,
                            fs::is_block_file(log_path) && !is_forced
                                ? store::get_formatted_bytes(*superblock)
                                : static_cast<uint64_t>(size_bytes) / kBlockBytes * kBlockBytes};
  // Opening the store creates files, which its daemon must be able to use after a refusal.
  REMORA_ASSIGN_OR_RETURN(const uid_t owner, get_file_owner(directory));
  if (!is_forced && geteuid() == 0 && owner != 0)
    REMORA_RETURN_IF_ERROR(drop_privileges(owner, CAP_DAC_READ_SEARCH));

  REMORA_ASSIGN_OR_RETURN(const auto reactor, Reactor::create());
  std::unique_ptr<DataDirectory> empty_store;
  FileDescriptor lock;
  if (is_forced) {
    REMORA_ASSIGN_OR_RETURN(
        lock, open_disk_file(log_path, device.capacity_bytes, Allocation::kSparse, {}));
  } else {
    REMORA_ASSIGN_OR_RETURN(empty_store,
                            lock_empty_store(*reactor, device, superblock->host_name()));
  }
  REMORA_ASSIGN_OR_RETURN(const uint64_t zeroed_bytes, zero_log(log, log_path, size_bytes));
  for (const char* name : {kStoreMapName, kStoreLabelName, kStoreLogName})
    fs::remove_all(fs::path(directory) / name);
  return Output{{{"path", directory}, {"zeroed_bytes", zeroed_bytes}},
                fmt::format("Overwrote {} with zeros, and removed the store from {}.\n",
                            format_size(zeroed_bytes), directory)};
}

}  // namespace remora
