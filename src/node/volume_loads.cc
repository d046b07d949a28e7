#include "node/volume_loads.h"

#include <algorithm>

namespace remora {
namespace {

struct Totals {
  uint64_t request_count;
  uint64_t byte_count;
  uint64_t timed_count;
  uint64_t latency_sum_ns;
};

Totals sum_totals(const proto::OperationStatistics& transfers,
                  const proto::OperationStatistics& discards = {}) {
  return {transfers.request_count() + discards.request_count(), transfers.byte_count(),
          transfers.latency().count() + discards.latency().count(),
          transfers.latency().sum_ns() + discards.latency().sum_ns()};
}

proto::VolumeLoad::Operation compute_rates(const Totals& before, const Totals& after,
                                           Duration interval) {
  const double seconds = convert_to_seconds(interval);
  proto::VolumeLoad::Operation rates;
  rates.set_requests_per_second(static_cast<double>(after.request_count - before.request_count) /
                                seconds);
  rates.set_bytes_per_second(static_cast<double>(after.byte_count - before.byte_count) / seconds);
  if (after.timed_count != before.timed_count) {
    rates.set_mean_latency_ns((after.latency_sum_ns - before.latency_sum_ns) /
                              (after.timed_count - before.timed_count));
  }
  return rates;
}

}  // namespace

proto::VolumeRanking compute_volume_loads(const proto::HostStatistics& before,
                                          const proto::HostStatistics& after, Duration interval) {
  proto::VolumeRanking loads;
  for (const proto::AttachmentStatistics& attachment : after.attachments()) {
    const auto earlier = std::ranges::find(before.attachments(), attachment.attachment_id(),
                                           &proto::AttachmentStatistics::attachment_id);
    // An attachment that became the owner meanwhile may have counted in an earlier epoch.
    const proto::GuestStatistics& last = attachment.guest();
    const proto::GuestStatistics& first =
        earlier == before.attachments().end() ? last : earlier->guest();
    proto::VolumeLoad& load = *loads.add_volumes();
    load.set_name(attachment.volume());
    load.set_owner(after.name());
    *load.mutable_read() =
        compute_rates(sum_totals(first.read()), sum_totals(last.read()), interval);
    *load.mutable_write() = compute_rates(sum_totals(first.write(), first.discard()),
                                          sum_totals(last.write(), last.discard()), interval);
    load.set_is_stalled(attachment.is_stalled());
    for (const proto::MemberStatistics& member : attachment.members()) {
      if (member.is_slow()) load.add_slow_hosts(member.host());
    }
  }
  loads.set_volume_count(loads.volumes_size());
  return loads;
}

}  // namespace remora
