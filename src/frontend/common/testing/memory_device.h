#pragma once

#include <algorithm>
#include <deque>
#include <string>

#include "base/check.h"
#include "io/block_device.h"
#include "io/event_loop.h"

namespace remora {

// A BlockDevice that aborts if a request violates the contract. A request takes effect when it
// completes. Each sector is one extent, and is a hole if its first byte is zero.
class MemoryDevice final : public BlockDevice {
 public:
  MemoryDevice(EventLoop& loop, size_t size_bytes) : contents(size_bytes, '\0'), loop_(loop) {}

  uint64_t get_size_bytes() const override { return contents.size(); }

  void read(uint64_t offset_bytes, Buffer destination, Completion done) override {
    submit(offset_bytes, destination.size(), std::move(done),
           [destination](MutableBytes range) { std::ranges::copy(range, destination.data()); });
  }
  void write(uint64_t offset_bytes, Buffer data, Completion done) override {
    submit(offset_bytes, data.size(), std::move(done),
           [data](MutableBytes range) { std::ranges::copy(data.bytes(), range.data()); });
  }
  void write_zeroes(uint64_t offset_bytes, uint64_t size_bytes, Completion done) override {
    submit(offset_bytes, size_bytes, std::move(done),
           [](MutableBytes range) { std::ranges::fill(range, std::byte{0}); });
  }
  // Neither skips nor adds a block.
  void write_with_progress(TrackedWrite request, Completion done) override {
    last_write_progress = request.progress;
    BlockDevice::write_with_progress(std::move(request), std::move(done));
  }
  void get_extents(uint64_t offset_bytes, uint64_t size_bytes, ExtentsCompletion done) override {
    auto extents = std::make_shared<std::vector<AllocationExtent>>();
    submit(
        offset_bytes, size_bytes,
        [extents, done = std::move(done)](IoError result) mutable { done(result, *extents); },
        [extents](MutableBytes range) {
          for (size_t offset = 0; offset < range.size(); offset += kSectorBytes) {
            extents->push_back({kSectorBytes, range[offset] == std::byte{0}});
          }
        });
  }

  void handle_guest_event(GuestEvent event) override { guest_events.push_back(event); }

  void expedite_requests() override { expedited_count = request_count; }
  bool has_exceeded_limits() override { return is_above_limits; }
  // These two delay no read.
  void block_reads(uint64_t /*offset_bytes*/, uint64_t size_bytes) override {
    blocked_bytes += size_bytes;
  }
  void unblock_reads(uint64_t /*offset_bytes*/, uint64_t size_bytes) override {
    REMORA_CHECK_LE(size_bytes, blocked_bytes);
    blocked_bytes -= size_bytes;
  }

  size_t get_pending_count() const { return pending_.size(); }
  void complete_request(size_t index) {
    Callback<void()> request = std::move(pending_.at(index));
    pending_.erase(pending_.begin() + index);
    request();
  }
  // Completes the pending requests, newest first, and later ones as they arrive.
  void resume() {
    is_paused = false;
    while (!pending_.empty()) complete_request(pending_.size() - 1);
  }

  std::string contents;
  IoError error = IoError::kNone;
  bool is_paused = false;
  size_t request_count = 0;
  size_t expedited_count = 0;
  bool is_above_limits = false;
  uint64_t blocked_bytes = 0;
  std::vector<GuestEvent> guest_events;
  WriteProgress last_write_progress;

 private:
  void submit(uint64_t offset_bytes, uint64_t size_bytes, Completion done,
              Callback<void(MutableBytes)> apply) {
    REMORA_CHECK(size_bytes > 0 && (offset_bytes | size_bytes) % kSectorBytes == 0);
    REMORA_CHECK(offset_bytes < contents.size() && size_bytes <= contents.size() - offset_bytes);
    ++request_count;
    const auto range =
        std::as_writable_bytes(std::span(contents)).subspan(offset_bytes, size_bytes);
    pending_.emplace_back(
        [this, range, done = std::move(done), apply = std::move(apply)]() mutable {
          if (error == IoError::kNone) apply(range);
          done(error);
        });
    if (!is_paused) loop_.defer([this] { resume(); });
  }

  EventLoop& loop_;
  std::deque<Callback<void()>> pending_;
};

}  // namespace remora
