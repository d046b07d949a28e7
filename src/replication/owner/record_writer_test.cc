#include "replication/owner/record_writer.h"

#include <gtest/gtest.h>

#include "metadata/command_token.h"
#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "simulation/io/simulated_key_value_store.h"
#include "simulation/io/simulated_network.h"

namespace remora {
namespace {

// No leader revokes the token here. The parameter says whether the change has one.
class RecordWriterTest : public testing::TestWithParam<bool> {
 protected:
  RecordWriterTest() {
    proto::VolumeRecord record;
    record.set_id(1);
    record.set_name("db");
    const Revision revision =
        etcd.execute(metadata::make_volume_transaction({}, &record))->revision;
    writer.emplace(host, metadata::VersionedVolume{record, revision}, [] {});
    token.set_leader_revision(
        etcd.execute({.puts = {{.key = metadata::kLeaderKey}, {.key = metadata::kTermKey}}})
            ->revision);
    token.set_slot_revision(
        etcd.execute(metadata::make_token_grant(token, /*leader_lease=*/0))->revision);
  }

  static absl::Status resize_volume(proto::VolumeRecord& record) {
    record.set_size_bytes(kMiB);
    return absl::OkStatus();
  }

  // The change expires after 1 s, and its first request times out after 2 s.
  void submit_resize() {
    const Instant deadline = process.get_time() + 1s;
    if (GetParam())
      return writer->submit_command_change({deadline, token}, resize_volume, make_completion());
    writer->submit_expiring_change(deadline, resize_volume, make_completion());
  }

  StatusCallback make_completion() {
    return [this](const absl::Status& status) { result_code = status.code(); };
  }

  void expect_outcome(absl::StatusCode code, uint64_t size_bytes) {
    scheduler.run_for(60s);
    EXPECT_EQ(result_code, code);
    EXPECT_EQ(writer->get_volume().revision, etcd.read(key).revision);
    EXPECT_EQ(writer->get_volume().record.size_bytes(), size_bytes);
  }

  const std::string key = metadata::get_volume_key(VolumeId(1));
  sim::Scheduler scheduler{1};
  sim::NetworkFabric fabric{scheduler};
  sim::Process process{scheduler, "host0"};
  sim::KeyValueService etcd{scheduler};
  sim::SimulatedKeyValueStore client{etcd, process};
  sim::SimulatedNetwork network{fabric, process, PeerRole::kHost};
  metadata::HostDirectory directory{client, [] {}};
  rpc::HostChannels channels{process, network,
                             [](const std::string& /*host*/) { return std::string(); }};
  HostContext host{.loop = process,
                   .key_values = client,
                   .channels = channels,
                   .directory = directory,
                   .host_name = "host0"};
  proto::CommandToken token;
  std::optional<RecordWriter> writer;
  std::optional<absl::StatusCode> result_code;
};

// Its reply to a member change compares revisions. The parameter says whether a swap is in flight.
TEST_P(RecordWriterTest, AdoptsAnUnversionedChangeOfThePlacementService) {
  if (GetParam()) {
    writer->submit_change(resize_volume, make_completion());
    while (etcd.read(key).revision == writer->get_volume().revision) scheduler.run_for(1us);
    ASSERT_FALSE(writer->is_idle());
  }
  metadata::VersionedVolume volume =
      *metadata::decode_versioned<proto::VolumeRecord>(etcd.read(key));
  proto::VolumeRecord next = volume.record;
  next.add_snapshots()->add_attached_hosts("host1");
  volume = {next, etcd.execute(metadata::make_volume_transaction(volume, &next))->revision};
  writer->adopt_snapshots(volume);
  scheduler.run_for(1s);
  EXPECT_EQ(writer->get_volume().revision, volume.revision);
}

TEST_P(RecordWriterTest, CancelsAnExpiredSwapThatIsStillInFlight) {
  client.delay_next_put(key, 30s);
  submit_resize();
  expect_outcome(absl::StatusCode::kAborted, 0);
}

TEST_P(RecordWriterTest, AdoptsAnExpiredSwapThatPrecedesItsCancellation) {
  client.delay_next_put(key, 2050ms);
  submit_resize();
  expect_outcome(absl::StatusCode::kOk, kMiB);
}

TEST_P(RecordWriterTest, CommandNeedsAValidToken) {
  ASSERT_TRUE(etcd.execute(metadata::make_token_revocation(token)).ok());
  writer->submit_command_change(
      {process.get_time() + 1h, GetParam() ? std::optional(token) : std::nullopt}, resize_volume,
      make_completion());
  expect_outcome(absl::StatusCode::kAborted, 0);
}

INSTANTIATE_TEST_SUITE_P(HasToken, RecordWriterTest, testing::Bool());

}  // namespace
}  // namespace remora
