#include "placement/state/reported_state.h"

#include <gmock/gmock.h>

#include <random>

#include "metadata/report_history.h"
#include "placement/state/host_view.h"

namespace remora::placement {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class ReportedStateTest : public ::testing::Test {
 protected:
  ReportedStateTest() {
    host_report.add_stores();
    for (const uint64_t id : {1, 2}) host_report.add_owned_volumes()->set_volume_id(id);
  }

  // Returns the changed volumes.
  std::vector<uint64_t> apply_reply() {
    std::vector<uint64_t> volumes;
    ReportedState::ChangeCallback record_change = [&](VolumeId volume, bool /*is_suspect*/) {
      volumes.push_back(volume.value());
    };
    state.apply_report(reply, record_change);
    return volumes;
  }

  std::vector<uint64_t> poll_host() {
    history.record_owned_volumes(host_report);
    history.record_storage(host_report);
    reply = history.make_reply(state.get_version());
    return apply_reply();
  }

  proto::HostReport host_report;
  metadata::ReportHistory history{1};
  proto::HostReport reply;
  ReportedState state;
};

TEST_F(ReportedStateTest, KeepsOwnedVolumesThatAReplyOmits) {
  EXPECT_THAT(poll_host(), ElementsAre(1, 2));
  host_report.mutable_owned_volumes(0)->mutable_read_counts()->set_local(5);
  host_report.mutable_stores(0)->set_live_bytes(7);
  EXPECT_THAT(poll_host(), IsEmpty());
  EXPECT_THAT(reply.owned_volumes(), IsEmpty());
  EXPECT_NE(state.find_owned_volume(VolumeId(1)), nullptr);
  EXPECT_EQ(state.get_stores()[0].live_bytes(), 7);
}

TEST_F(ReportedStateTest, SeesChangedAndRemovedVolumes) {
  poll_host();
  host_report.mutable_owned_volumes(1)->set_is_stalled(true);
  EXPECT_THAT(poll_host(), ElementsAre(2));
  EXPECT_TRUE(state.find_owned_volume(VolumeId(2))->is_stalled());
  host_report.clear_owned_volumes();
  EXPECT_THAT(poll_host(), ElementsAre(1, 2));
  EXPECT_EQ(state.find_owned_volume(VolumeId(1)), nullptr);
}

TEST_F(ReportedStateTest, SeesTheNewerOfTwoOwnersOfAVolumeInEitherOrder) {
  host_report.mutable_owned_volumes(0)->set_epoch(7);
  host_report.mutable_owned_volumes(1)->set_volume_id(1);
  host_report.mutable_owned_volumes(1)->set_epoch(5);
  EXPECT_THAT(poll_host(), ElementsAre(1));
  EXPECT_EQ(state.find_owned_volume(VolumeId(1))->epoch(), 7);
  host_report.mutable_owned_volumes()->SwapElements(0, 1);
  EXPECT_THAT(poll_host(), IsEmpty());
  EXPECT_THAT(reply.owned_volumes(), IsEmpty());
}

TEST_F(ReportedStateTest, ReceivesAllVolumesAgainAfterAFailedPoll) {
  poll_host();
  reply.Clear();
  EXPECT_THAT(apply_reply(), ElementsAre(1, 2));
  EXPECT_THAT(poll_host(), ElementsAre(1, 2));
}

TEST_F(ReportedStateTest, ReceivesACompleteReportFromAnotherProcess) {
  poll_host();
  history = metadata::ReportHistory(uint64_t{1} << 40);
  host_report.mutable_owned_volumes()->RemoveLast();
  EXPECT_THAT(poll_host(), ElementsAre(2));
  EXPECT_EQ(reply.base_version(), 0);
}

// Epochs and sizes repeat, so entries also return to earlier values, and after their removal.
proto::HostReport draw_report(std::mt19937& random) {
  constexpr uint64_t kIdCount = 200;
  proto::HostReport report;
  for (uint64_t id = 1; id <= kIdCount; ++id) {
    if (random() % 4 != 0) {
      proto::OwnedVolumeReport& owned = *report.add_owned_volumes();
      owned.set_volume_id(id);
      owned.set_epoch(random() % 2);
    }
    if (random() % 4 == 0) continue;
    report.add_replica_ids(id);
    report.add_replica_volume_ids(id);
    report.add_replica_bytes(random() % 2);
    report.add_replica_filled_bytes(random() % 2);
  }
  return report;
}

TEST_F(ReportedStateTest, DeltasReproduceEveryReportHoweverManyThePollerMisses) {
  std::mt19937 random(1);
  HostView view;
  std::map<bool, int> reply_counts;  // By whether the reply was complete.
  for (int round = 0; round < 1000; ++round) {
    host_report = draw_report(random);
    history.record_owned_volumes(host_report);
    history.record_storage(host_report);
    if (random() % 4 != 0) continue;
    poll_host();
    view.apply_report(reply, Instant(), Duration());
    ++reply_counts[reply.base_version() == 0];
    ASSERT_EQ(std::ssize(state.list_owned_volumes()), host_report.owned_volumes_size());
    for (const proto::OwnedVolumeReport& owned : host_report.owned_volumes()) {
      ASSERT_EQ(state.find_owned_volume(VolumeId(owned.volume_id()))->epoch(), owned.epoch());
    }
    ASSERT_EQ(std::ssize(view.replicas), host_report.replica_ids_size());
    for (int index = 0; index < host_report.replica_ids_size(); ++index) {
      ASSERT_EQ(view.replicas[index].id.value(), host_report.replica_ids(index));
      ASSERT_EQ(view.replicas[index].live_bytes, host_report.replica_bytes(index));
      ASSERT_EQ(view.replicas[index].filled_bytes, host_report.replica_filled_bytes(index));
    }
  }
  EXPECT_GT(reply_counts[true], 10);
  EXPECT_GT(reply_counts[false], 10);
}

}  // namespace
}  // namespace remora::placement
