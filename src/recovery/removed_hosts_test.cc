#include "recovery/removed_hosts.h"

#include <gmock/gmock.h>

#include "metadata/encoding.h"
#include "metadata/generation.h"
#include "metadata/keys.h"

namespace remora::recovery {
namespace {

// G52.
TEST(RemovedHostsTest, OnlyALaterListOfTheSameGenerationShowsARemoval) {
  const std::string key = metadata::get_host_key("host1");
  proto::HostRecord record;
  record.set_address("10.0.0.1:7000");
  Snapshot backup{{key, {key, metadata::encode_value(record), 10}}};
  Inventories inventories;
  const auto find_hosts = [&](Revision list_revision) {
    inventories["host0"].set_host_list_revision(list_revision);
    return find_removed_hosts({}, backup, inventories);
  };
  EXPECT_THAT(find_hosts(11), testing::IsEmpty());
  inventories["host0"].add_registered_hosts("host0");
  EXPECT_THAT(find_hosts(11), testing::ElementsAre("host1"));
  EXPECT_THAT(find_hosts(9), testing::IsEmpty());
  EXPECT_THAT(find_hosts(metadata::tag_revision(1, 11)), testing::IsEmpty());
  inventories["host2"].add_registered_hosts("host1");
  EXPECT_THAT(find_hosts(11), testing::IsEmpty());
  inventories.erase("host2");
  backup[key].value = metadata::encode_value(proto::HostRecord());
  EXPECT_THAT(find_hosts(11), testing::IsEmpty());
}

}  // namespace
}  // namespace remora::recovery
