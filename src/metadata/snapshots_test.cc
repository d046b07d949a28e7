#include "metadata/snapshots.h"

#include <gmock/gmock.h>

namespace remora::metadata {
namespace {

TEST(SnapshotsTest, ClusterAcceptsSnapshotsUpToItsLimit) {
  EXPECT_TRUE(check_cluster_snapshot_count(1'000'000, kMaxSnapshotGroupSize).ok());
  EXPECT_TRUE(check_cluster_snapshot_count(kMaxClusterSnapshotCount - 2, 2).ok());
  const absl::Status status = check_cluster_snapshot_count(kMaxClusterSnapshotCount - 1, 2);
  EXPECT_TRUE(absl::IsResourceExhausted(status));
  EXPECT_THAT(status.ToString(), testing::HasSubstr("its limit is 1048576"));
}

}  // namespace
}  // namespace remora::metadata
