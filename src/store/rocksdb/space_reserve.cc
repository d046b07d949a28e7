#include "store/rocksdb/space_reserve.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>

#include "base/types.h"

namespace remora {
namespace {

// Small, because any other file can take what the database does not use at once.
constexpr uint64_t kReleaseBytes = 32 * kKiB;
constexpr uint64_t kMaxAbsorbedBytes = 8 * kMiB;
// The tables that accumulate before a compaction deletes any, and the files of an opening.
constexpr int kSpareFileCount = 48;

int open_file(const std::string& path) {
  return open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
}

}  // namespace

SpaceReserve::SpaceReserve(std::string path, uint64_t target_bytes)
    : path_(std::move(path)), target_bytes_(target_bytes) {
  load_size();
}

void SpaceReserve::replenish_space() {
  const std::scoped_lock lock(mutex_);
  grow_file(target_bytes_);
  for (; spare_file_count_ < kSpareFileCount; ++spare_file_count_) {
    const int descriptor = open_file(get_spare_path(spare_file_count_));
    if (descriptor < 0) return;
    close(descriptor);
  }
}

void SpaceReserve::absorb_free_space() {
  const std::scoped_lock lock(mutex_);
  grow_file(target_bytes_ + kMaxAbsorbedBytes);
}

void SpaceReserve::take_spare_file(const std::string& path) {
  const std::scoped_lock lock(mutex_);
  spare_file_count_ = 0;
  for (int index = 0; index < kSpareFileCount; ++index) {
    const std::string spare_path = get_spare_path(index);
    if (renameat2(AT_FDCWD, spare_path.c_str(), AT_FDCWD, path.c_str(), RENAME_NOREPLACE) == 0)
      return;
  }
}

void SpaceReserve::grow_file(uint64_t limit_bytes) {
  if (size_bytes_ >= limit_bytes) return;
  const int descriptor = open_file(path_);
  if (descriptor < 0) return;
  // An allocation that does not fit as a whole may allocate nothing.
  for (uint64_t step_bytes = limit_bytes; step_bytes >= kBlockBytes && size_bytes_ < limit_bytes;) {
    step_bytes = std::min(step_bytes, limit_bytes - size_bytes_);
    if (posix_fallocate(descriptor, static_cast<off_t>(size_bytes_),
                        static_cast<off_t>(step_bytes)) == 0) {
      size_bytes_ += step_bytes;
    } else {
      step_bytes /= 2;
    }
  }
  close(descriptor);
  load_size();
}

bool SpaceReserve::release_space() {
  const std::scoped_lock lock(mutex_);
  if (size_bytes_ < retained_bytes_ + kReleaseBytes) return false;
  size_bytes_ -= kReleaseBytes;
  return truncate(path_.c_str(), static_cast<off_t>(size_bytes_)) == 0;
}

uint64_t SpaceReserve::get_releasable_bytes() {
  const std::scoped_lock lock(mutex_);
  return size_bytes_ - std::min(size_bytes_, retained_bytes_);
}

void SpaceReserve::load_size() {
  std::error_code error;
  const uint64_t size_bytes = std::filesystem::file_size(path_, error);
  size_bytes_ = error ? 0 : size_bytes;
  retained_bytes_ = std::max(retained_bytes_, std::min(size_bytes_, target_bytes_) / 2);
}

}  // namespace remora
