#include "replication/owner/member_probe.h"

#include <absl/strings/match.h>

#include "proto/peer.pb.h"
#include "rpc/testing/rpc_fixture.h"
#include "simulation/io/simulated_key_value_store.h"

namespace remora {
namespace {

using enum MemberProbe::Goal;

// The record has two witnesses and the quorum of five. One server acts as both.
class MemberProbeTest : public rpc::RpcFixture {
 protected:
  absl::Status run_probe(MemberProbe::Goal goal, uint64_t answering_store_count) {
    proto::VolumeRecord record;
    record.set_witness_quorum(kCopyCount);
    for (const uint64_t id : {1U, 2U}) {
      proto::Member& member = *record.add_members();
      member.set_replica_id(id);
      member.set_store_id(id);
      member.set_host("host" + std::to_string(id));
      member.set_role(proto::ROLE_FULL);
      member.set_is_witness(true);
    }
    server->add_handler(rpc::kCheckStore, [=](const auto& request, rpc::Responder responder) {
      if (request.replica().store_id() <= answering_store_count) responder.reply();
    });
    absl::Status result = absl::UnknownError("the probe has not finished");
    const MemberProbe probe(host, record, goal,
                            [&](const absl::Status& status) { result = status; });
    scheduler.run_for(2 * MemberProbe::kTimeout);
    return result;
  }

  sim::KeyValueService etcd{scheduler};
  sim::SimulatedKeyValueStore key_values{etcd, client_process};
  metadata::HostDirectory directory{key_values, [] {}};
  rpc::HostChannels channels{
      client_process, [this](const std::string&, rpc::TrafficClass) { return open_stream(); }};
  HostContext host{.loop = client_process,
                   .key_values = key_values,
                   .channels = channels,
                   .directory = directory,
                   .host_name = "host0"};
};

TEST_F(MemberProbeTest, AllMembersOfARecordBelowItsQuorumPermitASeal) {
  EXPECT_EQ(run_probe(kSeal, 2), absl::OkStatus());
}

TEST_F(MemberProbeTest, AllMembersOfARecordOnTwoHostsPermitAHandover) {
  EXPECT_EQ(run_probe(kCommit, 2), absl::OkStatus());
}

TEST_F(MemberProbeTest, ErrorNamesTheSilentMember) {
  EXPECT_TRUE(absl::EndsWith(run_probe(kSeal, 1).message(), "the members on host2"));
}

}  // namespace
}  // namespace remora
