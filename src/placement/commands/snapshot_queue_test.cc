#include "placement/commands/snapshot_queue.h"

#include <gmock/gmock.h>

#include "base/error.h"
#include "simulation/io/process.h"

namespace remora::placement {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class SnapshotQueueTest : public testing::Test {
 protected:
  void enqueue_command(const std::string& name, std::set<std::string> volumes,
                       uint64_t size_bytes = 0) {
    queue.enqueue_command(std::move(volumes), size_bytes, [this, name](auto release) {
      if (!release.ok()) return errors.push_back(release.status());
      started_names.push_back(name);
      releases[name] = *std::move(release);
    });
  }

  sim::Scheduler scheduler{1};
  sim::Process process{scheduler, "placement"};
  SnapshotQueue queue{process};
  std::vector<std::string> started_names;
  std::map<std::string, Callback<void()>> releases;
  std::vector<absl::Status> errors;
};

TEST_F(SnapshotQueueTest, RunsTheCommandsOfAVolumeInOrder) {
  enqueue_command("first", {"a"});
  enqueue_command("group", {"a", "b"});
  enqueue_command("second", {"b"});
  enqueue_command("other", {"c"});
  scheduler.run_for(100ms);
  EXPECT_THAT(started_names, ElementsAre("first", "other"));
  releases.at("first")();
  scheduler.run_for(100ms);
  EXPECT_THAT(started_names, ElementsAre("first", "other", "group"));
  releases.at("group")();
  scheduler.run_for(100ms);
  EXPECT_THAT(started_names, ElementsAre("first", "other", "group", "second"));
}

TEST_F(SnapshotQueueTest, RefusesACommandThatWaitsTooLong) {
  enqueue_command("first", {"a"});
  enqueue_command("second", {"a"});
  scheduler.run_for(SnapshotQueue::kWaitTimeout + 100ms);
  ASSERT_EQ(errors.size(), 1);
  EXPECT_EQ(get_outcome(errors[0]), ErrorOutcome::kNotApplied);
  EXPECT_THAT(errors[0].ToString(), HasSubstr("volume 'a'"));
}

TEST_F(SnapshotQueueTest, AdmitsBytesAtItsRate) {
  constexpr int kOfferedMibPerSecond = 100;
  constexpr Duration kDuration = 60s;
  for (int index = 0; index < kOfferedMibPerSecond * (kDuration / 1s); ++index) {
    enqueue_command(std::to_string(index), {std::to_string(index)}, kMiB);
    scheduler.run_for(Duration(1s) / kOfferedMibPerSecond);
  }
  const uint64_t expected_mib =
      SnapshotQueue::kBytesPerSecond / kMiB * ((kDuration + SnapshotQueue::kBurstDuration) / 1s);
  EXPECT_NEAR(started_names.size(), expected_mib, 2);
  EXPECT_THAT(errors.back().ToString(), HasSubstr("8 MiB/s"));
}

}  // namespace
}  // namespace remora::placement
