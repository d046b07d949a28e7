#include "bench/subprocess.h"

#include <gmock/gmock.h>

namespace remora::bench {
namespace {

using ::testing::HasSubstr;

constexpr Seconds kTimeout{60};

TEST(SubprocessTest, ReturnsOnlyStdout) {
  EXPECT_EQ(run_subprocess({"sh", "-c", "echo out; echo error >&2"}, kTimeout).value(), "out\n");
}

TEST(SubprocessTest, ReportsTheExitStatusAndStderr) {
  EXPECT_THAT(run_subprocess({"sh", "-c", "echo cause >&2; exit 7"}, kTimeout).status().ToString(),
              HasSubstr("exited with status 7: cause"));
}

TEST(SubprocessTest, ReportsAMissingProgram) {
  EXPECT_TRUE(absl::IsNotFound(run_subprocess({"/nonexistent/remora"}, kTimeout).status()));
}

TEST(SubprocessTest, KillsTheProgramAfterTheTimeout) {
  EXPECT_TRUE(absl::IsDeadlineExceeded(run_subprocess({"sleep", "600"}, Seconds(0.05)).status()));
}

}  // namespace
}  // namespace remora::bench
