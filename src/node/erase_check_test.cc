#include "node/erase_check.h"

#include <gtest/gtest.h>

#include <set>

#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "simulation/io/process.h"
#include "simulation/io/simulated_key_value_store.h"

namespace remora {
namespace {

class EraseCheckTest : public testing::Test {
 protected:
  static constexpr VolumeId kVolumeId{7};

  // Replica ids count from 1.
  void create_volume(const std::vector<std::string>& member_hosts,
                     const std::string& excluded_host = "") {
    proto::VolumeRecord record;
    record.set_id(kVolumeId.value());
    record.set_opened_epoch(1);
    record.set_committed_sequence(10);
    for (const std::string& host : member_hosts) {
      proto::Member& member = *record.add_members();
      member.set_replica_id(record.members_size());
      member.set_host(host);
      member.set_is_excluded(host == excluded_host);
      member.set_role(proto::ROLE_FULL);
    }
    ASSERT_TRUE(etcd.execute({.puts = {{metadata::get_volume_key(kVolumeId),
                                        metadata::encode_value(record)}}})
                    .ok());
  }

  absl::Status check_first_replica(const std::set<uint64_t>& answering_ids,
                                   Sequence complete_through = {}) {
    absl::Status result = absl::UnknownError("the check did not finish");
    check_replicas_are_redundant(
        store, "host0", {{.id = ReplicaId(1), .volume_id = kVolumeId}}, {}, {.full_copy_count = 1},
        [&](VolumeId, const proto::Member& member, auto done) {
          done(answering_ids.contains(member.replica_id())
                   ? std::optional(CopyState{complete_through, complete_through, Sequence(10)})
                   : std::nullopt);
        },
        [&](absl::Status status) { result = std::move(status); });
    scheduler.run_for(1s);
    return result;
  }

  sim::Scheduler scheduler{1};
  sim::Process process{scheduler, "host0"};
  sim::KeyValueService etcd{scheduler};
  sim::SimulatedKeyValueStore store{etcd, process};
};

TEST_F(EraseCheckTest, HostWithTwoMembersCountsOnlyIfBothAnswer) {
  create_volume({"host0", "host1", "host2", "host2"});
  EXPECT_EQ(check_first_replica({4}).code(), absl::StatusCode::kFailedPrecondition);
  EXPECT_EQ(check_first_replica({3, 4}), absl::OkStatus());
  EXPECT_EQ(check_first_replica({2}), absl::OkStatus());
}

TEST_F(EraseCheckTest, ExcludedMemberNeedNotAnswerOnceAnotherHasItsWrites) {
  create_volume({"host0", "host1", "host2", "host3"}, /*excluded_host=*/"host3");
  EXPECT_EQ(check_first_replica({2}, Sequence(9)).code(), absl::StatusCode::kFailedPrecondition);
  EXPECT_EQ(check_first_replica({2}, Sequence(10)), absl::OkStatus());
}

}  // namespace
}  // namespace remora
