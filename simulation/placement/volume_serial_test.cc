#include <gmock/gmock.h>

#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

class VolumeSerialTest : public ServiceFixture {
 protected:
  VolumeSerialTest() { add_hosts(3); }

  std::string get_serial(const std::string& name) {
    return call_on_volume(rpc::kShowVolume, name).value().serial();
  }
  std::string create_and_get_serial(const std::string& name) {
    EXPECT_TRUE(create_volume(name).ok());
    return get_serial(name);
  }

  const std::string prefix = "customer-0123456789-";
};

TEST_F(VolumeSerialTest, NameOfUpTo20BytesIsTheSerial) {
  const std::string data_serial = create_and_get_serial(prefix + "data");
  EXPECT_THAT(data_serial, testing::MatchesRegex("custom[+][0-9a-v]{13}"));
  EXPECT_NE(create_and_get_serial(prefix + "log"), data_serial);
  EXPECT_EQ(create_and_get_serial(prefix), prefix);
  EXPECT_EQ(create_and_get_serial("db"), "db");
}

TEST_F(VolumeSerialTest, VolumeOfAnEarlierReleaseKeepsItsSerialExclusively) {
  ASSERT_TRUE(create_volume(prefix + "data").ok());
  change_volume(get_record(prefix + "data").id(), [](auto& record) { record.clear_serial(); });
  EXPECT_EQ(get_serial(prefix + "data"), prefix);
  EXPECT_THAT(create_and_get_serial(prefix), testing::StartsWith("custom+"));
  EXPECT_EQ(create_and_get_serial("customer"), "customer");
}

}  // namespace
}  // namespace remora::placement
