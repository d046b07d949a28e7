#include "dev/dev_setup.h"

#include <gmock/gmock.h>

#include <fstream>

#include "config/daemon_config.h"
#include "os/temporary_directory.h"

namespace remora::dev {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::StartsWith;

TEST(DevSetupTest, OptionsReachTheConfigurationOfAMovedDirectory) {
  const TemporaryDirectory parent;
  const fs::path original = parent.get_path() / "original";
  const fs::path moved = parent.get_path() / "a \"b\"";
  fs::create_directory(original);
  const DevOptions options{.node_count = 3,
                           .capacity_bytes = kGiB + 1,
                           .copy_bytes_per_second = kMiB,
                           .replacement_delay = 1500ms,
                           .addresses = {"host2=10.0.0.2:7400", "etcd=[fd00::1]:2379"}};
  ASSERT_TRUE(create_dev_cluster(original, options).ok());
  fs::rename(original, moved);

  const DevCluster cluster = DevCluster::open(moved).value();
  const NodeConfig host = load_node_config(cluster.get_config_path("host2")).value();
  EXPECT_EQ(host.devices.at(0).capacity_bytes, kGiB + 1);
  EXPECT_EQ(host.node.copy_rates.max_bytes_per_second, kMiB);
  EXPECT_EQ(host.node.listen_address, "10.0.0.2:7400");
  EXPECT_EQ(host.devices.at(0).directory, cluster.get_data_directory("host2"));
  EXPECT_TRUE(fs::exists(host.daemon.tls.key_path));
  EXPECT_THAT(host.daemon.etcd_endpoints, testing::ElementsAre("[fd00::1]:2379"));
  EXPECT_THAT(cluster.get_listen_address("host0").value(), StartsWith("127."));
  EXPECT_EQ(load_client_config(moved / "clients/read-only/client.toml").value().tls.key_path,
            cluster.get_tls_files("read-only").key_path);
  EXPECT_EQ(fs::status(moved).permissions(), fs::perms::owner_all);

  EXPECT_TRUE(check_dev_options(cluster, options).ok());
  EXPECT_TRUE(check_dev_options(cluster, {}).ok());
  EXPECT_THAT(check_dev_options(cluster, {.node_count = 4}).ToString(), HasSubstr("has 3 hosts"));
  EXPECT_THAT(check_dev_options(cluster, {.capacity_bytes = kGiB}).ToString(),
              HasSubstr("--capacity differs"));
}

TEST(DevSetupTest, DeepDirectoryGetsShortSocketPaths) {
  const TemporaryDirectory parent;
  const fs::path directory = parent.get_path() / std::string(100, 'd');
  fs::create_directory(directory);
  ASSERT_TRUE(create_dev_cluster(directory, {.node_count = 3}).ok());
  const DevCluster cluster = DevCluster::open(directory).value();
  EXPECT_THAT(cluster.get_external_socket_directory(), StartsWith("/tmp/remora-"));
  EXPECT_EQ(load_node_config(cluster.get_config_path("host1")).value().socket_directory,
            cluster.get_external_socket_directory() + "/host1");
}

TEST(DevSetupTest, InvalidOptionsLeaveTheDirectoryEmpty) {
  const TemporaryDirectory directory;
  const std::vector<std::pair<DevOptions, std::string>> cases{
      {{}, "requires --nodes"},
      {{.node_count = 2}, "at least 3 hosts"},
      {{.node_count = 1001}, "maximum"},
      {{.node_count = 3, .capacity_bytes = 4096}, "below the minimum"},
      {{.node_count = 3, .copy_bytes_per_second = 0}, "--copy-rate"},
      {{.node_count = 3, .addresses = {"10.0.0.1:1"}}, "expected NAME=IP:PORT"},
      {{.node_count = 3, .addresses = {"host3=10.0.0.1:1"}}, "unknown host or process 'host3'"},
      {{.node_count = 3, .addresses = {"etcd=10.0.0.1:0"}}, "expected a port"}};
  for (const auto& [options, error] : cases) {
    EXPECT_THAT(create_dev_cluster(directory.get_path(), options).status().ToString(),
                HasSubstr(error));
    EXPECT_TRUE(fs::is_empty(directory.get_path())) << error;
  }
}

TEST(DevSetupTest, RefusesADirectoryWithOtherFiles) {
  const TemporaryDirectory directory;
  std::ofstream(directory.get_path("notes.txt")) << "";
  EXPECT_THAT(create_dev_cluster(directory.get_path(), {.node_count = 3}).status().ToString(),
              HasSubstr("it contains notes.txt"));
}

TEST(DevSetupTest, RefusesAManifestWithAForeignSocketDirectory) {
  const TemporaryDirectory directory;
  std::ofstream(directory.get_path("dev.toml"))
      << "node_count = 3\nexternal_socket_directory = \"/tmp/remora-1/..\"";
  EXPECT_THAT(DevCluster::open(directory.get_path()).status().ToString(),
              HasSubstr("dev.toml:2: external_socket_directory"));
}

}  // namespace
}  // namespace remora::dev
