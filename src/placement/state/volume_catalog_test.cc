#include "placement/state/volume_catalog.h"

#include <gtest/gtest.h>

#include "metadata/keys.h"
#include "simulation/io/simulated_key_value_store.h"

namespace remora::placement {
namespace {

TEST(VolumeCatalogTest, ForgetsADirectDestinationThatWasForcedOutBeforeItsRecord) {
  sim::Scheduler scheduler(1);
  sim::Process process(scheduler, "placement");
  sim::KeyValueService etcd(scheduler);
  sim::SimulatedKeyValueStore store(etcd, process);
  HostTable hosts;
  VolumeCatalog catalog(store, hosts, [](VolumeId) {}, [] {});
  proto::VolumeRecord record;
  record.set_id(1);
  const auto record_owner = [&](const std::string& host, uint64_t epoch) {
    record.mutable_attachment()->set_host(host);
    record.set_epoch(epoch);
    record.set_opened_epoch(epoch);
    const std::string key = metadata::get_volume_key(VolumeId(1));
    ASSERT_TRUE(etcd.execute({.puts = {{key, metadata::encode_value(record)}}}).ok());
    scheduler.run_for(1s);
  };
  record_owner("source", 1);
  catalog.add_direct_handover(VolumeId(record.id()), record.epoch(), "destination");
  EXPECT_EQ(catalog.get_volumes_on("destination").size(), 1);
  record_owner("claimant", 3);
  EXPECT_TRUE(catalog.get_volumes_on("destination").empty());
}

}  // namespace
}  // namespace remora::placement
