#include "etcd/etcd_channels.h"

#include <grpc/support/log.h>
#include <gtest/gtest.h>

#include <atomic>
#include <filesystem>
#include <thread>

#include "tls/test_authority.h"

namespace remora {
namespace {

std::atomic<int> certificate_error_count = 0;

void count_certificate_error(gpr_log_func_args* arguments) {
  if (std::string_view(arguments->message).find("Unable to get latest") != std::string_view::npos)
    ++certificate_error_count;
}

// Only a watcher is told that the files have disappeared.
TEST(EtcdChannelsTest, CertificatesAreWatchedWithoutAConnection) {
  const TestAuthority authority;
  const TlsFiles files = authority.issue({.name = "client"});
  const auto channels = create_etcd_channels({"127.0.0.1:0"}, files).value();
  gpr_set_log_function(count_certificate_error);
  std::filesystem::remove(files.key_path);
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
  while (certificate_error_count == 0 && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  gpr_set_log_function(nullptr);
  EXPECT_GT(certificate_error_count, 0);
}

}  // namespace
}  // namespace remora
