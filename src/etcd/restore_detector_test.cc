#include <gtest/gtest.h>

#include "etcd/access_control.h"
#include "etcd/test_cluster.h"
#include "metadata/generation_guard.h"
#include "metadata/keys.h"

namespace remora {
namespace {

// A baseline above etcd's Raft index is what a restored snapshot has.
class RestoredEtcdTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(client.wait_until_available());
    ASSERT_TRUE(client.put(metadata::kRaftIndexKey, "1000").ok());
  }

  bool is_frozen() {
    return metadata::decode_generation(client.read(metadata::kGenerationKey).value())
        .record.is_frozen();
  }

  std::unique_ptr<Reactor> reactor = *Reactor::create();
  TestCluster cluster{1};
  TlsFiles files = cluster.get_authority().issue({.name = "client"});
  BlockingStore client{*reactor, cluster.get_endpoints(), files};
};

TEST_F(RestoredEtcdTest, FreezePrecedesTheFirstWrite) {
  const auto store =
      connect_etcd(*reactor, cluster.get_endpoints(), files, {.detects_restores = true});
  std::optional<absl::StatusOr<TransactionResult>> result;
  store->execute({.conditions = {{metadata::kGenerationKey, 0}}, .puts = {{"a", "1"}}},
                 [&](const absl::StatusOr<TransactionResult>& reply) { result = reply; });
  ASSERT_TRUE(run_until(*reactor, [&] { return result.has_value(); }));
  EXPECT_EQ(client.read("a").value().revision, 0);
  EXPECT_TRUE(is_frozen());
}

TEST_F(RestoredEtcdTest, FreezePrecedesAGrantOfAccess) {
  ASSERT_EQ(enable_etcd_access_control(cluster.get_endpoints(), files, {"host0"}),
            absl::OkStatus());
  EXPECT_TRUE(is_frozen());
}

}  // namespace
}  // namespace remora
