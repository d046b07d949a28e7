#include "placement/commands/slice_reader.h"

namespace remora::placement {
namespace {

constexpr Duration kMinQueueTime = 1s;

}  // namespace

void SliceReader::read_slice(const proto::Member& member, const proto::FillRequest& request,
                             ResultCallback<proto::FillResponse> done) {
  const uint64_t read_id = ++read_count_;
  const StoreId store(member.store_id());
  reads_.try_emplace(read_id, context_.loop).first->second.done = std::move(done);
  const Instant send_time = context_.loop.get_time();
  start_timeout(read_id, store, send_time);
  context_.monitor.call_host(
      member.host(), rpc::kFill, request, rpc::kNoTimeout,
      [this, read_id, store, send_time](absl::StatusOr<proto::FillResponse> response) {
        // A store whose device hangs still lists empty ranges, at once and from memory.
        const Instant now = context_.loop.get_time();
        if (response.ok() && (!response->checksums().empty() || now - send_time >= kMinQueueTime))
          progress_times_[store] = now;
        finish_read(read_id, std::move(response));
      },
      rpc::TrafficClass::kCopy);
}

void SliceReader::start_timeout(uint64_t read_id, StoreId store, Instant start_time) {
  const Duration delay = start_time + kStoreTimeout - context_.loop.get_time();
  reads_.at(read_id).timer.start(delay, [this, read_id, store, start_time] {
    const auto progress = progress_times_.find(store);
    if (progress != progress_times_.end() && progress->second > start_time)
      return start_timeout(read_id, store, progress->second);
    finish_read(read_id, absl::DeadlineExceededError(fmt::format(
                             "its store has served no read for {} s", kStoreTimeout / 1s)));
  });
}

void SliceReader::finish_read(uint64_t read_id, absl::StatusOr<proto::FillResponse> result) {
  if (auto read = reads_.extract(read_id)) read.mapped().done(std::move(result));
}

}  // namespace remora::placement
