#include "etcd/etcd_client.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <fstream>

#include "etcd/restore_detector.h"
#include "etcd/test_cluster.h"
#include "etcd_api/rpc.grpc.pb.h"
#include "metadata/keys.h"
#include "network/sockets.h"

namespace remora {
namespace {

TEST(EtcdVersionTest, RefusesOnlyReleasesThatCanLoseTransactions) {
  for (const char* version : {"3.4.22", "3.4.23", "3.5.6", "3.5.16", "3.6.0-rc.1", "4.0.0"}) {
    EXPECT_TRUE(check_etcd_version(version).ok()) << version;
  }
  for (const char* version : {"3.3.27", "3.4.3", "3.4.21", "3.5.0", "3.5.5", "", "unknown"}) {
    EXPECT_FALSE(check_etcd_version(version).ok()) << version;
  }
}

class OutdatedEtcd final : public etcdserverpb::Maintenance::Service {
  grpc::Status Status(grpc::ServerContext* /*context*/,
                      const etcdserverpb::StatusRequest* /*request*/,
                      etcdserverpb::StatusResponse* response) override {
    response->set_version("3.5.2");
    return grpc::Status::OK;
  }
};

std::string read_text(const std::string& path) {
  std::ifstream file(path);
  return {std::istreambuf_iterator<char>(file), {}};
}

struct FakeServer {
  FakeServer(const TlsFiles& files, std::initializer_list<grpc::Service*> services) {
    grpc::SslServerCredentialsOptions options;
    options.pem_key_cert_pairs.push_back(
        {read_text(files.key_path), read_text(files.certificate_path)});
    int port = 0;
    grpc::ServerBuilder builder;
    builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0);  // Accepts all keepalives.
    builder.AddListeningPort("127.0.0.1:0", grpc::SslServerCredentials(options), &port);
    for (grpc::Service* service : services) builder.RegisterService(service);
    server = builder.BuildAndStart();
    endpoint = fmt::format("127.0.0.1:{}", port);
  }

  std::unique_ptr<grpc::Server> server;
  std::string endpoint;
};

TEST(EtcdVersionTest, CallsFailWithTheRefusedVersion) {
  const TestAuthority authority;
  const TlsFiles files = authority.issue({.name = "etcd", .alternative_names = {"127.0.0.1"}});
  OutdatedEtcd service;
  const FakeServer server(files, {&service});
  const auto reactor = *Reactor::create();
  BlockingStore client(*reactor, {server.endpoint}, files);
  EXPECT_TRUE(run_until(*reactor, [&] {
    return testing::Value(client.put("a").ToString(), testing::HasSubstr("version '3.5.2'"));
  }));
}

class SlowEtcd final : public etcdserverpb::KV::Service {
 public:
  std::atomic<Duration> latency{};
  std::atomic<int> transaction_count = 0;

 private:
  grpc::Status Range(grpc::ServerContext* /*context*/,
                     const etcdserverpb::RangeRequest* /*request*/,
                     etcdserverpb::RangeResponse* /*response*/) override {
    std::this_thread::sleep_for(latency.load());
    return grpc::Status::OK;
  }
  grpc::Status Txn(grpc::ServerContext* /*context*/, const etcdserverpb::TxnRequest* /*request*/,
                   etcdserverpb::TxnResponse* /*response*/) override {
    ++transaction_count;
    std::this_thread::sleep_for(latency.load());
    return grpc::Status::OK;
  }
};

TEST(EtcdTimeoutTest, CallOutlastsTheMinimumTimeoutAfterASlowReply) {
  const TestAuthority authority;
  const TlsFiles files = authority.issue({.name = "etcd", .alternative_names = {"127.0.0.1"}});
  SlowEtcd service;
  const FakeServer server(files, {&service});
  const auto reactor = *Reactor::create();
  BlockingStore client(*reactor, {server.endpoint}, files);
  service.latency = CallTimeout::kMinTimeout - 500ms;
  ASSERT_TRUE(client.wait_until_available());
  service.latency = CallTimeout::kMinTimeout + 100ms;
  EXPECT_EQ(client.read("a").status(), absl::OkStatus());
}

TEST(EtcdTimeoutTest, ReachesAnEtcdWhoseEveryReplyExceedsTheMinimumTimeout) {
  const TestAuthority authority;
  const TlsFiles files = authority.issue({.name = "etcd", .alternative_names = {"127.0.0.1"}});
  SlowEtcd service;
  service.latency = CallTimeout::kMinTimeout + 100ms;
  const FakeServer server(files, {&service});
  const auto reactor = *Reactor::create();
  EXPECT_TRUE(BlockingStore(*reactor, {server.endpoint}, files).wait_until_available());
}

TEST(EtcdTimeoutTest, SlowHandshakeIsNotRepeatedBeforeTheMaximumTimeout) {
  const TestAuthority authority;
  const FileDescriptor listener = *open_tcp_listener("127.0.0.1:0");
  const auto reactor = *Reactor::create();
  const auto start_time = std::chrono::steady_clock::now();
  const EtcdClient client(*reactor, {get_local_address(listener.get())},
                          authority.issue({.name = "client"}));
  std::vector<FileDescriptor> connections;
  ASSERT_TRUE(run_until(*reactor, [&] {
    const int connection = accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC);
    if (connection >= 0) connections.emplace_back(connection);
    return connections.size() == 2;
  }));
  // gRPC computes its deadlines from a cached time.
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, CallTimeout::kMaxTimeout - 1s);
}

class StatusDenyingEtcd final : public etcdserverpb::Maintenance::Service {
  grpc::Status Status(grpc::ServerContext* /*context*/,
                      const etcdserverpb::StatusRequest* /*request*/,
                      etcdserverpb::StatusResponse* /*response*/) override {
    return {grpc::StatusCode::PERMISSION_DENIED, "permission denied"};
  }
};

class RestoreCheckTest : public testing::Test {
 protected:
  // Repeats a check that fails. Returns false if one does not end, or if all fail.
  bool pass_write_check() {
    for (int attempt_count = 0; attempt_count < 5; ++attempt_count) {
      std::optional<absl::Status> result;
      detector.check_write([&](const absl::Status& status) { result = status; });
      if (!run_until(*reactor, [&] { return result.has_value(); })) return false;
      if (result->ok()) return true;
    }
    return false;
  }

  TestAuthority authority;
  TlsFiles files = authority.issue({.name = "etcd", .alternative_names = {"127.0.0.1"}});
  SlowEtcd keys_service;
  StatusDenyingEtcd status_service;
  FakeServer server{files, {&keys_service, &status_service}};
  std::unique_ptr<Reactor> reactor = *Reactor::create();
  EtcdClient client{*reactor, {server.endpoint}, files};
  RestoreDetector detector{*reactor, client};
};

TEST_F(RestoreCheckTest, WritePassesACheckThatExceedsTheMinimumTimeout) {
  keys_service.latency = EtcdClient::kConnectTimeout + CallTimeout::kMinTimeout + 100ms;
  EXPECT_TRUE(pass_write_check());
}

TEST_F(RestoreCheckTest, WriteRepeatsACheckAfterAPauseBelowTheCallTimeout) {
  keys_service.latency = 2s;  // Raises the timeout to 8 s.
  ASSERT_TRUE(pass_write_check());
  keys_service.latency = 0s;
  run_for(*reactor, 300ms);  // The check expires.
  keys_service.transaction_count = 0;
  bool is_finished = false;
  detector.check_write([&](const absl::Status& /*status*/) { is_finished = true; });
  std::this_thread::sleep_for(EtcdClient::kConnectTimeout + CallTimeout::kMinTimeout + 500ms);
  ASSERT_TRUE(run_until(*reactor, [&] { return is_finished; }));
  EXPECT_GE(keys_service.transaction_count, 2);
}

TEST_F(RestoreCheckTest, WarnsOnceIfEtcdDeniesTheStatusCall) {
  const absl::Cleanup restore_logger = [logger = spdlog::default_logger()] {
    spdlog::set_default_logger(logger);
  };
  const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(10);
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("", sink));
  for (int check_count = 0; check_count < 2; ++check_count) {
    ASSERT_TRUE(pass_write_check());
    run_for(*reactor, 300ms);  // The check expires.
  }
  EXPECT_THAT(sink->last_formatted(),
              testing::ElementsAre(testing::AllOf(testing::HasSubstr("cannot detect"),
                                                  testing::HasSubstr("permission denied"))));
}

// Has a baseline above its Raft index, as after the restore of a snapshot.
class RestoredEtcd final : public etcdserverpb::KV::Service,
                           public etcdserverpb::Maintenance::Service {
 public:
  std::atomic<bool> denies_status = false;

 private:
  grpc::Status Range(grpc::ServerContext* /*context*/,
                     const etcdserverpb::RangeRequest* /*request*/,
                     etcdserverpb::RangeResponse* /*response*/) override {
    return grpc::Status::OK;
  }
  grpc::Status Txn(grpc::ServerContext* /*context*/, const etcdserverpb::TxnRequest* /*request*/,
                   etcdserverpb::TxnResponse* response) override {
    mvccpb::KeyValue& baseline = *response->add_responses()->mutable_response_range()->add_kvs();
    baseline.set_key(metadata::kRaftIndexKey);
    baseline.set_value("1000");
    baseline.set_mod_revision(1);
    return grpc::Status::OK;
  }
  grpc::Status Status(grpc::ServerContext* /*context*/,
                      const etcdserverpb::StatusRequest* /*request*/,
                      etcdserverpb::StatusResponse* response) override {
    response->set_version("3.4.45");
    response->mutable_header()->set_revision(1);
    return denies_status ? grpc::Status(grpc::PERMISSION_DENIED, "") : grpc::Status::OK;
  }
};

// Known issue W210: only the reply to Status has the Raft index.
TEST(RestoreDetectionTest, DetectsARestoreAlthoughEtcdDeniesTheStatusCall) {
  const TestAuthority authority;
  const TlsFiles files = authority.issue({.name = "etcd", .alternative_names = {"127.0.0.1"}});
  RestoredEtcd service;
  const FakeServer server(files, {static_cast<etcdserverpb::KV::Service*>(&service),
                                  static_cast<etcdserverpb::Maintenance::Service*>(&service)});
  const auto reactor = *Reactor::create();
  EtcdClient client(*reactor, {server.endpoint}, files);
  // Repeats a check that fails, as before the connection is open.
  const auto detect_restore = [&] {
    std::optional<absl::StatusOr<bool>> result = absl::UnavailableError("");
    RestoreDetector detector(*reactor, client);
    EXPECT_TRUE(run_until(*reactor, [&] {
      if (result && !result->ok()) {
        result.reset();
        detector.check_reply([&](const absl::StatusOr<bool>& reply) { result = reply; });
      }
      return result && result->ok();
    }));
    return result == absl::StatusOr<bool>(true);
  };
  ASSERT_TRUE(detect_restore());
  service.denies_status = true;
  const bool is_detected = detect_restore();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_detected) << "W210", "W210");
}

// While it is hung, it answers keepalives but no read, and its streams stay open.
class FakeMember final : public etcdserverpb::KV::Service, public etcdserverpb::Watch::Service {
 public:
  explicit FakeMember(const TlsFiles& files)
      : server(files, {static_cast<etcdserverpb::KV::Service*>(this),
                       static_cast<etcdserverpb::Watch::Service*>(this)}) {}

  grpc::Status Range(grpc::ServerContext* context, const etcdserverpb::RangeRequest* /*request*/,
                     etcdserverpb::RangeResponse* response) override {
    while (is_hung && !context->IsCancelled()) std::this_thread::sleep_for(1ms);
    response->mutable_header()->set_revision(1);
    return is_hung ? grpc::Status(grpc::DEADLINE_EXCEEDED, "") : grpc::Status::OK;
  }

  grpc::Status Watch(grpc::ServerContext* context,
                     grpc::ServerReaderWriter<etcdserverpb::WatchResponse,
                                              etcdserverpb::WatchRequest>* stream) override {
    has_stream = true;
    etcdserverpb::WatchResponse response;
    mvccpb::KeyValue& change = *response.add_events()->mutable_kv();
    for (int64_t revision = 2; !context->IsCancelled(); std::this_thread::sleep_for(1ms)) {
      change.set_mod_revision(revision++);
      if (has_change) stream->Write(response);
    }
    return grpc::Status::OK;
  }

  std::atomic<bool> is_hung = false;
  std::atomic<bool> has_stream = false;
  std::atomic<bool> has_change = false;
  FakeServer server;
};

TEST(EtcdProbeTest, WatchLeavesAMemberThatAppliesNoChanges) {
  const TestAuthority authority;
  const TlsFiles files = authority.issue({.name = "etcd", .alternative_names = {"127.0.0.1"}});
  FakeMember first(files);
  FakeMember second(files);
  const auto reactor = *Reactor::create();
  const auto store = connect_etcd(*reactor, {first.server.endpoint, second.server.endpoint}, files);
  bool has_change = false;
  const auto watch =
      store->watch("p/", [&](const WatchUpdate& update) { has_change = !update.is_snapshot; });
  ASSERT_TRUE(run_until(*reactor, [&] { return first.has_stream || second.has_stream; }));
  (first.has_stream ? second : first).has_change = true;
  (first.has_stream ? first : second).is_hung = true;
  EXPECT_TRUE(run_until(*reactor, [&] { return has_change; }));
}

TEST(EtcdProbeTest, WatchDoesNotLeaveASecondMemberThatDeliversChangesWithinHalfAMinute) {
  const TestAuthority authority;
  const TlsFiles files = authority.issue({.name = "etcd", .alternative_names = {"127.0.0.1"}});
  FakeMember first(files);
  FakeMember second(files);
  const auto reactor = *Reactor::create();
  const auto store = connect_etcd(*reactor, {first.server.endpoint, second.server.endpoint}, files);
  const auto watch = store->watch("p/", [](const WatchUpdate&) {});
  ASSERT_TRUE(run_until(*reactor, [&] { return first.has_stream || second.has_stream; }));
  FakeMember& initial_member = first.has_stream ? first : second;
  FakeMember& next_member = first.has_stream ? second : first;
  const Instant start_time = reactor->get_time();
  initial_member.is_hung = true;
  ASSERT_TRUE(run_until(*reactor, [&] { return next_member.has_stream.load(); }));
  initial_member.has_stream = initial_member.is_hung = false;
  next_member.is_hung = next_member.has_change = true;
  const Instant end_time =
      reactor->get_time() + EtcdClient::kStreamSilenceTimeout + EtcdClient::kProbeInterval;
  ASSERT_TRUE(run_until(*reactor, [&] { return reactor->get_time() >= end_time; }));
  EXPECT_TRUE(!initial_member.has_stream || reactor->get_time() >= start_time + 30s);
}

// The backoff before the third failover exceeds the timeout of run_until().
TEST(EtcdProbeTest, WatchLeavesEachMemberThatDeliversNothing) {
  const TestAuthority authority;
  const TlsFiles files = authority.issue({.name = "etcd", .alternative_names = {"127.0.0.1"}});
  FakeMember first(files);
  FakeMember second(files);
  const auto reactor = *Reactor::create();
  const auto store = connect_etcd(*reactor, {first.server.endpoint, second.server.endpoint}, files);
  const auto watch = store->watch("p/", [](const WatchUpdate&) {});
  ASSERT_TRUE(run_until(*reactor, [&] { return first.has_stream || second.has_stream; }));
  for (int failover_count = 0; failover_count < 3; ++failover_count) {
    FakeMember& member = first.has_stream ? first : second;
    FakeMember& next_member = first.has_stream ? second : first;
    member.is_hung = true;
    ASSERT_TRUE(run_until(*reactor, [&] { return next_member.has_stream.load(); }));
    member.has_stream = member.is_hung = false;
  }
}

}  // namespace
}  // namespace remora
