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
  request.set_search_text("M-99");
  EXPECT_THAT(list_names(11), ElementsAre());
  order.set_offset(9);
  EXPECT_THAT(list_names(11), ElementsAre("Vm-990", "Vm-99"));
  request.set_is_at_risk(true);
  EXPECT_THAT(list_names(0), ElementsAre());
}

TEST_F(VolumeListingTest, SearchFindsLabelsStatesHostsAndConditions) {
  add_hosts(4);
  add_guest("db", "host1");
  ASSERT_TRUE(create_volume("logs").ok());
  proto::VolumeUpdate update;
  update.set_name("logs");
  update.add_added_labels("customer=c1217");
  ASSERT_TRUE(call(rpc::kLabelVolume, update).ok());
  request.mutable_order();
  const auto expect_match = [this](const char* text, const char* name) {
    request.set_search_text(text);
    EXPECT_THAT(list_names(1), ElementsAre(name)) << text;
  };
  expect_match("Customer=c1217", "logs");
  expect_match("detached", "logs");
  expect_match("host1", "db");
  stop_host("host1");
  scheduler.run_for(10s);
  expect_match("owner_down", "db");
}

TEST_F(VolumeListingTest, SearchFindsLocalityAndIgnoresTheCaseOfNonAsciiVmNames) {
  add_hosts(4);
  add_guest("db", "host1");
  ASSERT_TRUE(create_volume("logs").ok());
  change_volume(get_record("db").id(), [](auto& record) {
    record.mutable_attachment()->mutable_vm()->set_name("Äther-Сервер");
  });
  scheduler.run_for(3s);
  request.mutable_order();
  for (const char* text : {"Äther", "äTHER-сЕРВЕР", "Local"}) {
    request.set_search_text(text);
    EXPECT_THAT(list_names(1), ElementsAre("db")) << text;
  }
  for (const char* text : {"Öther", "remote"}) {
    request.set_search_text(text);
    EXPECT_THAT(list_names(0), ElementsAre()) << text;
  }
}

TEST_F(VolumeListingTest, RelatedHostIncludesAnOwnerWithoutAMember) {
  add_hosts(5);
  ASSERT_TRUE(create_volume("db", "", 10 * kGiB).ok());
  add_hosts(1, kGiB);
  proto::AttachVolumeRequest attachment;
  attachment.set_name("db");
  attachment.set_host("host5");
  ASSERT_TRUE(call(rpc::kAttachVolume, attachment).ok());
  request.mutable_order();
  request.set_related_host("host5");
  EXPECT_THAT(list_names(1), ElementsAre("db"));
}

}  // namespace
}  // namespace remora::placement
