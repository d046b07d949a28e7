#include "store/device.h"

#include <spdlog/spdlog.h>

namespace remora::store {

void Device::record_status(const absl::Status& status) {
  if (status.ok() || is_failed()) return;
  health_ = status;
  spdlog::error("the store is out of service: {}", status.ToString());
  if (failure_listener_) defer([this] { failure_listener_(); });
}

bool Device::detect_hang() {
  constexpr Duration kHangTimeout = 5s;
  if (pending_request_count_ == 0) return false;
  const Instant now = loop_.get_time();
  silent_since_ = std::min(silent_since_, now);
  return now - silent_since_ >= kHangTimeout;
}

void Device::close(Callback<void()> done) {
  health_.Update(absl::UnavailableError("the store is closed"));
  on_closed_ = std::move(done);
  notify_if_closed();
}

void Device::notify_if_closed() {
  if (on_closed_ && pending_job_count_ == 0) defer(std::move(on_closed_));
}

void Device::read_in_background(Address address, const Buffer& buffer, Disk::Completion done) {
  background_.submit_request(buffer.size(), [=, this, done = std::move(done)]() mutable {
    read(address, buffer, wrap_background_completion(buffer.size(), std::move(done)));
  });
}

void Device::write_in_background(Address address, const Buffer& buffer, Disk::Completion done) {
  background_.submit_request(buffer.size(), [=, this, done = std::move(done)]() mutable {
    write(address, buffer, Disk::Durability::kVolatile,
          wrap_background_completion(buffer.size(), std::move(done)));
  });
}

Disk::Completion Device::wrap_background_completion(uint64_t size_bytes, Disk::Completion done) {
  return [this, size_bytes, done = std::move(done)](IoError error) mutable {
    background_.finish_request(size_bytes);
    done(error);
  };
}

void Device::sync(Disk::Completion done) {
  if (reject_if_failed(done)) return;
  disk_.sync(wrap_disk_completion(std::move(done)));
}

void Device::deallocate(Address address, uint64_t block_count, Disk::Completion done) {
  if (reject_if_failed(done)) return;
  disk_.deallocate(address.value() * kBlockBytes, block_count * kBlockBytes,
                   wrap_disk_completion(std::move(done)));
}

void Device::read_map(MapDatabase::ReadJob job, Disk::Completion done) {
  if (reject_if_failed(done)) return;
  database_.read(std::move(job), wrap_map_completion(std::move(done)));
}

void Device::update_map(MapDatabase::UpdateJob job, Disk::Completion done) {
  if (reject_if_failed(done)) return;
  database_.update(std::move(job), wrap_map_completion(std::move(done)));
}

StatusCallback Device::wrap_map_completion(Disk::Completion done) {
  ++pending_job_count_;
  return lifetime_.guard([this, done = std::move(done)](const absl::Status& status) mutable {
    --pending_job_count_;
    record_status(status);
    notify_if_closed();
    done(get_error());
  });
}

void Device::count_read_result(IoError error) {
  constexpr int kMaxConsecutiveFailures = 16;
  if (error != IoError::kNone) ++activity_.read_error_count;
  consecutive_read_failures_ = error == IoError::kNone ? 0 : consecutive_read_failures_ + 1;
  if (consecutive_read_failures_ == kMaxConsecutiveFailures) {
    record_status(absl::UnavailableError(
        fmt::format("{} consecutive reads of the data file failed", kMaxConsecutiveFailures)));
  }
}

bool Device::reject_if_failed(Disk::Completion& done) {
  if (!is_failed()) return false;
  defer([done = std::move(done)]() mutable { done(IoError::kDeviceFailed); });
  return true;
}

}  // namespace remora::store
