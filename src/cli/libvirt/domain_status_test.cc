#include "cli/libvirt/domain_status.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace remora::cli {
namespace {

using enum IncomingPhase;

constexpr const char* kMigrating = "state='paused' reason='migration'";

IncomingPhase parse_attributes(std::string_view status, std::string_view job) {
  return parse_incoming_phase(fmt::format("<domstatus {}><job {}/></domstatus>", status, job))
      .value();
}

TEST(DomainStatusTest, OnlyThePreparePhaseCopiesStorage) {
  EXPECT_EQ(parse_attributes(kMigrating, "async='migration in' phase='prepare' flags='0x41'"),
            kCopyingStorage);
  EXPECT_EQ(parse_attributes(kMigrating, "async='migration in' phase='prepare' flags='0x81'"),
            kCopyingStorage);
  EXPECT_EQ(parse_attributes(kMigrating, "async='migration in' phase='prepare' flags='0x119'"),
            kCopyingMemory);
  EXPECT_EQ(parse_attributes(kMigrating, "async='migration in' phase='finish3' flags='0x41'"),
            kFinishing);
}

TEST(DomainStatusTest, DomainThatStopsHasNotArrived) {
  EXPECT_EQ(parse_attributes(kMigrating, ""), kFinishing);
  EXPECT_EQ(parse_attributes("state='shutdown'", "async='migration in' phase='prepare'"),
            kFinishing);
  EXPECT_FALSE(parse_incoming_phase("<domain/>").ok());
}

TEST(DomainStatusTest, DomainMayPauseAfterItsArrival) {
  EXPECT_EQ(parse_attributes("state='running'", "async='migration in' phase='finish3'"), kNone);
  EXPECT_EQ(parse_attributes("state='paused' reason='user'", ""), kNone);
  EXPECT_EQ(parse_attributes(kMigrating, "async='migration out' phase='perform3'"), kNone);
}

}  // namespace
}  // namespace remora::cli
