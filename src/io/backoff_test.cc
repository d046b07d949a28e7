#include "io/backoff.h"

#include <gtest/gtest.h>

namespace remora {
namespace {

TEST(BackoffTest, DelayDoublesUpToTheMaximumUntilItIsReset) {
  Backoff backoff(10ms, 50ms);
  for (const Duration expected : {10ms, 20ms, 40ms, 50ms, 50ms}) {
    EXPECT_EQ(backoff.take_delay(), expected);
    EXPECT_FALSE(backoff.is_at_min_delay());
  }
  backoff.reset_delay();
  EXPECT_TRUE(backoff.is_at_min_delay());
  EXPECT_EQ(backoff.take_delay(), 10ms);
}

TEST(BackoffTest, AttemptCountStopsAtTheMaximumDoublingCount) {
  int attempt_count = 0;
  for (const Duration expected : {10ms, 20ms, 40ms, 40ms})
    EXPECT_EQ(advance_backoff(attempt_count, 10ms, /*max_doubling_count=*/2), expected);
  EXPECT_EQ(attempt_count, 2);
}

}  // namespace
}  // namespace remora
