#include "libvirt/domain_status.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace remora::libvirt {
namespace {

using enum IncomingPhase;

constexpr const char* kPausedForMigration = "state='paused' reason='migration'";

DomainStatus parse_status(std::string_view status, std::string_view job) {
  return parse_domain_status(fmt::format("<domstatus {}><job {}/></domstatus>", status, job))
      .value();
}

IncomingPhase parse_attributes(std::string_view status, std::string_view job) {
  return parse_status(status, job).incoming_phase;
}

TEST(DomainStatusTest, SourceMayHaveResumedUnlessItMigratesOrHasNeverPaused) {
  using enum OutgoingPhase;
  constexpr const char* kBooted = "state='running' reason='booted'";
  constexpr const char* kCancelled = "async='migration out' phase='confirm3_cancelled'";
  const std::vector<std::tuple<const char*, const char*, OutgoingPhase>> cases{
      {kBooted, "", kNeverPaused},
      {kBooted, kCancelled, kNeverPaused},
      {kBooted, "async='migration out' phase='perform3'", kMigrating},
      {"state='paused' reason='user'", "async='migration out' phase='begin3'", kMigrating},
      {kPausedForMigration, "async='migration out' phase='perform3_done'", kSwitchingOver},
      {kPausedForMigration, kCancelled, kMayHaveResumed},
      {kPausedForMigration, "", kMayHaveResumed},
      {"state='running' reason='migration canceled'", "", kMayHaveResumed},
      {"state='running' reason='unpaused'", "async='save'", kMayHaveResumed},
      {"", "", kMayHaveResumed}};
  for (const auto& [status, job, expected_phase] : cases)
    EXPECT_EQ(parse_status(status, job).outgoing.phase, expected_phase) << status << ", " << job;
}

TEST(DomainStatusTest, OnlyThePreparePhaseCopiesStorage) {
  EXPECT_EQ(
      parse_attributes(kPausedForMigration, "async='migration in' phase='prepare' flags='0x41'"),
      kCopyingStorage);
  EXPECT_EQ(
      parse_attributes(kPausedForMigration, "async='migration in' phase='prepare' flags='0x81'"),
      kCopyingStorage);
  EXPECT_EQ(
      parse_attributes(kPausedForMigration, "async='migration in' phase='prepare' flags='0x119'"),
      kCopyingMemory);
  EXPECT_EQ(
      parse_attributes(kPausedForMigration, "async='migration in' phase='finish3' flags='0x41'"),
      kFinishing);
}

TEST(DomainStatusTest, DomainThatStopsHasNotArrived) {
  EXPECT_EQ(parse_attributes(kPausedForMigration, ""), kFinishing);
  EXPECT_EQ(parse_attributes("state='shutdown'", "async='migration in' phase='prepare'"),
            kFinishing);
  EXPECT_FALSE(parse_domain_status("<domain/>").ok());
}

TEST(DomainStatusTest, DomainMayPauseAfterItsArrival) {
  EXPECT_EQ(parse_attributes("state='running'", "async='migration in' phase='finish3'"), kNone);
  EXPECT_EQ(parse_attributes("state='paused' reason='user'", ""), kNone);
  EXPECT_EQ(parse_attributes(kPausedForMigration, "async='migration out' phase='perform3'"), kNone);
}

}  // namespace
}  // namespace remora::libvirt
