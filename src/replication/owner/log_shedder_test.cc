#include "replication/owner/log_shedder.h"

#include <gtest/gtest.h>

#include "simulation/io/simulated_key_value_store.h"

namespace remora {
namespace {

// Members 0 to 2 are full. Member 3 is incoming, and its host has taken the volume from host0.
class LogShedderTest : public testing::Test {
 protected:
  LogShedderTest() {
    for (int index = 0; index < 4; ++index) {
      proto::Member& member = *record.add_members();
      member.set_replica_id(index + 1);
      member.set_host(fmt::format("host{}", index));
      member.set_role(index < 3 ? proto::ROLE_FULL : proto::ROLE_INCOMING);
    }
    links.update(record);
    for (const auto& link : links) {
      link->state = MemberLink::State::kStreaming;
      link->session.is_complete = link->is_full();
      link->session.min_timed_latency = 0s;
    }
    shedder.set_source_host("host0");
  }

  MemberLink& get_link(int index) const { return *links.find_link(ReplicaId(index + 1)); }

  // Times an append every 10 ms, and returns the shed members.
  MemberMask run_appends(Duration duration, Duration remote_latency, Duration local_latency = 1ms) {
    for (; duration > 0s; duration -= 10ms) {
      for (const auto& link : links) {
        link->session.last_timed_send_time = process.get_time();
        link->session.last_timed_latency = link->is_local ? local_latency : remote_latency;
      }
      shedder.update_links();
      scheduler.run_for(10ms);
    }
    return links.select([](const MemberLink& link) { return link.is_shed; });
  }

  sim::Scheduler scheduler{1};
  sim::KeyValueService etcd{scheduler};
  sim::Process process{scheduler, "host3"};
  sim::SimulatedKeyValueStore key_values{etcd, process};
  metadata::HostDirectory directory{key_values, [] {}};
  rpc::HostChannels channels{
      process, [](const std::string&, rpc::TrafficClass) { return std::unique_ptr<Stream>(); }};
  HostContext host{process, key_values, channels, directory, "host3", 1};
  proto::VolumeRecord record;
  MemberLinks links{host};
  LogShedder shedder{process, record, links};
};

TEST_F(LogShedderTest, ShedsTheSourceOnlyAfterSustainedCongestion) {
  EXPECT_EQ(run_appends(1s, 5ms), 0);
  EXPECT_EQ(run_appends(1s, 50ms, /*local_latency=*/50ms), 0);
  EXPECT_EQ(run_appends(40ms, 50ms), 0);
  EXPECT_EQ(run_appends(40ms, 50ms), get_link(0).bit);
  EXPECT_FALSE(get_link(0).session.is_complete);
  EXPECT_EQ(run_appends(10s, 1ms), get_link(0).bit);
}

TEST_F(LogShedderTest, LongRoundTripIsNoCongestion) {
  for (const auto& link : links) link->session.min_timed_latency = link->is_local ? 0s : 45ms;
  EXPECT_EQ(run_appends(1s, 50ms), 0);
}

TEST_F(LogShedderTest, EndsForGoodAfterItsMaxDuration) {
  record.set_size_bytes(kGiB);
  ASSERT_NE(run_appends(LogShedder::get_max_duration(kGiB), 50ms), 0);
  EXPECT_EQ(run_appends(100ms, 50ms), 0);
  get_link(0).session.is_complete = true;
  EXPECT_EQ(run_appends(1s, 50ms), 0);
  EXPECT_EQ(LogShedder::get_max_duration(16384 * kGiB), 1h);
}

TEST_F(LogShedderTest, EndsForGoodOnceDisabled) {
  ASSERT_NE(run_appends(1s, 50ms), 0);
  shedder.disable_shedding();
  get_link(0).session.is_complete = true;
  EXPECT_EQ(run_appends(1s, 50ms), 0);
}

TEST_F(LogShedderTest, ShedsTheDestinationBeforeTheSwitchover) {
  std::swap(get_link(0).is_local, get_link(3).is_local);
  record.mutable_successor()->mutable_attachment()->set_host("host3");
  EXPECT_EQ(run_appends(1s, 50ms), get_link(3).bit);
  record.clear_successor();
  EXPECT_EQ(run_appends(1s, 50ms), 0);
}

TEST_F(LogShedderTest, EndsOnceAnotherCopyIsIncompleteOrFull) {
  ASSERT_NE(run_appends(1s, 50ms), 0);
  get_link(1).session.is_complete = false;
  EXPECT_EQ(run_appends(10ms, 50ms), 0);
  get_link(1).session.is_complete = true;
  EXPECT_EQ(run_appends(1s, 50ms), 0);
  get_link(0).session.is_complete = true;
  ASSERT_NE(run_appends(1s, 50ms), 0);
  get_link(3).is_nearly_full = true;
  EXPECT_EQ(run_appends(10ms, 50ms), 0);
}

TEST_F(LogShedderTest, EndsIfTheMemberIsNotRemovedAfterThePromotion) {
  ASSERT_NE(run_appends(1s, 50ms), 0);
  get_link(3).member.set_role(proto::ROLE_FULL);
  EXPECT_NE(run_appends(LogShedder::kRemovalTimeout - 1s, 50ms), 0);
  EXPECT_EQ(run_appends(2s, 50ms), 0);
}

}  // namespace
}  // namespace remora
