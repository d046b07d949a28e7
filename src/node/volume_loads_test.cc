#include "node/volume_loads.h"

#include <gtest/gtest.h>

#include "node/guest_counters.h"

namespace remora {
namespace {

void record_requests(OperationCounters& counters, uint32_t request_count, Duration latency) {
  counters.request_count += request_count;
  counters.byte_count += uint64_t{1000} * request_count;
  counters.record_latency(latency, request_count);
}

void add_attachment(proto::HostStatistics& host, uint64_t id, const GuestCounters& counters) {
  proto::AttachmentStatistics& attachment = *host.add_attachments();
  attachment.set_attachment_id(id);
  *attachment.mutable_guest() = counters.make_statistics(GuestCounters::Buckets::kOmitted);
}

TEST(VolumeLoadsTest, CountsOnlyTheRequestsOfTheInterval) {
  GuestCounters counters;
  record_requests(counters.read, 50, 1s);
  record_requests(counters.write, 50, 1s);
  proto::HostStatistics before;
  add_attachment(before, 1, counters);
  record_requests(counters.write, 6, 100ns);
  record_requests(counters.discard, 2, 500ns);
  proto::HostStatistics after;
  add_attachment(after, 1, counters);
  add_attachment(after, 2, counters);

  const proto::VolumeRanking loads = compute_volume_loads(before, after, 2s);
  ASSERT_EQ(loads.volumes_size(), 2);
  EXPECT_EQ(loads.volumes(0).write().requests_per_second(), 4);
  EXPECT_EQ(loads.volumes(0).write().bytes_per_second(), 3000);
  EXPECT_EQ(loads.volumes(0).write().mean_latency_ns(), 200);
  EXPECT_FALSE(loads.volumes(0).read().has_mean_latency_ns());
  EXPECT_EQ(loads.volumes(1).write().requests_per_second(), 0);
}

}  // namespace
}  // namespace remora
