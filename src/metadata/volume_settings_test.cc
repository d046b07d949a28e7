#include "metadata/volume_settings.h"

#include <gtest/gtest.h>

namespace remora::metadata {
namespace {

TEST(VolumeSettingsTest, AcceptsOnlyGrowthToAValidSize) {
  for (const auto& [size_bytes, is_accepted] :
       std::initializer_list<std::pair<uint64_t, bool>>{{0, false},
                                                        {kGiB - kSectorBytes, false},
                                                        {kGiB, true},
                                                        {kGiB + 1, false},
                                                        {kGiB + kSectorBytes, true},
                                                        {kMaxVolumeBytes, true},
                                                        {kMaxVolumeBytes + kSectorBytes, false}}) {
    proto::VolumeRecord record;
    record.set_size_bytes(kGiB);
    proto::VolumeUpdate update;
    update.set_size_bytes(size_bytes);
    EXPECT_EQ(apply_update(record, update).ok(), is_accepted) << size_bytes;
    EXPECT_EQ(record.size_bytes(), is_accepted ? size_bytes : kGiB);
  }
}

TEST(VolumeSettingsTest, AbsentLimitIsKeptAndZeroRemovesIt) {
  proto::VolumeRecord record;
  record.set_size_bytes(kGiB);
  record.mutable_limits()->set_iops(500);
  record.mutable_limits()->set_bytes_per_second(kMiB);
  proto::VolumeUpdate update;
  update.set_iops(0);
  ASSERT_EQ(apply_update(record, update), absl::OkStatus());
  EXPECT_EQ(record.limits().iops(), 0);
  EXPECT_EQ(record.limits().bytes_per_second(), kMiB);

  update.set_iops(kMinIops);
  update.set_bytes_per_second(kMinBytesPerSecond - 1);
  EXPECT_TRUE(absl::IsInvalidArgument(apply_update(record, update)));
  EXPECT_EQ(record.limits().iops(), 0);
}

}  // namespace
}  // namespace remora::metadata
