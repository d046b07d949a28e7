#include "client/volume_deletion.h"

#include <thread>

#include "io/backoff.h"
#include "rpc/peer_errors.h"

namespace remora {

absl::Status request_volume_deletion(PlacementClient& client,
                                     const proto::NamedVolumeRequest& request) {
  const auto deadline = std::chrono::steady_clock::now() + 10s;
  Backoff backoff(20ms, 500ms);
  while (true) {
    absl::Status status = client.call_once(rpc::kDeleteVolume, request).status();
    if (!has_reason(status, rpc::kConfirmationPending) ||
        std::chrono::steady_clock::now() >= deadline) {
      return status;
    }
    std::this_thread::sleep_for(backoff.take_delay());
  }
}

}  // namespace remora
