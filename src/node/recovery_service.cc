#include "node/recovery_service.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/parallel.h"
#include "metadata/keys.h"
#include "node/attachment_table.h"
#include "node/label_writer.h"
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
  state.set_complete_through(replica.get_coverage().get_complete_through().value());
  *state.mutable_tails() = ReplicaReport{.tails = replica.get_tails()}.encode().tails();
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
  for (const auto& replica : handle.get_summary().replicas) {
    store.add_volume_ids(replica.info.volume_id.value());
  }
  for (const auto& [revision, name] : handle.get_label().removed_hosts) {
    proto::RemovedHost& host = *inventory.add_removed_hosts();
    host.set_name(name);
    host.set_revision(revision);
  }
  const GenerationIds ids = list_generation_ids(handle.get_label());
  inventory.set_generation(
      std::max({inventory.generation(), ids.empty() ? 0 : ids.rbegin()->first,
                metadata::get_generation(handle.get_label().watermark_revision)}));
}

// A revision has only the number of its generation. `inventory` is that of the store with `label`.
void add_generation_ids(const DirectoryLabel& label, proto::Inventory& inventory) {
  const GenerationIds ids = list_generation_ids(label);
  for (proto::Inventory::Replica& replica : *inventory.mutable_replicas()) {
    const uint64_t number = metadata::get_generation(metadata::get_last_revision(replica.record()));
    if (ids.contains(number)) replica.set_generation_id(ids.at(number));
  }
  for (proto::VolumeDeletion& deletion : *inventory.mutable_volume_markers()) {
    for (const auto& [number, id] : ids) {
      if (id != 0 && number <= metadata::get_generation(deletion.revision()))
        deletion.add_generation_ids(id);
    }
  }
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
    const uint64_t checked_version = decode_checked_version(marker.id, marker.volume_id);
    if (!is_volume_marker_id(marker.id, marker.volume_id) && checked_version == 0) {
      inventory.add_deleted_replica_ids(marker.id.value());
    } else if (volume_marker_count < kMaxVolumeMarkerCount) {
      if (checked_version == 0) ++volume_marker_count;
      proto::VolumeDeletion& deletion = *inventory.add_volume_markers();
      deletion.set_volume_id(marker.volume_id.value());
      deletion.set_revision(marker.revision);
      deletion.set_checked_snapshots_version(checked_version);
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

void add_attachments(WorkerSet* workers, proto::Inventory inventory,
                     Callback<void(const proto::Inventory&)> done) {
  if (workers == nullptr) return done(inventory);
  workers->query_workers(
      [](IoWorker& worker) {
        proto::HostReport report;
        worker.get_attachments().fill_report(report);
        proto::Inventory part;
        for (const proto::OwnedVolumeReport& volume : report.owned_volumes()) {
          part.add_owned_volume_ids(volume.volume_id());
        }
        for (proto::AttachedVolume& volume : worker.get_attachments().list_attached_volumes()) {
          *part.add_attached_volumes() = std::move(volume);
        }
        return part;
      },
      [inventory = std::move(inventory), done = std::move(done)](auto parts) mutable {
        for (const std::optional<proto::Inventory>& part : std::exchange(parts, {})) {
          part ? inventory.MergeFrom(*part) : inventory.add_owned_volume_ids(0);
        }
        done(inventory);
      });
}

}  // namespace

void RecoveryService::add_handler(rpc::Server& server, WorkerSet* workers) {
  server.add_handler(rpc::kGetInventory, [=, this](const auto& request, rpc::Responder responder) {
    if (request.transfer_id() == 0) return handle_request(request, workers, std::move(responder));
    sender_.send_page(request.transfer_id(), request.offset(), std::move(responder));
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
  const proto::Generation& generation = request.next_generation();
  const bool is_seal = generation.number() > guard_.get_generation();
  if (is_seal) {
    spdlog::warn("fencing every epoch below generation {}", generation.number());
    guard_.require_generation(generation.number());
  }
  const auto inventory = std::make_shared<proto::Inventory>();
  *inventory->mutable_host() = make_host_record_();
  inventory->set_generation(guard_.get_required_generation());
  for (const auto& [name, host] : hosts_.get_hosts()) {
    if (!host.address().empty()) inventory->add_registered_hosts(name);
  }
  // These guests continue once a record names them, so `host fence` must not overlook them.
  for (const auto& [id, suspended] : exporter_.list_suspended_attachments()) {
    const proto::AttachmentRestartState state = parse_restart_state(suspended);
    if (suspended.volume_id == VolumeId() || !state.is_active()) continue;
    inventory->add_owned_volume_ids(suspended.volume_id.value());
    proto::AttachedVolume& volume = *inventory->add_attached_volumes() = state.volume();
    volume.set_id(suspended.volume_id.value());
  }
  // An entry with id 0 for each directory whose store did not open marks the host as unsurveyed.
  for (size_t index = stores->size(); index < stores_.get_directory_count(); ++index) {
    inventory->add_stores();
  }
  const Epoch epoch = is_seal ? metadata::get_first_epoch(generation.number()) : Epoch();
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
        [=](const absl::Status&) {
          add_identity(*handle, is_rolled_back, *inventory);
          DirectoryLabel label = handle->get_label();
          add_generation_ids(label, *part);
          inventory->MergeFrom(*part);
          if (!is_seal) return finish();
          record_seal(label, generation);
          // Without the id, the store only counts as one that the recovery has not seen.
          handle->write_label(label, [finish](const absl::Status&) { finish(); });
        });
  };
  auto send = lifetime_.guard(
      [this, request, responder = std::move(responder)](const proto::Inventory& result) mutable {
        sender_.start_transfer(request, result, std::move(responder));
      });
  run_in_parallel(*stores, add_store, [send = std::move(send), inventory, workers]() mutable {
    add_attachments(workers, std::move(*inventory), std::move(send));
  });
}

}  // namespace remora
