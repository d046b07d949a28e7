// For tests: a disk that forwards requests to another, and can drop or delay some.
#pragma once

#include <functional>

#include "io/disk.h"

namespace remora::store {

class InterceptingDisk final : public Disk {
 public:
  explicit InterceptingDisk(Disk& disk) : disk_(disk) {}

  uint64_t get_size_bytes() const override { return disk_.get_size_bytes(); }
  void read(uint64_t offset_bytes, Buffer buffer, Completion done) override {
    disk_.read(offset_bytes, std::move(buffer), std::move(done));
  }
  void write(uint64_t offset_bytes, Buffer buffer, Durability durability,
             Completion done) override {
    if (is_dropped && is_dropped(offset_bytes, buffer.bytes())) return;
    disk_.write(offset_bytes, std::move(buffer), durability, std::move(done));
  }
  void sync(Completion done) override { disk_.sync(std::move(done)); }
  void allocate(uint64_t offset_bytes, uint64_t size_bytes, Completion done) override {
    disk_.allocate(offset_bytes, size_bytes, std::move(done));
  }
  void deallocate(uint64_t offset_bytes, uint64_t size_bytes, Completion done) override {
    disk_.deallocate(offset_bytes, size_bytes, std::move(done));
  }
  void discard(uint64_t offset_bytes, uint64_t size_bytes, Completion done) override {
    if (fails_discards) return done(IoError::kDeviceFailed);
    on_discard([=, this, done = std::move(done)]() mutable {
      disk_.discard(offset_bytes, size_bytes, std::move(done));
    });
  }

  // A write for which this is true is never performed or completed.
  std::function<bool(uint64_t offset_bytes, Bytes data)> is_dropped;
  bool fails_discards = false;
  std::function<void(Callback<void()>)> on_discard = [](Callback<void()> start) { start(); };

 private:
  Disk& disk_;
};

}  // namespace remora::store
