#include "os/background_log.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>

#include "base/check.h"

namespace remora {
namespace {

void log_to_unread_pipe() {
  std::array<int, 2> descriptors{};
  REMORA_CHECK(pipe(descriptors.data()) == 0 && dup2(descriptors[1], STDERR_FILENO) >= 0);
  start_background_log("test");
  for (int index = 0; index < 5000; ++index) spdlog::error(std::string(1024, 'x'));
  std::exit(get_dropped_log_line_count() > 2500 && get_dropped_log_line_count() < 4100 ? 0 : 1);
}

void fail_check_after_logging() {
  start_background_log("test");
  spdlog::error("last line");
  fail_check("file", 1, "condition");
}

TEST(BackgroundLogDeathTest, DropsLinesAndExitsWhileStderrIsFull) {
  EXPECT_EXIT(log_to_unread_pipe(), testing::ExitedWithCode(0), "");
}

TEST(BackgroundLogDeathTest, FailedCheckAndEarlierLinesReachStderr) {
  EXPECT_EXIT(fail_check_after_logging(), testing::KilledBySignal(SIGABRT),
              testing::AllOf(testing::HasSubstr("last line"), testing::HasSubstr("check failed")));
}

}  // namespace
}  // namespace remora
