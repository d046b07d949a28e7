#include "bench/load/hook_server.h"

#include <gmock/gmock.h>

#include <future>
#include <latch>

namespace remora::bench {
namespace {

TEST(HookServerTest, PassesArgumentsAndReturnsTheHandlersError) {
  const HookServer server([](const std::vector<std::string>& arguments) {
    return arguments.size() == 1 ? absl::OkStatus() : absl::InternalError(arguments.back());
  });
  EXPECT_TRUE(call_hook(server.get_socket_path(), {"patch"}).ok());
  EXPECT_EQ(call_hook(server.get_socket_path(), {"migrate", "a b=c"}).message(), "a b=c");
}

TEST(HookServerTest, RunsCallsConcurrently) {
  std::latch calls(2);
  const HookServer server([&](const std::vector<std::string>& /*arguments*/) {
    calls.arrive_and_wait();
    return absl::OkStatus();
  });
  auto first = std::async(std::launch::async,
                          [&] { return call_hook(server.get_socket_path(), {"first"}); });
  EXPECT_TRUE(call_hook(server.get_socket_path(), {"second"}).ok());
  EXPECT_TRUE(first.get().ok());
}

TEST(HookServerTest, CallFailsOnceTheServerIsGone) {
  const std::string path =
      HookServer([](const auto& /*arguments*/) { return absl::OkStatus(); }).get_socket_path();
  EXPECT_THAT(call_hook(path, {"patch"}).ToString(), testing::HasSubstr("cannot connect"));
  EXPECT_FALSE(std::filesystem::exists(std::filesystem::path(path).parent_path()));
}

}  // namespace
}  // namespace remora::bench
