#pragma once

#include <absl/status/status.h>

#include <memory>

#include "base/types.h"
#include "os/release_queue.h"

namespace remora::vhost {

// The address space that the clients of one attachment occupy, from each mapping until its removal
// has finished. They get at most a fraction of what all other attachments leave, so some is left
// however many attachments take their maximum. Thread-safe.
class MappingBudget : public std::enable_shared_from_this<MappingBudget> {
 public:
  // Of the 128 TiB that a process has.
  static constexpr uint64_t kProcessBytes = 96 * 1024 * kGiB;
  static constexpr uint64_t kFractionDivisor = 16;

  static std::shared_ptr<MappingBudget> create() { return std::make_shared<MappingBudget>(); }

  absl::Status reserve_bytes(uint64_t size_bytes);
  void release_bytes(uint64_t size_bytes);
  // Runs `unmap` on another thread, and then releases `size_bytes`.
  void release_after(Callback<void()> unmap, uint64_t size_bytes);
  bool is_release_queue_full() const { return unmap_queue_->is_full(); }

 private:
  const std::shared_ptr<ReleaseQueue> unmap_queue_ = ReleaseQueue::create();
  uint64_t reserved_bytes_ = 0;
};

}  // namespace remora::vhost
