#include "proto/volumes.pb.h"
#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

using ::testing::ElementsAre;
using Order = proto::ListVolumesRequest::Order;

class VolumeListingTest : public ServiceFixture {
 protected:
  std::vector<std::string> list_names(uint32_t expected_match_count) {
    const proto::ListVolumesResponse response = call(rpc::kListVolumes, request).value();
    EXPECT_EQ(response.match_count(), expected_match_count);
    std::vector<std::string> names;
    for (const proto::VolumeSummary& volume : response.volumes()) names.push_back(volume.name());
    return names;
  }

  proto::ListVolumesRequest request;
};

TEST_F(VolumeListingTest, SortsFiltersAndPagesAcrossSeveralScans) {
  constexpr int kVolumeCount = 1100;
  add_hosts(4);
  for (int number = 1; number <= kVolumeCount; ++number) {
    ASSERT_TRUE(create_volume(fmt::format("Vm-{}", number), "", number * kMiB).ok());
  }
  Order& order = *request.mutable_order();
  order.set_key(Order::KEY_SIZE);
  order.set_offset(998);
  request.set_limit(2);
  EXPECT_THAT(list_names(kVolumeCount), ElementsAre("Vm-999", "Vm-1000"));
  order.set_is_descending(true);
  request.set_name_substring("M-99");
  EXPECT_THAT(list_names(11), ElementsAre());
  order.set_offset(9);
  EXPECT_THAT(list_names(11), ElementsAre("Vm-990", "Vm-99"));
  request.set_is_at_risk(true);
  EXPECT_THAT(list_names(0), ElementsAre());
}

}  // namespace
}  // namespace remora::placement
