#include "replication/owner/fair_share.h"

#include <algorithm>

namespace remora {

void FairShare::set_mean_latency(Duration latency) {
  window_bytes_ = std::max<uint64_t>(kMinWindowBytes, latency * kFairBytesPerSecond / 1s);
}

bool FairShare::admit_request(Direction direction, uint64_t bytes_in_flight) {
  const Instant now = loop_.get_time();
  Credit& credit = get_credit(direction);
  const Duration elapsed = now - std::exchange(credit.update_time, now);
  if (!credit.is_request_waiting) {
    credit.balance = std::min(credit.balance + elapsed, kMaxCreditTime);
  }
  credit.is_request_waiting =
      bytes_in_flight >= window_bytes_ && now < shared_until_ && credit.balance <= Duration::zero();
  return !credit.is_request_waiting;
}

void FairShare::record_start(Direction direction, uint64_t bytes_in_flight, uint64_t size_bytes) {
  if (bytes_in_flight < window_bytes_) return;
  Duration& balance = get_credit(direction).balance;
  const Duration cost = Duration(1s) * size_bytes / kFairBytesPerSecond;
  balance = std::max(balance, Duration::zero()) - cost;
}

}  // namespace remora
