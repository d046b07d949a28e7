#include "replication/owner/fair_share.h"

namespace remora {

bool FairShare::admit_request(Direction direction, uint64_t bytes_in_flight) {
  if (bytes_in_flight < DelayWindow::kMinBytes) return true;
  if (direction == Direction::kWrite && write_budget_.is_exhausted()) return false;
  return loop_.get_time() >= shared_until_ || get_window(direction).admit_request(bytes_in_flight);
}

void FairShare::record_start(Direction direction, uint64_t bytes_in_flight, uint64_t size_bytes) {
  if (direction == Direction::kWrite) write_budget_.consume_bytes(size_bytes);
  get_window(direction).record_start(bytes_in_flight, size_bytes);
}

}  // namespace remora
