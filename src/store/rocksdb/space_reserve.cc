#include "store/rocksdb/space_reserve.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>

#include "base/types.h"

namespace remora {
namespace {

// Small, because any other file can take what the database does not use at once.
constexpr uint64_t kReleaseBytes = 32 * kKiB;

}  // namespace

SpaceReserve::SpaceReserve(std::string path, uint64_t target_bytes)
    : path_(std::move(path)), target_bytes_(target_bytes) {
  load_size();
}

void SpaceReserve::replenish_space() {
  const std::scoped_lock lock(mutex_);
  if (size_bytes_ >= target_bytes_) return;
  const int descriptor = open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (descriptor < 0) return;
  posix_fallocate(descriptor, 0, static_cast<off_t>(target_bytes_));  // It may succeed in part.
  close(descriptor);
  load_size();
}

bool SpaceReserve::release_space() {
  const std::scoped_lock lock(mutex_);
  if (size_bytes_ < retained_bytes_ + kReleaseBytes) return false;
  size_bytes_ -= kReleaseBytes;
  return truncate(path_.c_str(), static_cast<off_t>(size_bytes_)) == 0;
}

void SpaceReserve::load_size() {
  std::error_code error;
  const uint64_t size_bytes = std::filesystem::file_size(path_, error);
  size_bytes_ = error ? 0 : size_bytes;
  retained_bytes_ = std::max(retained_bytes_, size_bytes_ / 2);
}

}  // namespace remora
