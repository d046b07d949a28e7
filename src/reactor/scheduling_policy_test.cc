#include "reactor/scheduling_policy.h"

#include <gtest/gtest.h>

namespace remora {
namespace {

TEST(SchedulingPolicyTest, ChoosesAnActionForEachState) {
  using enum HostLoad;
  using enum SchedulingAction;
  struct Row {
    HostLoad host_load;
    bool is_real_time_available;
    SchedulingAction light_action;   // Polling is not useful.
    SchedulingAction recent_action;  // It is, and the last event is recent.
    SchedulingAction late_action;    // The event is old, or a disk request is pending.
  };
  for (const Row& row : {Row{kLow, false, kSleep, kPoll, kPoll},
                         {kLow, true, kSleep, kPoll, kPoll},
                         {kHigh, false, kSleep, kSleep, kSleep},
                         {kHigh, true, kRealTimeSleep, kRealTimePoll, kRealTimeSleep},
                         {kSaturated, false, kSleep, kSleep, kSleep},
                         {kSaturated, true, kRealTimeSleep, kRealTimeSleep, kRealTimeSleep}}) {
    SCOPED_TRACE(testing::Message() << "host_load=" << static_cast<int>(row.host_load)
                                    << " is_real_time_available=" << row.is_real_time_available);
    const auto choose_action = [&](bool is_polling_useful, Duration time_since_event,
                                   bool has_disk_requests = false) {
      return choose_scheduling_action({row.host_load, row.is_real_time_available, is_polling_useful,
                                       has_disk_requests, time_since_event});
    };
    EXPECT_EQ(choose_action(false, 0s), row.light_action);
    EXPECT_EQ(choose_action(false, kMaxRealTimePollDuration), row.light_action);
    EXPECT_EQ(choose_action(true, kMaxRealTimePollDuration - 1ns), row.recent_action);
    EXPECT_EQ(choose_action(true, kMaxRealTimePollDuration), row.late_action);
    EXPECT_EQ(choose_action(true, 0s, true), row.late_action);
  }
}

}  // namespace
}  // namespace remora
