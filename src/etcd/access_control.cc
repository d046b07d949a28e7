#include "etcd/access_control.h"

#include <absl/algorithm/container.h>
#include <absl/strings/match.h>
#include <fmt/core.h>

#include <thread>

#include "etcd/conversions.h"
#include "etcd/etcd_client.h"
#include "etcd_api/rpc.grpc.pb.h"
#include "metadata/keys.h"

namespace remora {
namespace {

namespace api = etcdserverpb;
using AuthStub = api::Auth::Stub;

constexpr Duration kRetryTimeout = 10s;
constexpr Duration kRetryDelay = 20ms;
// etcd requires a user of this name that has the role of this name.
constexpr const char* kRootName = "root";
constexpr const char* kPlacementName = "placement";

// Makes blocking, idempotent changes. After a failure, it skips the rest and keeps that status.
class AccessEditor {
 public:
  AccessEditor(Reactor& reactor, const std::vector<std::string>& endpoints, const TlsFiles& files)
      : reactor_(reactor), client_(reactor, endpoints, files) {}

  // Creates the user and the role. Without a password, only a certificate authenticates the user.
  void add_user_with_role(const std::string& user, const std::string& role) {
    if (!absl::c_linear_search(call(&AuthStub::PrepareAsyncUserList, {}).users(), user)) {
      api::AuthUserAddRequest request;
      request.set_name(user);
      request.mutable_options()->set_no_password(true);
      call(&AuthStub::PrepareAsyncUserAdd, request);
    }
    if (!absl::c_linear_search(call(&AuthStub::PrepareAsyncRoleList, {}).roles(), role)) {
      api::AuthRoleAddRequest request;
      request.set_name(role);
      call(&AuthStub::PrepareAsyncRoleAdd, request);
    }
    api::AuthUserGrantRoleRequest request;
    request.set_user(user);
    request.set_role(role);
    call(&AuthStub::PrepareAsyncUserGrantRole, request);
  }

  // An empty `range_end` selects `key` alone.
  void grant_range(const std::string& role, authpb::Permission::Type type, const std::string& key,
                   const std::string& range_end) {
    // Even a repeated grant would fail the requests that other clients have in flight.
    api::AuthRoleGetRequest query;
    query.set_role(role);
    const api::AuthRoleGetResponse existing = call(&AuthStub::PrepareAsyncRoleGet, query);
    for (const authpb::Permission& granted : existing.perm()) {
      if (granted.permtype() == type && granted.key() == key && granted.range_end() == range_end) {
        return;
      }
    }
    api::AuthRoleGrantPermissionRequest request;
    request.set_name(role);
    request.mutable_perm()->set_permtype(type);
    request.mutable_perm()->set_key(key);
    request.mutable_perm()->set_range_end(range_end);
    call(&AuthStub::PrepareAsyncRoleGrantPermission, request);
  }

  void grant_prefix(const std::string& role, authpb::Permission::Type type,
                    const std::string& prefix) {
    grant_range(role, type, prefix, get_prefix_end(prefix));
  }

  absl::Status enable_authentication() {
    call(&AuthStub::PrepareAsyncAuthEnable, {});
    return status_;
  }

 private:
  // Returns an empty response after a failure.
  template <class Request, class Response>
  Response call(UnaryMethod<AuthStub, Request, Response> method, const Request& request) {
    Response response;
    const Instant deadline = reactor_.get_time() + kRetryTimeout;
    while (status_.ok()) {
      client_.call(method, request, [&](absl::StatusOr<Response> result) {
        status_ = result.status();
        if (result.ok()) response = *std::move(result);
        reactor_.stop();
      });
      reactor_.run();
      if (!is_transient_etcd_error(status_) || reactor_.get_time() >= deadline) break;
      status_ = absl::OkStatus();
      std::this_thread::sleep_for(kRetryDelay);
    }
    // An attempt that timed out may have added the name. etcd has no status code for this case.
    if (absl::EndsWith(status_.message(), "name already exists")) status_ = absl::OkStatus();
    return response;
  }

  Reactor& reactor_;
  EtcdClient client_;
  absl::Status status_;
};

// Each host has a role of its own name.
void add_host(AccessEditor& editor, const std::string& host) {
  editor.add_user_with_role(host, host);
  editor.grant_prefix(host, authpb::Permission::READ, metadata::kRootPrefix);
  editor.grant_prefix(host, authpb::Permission::WRITE, metadata::kVolumePrefix);
  editor.grant_prefix(host, authpb::Permission::WRITE, metadata::kOrderPrefix);
  editor.grant_range(host, authpb::Permission::WRITE, metadata::get_host_key(host), "");
  editor.grant_range(host, authpb::Permission::WRITE, metadata::get_watermark_key(host), "");
}

}  // namespace

absl::Status enable_etcd_access_control(const std::vector<std::string>& endpoints,
                                        const TlsFiles& administrator,
                                        const std::vector<std::string>& host_names) {
  const absl::StatusOr<PeerIdentity> identity =
      read_certificate_identity(administrator.certificate_path);
  if (!identity.ok()) return identity.status();
  for (const std::string& host : host_names) {
    if (host == kRootName || host == kPlacementName || host == identity->name) {
      return absl::InvalidArgumentError(
          fmt::format("host name \"{}\" is reserved for a privileged etcd user", host));
    }
  }
  const absl::StatusOr<std::unique_ptr<Reactor>> reactor =
      Reactor::create({.poll_duration = Duration::zero()});
  if (!reactor.ok()) return reactor.status();

  AccessEditor editor(**reactor, endpoints, administrator);
  editor.add_user_with_role(kRootName, kRootName);
  editor.add_user_with_role(identity->name, kRootName);
  editor.add_user_with_role(kPlacementName, kPlacementName);
  editor.grant_prefix(kPlacementName, authpb::Permission::READWRITE, metadata::kRootPrefix);
  for (const std::string& host : host_names) add_host(editor, host);
  return editor.enable_authentication();
}

}  // namespace remora
