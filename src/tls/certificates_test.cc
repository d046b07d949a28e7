#include "tls/certificates.h"

#include <gmock/gmock.h>

#include "os/temporary_directory.h"
#include "reactor/test_support.h"

namespace remora {
namespace {

namespace fs = std::filesystem;

class CertificatesTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(create_certificate_authority(authority), absl::OkStatus()); }
  absl::Status issue(const CertificateRequest& request) {
    return issue_certificate(authority, request, certificate_path, key_path).status();
  }

  TemporaryDirectory directory;
  AuthorityFiles authority{directory.get_path("ca.pem"), directory.get_path("ca.key")};
  std::string certificate_path = directory.get_path("host.pem");
  std::string key_path = directory.get_path("host.key");
};

TEST_F(CertificatesTest, CertificateCarriesNameAndRole) {
  for (const PeerRole role : {PeerRole::kNone, PeerRole::kReadOnly, PeerRole::kHypervisor,
                              PeerRole::kHost, PeerRole::kAdministrator}) {
    ASSERT_EQ(issue({"host0", role, {"127.0.0.1", "::1", "localhost"}}), absl::OkStatus());
    EXPECT_THAT(read_certificate_identity(certificate_path).value(),
                testing::FieldsAre("host0", role, false));
    fs::remove(certificate_path);
    fs::remove(key_path);
  }
}

TEST_F(CertificatesTest, KeysAreClosedToOtherUsers) {
  ASSERT_EQ(issue({.name = "host0"}), absl::OkStatus());
  for (const std::string& path : {authority.key_path, key_path}) {
    EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  }
}

TEST_F(CertificatesTest, NeverOverwritesFiles) {
  EXPECT_TRUE(absl::IsAlreadyExists(create_certificate_authority(authority)));
  ASSERT_EQ(issue({.name = "host0"}), absl::OkStatus());
  fs::remove(key_path);
  EXPECT_TRUE(absl::IsAlreadyExists(issue({.name = "host1"})));
  EXPECT_EQ(read_certificate_identity(certificate_path).value().name, "host0");
  EXPECT_FALSE(fs::exists(key_path));
}

TEST_F(CertificatesTest, RejectsInvalidNames) {
  EXPECT_TRUE(absl::IsInvalidArgument(issue({.name = ""})));
  EXPECT_TRUE(absl::IsInvalidArgument(issue({.name = std::string(65, 'a')})));
  EXPECT_TRUE(absl::IsInvalidArgument(issue({.name = "a", .alternative_names = {"a,b"}})));
}

TEST_F(CertificatesTest, NamesMissingAuthorityKey) {
  fs::remove(authority.key_path);
  EXPECT_THAT(issue({.name = "host0"}).message(),
              testing::HasSubstr(authority.key_path + ": No such file"));
}

}  // namespace
}  // namespace remora
