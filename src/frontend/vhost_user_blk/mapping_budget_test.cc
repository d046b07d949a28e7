#include "frontend/vhost_user_blk/mapping_budget.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "frontend/vhost_user_blk/guest_memory.h"

namespace remora::vhost {
namespace {

TEST(MappingBudgetTest, MappingCountsUntilItsRemovalHasFinished) {
  const auto budget = MappingBudget::create();
  ASSERT_TRUE(budget->reserve_bytes(GuestMemory::kMaxSizeBytes).ok());
  std::promise<void> unblocking;
  budget->release_after([future = unblocking.get_future()] { future.wait(); },
                        GuestMemory::kMaxSizeBytes);
  ASSERT_TRUE(absl::IsResourceExhausted(budget->reserve_bytes(GuestMemory::kMaxSizeBytes)));
  unblocking.set_value();
  while (!budget->reserve_bytes(GuestMemory::kMaxSizeBytes).ok()) std::this_thread::yield();
  budget->release_bytes(GuestMemory::kMaxSizeBytes);
}

TEST(MappingBudgetTest, AttachmentsThatTakeTheirMaximumLeaveSpaceForAnother) {
  constexpr uint64_t kUnitBytes = 16 * kGiB;
  std::vector<std::shared_ptr<MappingBudget>> units;
  for (int attachment_count = 0; attachment_count < 64; ++attachment_count) {
    const auto budget = MappingBudget::create();
    while (budget->reserve_bytes(kUnitBytes).ok()) units.push_back(budget);
  }
  const auto budget = MappingBudget::create();
  ASSERT_TRUE(budget->reserve_bytes(64 * kGiB).ok());
  budget->release_bytes(64 * kGiB);
  for (const auto& owner : units) owner->release_bytes(kUnitBytes);
}

}  // namespace
}  // namespace remora::vhost
