#include "placement/health/volume_diagnosis.h"

#include <gtest/gtest.h>

namespace remora::placement {
namespace {

using enum proto::CopyBottleneck;

// Returns the host and the bottleneck of a copy between stores with these bottlenecks.
std::pair<std::string, proto::CopyBottleneck> diagnose_copy(proto::CopyBottleneck source,
                                                            proto::CopyBottleneck target) {
  proto::VolumeRecord record;
  proto::VolumeStatus status;
  Inspections inspections;
  for (const bool is_source : {true, false}) {
    const uint64_t id = record.members_size() + 1;
    record.add_members()->set_replica_id(id);
    inspections[ReplicaId(id)].mutable_store_load()->set_copy_bottleneck(is_source ? source
                                                                                   : target);
    proto::VolumeStatus::MemberStatus& member = *status.add_members();
    member.set_host(is_source ? "source" : "target");
    member.set_role(is_source ? proto::ROLE_FULL : proto::ROLE_INCOMING);
    member.set_completeness(is_source ? 1 : 0.5);
  }
  diagnose_members(record, inspections, {}, status);
  EXPECT_EQ(status.members(0).copy_bottleneck(), COPY_BOTTLENECK_NONE);
  return {status.members(1).copy_bottleneck_host(), status.members(1).copy_bottleneck()};
}

TEST(VolumeDiagnosisTest, NamesASourceOnlyIfTheTargetWaitsForItsThrottle) {
  using Result = std::pair<std::string, proto::CopyBottleneck>;
  EXPECT_EQ(diagnose_copy(COPY_BOTTLENECK_STORE_LATENCY, COPY_BOTTLENECK_TRANSFER),
            Result("source", COPY_BOTTLENECK_STORE_LATENCY));
  EXPECT_EQ(diagnose_copy(COPY_BOTTLENECK_STORE_LATENCY, COPY_BOTTLENECK_COMMIT_LATENCY),
            Result("target", COPY_BOTTLENECK_COMMIT_LATENCY));
  EXPECT_EQ(diagnose_copy(COPY_BOTTLENECK_OPERATOR_LIMIT, COPY_BOTTLENECK_TRANSFER),
            Result("target", COPY_BOTTLENECK_TRANSFER));
  EXPECT_EQ(diagnose_copy(COPY_BOTTLENECK_MAX_RATE, COPY_BOTTLENECK_NONE).second,
            COPY_BOTTLENECK_NONE);
}

}  // namespace
}  // namespace remora::placement
