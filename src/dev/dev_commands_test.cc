#include "dev/dev_commands.h"

#include <gmock/gmock.h>

#include "os/files.h"
#include "os/temporary_directory.h"

namespace remora::dev {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

// A cluster that was never started, in which host0 and host1 have a store file.
class DevCommandsTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(initialize_cluster(get_path(), {.options = {.node_count = 3}}).ok());
    ASSERT_TRUE(create_file(get_path() / "data/host0/log", "data").ok());
    ASSERT_TRUE(create_file(get_path() / "data/host1/log", "data").ok());
  }

  const fs::path& get_path() const { return directory_.get_path(); }

 private:
  TemporaryDirectory directory_;
};

TEST_F(DevCommandsTest, WipeEmptiesOnlyTheNamedHost) {
  ASSERT_TRUE(wipe_hosts(get_path(), {.names = {"host0"}}).ok());
  EXPECT_TRUE(fs::is_empty(get_path() / "data/host0"));
  EXPECT_TRUE(fs::exists(get_path() / "data/host1/log"));
}

TEST_F(DevCommandsTest, WipeDeletesNothingIfOneNameIsRefused) {
  const FileDescriptor daemon_lock = lock_file(get_path() / "data/host1/log").value();
  const std::vector<std::pair<std::string, std::string>> cases{
      {"host1", "host1/log is locked by a running process"},
      {"etcd", "etcd is not a host"},
      {"..", "unknown host or process"},
      {"host0", "given twice"}};
  for (const auto& [name, error] : cases) {
    EXPECT_THAT(wipe_hosts(get_path(), {.names = {"host0", name}}).status().ToString(),
                HasSubstr(error));
    EXPECT_TRUE(fs::exists(get_path() / "data/host0/log")) << name;
  }
}

TEST_F(DevCommandsTest, StoppedProcessHasNoPidAndCannotBePaused) {
  const Json process =
      kill_processes(get_path(), {.names = {"host2"}}).value().json["processes"][0];
  EXPECT_EQ(process["state"], "stopped");
  EXPECT_TRUE(process["pid"].is_null());
  EXPECT_THAT(pause_processes(get_path(), {.names = {"host2"}}).status().ToString(),
              HasSubstr("host2 is not running"));
  EXPECT_TRUE(stop_cluster(get_path(), {}).ok());
}

}  // namespace
}  // namespace remora::dev
