#include "store/test_store_fixture.h"

namespace remora::store {
namespace {

using CloseDuringOpeningTest = StoreFixture;

TEST_F(CloseDuringOpeningTest, CompletesAfterAnyStepAndKeepsTheData) {
  bool has_opened = false;
  for (uint64_t step_count = 0; !has_opened; ++step_count) {
    SCOPED_TRACE(testing::Message() << "step_count=" << step_count);
    ASSERT_EQ(write(step_count, 1), IoError::kNone);
    ASSERT_EQ(flush(get_replica()), IoError::kNone);
    crash();
    store = open_store(process, disk, create_simulated_map_database(process, map_state), options,
                       [&](const absl::Status& status) { has_opened = status.ok(); });
    uint64_t step_index = 0;
    ASSERT_TRUE(scheduler.run_until([&] { return step_index++ >= step_count; }));
    close_store();
    restart();
    ASSERT_EQ(store->get_watermark().store_id, store_id);
    expect_all_blocks_readable();
  }
}

}  // namespace
}  // namespace remora::store
