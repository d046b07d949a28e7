#include "replication/owner/write_stream.h"

#include <gmock/gmock.h>

#include <deque>

#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "rpc/server.h"
#include "simulation/io/simulated_key_value_store.h"
#include "simulation/io/simulated_network.h"

namespace remora {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Acknowledges appends, or holds them while it is stalled.
class ScriptedMember {
 public:
  ScriptedMember(sim::NetworkFabric& fabric, const std::string& name)
      : process_(fabric.get_scheduler(), name),
        network_(fabric, process_, PeerRole::kHost),
        listener_(*network_.listen(name + ":1", [this](std::unique_ptr<Stream> stream) {
          server_.accept(std::move(stream));
        })) {
    server_.add_raw_handler(rpc::kAppend, [this](rpc::Payload request, rpc::Responder responder) {
      (void)consume_struct<RequestHeader>(request.body);
      ++frame_count_;
      while (const auto record = consume_struct<RecordHeader>(request.body)) {
        sequences_.push_back(record->sequence.value());
      }
      if (delay_ == 0s) return hold_reply(std::move(responder));
      process_.start_timer(
          process_.get_time() + delay_,
          [this, responder = std::move(responder)]() mutable { hold_reply(std::move(responder)); });
    });
  }

  void set_stalled(bool is_stalled) {
    is_stalled_ = is_stalled;
    if (is_stalled) return;
    for (auto& responder : std::exchange(held_responders_, {})) {
      responder.reply({view_struct(AppendReply{})});
    }
  }
  void set_delay(Duration delay) { delay_ = delay; }
  const std::vector<uint64_t>& get_sequences() const { return sequences_; }
  int get_frame_count() const { return frame_count_; }

 private:
  void hold_reply(rpc::Responder responder) {
    held_responders_.push_back(std::move(responder));
    set_stalled(is_stalled_);
  }

  Duration delay_{};
  sim::Process process_;
  sim::SimulatedNetwork network_;
  rpc::Server server_;
  std::unique_ptr<Listener> listener_;
  bool is_stalled_ = false;
  int frame_count_ = 0;
  std::vector<uint64_t> sequences_;
  std::vector<rpc::Responder> held_responders_;
};

// Members 0 to 2 are full, and member 3 is the spare.
class WriteStreamTest : public testing::Test, private WriteStream::Listener {
 protected:
  WriteStreamTest() {
    for (int index = 0; index < 4; ++index) {
      proto::Member& member = *record.add_members();
      member.set_replica_id(index + 1);
      member.set_host(fmt::format("member{}", index));
      member.set_role(index < 3 ? proto::ROLE_FULL : proto::ROLE_SPARE);
      members.emplace_back(fabric, member.host());
    }
  }

  void add_second_spare() {
    proto::Member& member = *record.add_members() = record.members(3);
    member.set_replica_id(5);
    member.set_host("member4");
    members.emplace_back(fabric, member.host());
  }

  void register_host(int index, const std::string& domain, const std::string& zone = "") {
    proto::HostRecord host_record;
    host_record.set_name(record.members(index).host());
    host_record.set_domain(domain);
    host_record.set_zone(zone);
    ASSERT_TRUE(etcd.execute({.puts = {{metadata::get_host_key(host_record.name()),
                                        metadata::encode_value(host_record)}}})
                    .ok());
    scheduler.run_for(1s);
  }

  // Members 0 to 2 are in one zone, and member 3 is in another.
  void register_two_zones() {
    for (int index = 0; index < 4; ++index)
      register_host(index, std::to_string(index), index < 3 ? "near" : "far");
  }

  void start_stream() {
    links.update(record);
    stream.start(Epoch(1), Sequence());
    for (const auto& link : links) stream.start_link(*link);
    stream.handle_link_change();
  }

  // Returns the commit point after `duration`.
  uint64_t append_records(int count, Duration duration = 50ms) {
    for (int index = 0; index < count; ++index) {
      stream.append_new({.block_count = 1, .kind = RecordKind::kZero}, {});
    }
    scheduler.run_for(duration);
    return stream.get_commit_point().value();
  }

  sim::Scheduler scheduler{1};
  sim::NetworkFabric fabric{scheduler};
  sim::KeyValueService etcd{scheduler};
  sim::Process process{scheduler, "owner"};
  sim::SimulatedNetwork network{fabric, process, PeerRole::kHost};
  sim::SimulatedKeyValueStore key_values{etcd, process};
  metadata::HostDirectory directory{key_values, [] {}};
  rpc::HostChannels channels{process, network, [](const std::string& host) { return host + ":1"; }};
  HostContext host{process, key_values, channels, directory, "owner", 1};
  std::deque<ScriptedMember> members;
  proto::VolumeRecord record;
  MemberLinks links{host};
  FairShare share{process};
  WriteStream stream{process, links, share, *this};

 private:
  void handle_commit(Instant /*issue_time*/) override {}
  void handle_nearly_full_member() override {}
  void handle_link_failure(MemberLink& link, const absl::Status& status) override {
    ADD_FAILURE() << link.member.host() << ": " << status;
  }
};

TEST_F(WriteStreamTest, CommitsOnThreeFullMembersWithoutTheSpare) {
  start_stream();
  EXPECT_EQ(append_records(3), 3);
  EXPECT_THAT(members[0].get_sequences(), ElementsAre(1, 2, 3));
  EXPECT_THAT(members[3].get_sequences(), IsEmpty());
}

TEST_F(WriteStreamTest, HoldsTheFramesOfOneOfFourCopiesForALimitedTime) {
  record.mutable_members(3)->set_role(proto::ROLE_INCOMING);
  start_stream();
  const auto count_receivers = [&](size_t record_count) {
    return std::ranges::count(members, record_count,
                              [](const auto& member) { return member.get_sequences().size(); });
  };
  // One large batch is no sign of a saturated thread.
  ASSERT_EQ(append_records(1), 1);
  append_records(4, rpc::Channel::kMaxHoldDuration - 1us);
  EXPECT_EQ(count_receivers(5), 4);

  for (int index = 0; index < 200; ++index) append_records(4);
  append_records(4, rpc::Channel::kMaxHoldDuration - 1us);
  EXPECT_EQ(count_receivers(809), 3);
  scheduler.run_for(50ms);
  EXPECT_EQ(count_receivers(809), 4);

  // The held member completes the quorum.
  members[1].set_stalled(true);
  EXPECT_EQ(append_records(4), 813);
}

TEST_F(WriteStreamTest, UsesTheSpareOnlyWhileAMemberIsLate) {
  start_stream();
  members[1].set_stalled(true);
  EXPECT_EQ(append_records(2, 10ms), 2);
  members[1].set_stalled(false);
  EXPECT_EQ(append_records(1), 3);
  EXPECT_EQ(append_records(1), 4);
  EXPECT_THAT(members[3].get_sequences(), ElementsAre(1, 2, 3));
}

TEST_F(WriteStreamTest, UsesTheSecondSpareOnlyIfTheFirstIsLateToo) {
  add_second_spare();
  start_stream();
  members[1].set_stalled(true);
  EXPECT_EQ(append_records(1), 1);
  EXPECT_EQ(append_records(1), 2);
  members[3].set_stalled(true);
  EXPECT_EQ(append_records(1), 3);
  EXPECT_THAT(members[4].get_sequences(), ElementsAre(3));
}

TEST_F(WriteStreamTest, CommitsOnTheSecondSpareIfACopyAndTheFirstSpareStallTogether) {
  add_second_spare();
  start_stream();
  members[1].set_stalled(true);
  members[3].set_stalled(true);
  EXPECT_EQ(append_records(1), 1);
}

TEST_F(WriteStreamTest, UsesOneSpareForEachFailedCopy) {
  add_second_spare();
  start_stream();
  for (const uint64_t failure_count : {1, 2}) {
    links.find_link(ReplicaId(failure_count))->state = MemberLink::State::kFailed;
    stream.handle_link_change();
    EXPECT_EQ(append_records(1), failure_count);
  }
  EXPECT_THAT(members[3].get_sequences(), ElementsAre(1, 2));
  EXPECT_THAT(members[4].get_sequences(), ElementsAre(2));
}

TEST_F(WriteStreamTest, PrefersTheSpareOutsideTheDomainsOfTheAnsweringCopies) {
  add_second_spare();
  start_stream();
  links.find_link(ReplicaId(4))->domain_members = links.find_link(ReplicaId(1))->bit;
  members[1].set_stalled(true);
  EXPECT_EQ(append_records(1), 1);
  EXPECT_THAT(members[3].get_sequences(), IsEmpty());
}

TEST_F(WriteStreamTest, CommitNeedsASecondDomainOnceAMemberIsInOne) {
  for (int index = 0; index < 4; ++index) register_host(index, "rack1");
  start_stream();
  members[3].set_stalled(true);
  EXPECT_EQ(append_records(1), 1);
  register_host(3, "rack2");
  ASSERT_TRUE(links.update_locations());
  stream.handle_link_change();
  EXPECT_EQ(append_records(1), 1);
  members[3].set_stalled(false);
  EXPECT_EQ(append_records(0), 2);
}

TEST_F(WriteStreamTest, CommitNeedsASecondZoneOnlyInASpreadVolume) {
  register_two_zones();
  start_stream();
  members[3].set_stalled(true);
  EXPECT_EQ(append_records(1), 1);
  record.set_spreads_over_zones(true);
  links.update(record);
  stream.handle_link_change();
  EXPECT_EQ(append_records(1), 1);
  members[3].set_stalled(false);
  EXPECT_EQ(append_records(0), 2);
}

TEST_F(WriteStreamTest, OnlyATakeoverCommitsInOneZoneAfterTheOtherHasFailed) {
  register_two_zones();
  record.set_spreads_over_zones(true);
  start_stream();
  links.find_link(ReplicaId(4))->state = MemberLink::State::kFailed;
  stream.handle_link_change();
  EXPECT_EQ(append_records(1), 1);
  stream.publish_commits();
  EXPECT_EQ(append_records(1), 1);
}

TEST_F(WriteStreamTest, UsesASpareWithoutSpaceOnlyIfNoQuorumHasSpace) {
  add_second_spare();
  start_stream();
  links.find_link(ReplicaId(1))->state = MemberLink::State::kFailed;
  links.find_link(ReplicaId(4))->is_nearly_full = true;
  stream.handle_link_change();
  EXPECT_EQ(append_records(1), 1);
  EXPECT_THAT(members[3].get_sequences(), IsEmpty());
  links.find_link(ReplicaId(5))->is_nearly_full = true;
  EXPECT_EQ(append_records(1), 2);
}

TEST_F(WriteStreamTest, DoesNotUseTheSpareWhileEveryMemberIsSlow) {
  start_stream();
  for (int round = 1; round <= 3; ++round) {
    for (int index = 0; index < 3; ++index) members[index].set_stalled(true);
    EXPECT_EQ(append_records(1), round - 1);
    for (int index = 0; index < 3; ++index) {
      members[index].set_stalled(false);
      scheduler.run_for(1ms);
    }
    EXPECT_EQ(append_records(0), round);
  }
  EXPECT_THAT(members[3].get_sequences(), IsEmpty());
}

TEST_F(WriteStreamTest, UsesTheSpareBehindACongestedLinkOnlyIfAMemberStops) {
  start_stream();
  const auto append_steadily = [this] {
    for (int index = 0; index < 300; ++index) append_records(1, 1ms);
  };
  append_steadily();
  for (int index = 0; index < 4; ++index) members[index].set_delay(index == 1 ? 60ms : 20ms);
  append_steadily();
  const size_t record_count = members[3].get_sequences().size();
  append_steadily();
  EXPECT_EQ(members[3].get_sequences().size(), record_count);
  members[1].set_stalled(true);
  EXPECT_EQ(append_records(0, 100ms), 900);
}

TEST_F(WriteStreamTest, UsesTheSpareOnlyOnceItCanCompleteAQuorum) {
  start_stream();
  members[0].set_stalled(true);
  members[1].set_stalled(true);
  EXPECT_EQ(append_records(1, 1s), 0);
  EXPECT_THAT(members[3].get_sequences(), IsEmpty());
  members[0].set_stalled(false);
  EXPECT_EQ(append_records(0), 1);
  EXPECT_THAT(members[3].get_sequences(), ElementsAre(1));
}

TEST_F(WriteStreamTest, DoesNotCommitOnTwoHosts) {
  start_stream();
  members[0].set_stalled(true);
  members[1].set_stalled(true);
  EXPECT_EQ(append_records(1, 1s), 0);
  members[0].set_stalled(false);
  EXPECT_EQ(append_records(0), 1);
}

TEST_F(WriteStreamTest, CountsTwoMembersOfOneHostOnce) {
  record.mutable_members(1)->set_host("member0");
  start_stream();
  members[3].set_stalled(true);
  EXPECT_EQ(append_records(1, 1s), 0);
}

TEST_F(WriteStreamTest, DoesNotCountAMemberThatIsBeingRemoved) {
  start_stream();
  links.find_link(ReplicaId(1))->is_suspended = true;
  members[3].set_stalled(true);
  EXPECT_EQ(append_records(1, 1s), 0);
}

TEST_F(WriteStreamTest, SendsTheRecordsOfOneIterationInFramesOfSixteenBlocks) {
  start_stream();
  EXPECT_EQ(append_records(40), 40);
  EXPECT_EQ(members[0].get_frame_count(), 3);
}

TEST_F(WriteStreamTest, LeavesOneGapToAMemberThatFallsTooFarBehind) {
  start_stream();
  members[1].set_stalled(true);
  for (int batch = 0; batch < 30; ++batch) append_records(1000);
  members[1].set_stalled(false);
  ASSERT_EQ(append_records(1), 30001);
  SequenceSet received;
  for (const uint64_t sequence : members[1].get_sequences()) {
    received.add(Sequence(sequence), Sequence(sequence + 1));
  }
  EXPECT_EQ(received.intervals().size(), 2);
  EXPECT_TRUE(received.contains(Sequence(30001)));
}

}  // namespace
}  // namespace remora
