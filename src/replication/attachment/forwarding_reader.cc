#include "replication/attachment/forwarding_reader.h"

#include "rpc/peer_errors.h"

namespace remora {

ForwardingReader::ForwardingReader(EventLoop& loop, rpc::Channel& channel, VolumeId volume_id,
                                   const proto::Successor& successor, Callback<void()> on_released)
    : loop_(loop), channel_(channel), on_released_(std::move(on_released)) {
  request_.set_volume_id(volume_id.value());
  request_.set_source_id(successor.source().id());
  request_.set_successor_id(successor.attachment().id());
}

void ForwardingReader::read(const ReadQuery& query, Completion done) {
  request_.set_query(&query, sizeof query);
  channel_.call_with_data(
      rpc::kForwardRead, request_, rpc::kNoTimeout,
      lifetime_.guard([this, query, done = std::move(done)](absl::StatusOr<proto::Empty> reply,
                                                            Bytes result) mutable {
        if (reply.ok() && query.is_valid_result(result)) return done(IoError::kNone, result);
        if (absl::IsDataLoss(reply.status())) return done(IoError::kDamaged, {});
        if (absl::IsCancelled(reply.status())) return done(IoError::kNotOwner, {});
        loop_.start_timer(loop_.get_time() + kRetryDelay,
                          lifetime_.guard([this, query, done = std::move(done)]() mutable {
                            read(query, std::move(done));
                          }));
        if (has_reason(reply.status(), rpc::kVolumeReleased)) on_released_();
      }));
}

}  // namespace remora
