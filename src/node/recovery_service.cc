#include "node/recovery_service.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/parallel.h"
#include "metadata/keys.h"
#include "node/attachment_table.h"
#include "replication/protocol/volume_markers.h"
#include "replication/record/replica_report.h"
#include "replication/record/stored_record.h"

namespace remora {
namespace {

// Of one store. Bounds the size of an inventory.
constexpr size_t kMaxVolumeMarkerCount = 1024;

proto::Inventory::Replica describe_replica(const Replica& replica) {
  proto::Inventory::Replica state;
  state.set_id(replica.get_info().id.value());
  state.set_volume_id(replica.get_info().volume_id.value());
  if (!replica.get_label().empty()) *state.mutable_record() = load_record(replica);
  state.set_promised_epoch(replica.get_promised_epoch().value());
  Epoch last_written_epoch = replica.get_release().epoch;
  for (const EpochTail& tail : replica.get_tails()) {
    last_written_epoch = std::max(last_written_epoch, tail.epoch);
  }
  state.set_last_written_epoch(last_written_epoch.value());
  state.set_commit_point(replica.get_commit_point().value());
  *state.mutable_release() = encode_release(replica.get_release());
  state.set_is_promoted(replica.is_promoted());
  return state;
}

void add_identity(const StoreHandle& handle, bool is_rolled_back, proto::Inventory& inventory) {
  proto::Inventory::Store& store = *inventory.add_stores();
  store.set_id(handle.get_summary().watermark.store_id.value());
  store.set_cluster_id(handle.get_label().cluster_id);
  store.set_path(handle.get_path());
  store.set_is_rolled_back(is_rolled_back ||
                           handle.get_label().rolled_back_store_id == StoreId(store.id()));
  store.set_replacement_revision(handle.get_label().replacement_revision);
  store.set_is_new(handle.get_label().watermark_revision == 0 &&
                   handle.get_summary().replicas.empty());
  for (const auto& replica : handle.get_summary().replicas) {
    store.add_volume_ids(replica.info.volume_id.value());
  }
  for (const auto& [revision, name] : handle.get_label().removed_hosts) {
    proto::RemovedHost& host = *inventory.add_removed_hosts();
    host.set_name(name);
    host.set_revision(revision);
  }
  inventory.set_recorded_host_count(
      std::max(inventory.recorded_host_count(), handle.get_label().host_count));
  inventory.set_generation(std::max(
      inventory.generation(), metadata::get_generation(handle.get_label().watermark_revision)));
}

// Gives the survey's flush something to write. A hung or full device then fails the survey, and
// not the seal, at which all guests already wait.
void rewrite_one_label(Store& store) {
  for (Replica* replica : store.get_replicas()) {
    if (const std::string label = replica->get_label(); !label.empty()) {
      return replica->set_label(label);
    }
  }
}

void add_markers(const Store& store, proto::Inventory& inventory) {
  std::vector<DeletedReplica> markers = store.get_deleted_replicas();
  std::ranges::sort(markers, std::greater(), &DeletedReplica::revision);
  size_t volume_marker_count = 0;
  for (const DeletedReplica& marker : markers) {
    if (!is_volume_marker_id(marker.id, marker.volume_id)) {
      inventory.add_deleted_replica_ids(marker.id.value());
    } else if (volume_marker_count++ < kMaxVolumeMarkerCount) {
      proto::VolumeDeletion& deletion = *inventory.add_volume_markers();
      deletion.set_volume_id(marker.volume_id.value());
      deletion.set_revision(marker.revision);
    }
  }
}

// Runs on the store's thread. A replica that fails the flush serves nothing until a boot raises its
// promise again.
void seal_store(Store& store, Epoch promised_epoch, proto::Inventory& inventory,
                StatusCallback done) {
  if (store.get_health().ok()) inventory.add_store_ids(store.get_watermark().store_id.value());
  add_markers(store, inventory);
  const auto seal_replica = [&](Replica* replica, const auto& finish) {
    replica->raise_promised_epoch(promised_epoch);
    *inventory.add_replicas() = describe_replica(*replica);
    replica->flush([finish](IoError /*error*/) { finish(); });
  };
  run_in_parallel(store.get_replicas(), seal_replica,
                  [done = std::move(done)]() mutable { done(absl::OkStatus()); });
}

void send_inventory(WorkerSet* workers, proto::Inventory inventory, rpc::Responder responder) {
  if (workers == nullptr) return responder.reply(inventory);
  workers->query_workers(
      [](IoWorker& worker) {
        proto::HostReport report;
        worker.get_attachments().fill_report(report);
        return report;
      },
      [inventory = std::move(inventory), responder = std::move(responder)](auto reports) mutable {
        for (const std::optional<proto::HostReport>& report : std::exchange(reports, {})) {
          if (!report) {
            inventory.add_owned_volume_ids(0);
            continue;
          }
          for (const proto::OwnedVolumeReport& volume : report->owned_volumes()) {
            inventory.add_owned_volume_ids(volume.volume_id());
          }
        }
        responder.reply(inventory);
      });
}

}  // namespace

void RecoveryService::add_handler(rpc::Server& server, WorkerSet* workers) {
  server.add_handler(rpc::kGetInventory, [=, this](const auto& request, rpc::Responder responder) {
    handle_request(request, workers, std::move(responder));
  });
}

void RecoveryService::publish_address() {
  const proto::HostRecord host = make_host_record_();
  etcd_.read(metadata::get_address_key(host.name()),
             lifetime_.guard([this, value = metadata::encode_value(host)](const auto& entry) {
               if (!entry.ok() || entry->value == value) return;
               etcd_.execute(
                   {.conditions = {{entry->key, entry->revision}}, .puts = {{entry->key, value}}},
                   [](const absl::StatusOr<TransactionResult>& /*result*/) {});
             }));
}

void RecoveryService::handle_request(const proto::InventoryRequest& request, WorkerSet* workers,
                                     rpc::Responder responder) {
  const auto stores = stores_.list_unchecked_stores();
  if (!stores.ok()) return responder.fail(stores.status());
  // A delayed request must not fence the volumes that its generation has created.
  const bool is_seal = request.next_generation() > guard_.get_generation();
  if (is_seal) {
    spdlog::warn("fencing every epoch below generation {}", request.next_generation());
    guard_.require_generation(request.next_generation());
  }
  const auto inventory = std::make_shared<proto::Inventory>();
  *inventory->mutable_host() = make_host_record_();
  inventory->set_generation(guard_.get_required_generation());
  for (const auto& [name, host] : hosts_.get_hosts()) {
    if (!host.address().empty()) inventory->add_registered_hosts(name);
  }
  // These guests continue once a record names them, so `host fence` must not overlook them.
  for (const auto& [id, suspended] : exporter_.list_suspended_attachments()) {
    if (suspended.volume_id != VolumeId() && parse_restart_state(suspended).is_active())
      inventory->add_owned_volume_ids(suspended.volume_id.value());
  }
  // An entry with id 0 for each directory whose store did not open marks the host as unsurveyed.
  for (size_t index = stores->size(); index < stores_.get_directory_count(); ++index) {
    inventory->add_stores();
  }
  const Epoch epoch = is_seal ? metadata::get_first_epoch(request.next_generation()) : Epoch();
  const std::vector<DefectiveStore> defects = stores_.list_defective_stores();
  const auto add_store = [&](StoreHandle* handle, const auto& finish) {
    const auto part = std::make_shared<proto::Inventory>();
    // A write could lift a store that has not passed its boot check over its watermark.
    const bool is_probed =
        !is_seal && std::ranges::count(std::views::values(stores_.get_stores()), handle) != 0;
    const bool is_rolled_back = std::ranges::any_of(defects, [&](const DefectiveStore& defect) {
      return defect.kind == DefectiveStore::Kind::kRolledBack && defect.path == handle->get_path();
    });
    handle->run_task(
        [epoch, part, is_probed](Store& store, StatusCallback done) {
          if (is_probed) rewrite_one_label(store);
          seal_store(store, epoch, *part, std::move(done));
        },
        [inventory, part, handle, is_rolled_back, finish](const absl::Status&) {
          add_identity(*handle, is_rolled_back, *inventory);
          inventory->MergeFrom(*part);
          finish();
        });
  };
  run_in_parallel(*stores, add_store,
                  [responder = std::move(responder), inventory, workers]() mutable {
                    send_inventory(workers, std::move(*inventory), std::move(responder));
                  });
}

}  // namespace remora
