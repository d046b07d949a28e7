#include "store/device/device.h"

#include <spdlog/spdlog.h>

namespace remora::store {
namespace {

constexpr Duration kSpaceRetryDelay = 500ms;

}  // namespace

void Device::record_status(const absl::Status& status) {
  if (status.ok() || is_failed()) return;
  health_ = status;
  spdlog::error("the store is out of service: {}", status.ToString());
  if (failure_listener_) defer([this] { failure_listener_(); });
}

void Device::detect_deleted_map() {
  if (!is_failed()) record_status(database_.check_files_exist());
}

bool Device::detect_hang() {
  if (is_map_full_) map_updates_.restart_timeout();
  const Instant now = loop_.get_time();
  bool is_hung = false;
  for (HangDetector* detector : {&disk_requests_, &map_reads_, &map_updates_}) {
    is_hung |= detector->detect_hang(now);
  }
  return is_hung;
}

void Device::close(Callback<void()> done) {
  health_.Update(absl::UnavailableError("the store is closed"));
  database_.stop_waiting_for_space();
  on_closed_ = std::move(done);
  notify_if_closed();
}

void Device::notify_if_closed() {
  if (on_closed_ && disk_requests_.is_idle() && map_reads_.is_idle() && map_updates_.is_idle()) {
    defer(std::exchange(on_closed_, {}));
  }
}

IoError Device::record_result(IoError error) {
  if (error == IoError::kNoSpace) {
    record_status(absl::ErrnoToStatus(ENOSPC, "a write or sync of the data file failed"));
  } else if (error != IoError::kNone) {
    record_status(absl::UnavailableError("a write or sync of the data file failed"));
  }
  return get_error();
}

void Device::write(Address address, Buffer buffer, Disk::Durability durability,
                   Disk::Completion done) {
  submit_write({address, std::move(buffer), durability, /*is_batch_part=*/false, std::move(done)});
}

void Device::write_batch_part(Address address, Buffer buffer, Disk::Durability durability,
                              Disk::Completion done) {
  submit_write({address, std::move(buffer), durability, /*is_batch_part=*/true, std::move(done)});
}

void Device::submit_write(Write write) {
  if (reject_if_failed(write.done)) return;
  activity_.written_bytes += write.buffer.size();
  disk_requests_.record_start();
  const WriteSlot slot = writes_.insert({write.address, write.buffer, write.durability,
                                         write.is_batch_part, std::move(write.done), write.task});
  const uint64_t offset_bytes = write.address.value() * kBlockBytes;
  auto done =
      lifetime_.guard([this, slot](IoError error) { finish_write(writes_.remove(slot), error); });
  if (!write.task)
    return disk_.write(offset_bytes, std::move(write.buffer), write.durability, std::move(done));
  disk_.transfer_in_bulk({.is_write = true,
                          .extents = {{offset_bytes, std::move(write.buffer)}},
                          .task = std::move(write.task)},
                         std::move(done));
}

void Device::finish_write(Write write, IoError error) {
  count_completion();
  if (write.durability == Disk::Durability::kSynced && !write.is_batch_part) detect_deleted_map();
  if (error != IoError::kNoSpace || !waits_for_space_) return write.done(record_result(error));
  blocked_writes_.push_back(std::move(write));
  if (retry_timer_.is_running()) return;
  spdlog::warn("the data file has no free space (ENOSPC); its writes are repeated");
  retry_timer_.start(kSpaceRetryDelay, [this] {
    for (Write& blocked : std::exchange(blocked_writes_, {})) submit_write(std::move(blocked));
  });
  if (blocked_write_listener_) blocked_write_listener_();
}

bool Device::has_blocked_synced_write() const {
  return std::ranges::any_of(blocked_writes_, [](const Write& write) {
    return write.is_batch_part || write.durability == Disk::Durability::kSynced;
  });
}

void Device::read_in_background(Address address, const Buffer& buffer, Disk::Completion done) {
  background_.submit_request(buffer.size(), [=, this, done = std::move(done)]() mutable {
    read(address, buffer, wrap_background_completion(buffer.size(), std::move(done)));
  });
}

void Device::write_in_background(Address address, const Buffer& buffer, std::function<void()> task,
                                 Disk::Completion done) {
  Write write{.address = address,
              .buffer = buffer,
              .durability = Disk::Durability::kVolatile,
              .done = wrap_background_completion(buffer.size(), std::move(done)),
              .task = std::move(task)};
  background_.submit_request(buffer.size(), [this, write = std::move(write)]() mutable {
    submit_write(std::move(write));
  });
}

void Device::read_in_bulk(std::vector<Disk::Extent> extents, std::function<void()> task,
                          Disk::Completion done) {
  uint64_t size_bytes = 0;
  for (const Disk::Extent& extent : extents) size_bytes += extent.buffer.size();
  background_.submit_request(
      size_bytes,
      [this, size_bytes,
       transfer = Disk::BulkTransfer{.extents = std::move(extents), .task = std::move(task)},
       done = wrap_background_completion(size_bytes, std::move(done))]() mutable {
        if (reject_if_failed(done)) return;
        activity_.read_bytes += size_bytes;
        disk_requests_.record_start();
        disk_.transfer_in_bulk(
            std::move(transfer),
            lifetime_.guard([this, done = std::move(done)](IoError error) mutable {
              count_completion();
              if (error == IoError::kNone) unreadable_addresses_.clear();
              done(error);
            }));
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

void Device::allocate(Address address, uint64_t block_count, Disk::Completion done) {
  if (reject_if_failed(done)) return;
  disk_.allocate(address.value() * kBlockBytes, block_count * kBlockBytes,
                 wrap_space_completion(std::move(done)));
}

void Device::try_deallocate(Address address, uint64_t block_count, Disk::Completion done) {
  if (reject_if_failed(done)) return;
  disk_.deallocate(address.value() * kBlockBytes, block_count * kBlockBytes,
                   wrap_space_completion(std::move(done)));
}

Disk::Completion Device::wrap_space_completion(Disk::Completion done) {
  disk_requests_.record_start();
  return lifetime_.guard([this, done = std::move(done)](IoError error) mutable {
    count_completion();
    done(error == IoError::kNoSpace ? error : record_result(error));
  });
}

void Device::deallocate(Address address, uint64_t block_count, Disk::Completion done) {
  if (reject_if_failed(done)) return;
  disk_.deallocate(address.value() * kBlockBytes, block_count * kBlockBytes,
                   wrap_disk_completion(std::move(done)));
}

void Device::discard(Address address, uint64_t block_count, Disk::Completion done) {
  if (reject_if_failed(done)) return;
  activity_.discarded_bytes += block_count * kBlockBytes;
  disk_requests_.record_start();
  disk_.discard(address.value() * kBlockBytes, block_count * kBlockBytes,
                lifetime_.guard([this, done = std::move(done)](IoError error) mutable {
                  count_completion();
                  done(error);
                }));
}

void Device::read_map(MapDatabase::ReadJob job, Disk::Completion done) {
  if (reject_if_failed(done)) return;
  database_.read(std::move(job), wrap_map_completion(map_reads_, std::move(done)));
}

void Device::repeat_map_read(MapDatabase::ReadJob job, Disk::Completion done) {
  ++repeated_read_count_;
  read_map(std::move(job), [this, done = std::move(done)](IoError error) mutable {
    if (--repeated_read_count_ == 0 && delayed_update_completion_)
      defer(std::exchange(delayed_update_completion_, {}));
    done(error);
  });
}

void Device::update_map(MapDatabase::UpdateJob job, Disk::Completion done) {
  if (reject_if_failed(done)) return;
  poll_map_space();
  StatusCallback complete_update =
      wrap_map_completion(map_updates_, [this, done = std::move(done)](IoError error) mutable {
        map_timer_.cancel();
        is_map_full_ = false;
        done(error);
      });
  database_.update(std::move(job), lifetime_.guard([this, done = std::move(complete_update)](
                                                       const absl::Status& status) mutable {
    if (repeated_read_count_ == 0 || !status.ok()) return done(status);
    delayed_update_completion_ = [done = std::move(done)]() mutable { done(absl::OkStatus()); };
  }));
}

void Device::poll_map_space() {
  map_timer_.start(kSpaceRetryDelay, [this] {
    poll_map_space();
    const bool was_full = std::exchange(is_map_full_, database_.is_waiting_for_space());
    if (!is_map_full_) return;
    if (!was_full)
      spdlog::warn("the map database's file system is full (ENOSPC); the store pauses");
    full_map_listener_();
  });
}

StatusCallback Device::wrap_map_completion(HangDetector& jobs, Disk::Completion done) {
  jobs.record_start();
  return lifetime_.guard([this, &jobs, done = std::move(done)](const absl::Status& status) mutable {
    jobs.record_completion();
    record_status(status);
    notify_if_closed();
    done(get_error());
  });
}

void Device::count_read_result(Address address, IoError error) {
  static constexpr size_t kMaxConsecutiveFailures = 16;
  --pending_read_count_;
  const bool is_concurrent = concurrent_read_count_ > 0;
  if (is_concurrent) --concurrent_read_count_;
  if (error == IoError::kNone) return unreadable_addresses_.clear();
  ++activity_.read_error_count;
  if (is_concurrent) return;
  concurrent_read_count_ = pending_read_count_;
  unreadable_addresses_.insert(address);
  if (unreadable_addresses_.size() != kMaxConsecutiveFailures || is_failed()) return;
  // A repair asks an idle store for only its unreadable blocks. So a superblock's read decides.
  read(Address(), Buffer(kBlockBytes), [this](IoError /*error*/) {
    if (unreadable_addresses_.size() < kMaxConsecutiveFailures) return;
    record_status(absl::UnavailableError(
        fmt::format("{} consecutive reads of the data file failed", kMaxConsecutiveFailures)));
  });
}

bool Device::reject_if_failed(Disk::Completion& done) {
  if (!is_failed()) return false;
  defer([done = std::move(done)]() mutable { done(IoError::kDeviceFailed); });
  return true;
}

}  // namespace remora::store
