// Tests of the removal of an incomplete member while fewer than three others are complete.
#include "replication/owner/membership.h"

#include <gmock/gmock.h>

#include <deque>

#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "metadata/read_transaction.h"
#include "proto/conversions.h"
#include "replication/owner/member_exclusion.h"
#include "replication/owner/takeover.h"
#include "rpc/server.h"
#include "simulation/io/simulated_key_value_store.h"
#include "simulation/io/simulated_network.h"

namespace remora {
namespace {

constexpr uint64_t kChunkCount = 4;
constexpr uint64_t kCommitPoint = 100;

// Reports its coverage, and applies no trim.
class ReportingMember {
 public:
  ReportingMember(sim::NetworkFabric& fabric, const std::string& name)
      : process_(fabric.get_scheduler(), name),
        network_(fabric, process_, PeerRole::kHost),
        listener_(*network_.listen(name + ":1", [this](std::unique_ptr<Stream> stream) {
          server_.accept(std::move(stream));
        })) {
    server_.add_handler(rpc::kHeartbeat, [this](const auto& /*request*/, rpc::Responder responder) {
      responder.reply(ReplicaReport{.covered_through = coverage_.get_complete_through(),
                                    .is_damaged = !damaged_chunks_.empty()}
                          .encode());
    });
    server_.add_handler(
        rpc::kProbeReplica, [this](const auto& /*request*/, rpc::Responder responder) {
          proto::InspectReplicaResponse response;
          *response.mutable_report()->mutable_coverage() = coverage_.encode();
          *response.mutable_report()->mutable_damaged_chunks() = encode_intervals(damaged_chunks_);
          responder.reply(response);
        });
  }

  void add_coverage(uint64_t first, uint64_t last, uint64_t chunk_count = kChunkCount) {
    coverage_.add(ChunkIndex(0), ChunkIndex(chunk_count), {Sequence(first), Sequence(last + 1)});
  }
  void damage_chunk() { damaged_chunks_.add(ChunkIndex(2), ChunkIndex(3)); }
  void pause_process() { process_.pause(); }

 private:
  sim::Process process_;
  sim::SimulatedNetwork network_;
  rpc::Server server_;
  std::unique_ptr<Listener> listener_;
  Coverage coverage_{kChunkCount};
  ChunkSet damaged_chunks_;
};

// Can refuse writes, as etcd does under a NOSPACE alarm.
class AlarmedStore final : public KeyValueStore {
 public:
  AlarmedStore(EventLoop& loop, KeyValueStore& store, const bool& has_alarm)
      : loop_(loop), store_(store), has_alarm_(has_alarm) {}

  void execute(Transaction transaction, ResultCallback<TransactionResult> done) override {
    if (!has_alarm_ || metadata::is_read_only(transaction))
      return store_.execute(std::move(transaction), std::move(done));
    loop_.defer([done = std::move(done)]() mutable { done(absl::UnavailableError("NOSPACE")); });
  }
  void read(const std::string& key, ResultCallback<KeyValue> done) override {
    store_.read(key, std::move(done));
  }
  void read_page(const std::string& prefix, const std::string& first_key, size_t max_key_count,
                 ResultCallback<std::vector<KeyValue>> done) override {
    store_.read_page(prefix, first_key, max_key_count, std::move(done));
  }
  std::unique_ptr<Watch> watch(const std::string& prefix,
                               Callback<void(const WatchUpdate&)> on_update) override {
    return store_.watch(prefix, std::move(on_update));
  }
  void grant_lease(Duration time_to_live, ResultCallback<LeaseId> done) override {
    store_.grant_lease(time_to_live, std::move(done));
  }
  void renew_lease(LeaseId lease, StatusCallback done) override {
    store_.renew_lease(lease, std::move(done));
  }

 private:
  EventLoop& loop_;
  KeyValueStore& store_;
  const bool& has_alarm_;
};

// Members 0 and 1 are complete. kRemoved and kPartial are full members that cover 1 to 50.
class PartialRemovalTest : public testing::Test,
                           private WriteStream::Listener,
                           private Heartbeats::Listener {
 protected:
  static constexpr int kRemoved = 2;
  static constexpr int kPartial = 3;
  static constexpr int kSpare = 4;

  PartialRemovalTest() {
    for (const proto::Member& member : volume.record.members())
      members.emplace_back(fabric, member.host());
    for (const int index : {0, 1}) members[index].add_coverage(1, kCommitPoint);
    for (const int index : {kRemoved, kPartial}) members[index].add_coverage(1, 50);
    links.update(volume.record);
    stream.start(Epoch(1), Sequence(kCommitPoint));
    stream.publish_commits();
  }

  metadata::VersionedVolume create_volume() {
    proto::VolumeRecord record;
    record.set_id(1);
    record.set_name("db");
    record.set_size_bytes(kChunkCount * kChunkBytes);
    record.set_epoch(1);
    record.set_opened_epoch(1);
    for (int index = 0; index <= kSpare; ++index) {
      proto::Member& member = *record.add_members();
      member.set_replica_id(index + 1);
      member.set_store_id(index + 1);
      member.set_host(fmt::format("member{}", index));
      member.set_role(index == kSpare ? proto::ROLE_SPARE : proto::ROLE_FULL);
    }
    initialize_witnesses(record);
    EXPECT_TRUE(etcd.execute(metadata::make_volume_transaction({}, &record)).ok());
    return *metadata::decode_versioned<proto::VolumeRecord>(
        etcd.read(metadata::get_volume_key(VolumeId(1))));
  }

  void start_removal(bool counts_partial_copies, int index, std::optional<absl::Status>& result) {
    heartbeats.start_round();
    scheduler.run_for(100ms);
    heartbeats.start_round();  // With the trim.
    scheduler.run_for(100ms);
    proto::ChangeMembersRequest request;
    request.set_record_revision(volume.revision);
    request.set_removed_replica_id(index + 1);
    request.set_counts_partial_copies(counts_partial_copies);
    membership.change_members(request, [&](const absl::Status& status) { result = status; });
  }

  absl::StatusCode request_removal(bool counts_partial_copies = true, int index = kRemoved) {
    std::optional<absl::Status> result;
    start_removal(counts_partial_copies, index, result);
    EXPECT_TRUE(scheduler.run_until([&] { return result.has_value(); }));
    scheduler.run_for(5s);  // Past the timeout of the removal.
    const absl::Status status = result.value_or(absl::UnknownError("no result"));
    EXPECT_EQ(writer.get_volume().record.members_size(), status.ok() ? 4 : 5);
    EXPECT_EQ(links.find_link(ReplicaId(index + 1))->is_counted(), !status.ok());
    return status.code();
  }

  sim::Scheduler scheduler{1};
  sim::NetworkFabric fabric{scheduler};
  sim::KeyValueService etcd{scheduler};
  sim::Process process{scheduler, "owner"};
  sim::SimulatedNetwork network{fabric, process, PeerRole::kHost};
  sim::SimulatedKeyValueStore key_values{etcd, process};
  metadata::HostDirectory directory{key_values, [] {}};
  rpc::HostChannels channels{process, network, [](const std::string& host) { return host + ":1"; }};
  bool has_alarm = false;
  AlarmedStore alarmed_store{process, key_values, has_alarm};
  HostContext host{process, alarmed_store, channels, directory, "owner", 1};
  std::deque<ReportingMember> members;
  metadata::VersionedVolume volume = create_volume();
  RecordWriter writer{host, volume, [] {}};
  MemberLinks links{host};
  FairShare share{process};
  WriteStream stream{process, links, share, *this};
  ReadHeat heat;
  Heartbeats heartbeats{process, volume.record, volume.revision, links, stream, heat, *this};
  WitnessQuorum witnesses{host, volume.record, volume.revision, links};
  Membership membership{process, writer, links, witnesses, stream, heartbeats};

 private:
  void handle_commit(Instant /*issue_time*/) override {}
  void handle_nearly_full_member() override {}
  void handle_report() override { membership.advance(); }
  void handle_link_failure(MemberLink& /*link*/, const absl::Status& /*status*/) override {}
};

constexpr absl::StatusCode kRefused = absl::StatusCode::kFailedPrecondition;

TEST_F(PartialRemovalTest, IncompleteMemberAndSpareTogetherAreACopy) {
  members[kSpare].add_coverage(51, kCommitPoint);
  EXPECT_EQ(request_removal(/*counts_partial_copies=*/false), kRefused);
  EXPECT_EQ(request_removal(), absl::StatusCode::kOk);
}

using TakeoverWaitTest = PartialRemovalTest;

TEST_F(TakeoverWaitTest, NoMemberIsAwaitedWhileAnotherHasNeitherAnsweredNorFailed) {
  heartbeats.start_round();
  scheduler.run_for(100ms);
  const auto silence_member = [&](uint64_t id, MemberLink::State state) -> MemberLink& {
    MemberLink& link = *links.find_link(ReplicaId(id));
    link.state = state;
    link.session.report.reset();
    return link;
  };
  const MemberLink& failed = silence_member(1, MemberLink::State::kFailed);
  silence_member(2, MemberLink::State::kFailed);
  silence_member(3, MemberLink::State::kNew);
  const Takeover takeover(host, volume.record, links, witnesses, stream, [] {});
  EXPECT_FALSE(takeover.is_awaited(failed));
  silence_member(3, MemberLink::State::kFailed);
  EXPECT_TRUE(takeover.is_awaited(failed));
}

TEST_F(PartialRemovalTest, SpareKeepsWritesThatOnlyOneDomainHasCompletely) {
  members[kRemoved].add_coverage(51, kCommitPoint);
  for (const proto::Member& member : volume.record.members()) {
    proto::HostRecord host_record;
    host_record.set_name(member.host());
    host_record.set_domain(member.replica_id() <= kCopyCount ? "rack1" : "rack2");
    ASSERT_TRUE(etcd.execute({.puts = {{metadata::get_host_key(member.host()),
                                        metadata::encode_value(host_record)}}})
                    .ok());
  }
  scheduler.run_for(1s);
  links.update(volume.record);
  for (int round = 0; round < 2; ++round) {
    heartbeats.start_round();
    scheduler.run_for(100ms);
  }
  EXPECT_EQ(heartbeats.get_highest_trim(), Sequence(50));
}

TEST_F(PartialRemovalTest, MemberCountsAgainIfEtcdIsDownOrRefusesWrites) {
  members[kSpare].add_coverage(51, kCommitPoint);
  etcd.set_available(false);
  ASSERT_EQ(request_removal(), kRefused);
  etcd.set_available(true);
  has_alarm = true;
  ASSERT_EQ(request_removal(), kRefused);
  has_alarm = false;
  EXPECT_EQ(request_removal(), absl::StatusCode::kOk);
}

TEST_F(PartialRemovalTest, FailedMemberIsNotExcludedWhileEtcdRefusesWrites) {
  MemberExclusion exclusion(host, writer, links, stream);
  MemberLink& link = *links.find_link(ReplicaId(kSpare + 1));
  link.state = MemberLink::State::kFailed;
  link.is_reported_lost = true;
  for (const bool is_alarmed : {true, false}) {
    has_alarm = is_alarmed;
    exclusion.exclude_failed_members();
    scheduler.run_for(1s);
    EXPECT_EQ(link.is_counted(), is_alarmed);
  }
}

// The owner cannot tell this swap from one that etcd has applied.
TEST_F(PartialRemovalTest, QuorumSurvivesAnotherFailureIfEtcdFailsBetweenProbeAndSwap) {
  members[kSpare].add_coverage(51, kCommitPoint);
  std::optional<absl::Status> result;
  start_removal(/*counts_partial_copies=*/true, kRemoved, result);
  ASSERT_TRUE(scheduler.run_until([&] { return !writer.is_idle(); }));
  etcd.set_available(false);
  scheduler.run_for(60s);
  ASSERT_EQ(etcd.read(metadata::get_volume_key(VolumeId(1))).revision, volume.revision);
  const MemberLink& link = *links.find_link(ReplicaId(kRemoved + 1));
  EXPECT_FALSE(link.is_counted());
  for (const auto& failed : links)
    EXPECT_TRUE(links.has_quorum(static_cast<MemberMask>(~failed->bit)));

  etcd.set_available(true);
  scheduler.run_for(60s);
  EXPECT_EQ(result.value_or(absl::OkStatus()).code(), kRefused);
  EXPECT_TRUE(link.is_counted());
  const proto::Member& member = writer.get_volume().record.members(kRemoved);
  EXPECT_TRUE(member.is_unannounced() && !member.is_witness());
}

TEST_F(PartialRemovalTest, RefusesIfOneSequenceLacksACopy) {
  members[kRemoved].add_coverage(70, 70);
  members[kSpare].add_coverage(51, 69);
  members[kSpare].add_coverage(71, kCommitPoint);
  EXPECT_EQ(request_removal(), kRefused);
}

TEST_F(PartialRemovalTest, RefusesIfOneChunkLacksACopy) {
  members[kRemoved].add_coverage(kCommitPoint, kCommitPoint);
  members[kPartial].add_coverage(kCommitPoint, kCommitPoint, kChunkCount - 1);
  members[kSpare].add_coverage(51, kCommitPoint - 1);
  EXPECT_EQ(request_removal(), kRefused);
}

TEST_F(PartialRemovalTest, DamagedChunkIsNoCopy) {
  members[kSpare].add_coverage(51, kCommitPoint);
  members[kSpare].damage_chunk();
  EXPECT_EQ(request_removal(), kRefused);
}

TEST_F(PartialRemovalTest, SequencesOfAPendingTrimAreNoCopy) {
  members[kRemoved].add_coverage(51, 60);
  members[kSpare].add_coverage(51, kCommitPoint);
  EXPECT_EQ(request_removal(), kRefused);
}

TEST_F(PartialRemovalTest, UnresponsiveMemberIsNoCopy) {
  members[kSpare].add_coverage(51, kCommitPoint);
  heartbeats.start_round();
  scheduler.run_for(100ms);
  members[kSpare].pause_process();
  EXPECT_EQ(request_removal(), kRefused);
}

TEST_F(PartialRemovalTest, CompleteMemberNeedsThreeOtherCompleteOnes) {
  for (const int index : {kRemoved, kSpare}) members[index].add_coverage(51, kCommitPoint);
  EXPECT_EQ(request_removal(), kRefused);
}

}  // namespace
}  // namespace remora
