#include "placement/state/reported_state.h"

#include <gmock/gmock.h>

#include "metadata/report_digest.h"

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
    reply = host_report;
    metadata::abbreviate_report(reply, state.get_digest());
    return apply_reply();
  }

  proto::HostReport host_report;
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

TEST_F(ReportedStateTest, ReceivesAllVolumesAgainAfterAFailedPoll) {
  poll_host();
  reply.Clear();
  EXPECT_THAT(apply_reply(), ElementsAre(1, 2));
  EXPECT_THAT(poll_host(), ElementsAre(1, 2));
}

TEST_F(ReportedStateTest, ComparesEveryReportOfAHostThatSendsNoDigest) {
  reply = host_report;
  EXPECT_THAT(apply_reply(), ElementsAre(1, 2));
  reply.mutable_owned_volumes(0)->set_epoch(3);
  EXPECT_THAT(apply_reply(), ElementsAre(1));
}

}  // namespace
}  // namespace remora::placement
