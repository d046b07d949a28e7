#include "reactor/timer_queue.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace remora {
namespace {

TEST(TimerQueueTest, MatchesOrderedMapUnderRandomOperations) {
  std::mt19937_64 random(1);
  TimerQueue queue;
  using Key = std::pair<Instant, size_t>;  // Deadline and insertion index.
  std::map<Key, TimerQueue::TimerId> expected;
  std::vector<std::pair<Key, TimerQueue::TimerId>> history;
  size_t fired_index = 0;
  for (Instant now; history.size() < 50'000; now += 1ns) {
    const Key key{now + Duration(random() % 500), history.size()};
    expected[key] = queue.add_timer(key.first, [&, key] { fired_index = key.second; });
    history.emplace_back(key, expected[key]);

    // The timer may have expired or been cancelled, and its slot may be in use again.
    const auto& [cancelled_key, id] = history.rbegin()[random() % std::min(history.size(), 999UL)];
    queue.cancel_timer(id);
    expected.erase(cancelled_key);

    while (Callback<void()> callback = queue.pop_expired(now)) {
      callback();
      ASSERT_FALSE(expected.empty());
      ASSERT_LE(expected.begin()->first.first, now);
      ASSERT_EQ(fired_index, expected.begin()->first.second);
      expected.erase(expected.begin());
    }
    ASSERT_EQ(queue.get_next_deadline().has_value(), !expected.empty());
    if (!expected.empty()) ASSERT_EQ(queue.get_next_deadline(), expected.begin()->first.first);
  }
}

}  // namespace
}  // namespace remora
