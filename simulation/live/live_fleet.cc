#include "simulation/live/live_fleet.h"

#include <algorithm>

#include "base/parallel.h"
#include "base/status_macros.h"
#include "config/addresses.h"
#include "config/daemon_config.h"
#include "etcd/etcd_store.h"
#include "network/tls_network.h"
#include "proto/admin.pb.h"

namespace remora::fleet {
namespace {

constexpr int kConcurrentCreationCount = 512;
constexpr Duration kBootCheckInterval = 100ms;
constexpr Duration kFillStepInterval = 500ms;

}  // namespace

absl::Status LiveFleet::start_hosts(const std::filesystem::path& directory) {
  REMORA_ASSIGN_OR_RETURN(const auto config,
                          load_placement_config(directory / "config/placement.toml"));
  REMORA_ASSIGN_OR_RETURN(client_network_, create_network(reactor_, config.daemon.tls));
  leader_.emplace(reactor_, *client_network_, std::vector{config.placement.listen_address});
  etcd_ = connect_etcd(reactor_, config.daemon.etcd_endpoints, config.daemon.etcd_tls);
  batching_store_.emplace(reactor_, *etcd_);
  fleet_.emplace(reactor_, *batching_store_,
                 DataRates{options_.copy_mib_per_second * kMiB,
                           options_.get_change_bytes_per_second(), kFillStepInterval});
  const AuthorityFiles authority{directory / "certificates/ca.crt",
                                 directory / "certificates/ca.key"};
  const std::string address = replace_address_port(config.placement.listen_address, 0);
  for (int index = 0; index < options_.host_count; ++index) {
    const std::string name = get_host_name(index);
    const std::string path = directory / "certificates" / ("simulated-" + name);
    REMORA_ASSIGN_OR_RETURN(
        const TlsFiles files,
        issue_certificate(authority, {name, PeerRole::kHost}, path + ".crt", path + ".key"));
    REMORA_ASSIGN_OR_RETURN(host_networks_.emplace_back(), create_network(reactor_, files));
    fleet_->get_data().add_host(name, options_.get_domain_name(index), kStoresPerHost,
                                options_.get_store_capacity_bytes());
  }
  for (int index = 0; index < options_.host_count; ++index) {
    fleet_->start_host(get_host_name(index), address,
                       {reactor_, *host_networks_[index], *batching_store_});
  }
  return absl::OkStatus();
}

void LiveFleet::create_volumes(StatusCallback done) {
  leader_->call_idempotent(
      rpc::kGetClusterStatus, {}, [this, done = std::move(done)](const auto& status) mutable {
        if (!status.ok()) return done(status.status());
        if (std::ranges::count_if(status->hosts(), &proto::ClusterStatus::Host::is_up) <
            options_.host_count) {
          return boot_timer_.start(kBootCheckInterval, [this, done = std::move(done)]() mutable {
            create_volumes(std::move(done));
          });
        }
        const auto result = std::make_shared<absl::Status>();
        const auto run_client = [this, result](int /*index*/, const auto& finish) {
          create_next_volume([result, finish](const absl::Status& status) {
            result->Update(status);
            finish();
          });
        };
        run_in_parallel(std::vector<int>(kConcurrentCreationCount), run_client,
                        [result, done = std::move(done)]() mutable { done(*result); });
      });
}

void LiveFleet::create_next_volume(StatusCallback done) {
  if (created_count_ == options_.get_volume_count()) return done(absl::OkStatus());
  const proto::CreateVolumeRequest creation = sizes_.make_request(created_count_++);
  proto::AttachVolumeRequest attachment;
  attachment.set_name(creation.name());
  attachment.set_host(creation.host());
  auto attach_volume = [this, attachment, done = std::move(done)](const auto& created) mutable {
    if (!created.ok()) return done(created.status());
    leader_->call_idempotent(rpc::kAttachVolume, attachment,
                             [this, done = std::move(done)](const auto& attached) mutable {
                               attached.ok() ? create_next_volume(std::move(done))
                                             : done(attached.status());
                             });
  };
  leader_->call_idempotent(rpc::kCreateVolume, creation, std::move(attach_volume));
}

}  // namespace remora::fleet
