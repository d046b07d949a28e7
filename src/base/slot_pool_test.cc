#include "base/slot_pool.h"

#include <gmock/gmock.h>

namespace remora {
namespace {

TEST(SlotPoolTest, ReusesSlotsAndKeepsReferencesValid) {
  SlotPool<int> pool;
  const auto first = pool.insert(10);
  const auto second = pool.insert(20);
  const int* address = &pool[second];
  EXPECT_EQ(pool.remove(first), 10);
  EXPECT_THAT(pool.list_slots(), testing::ElementsAre(second));
  EXPECT_EQ(pool.insert(30), first);
  for (int value = 0; value < 1000; ++value) pool.insert(value);
  EXPECT_EQ(&pool[second], address);
  EXPECT_EQ(pool.size(), 1002);
}

}  // namespace
}  // namespace remora
