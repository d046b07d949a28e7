#include "setup/daemon_probe.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <list>
#include <map>
#include <set>
#include <thread>

#include "base/status_macros.h"
#include "client/placement_client.h"
#include "etcd/access_control.h"
#include "etcd/etcd_store.h"
#include "io/connection_errors.h"
#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "network/tls_network.h"
#include "os/command_output.h"
#include "proto/records.pb.h"
#include "rpc/channel.h"
#include "setup/etcd_certificate_probe.h"

namespace remora::setup {
namespace {

constexpr size_t kMaxHostCount = 100000;
constexpr Duration kProbeTimeout = 10s;
constexpr Duration kRevocationTimeout = 3s;
constexpr Duration kRevocationPollInterval = 100ms;
// One thread does all handshakes, and each must finish within the channel's timeout.
constexpr size_t kMaxParallelProbes = 64;

using NamesByAddress = std::map<std::string, std::string>;

absl::StatusOr<NamesByAddress> list_daemons(Reactor& reactor, const AuthorityDirectory& authority) {
  const auto etcd = connect_etcd(reactor, authority.get_config().etcd_endpoints,
                                 authority.get_etcd_administrator());
  absl::StatusOr<std::vector<KeyValue>> values;
  etcd->read_page(metadata::kHostPrefix, metadata::kHostPrefix, kMaxHostCount, [&](auto page) {
    values = std::move(page);
    reactor.stop();
  });
  reactor.run();
  REMORA_RETURN_IF_ERROR(values.status());
  NamesByAddress daemons;
  for (const KeyValue& value : *values) {
    REMORA_ASSIGN_OR_RETURN(const auto host, metadata::decode_versioned<proto::HostRecord>(value));
    if (authority.is_revoked(host.record.name())) continue;
    daemons[host.record.address()] = host.record.name();
  }
  for (const std::string& address : authority.get_config().placement_endpoints) {
    daemons[address] = kPlacementName;
  }
  return daemons;
}

struct FailedProbe {
  std::string address;
  std::string name;
  absl::Status status;
};

// A host is stopped if the placement service cannot reach it either. A placement instance is
// stopped if its port is closed while another instance leads.
absl::Status check_daemons_are_stopped(const AuthorityDirectory& authority,
                                       const std::vector<FailedProbe>& probes) {
  if (probes.empty()) return absl::OkStatus();
  REMORA_ASSIGN_OR_RETURN(auto client, PlacementClient::create(authority.get_directory()));
  const auto listing = client.list_hosts("", /*awaits_reports=*/true, kProbeTimeout);
  std::set<std::string> down_hosts;
  if (listing.ok()) {
    for (const proto::HostStatus& host : listing->hosts()) {
      if (!host.is_up() && !host.is_incompatible()) down_hosts.insert(host.name());
    }
  }
  std::vector<std::string> descriptions;
  for (const auto& [address, name, status] : probes) {
    const bool is_stopped = name == kPlacementName
                                ? listing.ok() && has_reason(status, kConnectionRefused)
                                : down_hosts.contains(name);
    if (!is_stopped) descriptions.push_back(fmt::format("{} at {}", name, address));
  }
  if (descriptions.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("this machine cannot reach {} that may be running: {}",
                  format_count(descriptions.size(), "daemon"), absl::StrJoin(descriptions, ", ")));
}

struct ProbeResults {
  std::vector<std::string> accepting_daemons;
  std::vector<std::string> certificate_errors;
  std::vector<FailedProbe> unreachable_daemons;
};

absl::StatusOr<ProbeResults> probe_daemons(const AuthorityDirectory& authority,
                                           const TlsFiles& client,
                                           const std::vector<std::string>& refused_key_ids) {
  REMORA_ASSIGN_OR_RETURN(const auto reactor, Reactor::create());
  REMORA_ASSIGN_OR_RETURN(const NamesByAddress daemons, list_daemons(*reactor, authority));
  const auto revocations = std::make_shared<RevocationList>();
  for (const std::string& key_id : refused_key_ids) revocations->revoke_key(key_id);
  REMORA_ASSIGN_OR_RETURN(const auto network, create_network(*reactor, client, revocations));

  ProbeResults results;
  for (auto daemon = daemons.begin(); daemon != daemons.end();) {
    std::list<rpc::Channel> channels;
    size_t result_count = 0;
    for (; daemon != daemons.end() && channels.size() < kMaxParallelProbes; ++daemon) {
      channels.emplace_back(*reactor, daemon->second, [&network, daemon] {
        return network->connect(daemon->first, daemon->second);
      });
      channels.back().call_raw(
          {.id = rpc::kKeepaliveMethodId, .name = "ping"}, {}, kProbeTimeout,
          [&, daemon](const absl::Status& status, rpc::Payload) {
            if (has_reason(status, kCertificateRejected) || has_reason(status, kUnexpectedPeer)) {
              results.certificate_errors.emplace_back(status.message());
            } else if (!status.ok()) {
              results.unreachable_daemons.push_back({daemon->first, daemon->second, status});
            } else {
              results.accepting_daemons.push_back(
                  fmt::format("{} at {}", daemon->second, daemon->first));
            }
            if (++result_count == channels.size()) reactor->stop();
          });
    }
    reactor->run();
  }
  return results;
}

}  // namespace

absl::Status check_daemon_certificates(const AuthorityDirectory& authority, const TlsFiles& client,
                                       const std::vector<std::string>& refused_key_ids,
                                       bool ignores_unreachable) {
  REMORA_ASSIGN_OR_RETURN(const ProbeResults results,
                          probe_daemons(authority, client, refused_key_ids));
  if (const auto& errors = results.certificate_errors; !errors.empty()) {
    return absl::FailedPreconditionError(fmt::format(
        "it would cut off {}, as in: {}", format_count(errors.size(), "daemon"), errors.front()));
  }
  return ignores_unreachable ? absl::OkStatus()
                             : check_daemons_are_stopped(authority, results.unreachable_daemons);
}

// The keys of superseded certificates are not kept, so this revokes a new key. A watch delivers
// changes in order, so a daemon that refuses that key has loaded every earlier revocation.
absl::Status check_daemons_have_revocations(const AuthorityDirectory& authority) {
  const ProbeCertificate probe(authority);
  REMORA_ASSIGN_OR_RETURN(const TlsFiles client,
                          probe.issue_files(authority.get_authority_files()));
  REMORA_ASSIGN_OR_RETURN(const CertificateInfo info, read_certificate(client.certificate_path));
  REMORA_RETURN_IF_ERROR(revoke_etcd_access(authority.get_config().etcd_endpoints,
                                            authority.get_etcd_administrator(), {info.key_id}, {}));
  const auto deadline = std::chrono::steady_clock::now() + kRevocationTimeout;
  while (true) {
    REMORA_ASSIGN_OR_RETURN(ProbeResults results, probe_daemons(authority, client, {}));
    if (results.accepting_daemons.empty()) {
      // A daemon that starts accepts no connection before it has read the revocations.
      std::erase_if(results.unreachable_daemons, [](const FailedProbe& daemon) {
        return has_reason(daemon.status, kConnectionRefused);
      });
      return check_daemons_are_stopped(authority, results.unreachable_daemons);
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      return absl::FailedPreconditionError(fmt::format(
          "etcd has not delivered it to {}; restore that connection, or stop the daemon",
          absl::StrJoin(results.accepting_daemons, ", ")));
    }
    std::this_thread::sleep_for(kRevocationPollInterval);
  }
}

}  // namespace remora::setup
