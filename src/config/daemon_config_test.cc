#include "config/daemon_config.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <fstream>

#include "os/temporary_directory.h"

namespace remora {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kNodeConfig = R"(name = "host7"
domain = "rack 2"
listen_address = "10.0.0.7:7400"
data_directory = "data/../store"
capacity = "2GiB"
socket_directory = "/run/remora"
etcd_endpoints = ["etcd.test:2379", "[fd00::1]:2379"]
ca_file = "ca.crt"
certificate_file = "host7.crt"
key_file = "host7.key"
)";

class ConfigTest : public testing::Test {
 protected:
  absl::StatusOr<NodeConfig> load_node_text(const std::string& text) const {
    std::ofstream(directory_.get_path("node.toml")) << text;
    return load_node_config(directory_.get_path("node.toml"));
  }

  const std::filesystem::path& get_path() const { return directory_.get_path(); }

 private:
  TemporaryDirectory directory_;
};

TEST_F(ConfigTest, ResolvesPathsFromTheFileAndKeepsDefaults) {
  const auto config = load_node_text(kNodeConfig);
  ASSERT_TRUE(config.ok()) << config.status();
  EXPECT_EQ(config->node.host_name, "host7");
  EXPECT_EQ(config->store.host_name, "host7");
  EXPECT_EQ(config->node.domain, "rack 2");
  EXPECT_EQ(config->devices.at(0).capacity_bytes, 2 * kGiB);
  EXPECT_EQ(config->devices.at(0).directory, get_path() / "store");
  EXPECT_EQ(config->socket_directory, "/run/remora");
  EXPECT_EQ(config->daemon.tls.key_path, get_path() / "host7.key");
  EXPECT_THAT(config->daemon.etcd_endpoints, ElementsAre("etcd.test:2379", "[fd00::1]:2379"));
  EXPECT_EQ(config->store.scrub_period, StoreOptions().scrub_period);
}

TEST_F(ConfigTest, SpellsAddressesAsASocketDoes) {
  const auto config = load_node_text(
      absl::StrReplaceAll(kNodeConfig, {{"10.0.0.7:7400", "[0:0:0:0:0:0:0:1]:7400"}}) +
      R"(replaced_address = "[FD00::01]:07400")");
  ASSERT_TRUE(config.ok()) << config.status();
  EXPECT_EQ(config->node.listen_address, "[::1]:7400");
  EXPECT_EQ(config->node.replaced_address, "[fd00::1]:7400");
  EXPECT_EQ(config->daemon.http_address, "[::1]:9400");
}

TEST_F(ConfigTest, ReadsOptionalKeys) {
  const auto config = load_node_text(std::string(kNodeConfig) + R"(copy_rate_min = 1_048_576
copy_rate_max = "3 mib"
copy_dscp = 8
map_cache = "1G"
scrub_period_seconds = 0.25
log_level = "debug")");
  ASSERT_TRUE(config.ok()) << config.status();
  EXPECT_EQ(config->node.copy_rates.min_bytes_per_second, kMiB);
  EXPECT_EQ(config->node.copy_rates.max_bytes_per_second, 3 * kMiB);
  EXPECT_EQ(config->node.copy_dscp, 8);
  EXPECT_EQ(config->store.map_cache_bytes, kGiB);
  EXPECT_EQ(config->store.scrub_period, 250ms);
  EXPECT_EQ(config->daemon.log_level, "debug");
}

TEST_F(ConfigTest, RaisesCopyRatesWithoutAUnit) {
  for (const auto& [configured_max, expected_min, expected_max] :
       {std::tuple{2 * kGiB, kMiB, 2 * kGiB}, std::tuple{2 * kKiB, kMiB, kMiB},
        std::tuple{128 * kKiB, 128 * kKiB, 128 * kKiB}}) {
    const auto config =
        load_node_text(std::string(kNodeConfig) +
                       "copy_rate_min = 64\ncopy_rate_max = " + std::to_string(configured_max));
    ASSERT_TRUE(config.ok()) << config.status();
    EXPECT_EQ(config->node.copy_rates.min_bytes_per_second, expected_min);
    EXPECT_EQ(config->node.copy_rates.max_bytes_per_second, expected_max);
  }
}

TEST_F(ConfigTest, AcceptsByteOrderMarkAndCrlf) {
  const auto config =
      load_node_text("\xEF\xBB\xBF" + absl::StrReplaceAll(kNodeConfig, {{"\n", "\r\n"}}));
  ASSERT_TRUE(config.ok()) << config.status();
  EXPECT_EQ(config->node.host_name, "host7");
  EXPECT_EQ(config->daemon.tls.key_path, get_path() / "host7.key");
}

TEST_F(ConfigTest, NormalizesTheDomain) {
  const auto load_domain = [&](const char* domain) {
    return load_node_text(absl::StrReplaceAll(kNodeConfig, {{"rack 2", domain}}));
  };
  EXPECT_EQ(load_domain(R"( rack 2 \r)").value().node.domain, "rack 2");
  EXPECT_EQ(load_domain("\ufeffRack\u00a02").value().node.domain, "rack 2");
  EXPECT_EQ(load_domain("R\u0430ck").value().node.domain, "r\u0430ck");
  EXPECT_THAT(load_domain(" ").status().ToString(), HasSubstr("domain: expected a name"));
}

TEST_F(ConfigTest, CapacityIsCheckedUnlessTheLogHasContent) {
  constexpr uint64_t kCapacityBytes = kGiB * kGiB;
  std::ofstream log(get_path() / kStoreLogName);
  EXPECT_THAT(check_store_fits(get_path(), kCapacityBytes).ToString(), HasSubstr("exceeds 97%"));
  log << "content" << std::flush;
  EXPECT_EQ(check_store_fits(get_path(), kCapacityBytes), absl::OkStatus());
}

TEST_F(ConfigTest, SyntaxErrorShowsTheExpectedForm) {
  EXPECT_THAT(load_node_text("name = host7").status().ToString(),
              testing::ContainsRegex(R"(node.toml:1: .*such as key = "text")"));
}

TEST_F(ConfigTest, NamesTheLineAndTheExpectedForm) {
  struct Case {
    std::string original;
    std::string replacement;
    std::string error;
  };
  const std::string last_line = "key_file = \"host7.key\"\n";
  const std::vector<Case> cases{
      {"capacity", "capcity", "node.toml:5: unknown key 'capcity'; expected one of: name, domain"},
      {"domain = \"rack 2\"", "", "node.toml: missing required keys: domain"},
      {"\"rack 2\"", "2", "node.toml:2: domain: expected a quoted string, found integer"},
      {"\"rack 2\"", "rack", "node.toml:2: "},
      {"\"host7\"", "\"a/b\"", "node.toml:1: name: invalid host name"},
      {"10.0.0.7:7400", "10.0.0.7", "node.toml:3: listen_address: expected IP:PORT"},
      {"10.0.0.7:7400", "10.0.0.7:65536", "listen_address: expected IP:PORT"},
      {"10.0.0.7:7400", "0.0.0.0:7400", "listen_address: expected an IP that other machines"},
      {"10.0.0.7:7400", "[::]:7400", "listen_address: expected an IP that other machines"},
      {"data/../store", "~/store", "node.toml:4: data_directory: '~' is not expanded in '~/store'"},
      {"data/../store", "", "node.toml:4: data_directory: expected a non-empty path"},
      {R"("data/../store")", R"(["a", "b/../a/"])", "/a is listed twice"},
      {R"("data/../store")", "[]", "node.toml:4: data_directory: expected at least one path"},
      {R"("2GiB")", R"(["1G", "2G"])", "node.toml:5: capacity: expected one size or an array of 1"},
      {"\"2GiB\"", "2.5", "node.toml:5: capacity: expected a size"},
      {"\"2GiB\"", "-1", "capacity: invalid size '-1': a size cannot be negative"},
      {"\"2GiB\"", "64", "capacity: a capacity of 64B is below the minimum"},
      {"/run/remora", "/" + std::string(85, 'x'), "node.toml:6: socket_directory: "},
      {"etcd.test", "https://etcd.test", "node.toml:7: etcd_endpoints: expected one HOST:PORT"},
      {R"(["etcd.test:2379", "[fd00::1]:2379"])", "[]", "expected at least one element"},
      {R"(["etcd.test:2379", "[fd00::1]:2379"])", "\"a:1\"", "expected an array"},
      {last_line, last_line + "name = \"again\"", "node.toml:11: "},
      {last_line, last_line + "[node]", "node.toml:11: unknown key 'node'"},
      {last_line, last_line + "copy_dscp = 64", "copy_dscp: expected at most 63"},
      {last_line, last_line + "copy_rate_min = 0", "expected a size above zero"},
      {last_line, last_line + "scrub_period_seconds = \"7d\"", "expected an unquoted number"},
      {last_line, last_line + "scrub_period_seconds = nan", "expected seconds between"},
      {last_line, last_line + "scrub_period_seconds = 1e300", "expected seconds between"},
      {last_line, last_line + "reserved_cores = 2", "reserved_cores: expected a quoted string"},
      {last_line, last_line + "reserved_cores = '2-'",
       "node.toml:11: reserved_cores: expected a list"},
      {last_line, last_line + "reserved_cores = '0-64'", "has 65 cores, expected at most 64"},
      {last_line, last_line + "reserved_cores = '2-3'\nio_thread_count = 3",
       "io_thread_count=3 differs"},
      {last_line, last_line + "log_level = \"loud\"", "expected debug, info, warning or error"}};
  for (const auto& [original, replacement, error] : cases) {
    const auto config = load_node_text(absl::StrReplaceAll(kNodeConfig, {{original, replacement}}));
    EXPECT_THAT(config.status().ToString(), HasSubstr(error)) << replacement;
  }
}

TEST_F(ConfigTest, LimitsTheFileSizeAndTheKeyDepth) {
  const auto load_dotted_key = [&](int dot_count) {
    const std::string parts = absl::StrReplaceAll(std::string(dot_count, '.'), {{".", "a."}});
    return load_node_text(parts + "a = 1").status().ToString();
  };
  EXPECT_THAT(load_dotted_key(4096), HasSubstr("unknown key 'a'"));
  EXPECT_THAT(load_dotted_key(200'000), HasSubstr("200000 '.' characters, expected at most 4096"));
  resize_file(get_path() / "node.toml", 8 * kGiB);
  EXPECT_THAT(load_node_config(get_path() / "node.toml").status().ToString(),
              HasSubstr("8589934592 bytes, expected at most 1MiB"));
  EXPECT_THAT(load_node_config("/dev/zero").status().ToString(), HasSubstr("a regular file"));
}

TEST_F(ConfigTest, NamesAFileThatCannotBeRead) {
  EXPECT_THAT(load_client_config(get_path() / "absent.toml").status().ToString(),
              HasSubstr("absent.toml: No such file or directory"));
  EXPECT_THAT(load_client_config(get_path()).status().ToString(), HasSubstr("Is a directory"));
}

TEST_F(ConfigTest, ValidatesHostAliases) {
  const auto load_aliases = [this](const std::string& entries) {
    const std::string node_text = kNodeConfig;
    std::ofstream(get_path() / "placement.toml")
        << node_text.substr(node_text.find("etcd_endpoints"))
        << "listen_address = '10.0.0.7:7401'\nhost_aliases = [" << entries << "]\n";
    return load_placement_config(get_path() / "placement.toml").status().ToString();
  };
  EXPECT_EQ(load_aliases("'10.0.0.1=a', '10.0.0.1=a', 'Etcd-1.test=a', 'fd00::1=b', '[fd00::2]=c'"),
            "OK");
  for (const char* entry : {"' 10.0.0.1=a'", "'10.0.0.1 =a'", "'10.0.0.1:2379=a'",
                            "'[fd00::1]:2379=a'", "'https://etcd.test=a'", "'=a'", "'a'"}) {
    EXPECT_THAT(load_aliases(entry), HasSubstr("expected ADDRESS=HOST")) << entry;
  }
  EXPECT_THAT(load_aliases("'etcd.test=a', 'etcd.test=b'"), HasSubstr("both 'a' and 'b'"));
}

TEST_F(ConfigTest, NormalizesDomainGroupsAndRefusesAmbiguousOnes) {
  const auto load_groups = [&](const std::string& entries) {
    const std::string node_text = kNodeConfig;
    std::ofstream(get_path() / "placement.toml")
        << node_text.substr(node_text.find("etcd_endpoints"))
        << "listen_address = '10.0.0.7:7401'\ndomain_groups = [" << entries << "]\n";
    return load_placement_config(get_path() / "placement.toml");
  };
  EXPECT_EQ(load_groups("'Rack1=A', 'rack2 = a'").value().placement.domain_groups,
            (placement::DomainGroups{{"rack1", "a"}, {"rack2", "a"}}));
  EXPECT_THAT(load_groups("'rack1'").status().ToString(), HasSubstr("expected DOMAIN=GROUP"));
  EXPECT_THAT(load_groups("'rack1=a', 'RACK1=b'").status().ToString(), HasSubstr("listed twice"));
  for (const char* entry : {"'=a'", "'rack1='"}) EXPECT_FALSE(load_groups(entry).ok()) << entry;
}

}  // namespace
}  // namespace remora
