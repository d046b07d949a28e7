#pragma once

#include <map>

#include "placement/control/context.h"
#include "proto/peer.pb.h"

namespace remora::placement {

// Sends the reads of all verifications. A read may wait in the queue of a slow store or of the copy
// throttle, so it times out only once its store has served none of them in kStoreTimeout.
// The channel's own timeout cannot decide that, because it serves all stores of a host.
class SliceReader {
 public:
  // Generous, because hosts give copy traffic a lower priority than guests.
  static constexpr Duration kStoreTimeout = 30s;

  explicit SliceReader(Context context) : context_(context) {}

  void read_slice(const proto::Member& member, const proto::FillRequest& request,
                  ResultCallback<proto::FillResponse> done);

 private:
  struct Read {
    explicit Read(EventLoop& loop) : timer(loop) {}

    Timer timer;
    ResultCallback<proto::FillResponse> done;
  };

  void start_timeout(uint64_t read_id, StoreId store, Instant start_time);
  // Does nothing if the read has timed out.
  void finish_read(uint64_t read_id, absl::StatusOr<proto::FillResponse> result);

  Context context_;
  std::map<uint64_t, Read> reads_;
  uint64_t read_count_ = 0;
  std::map<StoreId, Instant> progress_times_;  // Of the last reply that needed the store's device.
};

}  // namespace remora::placement
