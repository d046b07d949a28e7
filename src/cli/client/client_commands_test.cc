// The client commands against scripted placement instances, over real TLS connections.
#include <gmock/gmock.h>

#include <atomic>
#include <fstream>
#include <thread>

#include "cli/client/host_commands.h"
#include "cli/client/maintenance_commands.h"
#include "cli/client/salvage_command.h"
#include "cli/client/volume_commands.h"
#include "client/cluster_access.h"
#include "config/config.h"
#include "dev/dev_setup.h"
#include "network/tls_network.h"
#include "os/temporary_directory.h"
#include "proto/host_control.pb.h"
#include "rpc/server.h"

namespace remora::cli {
namespace {

using testing::HasSubstr;

// The first endpoint is never the leader. Tests add the second's handlers before connect_client().
class ClientCommandsTest : public testing::Test {
 protected:
  ClientCommandsTest() {
    reject_as_follower(rpc::kListHosts);
    reject_as_follower(rpc::kSetHostDraining);
    reject_as_follower(rpc::kShowVolume);
    reject_as_follower(rpc::kMigrateVolume);
    reject_as_follower(rpc::kVerifyVolume);
  }

  ~ClientCommandsTest() override {
    reactor_->stop();
    if (thread_.joinable()) thread_.join();
  }

  rpc::Server& get_leader() { return leader_; }
  std::string get_leader_address() const { return leader_listener_->get_address(); }
  rpc::Server& get_follower() { return follower_; }

  template <class Request, class Response>
  void reply_as_leader(const rpc::Method<Request, Response>& method, const Response& response) {
    leader_.add_handler(method, [response](const Request&, rpc::Responder responder) {
      responder.reply(response);
    });
  }

  PlacementClient connect_client(Duration retry_period = 60s) {
    const TlsFiles tls = cluster_.get_tls_files(kAdministratorName);
    std::ofstream(directory_.get_path(kClientConfigName)) << fmt::format(
        "placement_endpoints = ['{}', '{}']\nca_file = '{}'\n"
        "certificate_file = '{}'\nkey_file = '{}'",
        follower_listener_->get_address(), leader_listener_->get_address(), tls.ca_path,
        tls.certificate_path, tls.key_path);
    thread_ = std::thread([this] { reactor_->run(); });
    return PlacementClient::create(directory_.get_path(), retry_period).value();
  }

 private:
  template <class Request, class Response>
  void reject_as_follower(const rpc::Method<Request, Response>& method) {
    follower_.add_handler(method, [](const Request&, rpc::Responder responder) {
      responder.fail(absl::UnavailableError("not the leader"));
    });
  }

  std::unique_ptr<Listener> listen_for(rpc::Server& server) {
    const auto accept = [&server](std::unique_ptr<Stream> stream) {
      server.accept(std::move(stream));
    };
    return network_->listen("127.0.0.1:0", accept).value();
  }

  TemporaryDirectory directory_;
  dev::DevCluster cluster_ =
      dev::create_dev_cluster(directory_.get_path(), {.node_count = 3}).value();
  std::unique_ptr<Reactor> reactor_ = Reactor::create().value();
  std::unique_ptr<Network> network_ =
      create_network(*reactor_, cluster_.get_tls_files(kPlacementName)).value();
  rpc::Server follower_{*reactor_};
  rpc::Server leader_{*reactor_};
  std::unique_ptr<Listener> follower_listener_ = listen_for(follower_);
  std::unique_ptr<Listener> leader_listener_ = listen_for(leader_);
  std::thread thread_;
};

proto::ListHostsResponse make_host_list(bool is_draining, uint32_t replica_count) {
  proto::ListHostsResponse response;
  proto::HostStatus& host = *response.add_hosts();
  host.set_name("host0");
  host.set_is_draining(is_draining);
  host.mutable_drain()->set_is_complete(replica_count == 0);
  host.mutable_drain()->mutable_progress()->set_remaining_volume_count(replica_count);
  if (replica_count > 0) host.mutable_drain()->add_stuck_volumes()->set_reason("is attached here");
  return response;
}

// The leader's server also answers for the volume's only member, which is empty.
TEST_F(ClientCommandsTest, SalvageKeepsItsCopyAndFailsUnlessItIsRecorded) {
  proto::VolumeSources sources;
  sources.mutable_record()->set_size_bytes(kChunkBytes);
  sources.mutable_record()->add_members()->set_host(kPlacementName);
  proto::HostRecord& host = *sources.add_hosts();
  host.set_name(kPlacementName);
  host.set_address(get_leader_address());
  reply_as_leader(rpc::kFindSalvageSources, sources);
  get_follower().add_handler(rpc::kFindSalvageSources, [](const auto&, rpc::Responder responder) {
    responder.fail(absl::UnavailableError("not the leader"));
  });
  proto::InspectReplicaResponse inspection;
  *inspection.mutable_report()->mutable_coverage() = Coverage(1).encode();
  reply_as_leader(rpc::kInspectReplica, inspection);
  proto::FillResponse slice;
  slice.set_chunk_count(1);
  reply_as_leader(rpc::kFill, slice);
  get_leader().add_handler(rpc::kFinishSalvage, [](const auto&, rpc::Responder responder) {
    responder.fail(absl::ResourceExhaustedError("etcd is full"));
  });
  PlacementClient client = connect_client();
  const TemporaryDirectory output_directory;
  const std::string path = output_directory.get_path("db.raw");
  const CommandResult result = salvage_volume(client, {.name = "db", .output_path = path});
  ASSERT_EQ(result.status(), absl::OkStatus());
  EXPECT_TRUE(absl::IsResourceExhausted(result->status));
  EXPECT_THAT(std::string(result->status.message()),
              HasSubstr("may not be recorded: etcd is full"));
  EXPECT_EQ(std::filesystem::file_size(path), kChunkBytes);
}

// The leader answers only after the reader's loop has run during the lookup.
TEST_F(ClientCommandsTest, SnapshotImageRunsItsLoopDuringALookup) {
  get_follower().add_handler(rpc::kFindVolumeSources, [](const auto&, rpc::Responder responder) {
    responder.fail(absl::UnavailableError("not the leader"));
  });
  std::atomic<bool> has_request = false;
  std::optional<rpc::Responder> pending_responder;
  get_leader().add_handler(rpc::kFindVolumeSources, [&](const auto&, rpc::Responder responder) {
    pending_responder = std::move(responder);
    has_request = true;
  });
  get_leader().add_handler(rpc::kShowVolume, [&](const auto&, rpc::Responder responder) {
    std::exchange(pending_responder, {})->fail(absl::NotFoundError("deleted"));
    responder.reply(proto::VolumeStatus());
  });
  PlacementClient client = connect_client();
  const auto access = ClusterAccess::create(client, std::nullopt).value();
  Timer timer(access->get_loop());
  const std::function<void()> release_reply = [&] {
    if (!has_request) return timer.start(1ms, release_reply);
    EXPECT_TRUE(client.call_idempotent(rpc::kShowVolume, proto::NamedVolumeRequest()).ok());
  };
  release_reply();
  metadata::Ancestors layers;
  proto::Ancestor& layer = *layers.Add();
  layer.set_name("db@s");
  layer.set_sequence(1);
  layer.set_size_bytes(kBlockBytes);
  const backup::SnapshotImage image(*access, layers);
  EXPECT_TRUE(absl::IsNotFound(image.verify_first_data_block(image.get_all_blocks()).status()));
}

TEST_F(ClientCommandsTest, IdempotentRequestIsResentUntilALeaderAnswers) {
  get_leader().add_handler(rpc::kMigrateVolume,
                           [call_count = 0](const auto& request, rpc::Responder responder) mutable {
                             if (++call_count < 3)
                               return responder.fail(absl::UnavailableError("electing"));
                             proto::AttachmentInfo info;
                             info.set_nbd_uri(request.name() + "@" + request.host());
                             info.set_epoch(call_count);
                             responder.reply(info);
                           });
  PlacementClient client = connect_client();
  EXPECT_EQ(
      migrate_volume(client, {.name = "db", .host = "host1"}).value().json.dump(),
      R"({"name":"db","owner":"host1","epoch":3,"nbd_uri":"db@host1","vhost_user_socket":null})");
}

TEST_F(ClientCommandsTest, InstanceThatAnswersNothingIsSkippedWithoutReceivingTheCommand) {
  get_follower().add_handler(
      rpc::kCheckLeader,
      [pending = std::make_shared<std::vector<rpc::Responder>>()](
          const auto&, rpc::Responder responder) { pending->push_back(std::move(responder)); });
  get_follower().add_handler(rpc::kAttachVolume, [](const auto&, rpc::Responder responder) {
    responder.fail(absl::InternalError("the silent instance received the command"));
  });
  reply_as_leader(rpc::kCheckLeader, {});
  reply_as_leader(rpc::kAttachVolume, {});
  PlacementClient client = connect_client(Duration::zero());
  EXPECT_EQ(attach_volume(client, {.name = "db", .host = "host1"}).status(), absl::OkStatus());
}

TEST_F(ClientCommandsTest, ErrorNamesTheCauseAtEachEndpoint) {
  get_leader().add_handler(rpc::kShowVolume, [](const auto&, rpc::Responder responder) {
    responder.fail(absl::UnavailableError("etcd is down"));
  });
  PlacementClient client = connect_client(Duration::zero());
  EXPECT_THAT(show_volume(client, {.name = "db"}).status().ToString(),
              testing::ContainsRegex("not the leader .*127.0.0.1.*etcd is down .*127.0.0.1"));
}

TEST_F(ClientCommandsTest, DeletionIsNotResentAfterALostReply) {
  const auto call_count = std::make_shared<std::atomic<int>>();
  get_leader().add_handler(rpc::kListHosts, [](const auto&, rpc::Responder responder) {
    responder.fail(absl::NotFoundError("unknown host"));
  });
  get_leader().add_handler(rpc::kDeleteVolume,
                           [call_count](const auto&, rpc::Responder) { ++*call_count; });
  PlacementClient client = connect_client();
  EXPECT_THAT(delete_volume(client, {.name = "db"}).status().ToString(),
              HasSubstr("may have been applied"));
  EXPECT_EQ(*call_count, 1);
}

TEST_F(ClientCommandsTest, RequestIsNotResentIfTheLeaderReportsAnUnknownOutcome) {
  get_leader().add_handler(
      rpc::kSetHostDraining, [is_first = true](const auto&, rpc::Responder responder) mutable {
        responder.finish(std::exchange(is_first, false)
                             ? rpc::annotate_unknown_outcome(absl::UnavailableError("etcd is down"))
                             : absl::OkStatus());
      });
  EXPECT_THAT(
      connect_client().call_without_late_resend(rpc::kSetHostDraining, {}).status().ToString(),
      HasSubstr("may have been applied"));
}

TEST_F(ClientCommandsTest, MaintenanceContinuesWithPollsAfterALostReply) {
  get_follower().add_handler(rpc::kStartMaintenance, [](const auto&, rpc::Responder responder) {
    responder.fail(absl::UnavailableError("not the leader"));
  });
  get_leader().add_handler(rpc::kStartMaintenance,
                           [](const auto& request, rpc::Responder responder) {
                             if (!request.is_repeated())
                               return std::this_thread::sleep_for(1s);  // kMaxResendDelay
                             proto::HostReadiness readiness;
                             readiness.set_is_ready(true);
                             responder.reply(readiness);
                           });
  PlacementClient client = connect_client();
  HostArguments arguments;
  arguments.name = "host0";
  EXPECT_EQ(change_maintenance(client, arguments).status(), absl::OkStatus());
  arguments.max_downtime = 60s;
  EXPECT_THAT(change_maintenance(client, arguments).status().ToString(),
              HasSubstr("may have been applied"));
}

TEST_F(ClientCommandsTest, ShowsADetachedVolumeWithoutItsSpareAmongReplicaHosts) {
  proto::VolumeStatus volume;
  volume.set_size_bytes(kMaxVolumeBytes);
  for (const auto& [host, role] : {std::pair{"a", proto::ROLE_FULL},
                                   {"b", proto::ROLE_FULL},
                                   {"b", proto::ROLE_INCOMING},
                                   {"c", proto::ROLE_SPARE}}) {
    auto& member = *volume.add_members();
    member.set_host(host);
    member.set_role(role);
    member.set_is_reachable(true);
    member.set_completeness(0.99999);
  }
  reply_as_leader(rpc::kShowVolume, volume);
  PlacementClient client = connect_client();
  const Output output = show_volume(client, {.name = "db"}).value();
  EXPECT_TRUE(output.json["owner"].is_null());
  EXPECT_EQ(output.json["size_bytes"].dump(), "17592186044416");
  EXPECT_EQ(output.json["replica_hosts"].dump(), R"(["a","b"])");
  EXPECT_EQ(output.json["members"][3]["role"], "spare");
  EXPECT_THAT(
      output.text,
      HasSubstr(
          "HOST  ROLE      REACHABLE  COMPLETE  FILLED  DAMAGED CHUNKS  WRITE  STORE WRITE  STORE "
          "READ\n"
          "a     full      yes        99.9%     0 B     0               -      -            -\n"));
}

TEST_F(ClientCommandsTest, VerificationFailsWithItsProblems) {
  proto::VerifyVolumeResponse response;
  response.add_problems("block 7 differs");
  reply_as_leader(rpc::kVerifyVolume, response);
  PlacementClient client = connect_client();
  const Output output = verify_volume(client, {.name = "db"}).value();
  EXPECT_THAT(output.status.ToString(), HasSubstr("block 7 differs"));
  EXPECT_EQ(output.json["is_consistent"], false);
  EXPECT_EQ(output.json["problems"].dump(), R"(["block 7 differs"])");
}

TEST_F(ClientCommandsTest, VerificationOfTwoCopiesFails) {
  proto::VerifyVolumeResponse response;
  for (const char* host : {"a", "b"}) response.add_hosts(host);
  reply_as_leader(rpc::kVerifyVolume, response);
  PlacementClient client = connect_client();
  EXPECT_THAT(verify_volume(client, {.name = "db"}).value().status.ToString(),
              HasSubstr("only 2 of 3 copies"));
}

TEST_F(ClientCommandsTest, DrainWaitsThroughAnOutage) {
  reply_as_leader(rpc::kSetHostDraining, {});
  get_leader().add_handler(rpc::kListHosts,
                           [call_count = 0](const auto&, rpc::Responder responder) mutable {
                             if (++call_count == 2)
                               return responder.fail(absl::UnavailableError("restarting"));
                             responder.reply(make_host_list(true, call_count < 4 ? 1 : 0));
                           });
  PlacementClient client = connect_client(Duration::zero());
  testing::internal::CaptureStderr();
  EXPECT_TRUE(drain_host(client, {.name = "host0", .waits = true}).ok());
  EXPECT_THAT(testing::internal::GetCapturedStderr(),
              testing::ContainsRegex("1 volume and .*is attached here.*restarting"));
}

TEST_F(ClientCommandsTest, DrainStopsWaitingOnceTheHostIsUndrained) {
  reply_as_leader(rpc::kSetHostDraining, {});
  reply_as_leader(rpc::kListHosts, make_host_list(false, 0));
  PlacementClient client = connect_client();
  EXPECT_THAT(drain_host(client, {.name = "host0", .waits = true}).status().ToString(),
              HasSubstr("was undrained"));
}

}  // namespace
}  // namespace remora::cli
