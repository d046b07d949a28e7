// Real etcd processes on loopback, for tests.
#pragma once

#include <absl/strings/str_join.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <optional>

#include "base/check.h"
#include "etcd/etcd_store.h"
#include "network/sockets.h"
#include "os/temporary_directory.h"
#include "reactor/test_support.h"
#include "tls/test_authority.h"

namespace remora {

class TestCluster {
 public:
  // Every member also gets `etcd_options`.
  explicit TestCluster(size_t member_count, std::vector<std::string> etcd_options = {})
      : etcd_options_(std::move(etcd_options)), process_ids_(member_count) {
    std::vector<FileDescriptor> sockets;
    const auto reserve_address = [&] {
      return get_local_address(sockets.emplace_back(*open_tcp_listener(ip_address_ + ":0")).get());
    };
    for (size_t index = 0; index < member_count; ++index) {
      endpoints_.push_back(reserve_address());
      peer_urls_.push_back("http://" + reserve_address());
      members_.push_back(fmt::format("member{}={}", index, peer_urls_.back()));
    }
    sockets.clear();
    for (size_t index = 0; index < member_count; ++index) start_member(index);
  }
  ~TestCluster() {
    for (size_t index = 0; index < process_ids_.size(); ++index) kill_member(index);
  }

  const std::vector<std::string>& get_endpoints() const { return endpoints_; }
  const TestAuthority& get_authority() const { return authority_; }
  const std::string& get_ip_address() const { return ip_address_; }
  const std::vector<pid_t>& get_process_ids() const { return process_ids_; }

  void start_member(size_t index) {
    std::vector<std::string> arguments = {"etcd",
                                          fmt::format("--name=member{}", index),
                                          "--data-dir=" + get_data_directory(index),
                                          "--listen-client-urls=https://" + endpoints_[index],
                                          "--advertise-client-urls=https://" + endpoints_[index],
                                          "--listen-peer-urls=" + peer_urls_[index],
                                          "--initial-advertise-peer-urls=" + peer_urls_[index],
                                          "--initial-cluster=" + absl::StrJoin(members_, ","),
                                          "--trusted-ca-file=" + server_files_.ca_path,
                                          "--cert-file=" + server_files_.certificate_path,
                                          "--key-file=" + server_files_.key_path,
                                          "--client-cert-auth",
                                          "--enable-grpc-gateway=false",
                                          "--heartbeat-interval=50",
                                          "--election-timeout=500",
                                          "--logger=zap",
                                          "--log-outputs=" + directory_.get_path("etcd.log")};
    arguments.insert(arguments.end(), etcd_options_.begin(), etcd_options_.end());
    std::vector<char*> pointers(arguments.size() + 1);
    std::ranges::transform(arguments, pointers.begin(), [](auto& text) { return text.data(); });
    process_ids_[index] = _Fork();
    REMORA_CHECK(process_ids_[index] >= 0);
    if (process_ids_[index] > 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    execvp(pointers[0], pointers.data());
    _exit(EXIT_FAILURE);
  }

  // After SIGSTOP, waits until every thread of the member has stopped, which kill() does not.
  void signal_member(size_t index, int signal) const {
    kill(process_ids_[index], signal);
    if (signal != SIGSTOP) return;
    siginfo_t child_state{};
    while (waitid(P_PID, process_ids_[index], &child_state, WSTOPPED | WEXITED | WNOWAIT) != 0 &&
           errno == EINTR) {
    }
  }

  void kill_member(size_t index) {
    if (process_ids_[index] == 0) return;
    signal_member(index, SIGKILL);
    waitpid(std::exchange(process_ids_[index], 0), nullptr, 0);
  }

  std::string get_data_directory(size_t index) const {
    return directory_.get_path(fmt::format("member{}", index));
  }

 private:
  // Unique to this process, so that a concurrent test cannot take a stopped member's port.
  std::string ip_address_ =
      fmt::format("127.{}.{}.{}", 1 + (getpid() >> 16), (getpid() >> 8) % 256, getpid() % 256);
  TemporaryDirectory directory_;
  TestAuthority authority_;
  TlsFiles server_files_ = authority_.issue(
      {.name = "etcd", .alternative_names = {ip_address_, "::ffff:" + ip_address_}});
  std::vector<std::string> endpoints_;
  std::vector<std::string> peer_urls_;
  std::vector<std::string> members_;
  std::vector<std::string> etcd_options_;
  std::vector<pid_t> process_ids_;  // Zero for a member that is not running.
};

// A KeyValueStore with blocking calls.
class BlockingStore {
 public:
  BlockingStore(Reactor& reactor, const std::vector<std::string>& endpoints, const TlsFiles& files)
      : reactor_(reactor), store_(connect_etcd(reactor, endpoints, files)) {}

  KeyValueStore& get_store() { return *store_; }

  absl::StatusOr<KeyValue> read(const std::string& key) {
    return call<absl::StatusOr<KeyValue>>(&KeyValueStore::read, key);
  }
  absl::StatusOr<TransactionResult> execute(const Transaction& transaction) {
    return call<absl::StatusOr<TransactionResult>>(&KeyValueStore::execute, transaction);
  }
  absl::Status put(const std::string& key, const std::string& value = "value") {
    return execute({.puts = {{key, value}}}).status();
  }
  absl::StatusOr<LeaseId> grant_lease(Duration time_to_live) {
    return call<absl::StatusOr<LeaseId>>(&KeyValueStore::grant_lease, time_to_live);
  }
  absl::Status renew_lease(LeaseId lease) {
    return call<absl::Status>(&KeyValueStore::renew_lease, lease);
  }
  [[nodiscard]] bool wait_until_available() {
    return run_until(reactor_, [this] { return read("/remora/v1/probe").ok(); });
  }

 private:
  template <class Result, class Method, class Argument>
  Result call(Method method, const Argument& argument) {
    std::optional<Result> result;
    ((*store_).*method)(argument, [&](Result value) { result = std::move(value); });
    REMORA_CHECK(run_until(reactor_, [&] { return result.has_value(); }));
    return *std::move(result);
  }

  Reactor& reactor_;
  std::unique_ptr<KeyValueStore> store_;
};

}  // namespace remora
