#include "simulation/cluster/exemptions.h"

#include <gmock/gmock.h>

namespace remora::sim {
namespace {

TEST(ExemptionsTest, CeilingGrowsWithTheSeedCount) {
  const Counters counters{{"exemption: deleted volume rebuilt", 100}, {"guest: write", 1'000'000}};
  EXPECT_THAT(list_exceeded_ceilings(counters, 1'000'000), testing::IsEmpty());
  EXPECT_THAT(list_exceeded_ceilings(counters, 100),
              testing::ElementsAre(testing::HasSubstr("deleted volume rebuilt: count=100")));
}

TEST(ExemptionsTest, ExemptionWithoutACeilingFails) {
  EXPECT_THAT(list_exceeded_ceilings({{"exemption: new", 6}}, 1'000'000), testing::SizeIs(1));
}

}  // namespace
}  // namespace remora::sim
