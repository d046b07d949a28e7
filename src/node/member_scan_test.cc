#include "node/member_scan.h"

#include <gtest/gtest.h>

#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "proto/records.pb.h"
#include "simulation/io/simulated_key_value_store.h"

namespace remora {
namespace {

TEST(MemberScanTest, FindsEachMemberOfTheHostOnceWithOneRequestPerPage) {
  constexpr uint64_t kPageCount = 5;
  sim::Scheduler scheduler{1};
  sim::Process process{scheduler, "host1"};
  sim::KeyValueService etcd{scheduler};
  sim::SimulatedKeyValueStore store{etcd, process};
  std::vector<VolumeId> expected_ids;
  for (uint64_t id = 1; id < kPageCount * kScanPageRecordCount; ++id) {
    proto::VolumeRecord record;
    record.set_id(id);
    record.add_members()->set_host("host10");
    if (id % 3 != 0) {
      record.add_members()->set_host("host1");
      expected_ids.emplace_back(id);
    }
    ASSERT_TRUE(etcd.execute({.puts = {{metadata::get_volume_key(VolumeId(id)),
                                        metadata::encode_value(record)}}})
                    .ok());
  }
  const Lifetime lifetime;
  std::vector<VolumeId> ids;
  scan_members(store, lifetime, "host1", [&](const auto& members) {
    for (const ListedMember& member : members.value()) ids.push_back(member.replica.volume_id);
  });
  scheduler.run_for(1s);
  EXPECT_EQ(ids, expected_ids);
  EXPECT_EQ(store.get_request_count(), kPageCount);
}

}  // namespace
}  // namespace remora
