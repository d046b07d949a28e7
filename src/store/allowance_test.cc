#include "store/test_store_fixture.h"

namespace remora::store {
namespace {

class AllowanceTest : public StoreFixture {
 protected:
  AllowanceTest() : StoreFixture(256) {}

  bool exceeds_allowance(Replica& replica) { return replica.exceeds_allowance(store->get_usage()); }

  void run_checkpoint() {
    ASSERT_EQ(wait_for<absl::Status>([&](auto done) { store->write_checkpoint(done); }),
              absl::OkStatus());
  }

  void grow_beyond_allowance() {
    for (; !exceeds_allowance(get_replica()); end_block += 8)
      ASSERT_EQ(write(end_block, 8), IoError::kNone);
    run_checkpoint();
  }

  uint64_t end_block = 0;
};

TEST_F(AllowanceTest, RestartDoesNotRenewIt) {
  constexpr ReplicaId kOtherId{2};
  store->create_replica({kOtherId, VolumeId(2), 8}, kEpoch);
  grow_beyond_allowance();
  for (int count = 0; count < 2; ++count) {
    restart();
    EXPECT_TRUE(exceeds_allowance(get_replica()));
    EXPECT_FALSE(exceeds_allowance(*store->find_replica(kOtherId)));
  }
}

TEST_F(AllowanceTest, RestartDoesNotRenewItInAStoreThatItsMapLimits) {
  run_checkpoint();
  options.is_thin = false;
  map_state.headroom_bytes = 0;
  restart();
  run_checkpoint();
  ASSERT_TRUE(store->get_usage().is_nearly_full());
  grow_beyond_allowance();
  for (int count = 0; count < 2; ++count) {
    restart();
    run_checkpoint();
    EXPECT_TRUE(exceeds_allowance(get_replica()));
  }
}

TEST_F(AllowanceTest, IdleReplicaGetsANewOneAfterTheStoreHadSpace) {
  grow_beyond_allowance();
  ASSERT_EQ(write(0, 4096, RecordKind::kZero), IoError::kNone);
  run_checkpoint();
  run_checkpoint();
  ASSERT_FALSE(store->get_usage().is_nearly_full());
  for (uint64_t block = 0; block < 4096; block += 8) ASSERT_EQ(write(block, 8), IoError::kNone);
  ASSERT_TRUE(store->get_usage().is_nearly_full());
  EXPECT_FALSE(exceeds_allowance(get_replica()));
}

}  // namespace
}  // namespace remora::store
