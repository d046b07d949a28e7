#include "simulation/checkers/volume_monitor.h"

#include <gmock/gmock.h>

#include "metadata/encoding.h"
#include "metadata/generation_guard.h"
#include "metadata/keys.h"

namespace remora::sim {
namespace {

using ::testing::HasSubstr;

constexpr VolumeId kVolume(1);
constexpr AttachmentId kSource(10);
constexpr AttachmentId kDestination(11);

std::string get_host_name(uint64_t replica_id) { return fmt::format("host{}", replica_id); }

// A volume with members 1 to 4, attached to host "a" in epoch 1.
class VolumeMonitorTest : public ::testing::Test {
 protected:
  VolumeMonitorTest() {
    spdlog::set_level(spdlog::level::off);
    record.set_id(kVolume.value());
    record.set_size_bytes(kChunkBytes);
    for (uint64_t id = 1; id <= 4; ++id) {
      proto::Member& member = *record.add_members();
      member.set_replica_id(id);
      member.set_host(get_host_name(id));
    }
    store_record();
    get_volume().ownership.observe_command(OwnershipCommand::kAttach, "a");
    open_epoch(kSource, "a");
  }

  MonitoredVolume& get_volume() { return monitor.get_volume(kVolume); }
  void store_record() {
    const Transaction::Put put{metadata::get_volume_key(kVolume), metadata::encode_value(record)};
    ASSERT_TRUE(environment.etcd.execute({.puts = {put}}).ok());
  }
  void open_epoch(AttachmentId id, const std::string& host) {
    record.set_epoch(record.epoch() + 1);
    record.set_opened_epoch(record.epoch());
    record.mutable_attachment()->set_id(id.value());
    record.mutable_attachment()->set_host(host);
    store_record();
  }
  // Makes the first sequence, which zeroes block 0, durable on `replica_ids`.
  void append_first_record(std::initializer_list<uint64_t> replica_ids) {
    const Epoch epoch(record.epoch());
    DurabilityChecker& durability = get_volume().durability;
    durability.observe_record({.header = {.epoch = epoch,
                                          .sequence = Sequence(1),
                                          .block_count = 1,
                                          .kind = RecordKind::kZero}});
    for (const uint64_t id : replica_ids) {
      durability.observe_stored_record(get_host_name(id), epoch);
      durability.add_holdings(ReplicaId(id), 0, {.records = {{epoch, {Sequence(1), Sequence(2)}}}});
    }
  }
  void acknowledge_first_write(std::initializer_list<uint64_t> replica_ids) {
    const GuestRequest request =
        get_volume().data.start_request(RequestKind::kWriteZeroes, {0, kSectorsPerBlock});
    append_first_record(replica_ids);
    get_volume().durability.acknowledge_write(request);
  }
  // A forced attach succeeds, `replica_ids` store its record, and a recovery writes the one before.
  void undo_forced_takeover(std::initializer_list<uint64_t> replica_ids) {
    const proto::VolumeRecord previous = record;
    get_volume().ownership.observe_command(OwnershipCommand::kForcedAttach, "b");
    record.set_is_forced(true);
    open_epoch(kDestination, "b");
    get_volume().ownership.confirm_owner(kDestination);
    for (const uint64_t id : replica_ids) {
      get_volume().durability.observe_stored_record(get_host_name(id), Epoch(record.epoch()));
    }
    proto::Generation generation;
    generation.set_is_frozen(true);
    const Transaction::Put put{metadata::kGenerationKey, metadata::encode_value(generation)};
    ASSERT_TRUE(environment.etcd.execute({.puts = {put}}).ok());
    record = previous;
    store_record();
  }
  void complete_source_write() {
    OwnershipChecker& ownership = get_volume().ownership;
    ownership.handle_success(kSource, true, ownership.is_fenced(kSource, true));
  }

  Environment environment{1};
  VolumeMonitor monitor{environment};
  proto::VolumeRecord record;
};

// FaultInjector draws a member of the volume, and a deleted one has none.
TEST_F(VolumeMonitorTest, DelayedReleaseOfADeletedVolumeIsNoChange) {
  record.clear_attachment();
  store_record();
  ASSERT_TRUE(environment.etcd.execute({.deletes = {metadata::get_volume_key(kVolume)}}).ok());
  monitor.set_change_callback([](const MonitoredVolume& /*volume*/) { ADD_FAILURE(); });
  monitor.observe_release(
      get_volume(),
      {.epoch = Epoch(1), .kind = RecordKind::kRelease, .successor_id = kDestination});
}

TEST_F(VolumeMonitorTest, RejectsAnAcknowledgementWithTwoCopies) {
  acknowledge_first_write({1, 2});
  EXPECT_THAT(environment.violation, HasSubstr("acknowledged without three copies"));
}

TEST_F(VolumeMonitorTest, RejectsATrimOfTheThirdCopy) {
  acknowledge_first_write({1, 2, 3, 4});
  get_volume().durability.drop_through(ReplicaId(4), Sequence(1));
  EXPECT_EQ(environment.violation, "");
  get_volume().durability.drop_through(ReplicaId(3), Sequence(1));
  EXPECT_THAT(environment.violation, HasSubstr("fewer than three copies"));
}

TEST_F(VolumeMonitorTest, RejectsTheRemovalOfTheThirdCopy) {
  acknowledge_first_write({1, 2, 4});
  record.mutable_members()->RemoveLast();
  store_record();
  EXPECT_THAT(environment.violation, HasSubstr("fewer than three copies"));
}

TEST_F(VolumeMonitorTest, RejectsTheReuseOfACommittedSequence) {
  acknowledge_first_write({1, 2, 3});
  open_epoch(kSource, "a");
  append_first_record({});
  EXPECT_THAT(environment.violation, HasSubstr("committed sequence reused"));
}

TEST_F(VolumeMonitorTest, RejectsATakeoverWithoutACommand) {
  open_epoch(kDestination, "b");
  EXPECT_THAT(environment.violation, HasSubstr("attachment changed without a command"));
}

TEST_F(VolumeMonitorTest, RejectsAFailureOfTheOwner) {
  get_volume().ownership.handle_end(kSource);
  EXPECT_THAT(environment.violation, HasSubstr("guest failed while attached"));
}

TEST_F(VolumeMonitorTest, RejectsAnOlderAttachmentAfterANewerOneWrote) {
  OwnershipChecker& ownership = get_volume().ownership;
  ownership.observe_command(OwnershipCommand::kForcedAttach, "b");
  open_epoch(kDestination, "b");
  const bool was_fenced_before = ownership.is_fenced(kSource, true);
  ownership.handle_success(kDestination, true, false);
  ownership.handle_success(kSource, true, was_fenced_before);
  EXPECT_EQ(environment.violation, "");
  complete_source_write();
  EXPECT_THAT(environment.violation, HasSubstr("ended attachment served a request"));
}

TEST_F(VolumeMonitorTest, RejectsAFormerOwnerIfTwoHostsStoredTheTakeover) {
  undo_forced_takeover({1, 2});
  complete_source_write();
  EXPECT_THAT(environment.violation, HasSubstr("ended attachment served a request"));
}

TEST_F(VolumeMonitorTest, RejectsAFormerOwnerIfThreeHostsStoredTheTakeover) {
  undo_forced_takeover({1, 2, 3});
  complete_source_write();
  EXPECT_THAT(environment.violation, HasSubstr("ended attachment served a request"));
}

}  // namespace
}  // namespace remora::sim
