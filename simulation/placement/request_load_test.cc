// Placement by the request rates that hosts report.
#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

constexpr uint64_t kDatabaseRate = 20'000;

class RequestLoadTest : public ServiceFixture {
 protected:
  // Every full or incoming member of a volume in `database_names` reports kDatabaseRate.
  void add_reporting_hosts(int count) {
    const size_t first_index = hosts.size();
    add_hosts(count, 100 * kGiB);
    scheduler.run_for(3s);
    for (size_t index = first_index; index < hosts.size(); ++index) {
      const std::string host = fmt::format("host{}", index);
      fleet.set_report_filter(host, [this, host](proto::HostReport& report) {
        for (const std::string& name : database_names) {
          const proto::VolumeRecord record = get_record(name);
          for (const proto::Member& member : record.members()) {
            if (member.host() != host || member.role() == proto::ROLE_SPARE) continue;
            proto::BusyReplica& busy = *report.add_busy_replicas();
            busy.set_volume_id(record.id());
            busy.set_store_id(member.store_id());
            busy.set_requests_per_second(kDatabaseRate);
          }
        }
      });
    }
  }

  void add_database(const std::string& host, uint64_t size_bytes = 64 * kMiB) {
    const std::string name = fmt::format("db{}", database_names.size());
    add_guest(name, host, size_bytes);
    database_names.push_back(name);
    scheduler.run_for(3s);
  }

  int count_databases_on_busiest_host() const {
    std::map<std::string, int> counts;
    int max_count = 0;
    for (const std::string& name : database_names) {
      for (const std::string& host : list_hosts(name))
        max_count = std::max(max_count, ++counts[host]);
    }
    return max_count;
  }

  std::vector<std::string> database_names;
};

TEST_F(RequestLoadTest, NewCopiesAvoidBusyStoresThatHoldFewerBytes) {
  add_reporting_hosts(6);
  add_database("host0");
  std::string idle_host;
  for (int index = 0; index < 6; ++index) {
    const std::string host = fmt::format("host{}", index);
    if (std::ranges::count(list_hosts("db0"), host) == 0) idle_host = host;
  }
  add_guest("large", idle_host, 2 * kGiB);
  scheduler.run_for(3s);
  add_database(idle_host);
  EXPECT_EQ(count_databases_on_busiest_host(), 1);
}

TEST_F(RequestLoadTest, FarCopiesLeaveHotStoresAndThenStay) {
  add_reporting_hosts(3);
  for (const char* host : {"host0", "host1", "host2"}) add_database(host);
  add_reporting_hosts(6);
  scheduler.run_for(30s);
  EXPECT_EQ(count_databases_on_busiest_host(), 3);
  scheduler.run_for(300s);
  EXPECT_EQ(count_databases_on_busiest_host(), 1);
  for (int index = 0; index < 3; ++index)
    EXPECT_THAT(list_hosts(database_names[index]), testing::Contains(fmt::format("host{}", index)));
  expect_no_change();
}

TEST_F(RequestLoadTest, NothingMovesIfNoStoreWouldBeLessBusy) {
  add_reporting_hosts(4);
  for (const char* host : {"host0", "host1", "host2"}) add_database(host);
  scheduler.run_for(300s);
  ASSERT_GE(count_databases_on_busiest_host(), 2);
  expect_no_change();
}

TEST_F(RequestLoadTest, SpareInABusyStoreIsNotPromotedAlthoughItsHostHasAnIdleStore) {
  add_reporting_hosts(3);
  for (const char* host : {"host0", "host1"}) add_database(host);
  // The second store is nearly full, so both spares go to the first.
  add_host("host3", "3", /*store_count=*/2, 100 * kGiB);
  bool is_first_store_busy = false;
  fleet.set_report_filter("host3", [&](proto::HostReport& report) {
    if (!is_first_store_busy) return report.mutable_stores(1)->set_live_bytes(70 * kGiB);
    proto::BusyReplica& busy = *report.add_busy_replicas();
    busy.set_store_id(report.stores(0).id());
    busy.set_requests_per_second(kDatabaseRate);
  });
  scheduler.run_for(5s);
  is_first_store_busy = true;
  scheduler.run_for(300s);
  for (const std::string& name : database_names)
    EXPECT_THAT(list_hosts(name, proto::ROLE_SPARE), testing::ElementsAre("host3"));
}

}  // namespace
}  // namespace remora::placement
