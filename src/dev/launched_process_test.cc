#include "dev/launched_process.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "os/files.h"
#include "os/supervision.h"
#include "os/temporary_directory.h"

namespace remora::dev {
namespace {

using testing::HasSubstr;

constexpr Duration kTimeout = 60s;

class ProcessTest : public testing::Test {
 protected:
  void TearDown() override {
    if (const auto process = find_process()) EXPECT_TRUE(process->kill().ok());
  }

  LaunchedProcess launch_program(std::vector<std::string> arguments) const {
    return LaunchedProcess::launch({.arguments = std::move(arguments),
                                    .working_directory = directory_.get_path(),
                                    .lock_path = directory_.get_path() / "lock",
                                    .log_path = directory_.get_path() / "log"})
        .value();
  }

  // Returns once the shell has run `setup`.
  Process launch_sleeper(const std::string& setup = ":") const {
    launch_program({"sh", "-c", setup + "; echo started; exec sleep 600"});
    while (read_file(directory_.get_path() / "log").value().empty()) {
      std::this_thread::sleep_for(1ms);
    }
    return find_process().value();
  }

  std::optional<Process> find_process() const {
    return Process::find(directory_.get_path() / "lock").value();
  }

 private:
  TemporaryDirectory directory_;
};

TEST_F(ProcessTest, KilledProcessIsGoneBeforeItIsReaped) {
  EXPECT_FALSE(find_process());
  const Process process = launch_sleeper();
  ASSERT_TRUE(process.kill().ok());
  EXPECT_EQ(kill(process.get_pid(), 0), 0) << "expected a zombie";
  EXPECT_FALSE(find_process());
  EXPECT_TRUE(process.kill().ok());
}

TEST_F(ProcessTest, TerminatesAPausedProcess) {
  std::vector<Process> processes;
  processes.push_back(launch_sleeper());
  EXPECT_FALSE(processes[0].is_paused());
  ASSERT_TRUE(processes[0].pause().ok());
  EXPECT_TRUE(processes[0].is_paused());
  EXPECT_TRUE(terminate_processes(processes, kTimeout).ok());
  EXPECT_FALSE(find_process());
}

TEST_F(ProcessTest, KillsAProcessThatIgnoresSigterm) {
  std::vector<Process> processes;
  processes.push_back(launch_sleeper("trap '' TERM"));
  EXPECT_TRUE(terminate_processes(processes, 10ms).ok());
  EXPECT_FALSE(find_process());
}

TEST_F(ProcessTest, SecondInstanceDoesNotStart) {
  const Process first = launch_sleeper();
  EXPECT_THAT(launch_program({"sleep", "600"}).wait_until_ready(kTimeout).ToString(),
              HasSubstr("cannot lock"));
  EXPECT_EQ(find_process().value().get_pid(), first.get_pid());
}

TEST_F(ProcessTest, FailedStartQuotesOnlyItsOwnOutput) {
  EXPECT_THAT(launch_program({"remora-absent"}).wait_until_ready(kTimeout).ToString(),
              HasSubstr("cannot run remora-absent: No such file or directory"));
  EXPECT_THAT(launch_program({"sh", "-c", "echo cause >&2"}).wait_until_ready(kTimeout).ToString(),
              testing::EndsWith("ends with:\n  cause"));
}

TEST_F(ProcessTest, ProcessThatIsNeverReadyTimesOut) {
  const LaunchedProcess launched = launch_program({"sleep", "600"});
  while (!find_process()) std::this_thread::sleep_for(1ms);
  EXPECT_TRUE(absl::IsDeadlineExceeded(launched.wait_until_ready(10ms)));
}

TEST(SupervisionTest, PassesTheStoredDescriptorToTheNextProcess) {
  const TemporaryDirectory directory;
  const std::filesystem::path socket_path = directory.get_path() / "notify";
  const auto socket = NotificationSocket::create(socket_path).value();
  ASSERT_TRUE(create_file(directory.get_path() / "state", "stored").ok());
  setenv(kNotificationVariable, socket_path.c_str(), 1);
  EXPECT_TRUE(notify_readiness().ok());
  EXPECT_TRUE(store_descriptor(
                  share_descriptor(open_file(directory.get_path() / "state", O_RDONLY).value()))
                  .ok());
  unsetenv(kNotificationVariable);
  std::string message(16, '\0');
  message.resize(read(socket->get_descriptor(), message.data(), message.size()));
  EXPECT_EQ(message, "READY=1");

  const auto launched = LaunchedProcess::launch(
      {.arguments = {"sh", "-c", "test $LISTEN_PID/$LISTEN_FDS = $$/1 && cat <&3"},
       .working_directory = directory.get_path(),
       .lock_path = directory.get_path() / "lock",
       .log_path = directory.get_path() / "log",
       .inherited_descriptor = socket->receive_stored_descriptor()});
  EXPECT_THAT(launched.value().wait_until_ready(kTimeout).ToString(), testing::EndsWith("stored"));
}

}  // namespace
}  // namespace remora::dev
