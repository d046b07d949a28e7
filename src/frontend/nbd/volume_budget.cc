#include "frontend/nbd/volume_budget.h"

#include <algorithm>

namespace remora::nbd {
namespace {

using Usage = VolumeBudget::Usage;

Usage add_request(Usage usage, size_t size_bytes) {
  return {usage.request_count + 1, usage.size_bytes + size_bytes};
}

bool is_within(Usage usage, Usage limit) {
  return usage.request_count <= limit.request_count && usage.size_bytes <= limit.size_bytes;
}

}  // namespace

bool VolumeBudget::Account::admit_request(size_t size_bytes) {
  std::vector<Account*>& waiting = budget_.waiting_accounts_;
  Usage required = add_request(budget_.usage_, size_bytes);
  if (!waiting.empty() && waiting.front() != this) {
    required = add_request(required, waiting.front()->awaited_bytes_);
  }
  if (is_within(required, kLimit) || is_within(add_request(usage_, size_bytes), kReservation)) {
    stop_waiting();
    return true;
  }
  awaited_bytes_ = size_bytes;
  if (std::ranges::find(waiting, this) == waiting.end()) waiting.push_back(this);
  return false;
}

void VolumeBudget::Account::stop_waiting() {
  std::vector<Account*>& waiting = budget_.waiting_accounts_;
  if (std::erase(waiting, this) > 0 && !waiting.empty()) budget_.context_.schedule_update();
}

void VolumeBudget::Account::set_usage(Usage usage) {
  const Usage previous = std::exchange(usage_, usage);
  budget_.usage_.request_count += usage.request_count - previous.request_count;
  budget_.usage_.size_bytes += usage.size_bytes - previous.size_bytes;
  if (!budget_.waiting_accounts_.empty() && !is_within(previous, usage)) {
    budget_.context_.schedule_update();
  }
}

}  // namespace remora::nbd
