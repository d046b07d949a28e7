#include "os/subprocess.h"

#include <gmock/gmock.h>

#include <csignal>
#include <thread>

namespace remora {
namespace {

using ::testing::HasSubstr;

constexpr Duration kTimeout = 60s;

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
  EXPECT_TRUE(absl::IsDeadlineExceeded(run_subprocess({"sleep", "600"}, 50ms).status()));
}

TEST(SubprocessTest, ShowsOutputWhileItRunsAndKillsTheChildOnDestruction) {
  auto child = Subprocess::start({"sh", "-c", "echo $$; exec sleep 600"}).value();
  while (child->read_output().value().empty()) ASSERT_FALSE(child->wait_for_exit(1ms));
  const Process process = Process::open(std::stoi(child->read_output().value())).value();
  child.reset();
  EXPECT_TRUE(process.wait_for_exit(0s));
}

TEST(SubprocessTest, ChildEndsWithTheThreadThatStartedIt) {
  std::unique_ptr<Subprocess> child;
  std::thread([&] { child = Subprocess::start({"sleep", "600"}).value(); }).join();
  EXPECT_EQ(child->wait_for_exit(kTimeout), SIGKILL);
}

}  // namespace
}  // namespace remora
