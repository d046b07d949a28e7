#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

using DomainSpellingTest = ServiceFixture;

// Simulated hosts store their domain as given, like a released daemon.
TEST_F(DomainSpellingTest, SeparatesCopiesInOneDomainOfSeveralStoredSpellings) {
  add_hosts(3);
  add_guest("attached", "host0");
  ASSERT_TRUE(create_volume("detached").ok());
  for (const auto& [host, domain] :
       {std::pair{"host0", "rack1"}, {"host1", "Rack1"}, {"host2", "\ufeffrack1"}}) {
    const std::string key = metadata::get_host_key(host);
    proto::HostRecord record = metadata::decode_value<proto::HostRecord>(etcd.read(key)).value();
    record.set_domain(domain);
    ASSERT_TRUE(etcd.execute({.puts = {{key, metadata::encode_value(record)}}}).ok());
  }
  add_hosts(2);
  scheduler.run_for(120s);
  for (const char* name : {"attached", "detached"}) {
    EXPECT_THAT(list_hosts(name), testing::UnorderedElementsAre(testing::_, "host3", "host4"));
  }
  expect_no_change();
}

}  // namespace
}  // namespace remora::placement
