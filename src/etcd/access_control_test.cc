#include "etcd/access_control.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <cstdio>

#include "etcd/etcd_client.h"
#include "etcd/test_cluster.h"
#include "etcd_api/rpc.grpc.pb.h"
#include "metadata/keys.h"

namespace remora {
namespace {

class AccessControlTest : public testing::Test {
 protected:
  absl::Status enable_access_control(const std::vector<std::string>& host_names) {
    return enable_etcd_access_control(cluster.get_endpoints(), administrator, host_names);
  }
  BlockingStore connect_as(const std::string& name) {
    return {*reactor, cluster.get_endpoints(), cluster.get_authority().issue({.name = name})};
  }
  template <class Stub, class Request, class Response>
  absl::StatusOr<Response> call_as(const TlsFiles& files,
                                   UnaryMethod<Stub, Request, Response> method,
                                   const std::type_identity_t<Request>& request) {
    EtcdClient client(*reactor, cluster.get_endpoints(), files);
    std::optional<absl::StatusOr<Response>> result;
    for (int attempt_count = 0;
         attempt_count < 10 && (!result || is_transient_etcd_error(result->status()));
         ++attempt_count) {
      result.reset();
      client.call(method, request, [&](auto response) { result = std::move(response); });
      REMORA_CHECK(run_until(*reactor, [&] { return result.has_value(); }));
    }
    return *std::move(result);
  }

  std::unique_ptr<Reactor> reactor = *Reactor::create();
  TestCluster cluster{1};
  TlsFiles administrator = cluster.get_authority().issue({.name = "administrator"});
};

TEST_F(AccessControlTest, ConfinesHostToItsKeysAcrossRestart) {
  ASSERT_EQ(enable_access_control({"host1", "host10"}), absl::OkStatus());
  cluster.kill_member(0);
  cluster.start_member(0);
  BlockingStore host = connect_as("host1");
  BlockingStore placement = connect_as("placement");
  ASSERT_TRUE(host.wait_until_available());

  for (const std::string& key :
       {metadata::get_volume_key(VolumeId(1)), metadata::get_tombstone_key("host10", ReplicaId(1)),
        metadata::get_attachment_key("host10", VolumeId(1)), metadata::get_host_key("host1"),
        metadata::get_watermark_key("host1")}) {
    EXPECT_EQ(host.execute({.conditions = {{key, 0}}, .puts = {{.key = key}}}).status(),
              absl::OkStatus());
    EXPECT_EQ(host.execute({.deletes = {key}}).status(), absl::OkStatus());
  }
  for (const std::string& key :
       {metadata::get_host_key("host10"), metadata::get_watermark_key("host10"),
        metadata::get_host_policy_key("host1"), metadata::get_volume_name_key("volume"),
        std::string(metadata::kLeaderKey)}) {
    EXPECT_TRUE(absl::IsPermissionDenied(host.put(key))) << key;
    EXPECT_EQ(placement.put(key, "placed"), absl::OkStatus());
    EXPECT_EQ(host.read(key).value().value, "placed");
  }
  EXPECT_TRUE(absl::IsPermissionDenied(host.read("/other").status()));
  EXPECT_EQ(placement.renew_lease(placement.grant_lease(60s).value()), absl::OkStatus());

  bool has_change = false;
  const auto watch = host.get_store().watch(metadata::kHostPrefix, [&](const WatchUpdate& update) {
    has_change = !update.is_snapshot;
    host.get_store().execute({.puts = {{.key = metadata::get_host_key("host1")}}},
                             [](const auto&) {});
  });
  EXPECT_TRUE(run_until(*reactor, [&] { return has_change; }));
}

TEST_F(AccessControlTest, DeniesUnlistedCertificateUntilItIsAdded) {
  ASSERT_EQ(enable_access_control({"host0"}), absl::OkStatus());
  BlockingStore host = connect_as("host1");
  const std::string key = metadata::get_host_key("host1");
  EXPECT_TRUE(absl::IsPermissionDenied(host.read(key).status()));
  EXPECT_TRUE(absl::IsPermissionDenied(host.put(key)));

  ASSERT_EQ(enable_access_control({"host0", "host1"}), absl::OkStatus());
  EXPECT_EQ(host.put(key), absl::OkStatus());
}

// Known issue K18, unless the installed etcd has the fix.
TEST_F(AccessControlTest, DeniesAWriteInANestedTransaction) {
  namespace api = etcdserverpb;
  ASSERT_EQ(enable_access_control({"host1"}), absl::OkStatus());
  const std::string version =
      call_as(administrator, &api::Maintenance::Stub::PrepareAsyncStatus, {}).value().version();
  std::pair<int, int> series;
  int patch = 0;
  ASSERT_EQ(std::sscanf(version.c_str(), "%d.%d.%d", &series.first, &series.second, &patch), 3);
  const std::map<std::pair<int, int>, int> first_fixes{{{3, 4}, 42}, {{3, 5}, 28}, {{3, 6}, 9}};
  const bool has_fix = !first_fixes.contains(series) || patch >= first_fixes.at(series);

  const TlsFiles host = cluster.get_authority().issue({.name = "host1"});
  api::TxnRequest flat;
  flat.add_success()->mutable_request_put()->set_key(metadata::kLeaderKey);
  api::TxnRequest nested;
  *nested.add_success()->mutable_request_txn() = flat;
  const auto is_denied = [&](const api::TxnRequest& request) {
    return absl::IsPermissionDenied(
        call_as(host, &api::KV::Stub::PrepareAsyncTxn, request).status());
  };
  ASSERT_TRUE(is_denied(flat));
  const bool is_nested_denied = is_denied(nested);
  if (has_fix) {
    EXPECT_TRUE(is_nested_denied);
  } else {
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_nested_denied) << "K18", "K18");
  }
}

TEST_F(AccessControlTest, RejectsHostNamesOfPrivilegedUsers) {
  for (const char* name : {"root", "placement", "administrator"}) {
    EXPECT_THAT(enable_access_control({name}).message(), testing::HasSubstr("is reserved"));
  }
}

}  // namespace
}  // namespace remora
