#include "placement/control/member_tracker.h"

#include <gmock/gmock.h>

namespace remora::placement {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class MemberTrackerTest : public ::testing::Test {
 protected:
  MemberTrackerTest() { record.add_members()->set_replica_id(1); }

  MemberTracker::Result update(Duration time, bool is_accepting_writes) {
    proto::OwnedVolumeReport report;
    report.add_members()->set_replica_id(1);
    report.mutable_members(0)->set_is_accepting_writes(is_accepting_writes);
    return tracker.update(record, &report, hosts, Instant(time));
  }

  proto::VolumeRecord record;
  HostTable hosts;
  MemberTracker tracker{10s};
};

TEST_F(MemberTrackerTest, NewMemberIsConnectingUntilTheTimeout) {
  const MemberTracker::Result result = update(0s, false);
  EXPECT_THAT(result.history.connecting_members, ElementsAre(ReplicaId(1)));
  EXPECT_EQ(result.next_change, Instant(MemberTracker::kConnectTimeout));
  EXPECT_THAT(update(MemberTracker::kConnectTimeout, false).history.connecting_members, IsEmpty());
}

TEST_F(MemberTrackerTest, MemberIsUnwritableAfterAnUninterruptedDelay) {
  update(0s, false);
  update(9s, true);
  EXPECT_THAT(update(10s, false).history.connecting_members, IsEmpty());
  EXPECT_EQ(update(19s, false).next_change, Instant(20s));
  EXPECT_THAT(update(19s, false).history.unwritable_members, IsEmpty());
  EXPECT_THAT(update(20s, false).history.unwritable_members, ElementsAre(ReplicaId(1)));
}

TEST_F(MemberTrackerTest, IncomingMemberIsUnwritableOnceItsCopyWasBlockedForTheDelay) {
  record.mutable_members(0)->set_host("A");
  record.mutable_members(0)->set_role(proto::ROLE_INCOMING);
  update(0s, true);
  hosts.update_host("A", [](HostView& host) { host.stores = {{.is_copy_blocked = true}}; });
  EXPECT_THAT(update(1s, true).history.unwritable_members, IsEmpty());
  EXPECT_THAT(update(11s, true).history.unwritable_members, ElementsAre(ReplicaId(1)));
}

TEST_F(MemberTrackerTest, CopyWithoutACompleteSourceIsSourcelessOnceItStopsAdvancing) {
  record.mutable_members(0)->set_host("A");
  record.mutable_members(0)->set_role(proto::ROLE_INCOMING);
  const auto list_sourceless = [this](Duration time, uint64_t filled_bytes) {
    hosts.update_host("A", [&](HostView& host) {
      host.replicas = {{.id = ReplicaId(1), .filled_bytes = filled_bytes}};
    });
    return update(time, true).history.sourceless_members;
  };
  EXPECT_THAT(list_sourceless(0s, 0), IsEmpty());
  EXPECT_THAT(list_sourceless(15s, kGiB), IsEmpty());
  EXPECT_THAT(list_sourceless(30s, kGiB + kMiB), ElementsAre(ReplicaId(1)));
  EXPECT_THAT(list_sourceless(32s, 2 * kGiB), IsEmpty());
}

TEST_F(MemberTrackerTest, DelayStartsWhenTheMaintenanceEnds) {
  const auto set_maintenance = [this](proto::MaintenanceState state) {
    hosts.update_host("A", [&](HostView& host) { host.maintenance = state; });
  };
  record.mutable_members(0)->set_host("A");
  update(0s, true);
  set_maintenance(proto::MAINTENANCE_STATE_GRANTED);
  update(1s, false);
  EXPECT_THAT(update(60s, false).history.unwritable_members, IsEmpty());
  set_maintenance(proto::MAINTENANCE_STATE_NONE);
  EXPECT_THAT(update(61s, false).history.unwritable_members, IsEmpty());
  EXPECT_THAT(update(71s, false).history.unwritable_members, ElementsAre(ReplicaId(1)));
}

TEST_F(MemberTrackerTest, RepeatedRemovalDoesNotLengthenAnExclusion) {
  for (int count = 0; count < 8; ++count) tracker.exclude_host("A", Instant(0s));
  EXPECT_THAT(update(10s, true).history.overflowed_hosts, IsEmpty());
}

TEST_F(MemberTrackerTest, ExclusionsDouble) {
  tracker.exclude_host("A", Instant(0s));
  EXPECT_THAT(update(9s, true).history.overflowed_hosts, ElementsAre("A"));
  EXPECT_THAT(update(10s, true).history.overflowed_hosts, IsEmpty());
  tracker.exclude_host("A", Instant(10s));
  EXPECT_EQ(update(10s, true).next_change, Instant(30s));
}

}  // namespace
}  // namespace remora::placement
