#include "cli/client/diagnosis_output.h"

#include <fmt/core.h>

#include "proto/copy_bottleneck.h"

namespace remora::cli {
namespace {

using MemberStatus = proto::VolumeStatus::MemberStatus;

std::string describe_slow_member(const MemberStatus& member) {
  const uint64_t store_latency_ns = member.store_load().write_latency().recent_mean_ns();
  std::string text = fmt::format("{} takes {} for a write", member.host(),
                                 format_latency(member.write_latency_ns()));
  if (store_latency_ns == 0) return text;
  return text + fmt::format("; its store {:016x} takes {}", member.store_id(),
                            format_latency(store_latency_ns));
}

const char* describe_bottleneck(proto::CopyBottleneck bottleneck) {
  switch (bottleneck) {
    case proto::COPY_BOTTLENECK_STORE_LATENCY:
      return "guests' latency at the store of";
    case proto::COPY_BOTTLENECK_COMMIT_LATENCY:
      return "the write latency of the guests on";
    case proto::COPY_BOTTLENECK_NETWORK_DELAY:
      return "the queue that it forms in the network to";
    case proto::COPY_BOTTLENECK_MAX_RATE:
      return "copy_rate_max of";
    case proto::COPY_BOTTLENECK_OPERATOR_LIMIT:
      return "the operator's limit or pause for";
    default:
      return "the devices, or the network to";
  }
}

}  // namespace

std::string format_latency(uint64_t latency_ns) {
  return latency_ns == 0 ? "-" : fmt::format("{:.2f} ms", static_cast<double>(latency_ns) / 1e6);
}

Json make_microseconds_json(uint64_t latency_ns) {
  return latency_ns == 0 ? Json() : Json(static_cast<double>(latency_ns) / 1e3);
}

Json make_diagnosis_json(const MemberStatus& member) {
  const proto::StoreLoad& store = member.store_load();
  const Json bottleneck{{"resource", get_bottleneck_name(member.copy_bottleneck())},
                        {"host", member.copy_bottleneck_host()}};
  return {
      {"store_id", fmt::format("{:016x}", member.store_id())},
      {"write_latency_us", make_microseconds_json(member.write_latency_ns())},
      {"store_write_latency_us", make_microseconds_json(store.write_latency().recent_mean_ns())},
      {"store_read_latency_us", make_microseconds_json(store.read_latency().recent_mean_ns())},
      {"is_slow", member.is_slow()},
      {"copy_bottleneck",
       member.copy_bottleneck() == proto::COPY_BOTTLENECK_NONE ? Json() : bottleneck}};
}

void add_diagnosis_rows(const proto::VolumeStatus& volume, Table& fields) {
  for (const MemberStatus& member : volume.members()) {
    if (member.is_slow()) fields.push_back({"Slow member:", describe_slow_member(member)});
    if (member.copy_bottleneck() == proto::COPY_BOTTLENECK_NONE) continue;
    fields.push_back({"Copying to:", fmt::format("{}, limited by {} {}", member.host(),
                                                 describe_bottleneck(member.copy_bottleneck()),
                                                 member.copy_bottleneck_host())});
  }
}

}  // namespace remora::cli
