#include "placement/control/step_pacer.h"

#include <gmock/gmock.h>

#include "simulation/placement/service_fixture.h"

namespace remora::placement {
namespace {

constexpr Duration kStepInterval = 1ms;

TEST(StepPacerTest, StartsOneStepPerIntervalAlthoughSlotsAreUnused) {
  sim::Scheduler scheduler(1);
  sim::Process process(scheduler, "placement");
  int step_count = 0;
  StepPacer pacer(process, 1s, [&] {
    for (; pacer.take_next_volume(); ++step_count) pacer.finish_step(pacer.start_step());
  });
  pacer.finish_step(pacer.start_step());
  for (uint64_t id = 1; id <= 10; ++id) EXPECT_FALSE(pacer.request_slot(VolumeId(id)));
  scheduler.run_for(3500ms);
  EXPECT_EQ(step_count, 3);
}

TEST(StepPacerTest, GivesFreeSlotsToWaitingVolumesInOrder) {
  sim::Scheduler scheduler(1);
  sim::Process process(scheduler, "placement");
  int notification_count = 0;
  StepPacer pacer(process, kStepInterval, [&] { ++notification_count; });
  StepPacer::StepId last_step = 0;
  while (pacer.request_slot(VolumeId(7))) {
    last_step = pacer.start_step();
    scheduler.run_for(2 * kStepInterval);
  }
  EXPECT_FALSE(pacer.request_slot(VolumeId(3)));
  EXPECT_FALSE(pacer.request_slot(VolumeId(7)));
  EXPECT_EQ(pacer.take_next_volume(), std::nullopt);

  pacer.finish_step(last_step);
  EXPECT_EQ(notification_count, 1);
  EXPECT_EQ(pacer.take_next_volume(), VolumeId(7));
  pacer.start_step();
  EXPECT_EQ(pacer.take_next_volume(), std::nullopt);

  scheduler.run_for(2 * StepPacer::kSlotTimeout);
  EXPECT_GT(notification_count, 1);
  EXPECT_EQ(pacer.take_next_volume(), VolumeId(3));
  EXPECT_EQ(pacer.take_next_volume(), std::nullopt);
}

TEST(StepPacerTest, ReducesTheSlotsAfterACommandAndAfterASlowStep) {
  sim::Scheduler scheduler(1);
  sim::Process process(scheduler, "placement");
  StepPacer pacer(process, 0s, [] {});
  const auto fill_slots = [&] {
    size_t step_count = 0;
    for (; pacer.request_slot(VolumeId(1)); ++step_count) pacer.start_step();
    return step_count;
  };
  pacer.reduce_slots();
  EXPECT_EQ(fill_slots(), StepPacer::kReducedSlotCount);
  scheduler.run_for(2 * StepPacer::kSlotTimeout + StepPacer::kReductionPeriod);
  EXPECT_EQ(fill_slots(), StepPacer::kSlotCount);
  scheduler.run_for(2 * StepPacer::kSlotTimeout);
  EXPECT_EQ(fill_slots(), StepPacer::kReducedSlotCount);
}

TEST(StepPacerTest, StepsOfOneSlowHostDoNotReduceTheSlots) {
  sim::Scheduler scheduler(1);
  sim::Process process(scheduler, "placement");
  StepPacer pacer(process, 0s, [] {});
  for (int round = 0; round < 20; ++round) {
    pacer.start_step();
    for (int index = 0; index < 19; ++index) pacer.finish_step(pacer.start_step());
    scheduler.run_for(StepPacer::kSlotTimeout + 1ms);
  }
  size_t step_count = 0;
  for (; pacer.request_slot(VolumeId(1)); ++step_count) pacer.start_step();
  EXPECT_EQ(step_count, StepPacer::kSlotCount);
}

TEST(StepPacerTest, StartOfACopyPassesTheOtherSteps) {
  sim::Scheduler scheduler(1);
  sim::Process process(scheduler, "placement");
  StepPacer pacer(process, 0s, [] {});
  while (pacer.request_slot(VolumeId(1))) pacer.start_step();
  pacer.request_slot(VolumeId(2));
  pacer.request_slot(VolumeId(3), /*is_first=*/true);
  pacer.request_slot(VolumeId(2), /*is_first=*/true);
  pacer.finish_step(1);
  for (const uint64_t id : {2, 3, 1}) EXPECT_EQ(pacer.take_next_volume(), VolumeId(id));
  EXPECT_EQ(pacer.take_next_volume(), std::nullopt);
}

TEST(StepPacerTest, EachRecentCommandRemovesSlots) {
  sim::Scheduler scheduler(1);
  sim::Process process(scheduler, "placement");
  StepPacer pacer(process, 0s, [] {});
  const auto count_slots = [&] {
    std::vector<StepPacer::StepId> steps;
    while (pacer.request_slot(VolumeId(1))) steps.push_back(pacer.start_step());
    for (const StepPacer::StepId step : steps) pacer.finish_step(step);
    return steps.size();
  };
  for (int index = 0; index < 100; ++index) pacer.record_command();
  EXPECT_EQ(count_slots(), StepPacer::kReducedSlotCount);
  scheduler.run_for(StepPacer::kReductionPeriod / 2);
  pacer.record_command();
  scheduler.run_for(StepPacer::kReductionPeriod * 3 / 4);
  EXPECT_EQ(count_slots(), StepPacer::kSlotCount - StepPacer::kSlotsPerCommand);
  scheduler.run_for(StepPacer::kReductionPeriod);
  EXPECT_EQ(count_slots(), StepPacer::kSlotCount);
}

TEST(StepPacerTest, OlderDrainPassesALaterOneButDoesNotStopIt) {
  sim::Scheduler scheduler(1);
  sim::Process process(scheduler, "placement");
  StepPacer pacer(process, 0s, [] {});
  while (pacer.request_slot(VolumeId(1), /*is_first=*/false, /*drain_revision=*/20))
    pacer.start_step();
  for (const uint64_t id : {2, 3, 4, 5})
    pacer.request_slot(VolumeId(id), /*is_first=*/false, /*drain_revision=*/10);
  pacer.request_slot(VolumeId(6));
  pacer.finish_step(1);
  for (const uint64_t id : {6, 2, 3, 1, 4, 5}) EXPECT_EQ(pacer.take_next_volume(), VolumeId(id));
  EXPECT_EQ(pacer.take_next_volume(), std::nullopt);
}

// Every volume has its guest on host0, and a member on each of host0 to host3. The swaps of host0
// are slower than a slot's timeout.
class PacedStepsTest : public ServiceFixture {
 protected:
  static constexpr int kVolumeCount = 4 * StepPacer::kSlotCount;
  static constexpr Duration kSwapTime = 4 * StepPacer::kSlotTimeout;

  void SetUp() override {
    add_hosts(4);
    for (int index = 0; index < kVolumeCount; ++index) add_guest(std::to_string(index), "host0");
    add_hosts(2);
    scheduler.run_for(1s);
    finishes_copies = false;
    hosts.at("host0").store.get_options().latency = {kSwapTime / 2, kSwapTime / 2};
  }

  int count_volumes_on_new_hosts() {
    int count = 0;
    for (int index = 0; index < kVolumeCount; ++index) {
      count += std::ranges::any_of(get_record(std::to_string(index)).members(),
                                   [](const auto& member) { return member.host() > "host3"; });
    }
    return count;
  }
};

TEST_F(PacedStepsTest, DrainSendsFewStepsAtOnceAndFinishes) {
  const uint64_t initial_count = hosts.at("host0").store.get_request_count();
  drain_host("host3");
  scheduler.run_for(StepPacer::kSlotTimeout / 2);
  EXPECT_EQ(hosts.at("host0").store.get_request_count() - initial_count, StepPacer::kSlotCount);
  finishes_copies = true;
  scheduler.run_for(10min);
  EXPECT_EQ(get_host_status("host3").replica_count(), 0);
}

TEST_F(PacedStepsTest, StalledVolumesDoNotWaitForSlots) {
  drain_host("host3");
  stop_host("host1");
  stop_host("host2");
  scheduler.run_for(3 * kSwapTime);
  EXPECT_EQ(count_volumes_on_new_hosts(), kVolumeCount);
}

}  // namespace
}  // namespace remora::placement
