#include "etcd/etcd_channels.h"

#include <absl/synchronization/mutex.h>
#include <grpcpp/grpcpp.h>
#include <openssl/crypto.h>

#include <array>
#include <climits>
#include <fstream>

#include "base/network_address.h"
#include "etcd/call_timeout.h"
#include "os/system_error.h"
#include "tls/revocation_list.h"

namespace remora {
namespace {

// gRPC's threads can outlive main(), so OpenSSL must not free its state at exit. Only the first
// initialization can request that.
[[gnu::constructor]] void disable_openssl_cleanup() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

absl::Status check_file(const std::string& path) {
  std::ifstream file(path);
  if (!file) return make_errno_status("cannot read {}", path);
  if (file.peek() == EOF) return absl::InvalidArgumentError(path + " is empty");
  return absl::OkStatus();
}

// Adds the revoked keys to gRPC's default check, which is that of the host name.
class RevocationVerifier final : public grpc::experimental::ExternalCertificateVerifier {
 public:
  using Request = grpc::experimental::TlsCustomVerificationCheckRequest;

  explicit RevocationVerifier(std::string ca_path) : ca_path_(std::move(ca_path)) {}

  // True means that `result` is set, and that `on_result` is not called.
  bool Verify(Request* request, std::function<void(grpc::Status)> on_result,
              grpc::Status* result) override {
    const grpc::string_ref certificate = request->peer_cert();
    const absl::Status status =
        check_certificate_is_not_revoked(ca_path_, {certificate.data(), certificate.size()});
    if (status.ok()) return host_name_verifier_.Verify(request, std::move(on_result), result);
    *result = {grpc::StatusCode::UNAUTHENTICATED, std::string(status.message())};
    return true;
  }

  void Cancel(Request* request) override { host_name_verifier_.Cancel(request); }

 private:
  const std::string ca_path_;
  grpc::experimental::HostNameCertificateVerifier host_name_verifier_;
};

// New connections use the files' current content, so a renewal needs no restart.
std::shared_ptr<grpc::ChannelCredentials> make_credentials(const TlsFiles& files) {
  constexpr unsigned kReloadIntervalSeconds = 2;
  grpc::experimental::TlsChannelCredentialsOptions options;
  options.set_certificate_provider(
      std::make_shared<grpc::experimental::FileWatcherCertificateProvider>(
          files.key_path, files.certificate_path, files.ca_path, kReloadIntervalSeconds));
  options.set_certificate_verifier(RevocationVerifier::Create<RevocationVerifier>(files.ca_path));
  options.watch_root_certs();
  options.watch_identity_key_cert_pairs();
  return grpc::experimental::TlsCredentials(options);
}

// Each subchannel watches the credentials' certificates. If gRPC starts a watch while it ends the
// last one, the new subchannel never gets them. This channel's subchannel fails once, and stays.
std::shared_ptr<grpc::Channel> create_certificate_watch(
    const std::shared_ptr<grpc::ChannelCredentials>& credentials) {
  grpc::ChannelArguments arguments;
  for (const char* name : {GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, GRPC_ARG_MAX_RECONNECT_BACKOFF_MS,
                           GRPC_ARG_CLIENT_IDLE_TIMEOUT_MS})
    arguments.SetInt(name, INT_MAX);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  auto channel = grpc::CreateCustomChannel("unix:/dev/null", credentials, arguments);
  channel->GetState(/*try_to_connect=*/true);
  return channel;
}

grpc::ChannelArguments make_channel_arguments() {
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 500);
  // Despite its name, this is the timeout of one connection attempt. That takes several round
  // trips, and handshakes that time out and repeat can saturate etcd's link by themselves.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, CallTimeout::kMaxTimeout / 1ms);
  // Keepalives end a watch on a silent endpoint. etcd rejects intervals below 5 s.
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, 6000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 3000);
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  // etcd does not bound the size of a watch response.
  arguments.SetMaxReceiveMessageSize(-1);
  return arguments;
}

}  // namespace

absl::StatusOr<std::vector<std::shared_ptr<grpc::Channel>>> create_etcd_channels(
    const std::vector<std::string>& endpoints, const TlsFiles& files) {
  if (endpoints.empty()) return absl::InvalidArgumentError("no etcd endpoint is configured");
  // Debian's Abseil enables this debugging aid, which maintains a graph of all of gRPC's locks.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  absl::Status status = check_file(files.ca_path);
  status.Update(check_file(files.certificate_path));
  status.Update(check_file(files.key_path));
  // Callers would take kNotFound for a statement about a key or a lease.
  if (!status.ok()) return absl::FailedPreconditionError(status.message());

  const std::shared_ptr<grpc::ChannelCredentials> credentials = make_credentials(files);
  const std::shared_ptr<grpc::Channel> watch = create_certificate_watch(credentials);
  std::vector<std::shared_ptr<grpc::Channel>> channels;
  channels.reserve(endpoints.size());
  for (const std::string& endpoint : endpoints) {
    // gRPC compares this text with the canonical spelling of the certificate's IPs.
    const std::string target = "dns:///" + canonicalize_address(endpoint);
    const auto owner = std::make_shared<std::array<std::shared_ptr<grpc::Channel>, 2>>(std::array{
        watch, grpc::CreateCustomChannel(target, credentials, make_channel_arguments())});
    channels.emplace_back(owner, owner->back().get());
  }
  return channels;
}

}  // namespace remora

// gRPC starts a thread per core and has no option to limit them. These replace its functions at
// link time, so that it sees one core.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" unsigned __wrap_gpr_cpu_num_cores() { return 1; }
extern "C" unsigned __wrap_gpr_cpu_current_cpu() { return 0; }
// NOLINTEND(readability-identifier-naming)
