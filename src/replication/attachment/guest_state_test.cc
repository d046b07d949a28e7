#include "replication/attachment/guest_state.h"

#include <gtest/gtest.h>

namespace remora {
namespace {

using enum GuestEffect;
using enum GuestEvent;
using enum ServiceState;

struct GuestStep {
  GuestEvent event;
  ServiceState service;
  std::vector<GuestEffect> expected_effects;
};

struct GuestScenario {
  const char* name;
  std::vector<GuestStep> steps;
  bool expects_return_request = false;
  bool expects_resume_time = false;
  bool was_active_before_restart = false;
};

std::vector<GuestScenario> list_scenarios() {
  const GuestStep start{kStarted, kServing, {kStartHandover}};
  const GuestStep pause{kPaused, kServing, {}};
  return {
      {"StartRequestsTheHandover", {{kStarted, kWaiting, {kStartHandover}}}},
      {"StartOnAnEndedAttachmentRequestsNothing", {{kStarted, kEnded, {}}}},
      {.name = "ResumeOnTheOwnerRecordsItsTime",
       .steps = {start, pause, {kResumed, kServing, {}}},
       .expects_resume_time = true},
      {"PauseClearsTheResumeTime", {start, pause, {kResumed, kServing, {}}, pause}},
      {.name = "ResumeDuringTheReleaseRequestsTheReturn",
       .steps = {start, pause, {kResumed, kWaiting, {kStartReturn}}},
       .expects_return_request = true},
      {.name = "ResumeAfterTheReleaseRequestsTheReturn",
       .steps = {start, pause, {kResumed, kEnded, {kStartReturn}}},
       .expects_return_request = true},
      {"GuestThatRanDuringTheReleaseRequestsNoReturn",
       {start, {kPaused, kEnded, {}}, {kResumed, kEnded, {}}}},
      {"LastDisconnectionCancelsTheReturn",
       {start,
        start,
        pause,
        {kResumed, kEnded, {kStartReturn}},
        {kDisconnected, kWaiting, {kScheduleDisconnectionCheck}},
        {kDisconnected, kWaiting, {kCancelReturn, kScheduleDisconnectionCheck}}}},
      {"PauseDoesNotOutliveItsConnection",
       {start,
        pause,
        {kDisconnected, kServing, {kScheduleDisconnectionCheck}},
        {kStarted, kEnded, {}},
        {kResumed, kEnded, {}}}},
      {"PauseEndsWhenAnotherConnectionStarts",
       {start,
        pause,
        start,
        {kDisconnected, kServing, {kScheduleDisconnectionCheck}},
        {kPaused, kEnded, {}},
        {kResumed, kEnded, {}}}},
      {.name = "PauseDuringARestartCountsAsTheOwners",
       .steps = {{kStarted, kEnded, {kScheduleRestorationEnd}},
                 {kPaused, kEnded, {}},
                 {kResumed, kEnded, {kStartReturn}}},
       .expects_return_request = true,
       .was_active_before_restart = true},
  };
}

class GuestStateTest : public testing::TestWithParam<GuestScenario> {};

TEST_P(GuestStateTest, ProducesTheExpectedEffects) {
  GuestState guest;
  proto::AttachmentRestartState restart_state;
  restart_state.set_is_active(GetParam().was_active_before_restart);
  guest.restore_state(restart_state);
  for (int step_index = 0; const GuestStep& step : GetParam().steps) {
    SCOPED_TRACE(step_index++);
    EXPECT_EQ(guest.handle_event(step.event, step.service, Instant()), step.expected_effects);
  }
  EXPECT_EQ(guest.is_return_requested(), GetParam().expects_return_request);
  EXPECT_EQ(guest.get_resume_time().has_value(), GetParam().expects_resume_time);
}

INSTANTIATE_TEST_SUITE_P(Scenarios, GuestStateTest, testing::ValuesIn(list_scenarios()),
                         [](const auto& scenario) { return scenario.param.name; });

}  // namespace
}  // namespace remora
