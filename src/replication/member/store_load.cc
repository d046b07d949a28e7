#include "replication/member/store_load.h"

namespace remora {
namespace {

proto::CopyBottleneck find_copy_bottleneck(const MemberContext& context) {
  auto bottleneck = context.receive_throttle.get_bottleneck();
  if (!bottleneck) bottleneck = context.send_throttle.get_bottleneck();
  if (!bottleneck) return proto::COPY_BOTTLENECK_NONE;
  switch (*bottleneck) {
    using enum CopyRateController::Bottleneck;
    case kTransfer:
      break;
    case kDeviceLatency:
      return proto::COPY_BOTTLENECK_STORE_LATENCY;
    case kCommitLatency:
      return proto::COPY_BOTTLENECK_COMMIT_LATENCY;
    case kNetworkDelay:
      return proto::COPY_BOTTLENECK_NETWORK_DELAY;
    case kMaxRate:
      return proto::COPY_BOTTLENECK_MAX_RATE;
    case kLimit:
      return proto::COPY_BOTTLENECK_OPERATOR_LIMIT;
  }
  return proto::COPY_BOTTLENECK_TRANSFER;
}

}  // namespace

proto::StoreLoad describe_store_load(const MemberContext& context) {
  const Instant now = context.host.loop.get_time();
  proto::StoreLoad load;
  *load.mutable_write_latency() = context.write_latency.make_summary(now);
  *load.mutable_read_latency() = context.read_latency.make_summary(now);
  load.set_copy_bottleneck(find_copy_bottleneck(context));
  return load;
}

}  // namespace remora
