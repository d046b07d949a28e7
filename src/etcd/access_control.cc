#include "etcd/access_control.h"

#include <absl/algorithm/container.h>
#include <absl/strings/match.h>
#include <fmt/core.h>

#include <set>
#include <thread>

#include "base/status_macros.h"
#include "etcd/conversions.h"
#include "etcd/etcd_client.h"
#include "etcd/restore_detector.h"
#include "etcd_api/rpc.grpc.pb.h"
#include "metadata/keys.h"
#include "metadata/names.h"

namespace remora {
namespace {

namespace api = etcdserverpb;
using AuthStub = api::Auth::Stub;

constexpr Duration kRetryTimeout = 10s;
constexpr Duration kRetryDelay = 20ms;
// Below etcd's default for --max-txn-ops.
constexpr int kMaxPutCount = 100;
// etcd requires a user of this name that has the role of this name.
constexpr const char* kRootName = "root";
using metadata::kPlacementName;

// Makes blocking, idempotent changes. After a failure, it skips the rest and keeps that status.
class AccessEditor {
 public:
  AccessEditor(Reactor& reactor, const std::vector<std::string>& endpoints, const TlsFiles& files)
      : reactor_(reactor), client_(reactor, endpoints, files) {}

  const absl::Status& get_status() const { return status_; }

  // Creates the role and the user. Without a password, only a certificate authenticates the user.
  void add_user_with_role(const std::string& user, const std::string& role) {
    if (!has_role(role)) {
      api::AuthRoleAddRequest request;
      request.set_name(role);
      call(&AuthStub::PrepareAsyncRoleAdd, request);
    }
    if (!has_user(user)) {
      api::AuthUserAddRequest request;
      request.set_name(user);
      request.mutable_options()->set_no_password(true);
      call(&AuthStub::PrepareAsyncUserAdd, request);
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
    const api::AuthRoleGetResponse existing = get_role(role);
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

  // Each later call extends the Raft log, which could hide a restore from the daemons.
  void freeze_if_restored() {
    RestoreDetector detector(reactor_, client_, /*writes_baseline=*/false);
    run_with_retries([&](StatusCallback done) { detector.check_write(std::move(done)); });
  }

  void enable_authentication() { call(&AuthStub::PrepareAsyncAuthEnable, {}); }

  // Fails if the user or the role called `name` is not one that add_user_with_role(name, name) and
  // grants of remora's keys could have made.
  void check_name_is_available(const std::string& name) {
    const auto is_remora_permission = [](const authpb::Permission& permission) {
      return permission.key().starts_with(metadata::kRootPrefix);
    };
    const bool is_role_present = has_role(name);
    bool is_available =
        !is_role_present || absl::c_all_of(get_role(name).perm(), is_remora_permission);
    if (has_user(name)) {
      api::AuthUserGetRequest request;
      request.set_name(name);
      is_available &=
          is_role_present && absl::c_all_of(call(&AuthStub::PrepareAsyncUserGet, request).roles(),
                                            [&](const std::string& role) { return role == name; });
    }
    if (is_available) return;
    status_.Update(absl::AlreadyExistsError(
        fmt::format("etcd has a user or role \"{}\" that is not remora's", name)));
  }

  // Two clusters would overwrite each other's keys.
  void claim_keys(const std::string& cluster_name) {
    api::TxnRequest request;
    api::Compare& is_absent = *request.add_compare();
    is_absent.set_key(metadata::kClusterNameKey);
    is_absent.set_target(api::Compare::VERSION);
    is_absent.set_version(0);
    api::PutRequest& put = *request.add_success()->mutable_request_put();
    put.set_key(metadata::kClusterNameKey);
    put.set_value(cluster_name);
    request.add_failure()->mutable_request_range()->set_key(metadata::kClusterNameKey);
    const api::TxnResponse response = call(&api::KV::Stub::PrepareAsyncTxn, request);
    if (!status_.ok() || response.succeeded()) return;
    const std::string& owner = response.responses(0).response_range().kvs(0).value();
    if (owner == cluster_name) return;
    status_ = absl::FailedPreconditionError(
        fmt::format("etcd holds the keys of {}, and can serve only one remora cluster", owner));
  }

  // The role is last, because check_name_is_available() refuses a user without one.
  void delete_user_and_role(const std::string& name) {
    if (has_user(name)) {
      api::AuthUserDeleteRequest request;
      request.set_name(name);
      call(&AuthStub::PrepareAsyncUserDelete, request);
    }
    if (has_role(name)) {
      api::AuthRoleDeleteRequest request;
      request.set_role(name);
      call(&AuthStub::PrepareAsyncRoleDelete, request);
    }
  }

  // Skips the existing keys, because each put reaches every daemon.
  void add_revocations(const std::vector<std::string>& key_ids) {
    std::set<std::string> keys;
    for (const std::string& key_id : key_ids) keys.insert(metadata::kRevocationPrefix + key_id);
    api::RangeRequest range;
    range.set_key(metadata::kRevocationPrefix);
    range.set_range_end(get_prefix_end(metadata::kRevocationPrefix));
    const api::RangeResponse existing = call(&api::KV::Stub::PrepareAsyncRange, range);
    for (const auto& entry : existing.kvs()) keys.erase(entry.key());
    while (!keys.empty()) {
      api::TxnRequest request;
      while (!keys.empty() && request.success_size() < kMaxPutCount) {
        request.add_success()->mutable_request_put()->set_key(keys.extract(keys.begin()).value());
      }
      call(&api::KV::Stub::PrepareAsyncTxn, request);
    }
  }

 private:
  bool has_user(const std::string& user) {
    return absl::c_linear_search(call(&AuthStub::PrepareAsyncUserList, {}).users(), user);
  }

  bool has_role(const std::string& role) {
    return absl::c_linear_search(call(&AuthStub::PrepareAsyncRoleList, {}).roles(), role);
  }

  api::AuthRoleGetResponse get_role(const std::string& role) {
    api::AuthRoleGetRequest request;
    request.set_role(role);
    return call(&AuthStub::PrepareAsyncRoleGet, request);
  }

  // Returns an empty response after a failure.
  template <class Stub, class Request, class Response>
  Response call(UnaryMethod<Stub, Request, Response> method, const Request& request) {
    Response response;
    run_with_retries([&](StatusCallback done) {
      client_.call(method, request,
                   [&, done = std::move(done)](const absl::StatusOr<Response>& result) mutable {
                     if (result.ok()) response = *result;
                     done(result.status());
                   });
    });
    // An attempt that timed out may have added the name. etcd has no status code for this case.
    if (absl::EndsWith(status_.message(), "name already exists")) status_ = absl::OkStatus();
    return response;
  }

  template <class Function>
  void run_with_retries(Function start_attempt) {
    const Instant deadline = reactor_.get_time() + kRetryTimeout;
    while (status_.ok()) {
      start_attempt([this](const absl::Status& status) {
        status_ = status;
        reactor_.stop();
      });
      reactor_.run();
      if (!is_transient_etcd_error(status_) || reactor_.get_time() >= deadline) break;
      status_ = absl::OkStatus();
      std::this_thread::sleep_for(kRetryDelay);
    }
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

void add_daemons(AccessEditor& editor, const std::vector<std::string>& host_names) {
  editor.add_user_with_role(kPlacementName, kPlacementName);
  editor.grant_prefix(kPlacementName, authpb::Permission::READWRITE, metadata::kRootPrefix);
  for (const std::string& host : host_names) add_host(editor, host);
}

template <class Function>
absl::Status edit_access(const std::vector<std::string>& endpoints, const TlsFiles& administrator,
                         const std::vector<std::string>& host_names, Function edit) {
  REMORA_ASSIGN_OR_RETURN(const PeerIdentity identity,
                          read_certificate_identity(administrator.certificate_path));
  for (const std::string& host : host_names) {
    if (host == kRootName || host == kPlacementName || host == identity.name) {
      return absl::InvalidArgumentError(
          fmt::format("host name \"{}\" is reserved for a privileged etcd user", host));
    }
  }
  REMORA_ASSIGN_OR_RETURN(const auto reactor, Reactor::create());
  AccessEditor editor(*reactor, endpoints, administrator);
  editor.freeze_if_restored();
  edit(editor, identity.name);
  return editor.get_status();
}

}  // namespace

absl::Status enable_etcd_access_control(const std::vector<std::string>& endpoints,
                                        const TlsFiles& administrator,
                                        const std::vector<std::string>& host_names) {
  return edit_access(endpoints, administrator, host_names,
                     [&](AccessEditor& editor, const std::string& administrator_name) {
                       editor.add_user_with_role(kRootName, kRootName);
                       editor.add_user_with_role(administrator_name, kRootName);
                       add_daemons(editor, host_names);
                       editor.enable_authentication();
                     });
}

absl::Status grant_external_etcd_access(const std::vector<std::string>& endpoints,
                                        const TlsFiles& administrator,
                                        const std::string& cluster_name,
                                        const std::vector<std::string>& host_names) {
  return edit_access(endpoints, administrator, host_names,
                     [&](AccessEditor& editor, const std::string& /*administrator_name*/) {
                       editor.check_name_is_available(kPlacementName);
                       for (const std::string& host : host_names)
                         editor.check_name_is_available(host);
                       editor.claim_keys(cluster_name);
                       add_daemons(editor, host_names);
                     });
}

absl::Status revoke_etcd_access(const std::vector<std::string>& endpoints,
                                const TlsFiles& administrator,
                                const std::vector<std::string>& key_ids,
                                const std::vector<std::string>& host_names) {
  return edit_access(endpoints, administrator, host_names,
                     [&](AccessEditor& editor, const std::string& /*administrator_name*/) {
                       editor.add_revocations(key_ids);
                       for (const std::string& host : host_names) {
                         editor.check_name_is_available(host);
                         editor.delete_user_and_role(host);
                       }
                     });
}

}  // namespace remora
