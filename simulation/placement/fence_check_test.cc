#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

using FenceCheckTest = ServiceFixture;

TEST_F(FenceCheckTest, FailsWhileEtcdListsAGuestOnTheHost) {
  add_hosts(4);
  add_guest("db", "host0");
  proto::NamedHostRequest request;
  request.set_host("host0");
  EXPECT_TRUE(absl::IsFailedPrecondition(call(rpc::kCheckFence, request).status()));
  ASSERT_TRUE(call_on_volume(rpc::kDetachVolume, "db").ok());
  EXPECT_EQ(call(rpc::kCheckFence, request).status(), absl::OkStatus());
}

}  // namespace
}  // namespace remora::placement
