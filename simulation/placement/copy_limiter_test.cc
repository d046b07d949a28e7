#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

using ::testing::ElementsAre;
using ::testing::Not;

class CopyLimiterTest : public ServiceFixture {
 protected:
  CopyLimiterTest() {
    add_hosts(6);
    add_guest("db", "host0");
    scheduler.run_for(1s);
    finishes_copies = false;
    set_paused(true);
  }

  void set_paused(bool is_paused) {
    proto::CopyLimits request;
    request.set_is_paused(is_paused);
    ASSERT_TRUE(call(rpc::kLimitCopies, request).ok());
  }
};

TEST_F(CopyLimiterTest, KeepsAPausedCopyUntilItFailsToResume) {
  drain_host("host1");
  scheduler.run_for(1s);
  start_instance("placement0");
  scheduler.run_for(5s);
  expect_no_change();
  EXPECT_EQ(get_status().drains(0).stuck_volumes(0).reason(), "the copy to host3 is paused");
  set_paused(false);
  scheduler.run_for(40s);
  EXPECT_THAT(list_hosts("db", proto::ROLE_INCOMING), ElementsAre(Not("host3")));
}

TEST_F(CopyLimiterTest, ReplacesAStuckRepairDuringAPause) {
  stop_host("host1");
  scheduler.run_for(kReplacementDelay + 2s);
  EXPECT_THAT(list_hosts("db", proto::ROLE_INCOMING), ElementsAre("host3"));
  scheduler.run_for(40s);
  EXPECT_THAT(list_hosts("db", proto::ROLE_INCOMING), ::testing::Contains(Not("host3")));
}

}  // namespace
}  // namespace remora::placement
