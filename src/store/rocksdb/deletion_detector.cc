#include "store/rocksdb/deletion_detector.h"

#include <unistd.h>

#include <utility>

#include "base/deleted_file.h"

namespace remora {
namespace {

// Bounds the delay on a file system whose timestamps are coarser than the kernel's tick.
constexpr absl::Duration kMaxScanAge = absl::Seconds(1);

constexpr const char* kDirectoryName = ".";

bool is_required_file(const std::string& name) {
  return name == kDirectoryName || name == "CURRENT" || name.starts_with("MANIFEST-") ||
         name.ends_with(".sst") || name == kPageFileName;
}

// A later change of a file gets at least this timestamp.
absl::Time read_coarse_clock() {
  timespec time{};
  clock_gettime(CLOCK_REALTIME_COARSE, &time);
  return absl::TimeFromTimespec(time);
}

// After an error, returns a time that forces a scan.
absl::Time read_change_time(int descriptor) {
  struct statx attributes{};
  if (statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_CTIME, &attributes) != 0) {
    return absl::InfiniteFuture();
  }
  return absl::FromUnixSeconds(attributes.stx_ctime.tv_sec) +
         absl::Nanoseconds(attributes.stx_ctime.tv_nsec);
}

}  // namespace

bool DeletionDetector::track_file(const std::filesystem::path& path) {
  if (!is_required_file(path.filename())) return true;
  untrack_file(path);
  const int descriptor = open(path.c_str(), O_PATH | O_CLOEXEC);
  if (descriptor < 0) return false;
  const std::scoped_lock lock(mutex_);
  descriptors_[path.filename()] = descriptor;
  scan_time_ = absl::InfinitePast();
  return true;
}

void DeletionDetector::untrack_file(const std::filesystem::path& path) {
  std::unique_lock lock(mutex_);
  const auto entry = descriptors_.extract(path.filename());
  lock.unlock();
  if (entry) close(entry.mapped());
}

void DeletionDetector::untrack_all_files() {
  std::unique_lock lock(mutex_);
  const auto descriptors = std::exchange(descriptors_, {});
  lock.unlock();
  for (const auto& [name, descriptor] : descriptors) close(descriptor);
}

std::optional<std::string> DeletionDetector::find_deleted_file() {
  const std::scoped_lock lock(mutex_);
  const auto directory = descriptors_.find(kDirectoryName);
  if (directory == descriptors_.end()) return std::nullopt;
  const absl::Time now = read_coarse_clock();
  const absl::Time change_time = read_change_time(directory->second);
  // Two changes within one tick of the clock may get the same timestamp.
  if (change_time == scanned_change_time_ && scan_time_ > change_time &&
      absl::AbsDuration(now - scan_time_) < kMaxScanAge) {
    return std::nullopt;
  }
  for (const auto& [name, descriptor] : descriptors_) {
    if (is_file_deleted(descriptor)) return name;
  }
  scan_time_ = now;
  scanned_change_time_ = change_time;
  return std::nullopt;
}

}  // namespace remora
