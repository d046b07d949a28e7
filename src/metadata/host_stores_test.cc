#include "metadata/host_stores.h"

#include <gtest/gtest.h>

namespace remora::metadata {
namespace {

TEST(HostStoresTest, ReadsTheStoreIdOfAVersionOneRecord) {
  proto::HostRecord host;
  ASSERT_TRUE(host.ParseFromString(std::string("\x29\x07\0\0\0\0\0\0\0", 9)));
  EXPECT_TRUE(has_store(host, 7));
  EXPECT_FALSE(has_store(host, 8));
}

TEST(HostStoresTest, SingleStoreFieldsDescribeTheLastStoreWithAnId) {
  std::vector<proto::StoreReport> stores(3);
  stores[0].set_id(1);
  stores[1].set_id(2);
  stores[1].set_failure("write failed");
  stores[1].set_capacity_bytes(100);
  stores[1].set_live_bytes(10);
  stores[1].set_is_copy_blocked(true);
  proto::HostReport report;
  set_store_reports(report, stores);
  upgrade_host_report(report);
  EXPECT_EQ(report.stores_size(), 3);

  report.clear_stores();
  upgrade_host_report(report);
  ASSERT_EQ(report.stores_size(), 1);
  EXPECT_EQ(report.stores(0).SerializeAsString(), stores[1].SerializeAsString());
}

}  // namespace
}  // namespace remora::metadata
