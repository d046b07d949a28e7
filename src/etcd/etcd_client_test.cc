#include "etcd/etcd_client.h"

#include <gmock/gmock.h>

#include <fstream>

#include "etcd/test_cluster.h"
#include "etcd_api/rpc.grpc.pb.h"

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

TEST(EtcdVersionTest, CallsFailWithTheRefusedVersion) {
  const TestAuthority authority;
  const TlsFiles files = authority.issue({.name = "etcd", .alternative_names = {"127.0.0.1"}});
  grpc::SslServerCredentialsOptions options;
  options.pem_key_cert_pairs.push_back(
      {read_text(files.key_path), read_text(files.certificate_path)});
  OutdatedEtcd service;
  int port = 0;
  const auto server =
      grpc::ServerBuilder()
          .AddListeningPort("127.0.0.1:0", grpc::SslServerCredentials(options), &port)
          .RegisterService(&service)
          .BuildAndStart();
  const auto reactor = *Reactor::create();
  BlockingStore client(*reactor, {fmt::format("127.0.0.1:{}", port)}, files);
  EXPECT_TRUE(run_until(*reactor, [&] {
    return testing::Value(client.put("a").ToString(), testing::HasSubstr("version '3.5.2'"));
  }));
}

}  // namespace
}  // namespace remora
