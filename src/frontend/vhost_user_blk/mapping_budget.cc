#include "frontend/vhost_user_blk/mapping_budget.h"

#include <fmt/core.h>

#include <mutex>

namespace remora::vhost {
namespace {

// Also protects each budget's count.
std::mutex budget_mutex;
uint64_t process_reserved_bytes = 0;

}  // namespace

absl::Status MappingBudget::reserve_bytes(uint64_t size_bytes) {
  const std::scoped_lock lock(budget_mutex);
  const uint64_t other_bytes = process_reserved_bytes - reserved_bytes_;
  const uint64_t max_bytes = (kProcessBytes - other_bytes) / kFractionDivisor;
  if (reserved_bytes_ + size_bytes > max_bytes) {
    return absl::ResourceExhaustedError(
        fmt::format("cannot map size_bytes={}: the attachment has mapped_bytes={} of max_bytes={}",
                    size_bytes, reserved_bytes_, max_bytes));
  }
  reserved_bytes_ += size_bytes;
  process_reserved_bytes += size_bytes;
  return absl::OkStatus();
}

void MappingBudget::release_bytes(uint64_t size_bytes) {
  const std::scoped_lock lock(budget_mutex);
  reserved_bytes_ -= size_bytes;
  process_reserved_bytes -= size_bytes;
}

void MappingBudget::release_after(Callback<void()> unmap, uint64_t size_bytes) {
  unmap_queue_->submit_task(
      [budget = shared_from_this(), unmap = std::move(unmap), size_bytes]() mutable {
        unmap();
        budget->release_bytes(size_bytes);
      });
}

}  // namespace remora::vhost
