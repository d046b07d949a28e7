#include "replication/member/member_service.h"

#include <spdlog/spdlog.h>

#include "metadata/dependents.h"
#include "metadata/encoding.h"
#include "metadata/generation.h"
#include "metadata/keys.h"
#include "metadata/read_transaction.h"
#include "replication/protocol/volume_markers.h"
#include "replication/record/stored_record.h"
#include "rpc/peer_errors.h"

namespace remora {
namespace {

constexpr uint64_t kMinBusyRequestRate = 500;  // Per second.

std::optional<DeletedReplica> find_marker(const Store& store, ReplicaId id) {
  const std::vector<DeletedReplica> markers = store.get_deleted_replicas();
  const auto marker = std::ranges::find(markers, id, &DeletedReplica::id);
  return marker == markers.end() ? std::nullopt : std::optional(*marker);
}

absl::Status check_device(const Store& store) {
  if (const absl::Status health = store.get_health(); !health.ok())
    return absl::UnavailableError(health.message());
  return store.get_activity().is_unresponsive
             ? absl::UnavailableError("the store's device has stopped completing requests")
             : absl::OkStatus();
}

void relay_heartbeat(const HostContext& host, const proto::HeartbeatRequest& request,
                     rpc::Responder responder) {
  const ReplicaId id(request.replica().replica_id());
  const proto::Member* member = metadata::find_member(request.record().record(), id);
  if (member == nullptr) {
    return responder.fail(absl::InvalidArgumentError(
        fmt::format("the heartbeat's record does not list replica {:016x}", id)));
  }
  host.share_channel(*member)->call(rpc::kHeartbeat, request, kHeartbeatTimeout,
                                    [responder = std::move(responder)](const auto& report) mutable {
                                      responder.finish(report.status());
                                    });
}

}  // namespace

MemberService::MemberService(HostContext& host, Store& store, CopyRates copy_rates,
                             StoreContinuity continuity)
    : host_(host),
      store_id_(store.get_watermark().store_id),
      context_{host, store, {host.loop, copy_rates}, continuity},
      orphans_(host, std::bind_front(&MemberService::delete_member, this)) {
  context_.record_acknowledgement();
  discard_unfinished_volume_markers(store);
  for (Replica* replica : store.get_replicas()) {
    members_[replica->get_info().id] =
        std::make_unique<Member>(context_, *replica, /*is_unconfirmed=*/true);
    orphans_.add_candidate(*replica);
  }
  add_handlers();
}

void MemberService::add_handlers() {
  server_.add_raw_handler(rpc::kAppend, [this](rpc::Payload payload, rpc::Responder responder) {
    const auto header = consume_request_header(payload.body);
    if (Member* member = admit_guest_request(header, responder)) {
      member->handle_append(*header, payload, std::move(responder));
    }
  });
  server_.add_raw_handler(rpc::kRead, [this](rpc::Payload payload, rpc::Responder responder) {
    const auto header = consume_request_header(payload.body);
    if (Member* member = admit_guest_request(header, responder)) {
      member->handle_read(*header, payload.body, std::move(responder));
    }
  });
  server_.add_handler(rpc::kHeartbeat, [this](const auto& request, rpc::Responder responder) {
    handle_heartbeat(request, std::move(responder));
  });
  server_.add_handler(rpc::kRelayHeartbeat, [this](const auto& request, rpc::Responder responder) {
    relay_heartbeat(host_, request, std::move(responder));
  });
  server_.add_handler(rpc::kReadTail, [this](const auto& request, rpc::Responder responder) {
    if (Member* member = admit_request(decode_address(request.replica()),
                                       Epoch(request.sender_epoch()), responder)) {
      member->handle_read_tail(request, std::move(responder));
    }
  });
  server_.add_handler(rpc::kInspectTail, [this](const auto& request, rpc::Responder responder) {
    if (Member* member = find_member(decode_address(request.replica()), responder)) {
      member->handle_read_tail(request, std::move(responder));
    }
  });
  server_.add_handler(rpc::kFill, [this](const auto& request, rpc::Responder responder) {
    if (Member* member = find_member(decode_address(request.source()), responder)) {
      member->handle_fill(request, std::move(responder));
    }
  });
  server_.add_handler(rpc::kReadSnapshot, [this](const auto& request, rpc::Responder responder) {
    if (Member* member = find_member(decode_address(request.replica()), responder)) {
      const bool needs_record =
          request.kind() != proto::ReadSnapshotRequest::KIND_CURRENT_LISTING &&
          member->claim_record_refresh(Sequence(request.sequence()));
      member->handle_snapshot_read(request, std::move(responder));
      if (needs_record)
        store_settings(decode_address(request.replica()), 0, [](const absl::Status&) {});
    }
  });
  server_.add_handler(rpc::kProbeDevice, [this](const auto& request, rpc::Responder responder) {
    if (admit_store(StoreId(request.replica().store_id()), responder))
      context_.store.probe_device(rpc::make_status_reply(std::move(responder)));
  });
  server_.add_handler(rpc::kCheckStore, [this](const auto& request, rpc::Responder responder) {
    if (admit_store(StoreId(request.replica().store_id()), responder))
      responder.finish(check_device(context_.store));
  });
  for (const auto& method : {rpc::kInspectReplica, rpc::kProbeReplica}) {
    server_.add_handler(method, [this](const auto& request, rpc::Responder responder) {
      const ReplicaAddress address = decode_address(request.replica());
      if (request.required_revision() != 0 && address.store_id == store_id_) {
        auto reply = [is_deleted = request.reports_deletion(),
                      responder = std::move(responder)](const absl::Status& status) mutable {
          proto::InspectReplicaResponse response;
          response.set_is_deleted(is_deleted);
          if (status.ok()) return responder.reply(response);
          responder.fail(absl::IsNotFound(status) ? absl::UnavailableError(status.message())
                                                  : status);
        };
        request.reports_deletion()
            ? store_deletion(address, request.required_revision(),
                             request.checked_snapshots_version(), std::move(reply))
            : store_settings(address, request.required_revision(), std::move(reply));
      } else if (request.reports_deletion() && find_marker(context_.store, address.replica_id)) {
        proto::InspectReplicaResponse response;
        response.set_is_deleted(true);
        responder.reply(response);
      } else if (Member* member = find_member(address, responder)) {
        member->handle_inspect(std::move(responder));
      }
    });
  }
}

bool MemberService::admit_store(StoreId store_id, rpc::Responder& responder) const {
  if (store_id == store_id_) return true;
  responder.fail(absl::UnavailableError(
      fmt::format("the connection is for store {:016x}, not {:016x}", store_id_, store_id)));
  return false;
}

Member* MemberService::find_member(const ReplicaAddress& address, rpc::Responder& responder) {
  if (!admit_store(address.store_id, responder)) return nullptr;
  const auto entry = members_.find(address.replica_id);
  if (entry == members_.end() || entry->second->get_info().volume_id != address.volume_id) {
    responder.fail(
        absl::NotFoundError(fmt::format("host {} has no replica {:016x} of volume {:016x}",
                                        host_.host_name, address.replica_id, address.volume_id)));
    return nullptr;
  }
  return entry->second.get();
}

Member* MemberService::admit_request(const ReplicaAddress& address, Epoch sender_epoch,
                                     rpc::Responder& responder) {
  Member* member = find_member(address, responder);
  if (member == nullptr) return nullptr;
  const absl::Status status = member->admit_sender(sender_epoch);
  if (status.ok()) return member;
  responder.fail(status);
  return nullptr;
}

Member* MemberService::admit_guest_request(const absl::StatusOr<RequestHeader>& header,
                                           rpc::Responder& responder) {
  if (!header.ok()) {
    responder.fail(header.status());
    return nullptr;
  }
  return admit_request(header->replica, header->sender_epoch, responder);
}

void MemberService::handle_heartbeat(const proto::HeartbeatRequest& request,
                                     rpc::Responder responder) {
  const ReplicaAddress address = decode_address(request.replica());
  if (address.store_id != store_id_ || members_.contains(address.replica_id)) {
    if (Member* member = admit_request(address, Epoch(request.sender_epoch()), responder)) {
      orphans_.handle_heartbeat(address.replica_id);
      member->handle_heartbeat(request, std::move(responder));
    }
    return;
  }
  start_creation(address, [this, request,
                           responder = std::move(responder)](const absl::Status& status) mutable {
    if (status.ok()) return handle_heartbeat(request, std::move(responder));
    responder.fail(absl::IsFailedPrecondition(status) ? status
                                                      : absl::UnavailableError(status.message()));
  });
}

void MemberService::store_settings(const ReplicaAddress& address, Revision revision,
                                   StatusCallback done) {
  auto apply_record = [=, this, done = std::move(done)](
                          const absl::StatusOr<metadata::VersionedVolume>& volume) mutable {
    if (!volume.ok()) return done(volume.status());
    if (volume->revision < revision || volume->record.has_missing_proof() ||
        metadata::find_member(volume->record, address.replica_id) == nullptr) {
      return done(absl::UnavailableError(
          fmt::format("no proven record of revision {} or later lists replica {:016x}", revision,
                      address.replica_id)));
    }
    if (const auto entry = members_.find(address.replica_id); entry != members_.end()) {
      return entry->second->store_settings(volume->record, volume->revision, std::move(done));
    }
    start_creation(address, [=, this, done = std::move(done)](const absl::Status& status) mutable {
      status.ok() ? store_settings(address, revision, std::move(done)) : done(status);
    });
  };
  metadata::read_volume(host_.key_values, address.volume_id,
                        lifetime_.guard(std::move(apply_record)));
}

// Deletes no data, because the request may be older than a recovery that has rebuilt the volume. A
// replica that was never created gets a marker too, which outranks a backup of the metadata.
void MemberService::store_deletion(const ReplicaAddress& address, Revision revision,
                                   uint64_t checked_version, StatusCallback done) {
  auto write_marker = [=, this, done = std::move(done)](
                          const absl::StatusOr<metadata::VersionedVolume>& volume) mutable {
    const ReplicaId id = address.replica_id;
    if (volume.ok()) return done(absl::UnavailableError("etcd still has the volume's record"));
    if (!absl::IsNotFound(volume.status())) return done(volume.status());
    if (absl::Status health = context_.store.get_health(); !health.ok()) return done(health);
    if (members_.contains(id)) {
      return done(rpc::make_aborted_error(rpc::kConfirmationPending,
                                          fmt::format("replica {:016x} awaits its tombstone", id)));
    }
    write_volume_marker(context_.store, address.volume_id, revision, checked_version);
    if (!find_marker(context_.store, address.replica_id)) {
      context_.store.create_replica({id, address.volume_id, get_chunk_count(kChunkBytes)}, Epoch());
    }
    delete_member(id, revision, [done = std::move(done)](const absl::Status& status) mutable {
      done(absl::IsNotFound(status) ? absl::OkStatus() : status);
    });
  };
  metadata::read_volume(host_.key_values, address.volume_id,
                        lifetime_.guard(std::move(write_marker)));
}

// Only the record can create a replica: a delayed request must not revive a deleted one.
void MemberService::start_creation(const ReplicaAddress& address, StatusCallback done) {
  Creation& creation = creations_[address.replica_id];
  creation.waiters.push_back(std::move(done));
  if (creation.waiters.size() > 1) return;
  metadata::read_volume(
      host_.key_values, address.volume_id,
      creation.lifetime.guard([this, address](absl::StatusOr<metadata::VersionedVolume> volume) {
        if (!volume.ok()) return finish_creation(address, volume);
        if (volume->record.opened_epoch() != 0) return read_tombstones(address, *volume);
        // No store would show that etcd has lost this volume, or to which cluster it belongs.
        host_.renew_store_label(
            store_id_, creations_.at(address.replica_id)
                           .lifetime.guard([this, address, volume](const absl::Status& status) {
                             finish_creation(
                                 address,
                                 status.ok() ? volume : absl::UnavailableError(status.message()));
                           }));
      }));
}

// The watch may not have delivered them yet.
void MemberService::read_tombstones(const ReplicaAddress& address,
                                    const metadata::VersionedVolume& volume) {
  std::vector<std::string> keys;
  for (const auto& [id, member] : members_) {
    if (member->get_info().volume_id == address.volume_id)
      keys.push_back(metadata::get_tombstone_key(host_.host_name, id));
  }
  if (keys.empty()) return finish_creation(address, volume);
  const auto handle_result = [=, this](const absl::StatusOr<TransactionResult>& result) {
    if (!result.ok()) return finish_creation(address, result.status());
    finish_creation(address, volume, result->current);
  };
  host_.key_values.execute(metadata::make_read_transaction(keys),
                           creations_.at(address.replica_id).lifetime.guard(handle_result));
}

void MemberService::finish_creation(const ReplicaAddress& address,
                                    const absl::StatusOr<metadata::VersionedVolume>& volume,
                                    std::span<const KeyValue> tombstones) {
  std::vector<StatusCallback> waiters = std::move(creations_.at(address.replica_id).waiters);
  creations_.erase(address.replica_id);
  const absl::Status status =
      volume.ok() ? create_member(address, *volume, tombstones) : volume.status();
  for (StatusCallback& done : waiters) done(status);
}

absl::Status MemberService::create_member(const ReplicaAddress& address,
                                          const metadata::VersionedVolume& volume,
                                          std::span<const KeyValue> tombstones) {
  const proto::VolumeRecord& record = volume.record;
  const ReplicaId id = address.replica_id;
  if (absl::Status health = context_.store.get_health(); !health.ok()) {
    return absl::UnavailableError(health.message());
  }
  const proto::Member* entry = metadata::find_member(record, id);
  if (entry == nullptr || StoreId(entry->store_id()) != store_id_) {
    return absl::NotFoundError(fmt::format("volume {} does not list replica {:016x} on host {}",
                                           record.name(), id, host_.host_name));
  }
  // An empty replica in its place would tell a takeover that nothing was written.
  if (const std::optional<DeletedReplica> marker = find_marker(context_.store, id)) {
    const std::string cause =
        fmt::format("volume '{}' lists replica {:016x}, which was deleted", record.name(), id);
    // A rebuilt record may lack the last removal.
    if (metadata::get_generation(marker->revision) >= metadata::get_generation(volume.revision)) {
      host_.report_metadata_loss(address.volume_id, volume.revision, cause);
      return absl::UnavailableError(cause);
    }
    return absl::FailedPreconditionError(cause);
  }
  if (!reuse_removed_replica(id, volume, tombstones)) {
    spdlog::info("volume {}: creating replica {:016x}", record.name(), id);
    context_.store.create_replica({id, VolumeId(record.id()), get_chunk_count(record.size_bytes())},
                                  Epoch(record.epoch()));
  }
  Replica& replica = *context_.store.find_replica(id);
  store_record(replica, record, volume.revision);
  // A store that has lost nothing since the member was chosen has acknowledged nothing for it. A
  // rebuilt record has boot_count=0, because the member may date from the host's first boot.
  const uint64_t chosen_boot_count = std::max<uint64_t>(entry->boot_count(), 1);
  if (chosen_boot_count >= context_.continuity.intact_since_boot_count)
    store_confirmation(replica, context_.continuity.intact_since_boot_count);
  members_[id] =
      std::make_unique<Member>(context_, replica, entry->boot_count() != host_.boot_count);
  return absl::OkStatus();
}

// A removed replica may be the third copy of its blocks, and may occupy the space that the new
// member needs. As that member it keeps them, and a fill adds only the later writes.
bool MemberService::reuse_removed_replica(ReplicaId new_id, const metadata::VersionedVolume& volume,
                                          std::span<const KeyValue> tombstones) {
  for (const KeyValue& entry : tombstones) {
    const auto tombstone = metadata::decode_value<proto::Tombstone>(entry);
    const ReplicaId id(metadata::parse_trailing_id(entry.key).value_or(0));
    if (!tombstone.ok() || !members_.contains(id)) continue;
    Replica& replica = *context_.store.find_replica(id);
    if (get_retention(*members_.at(id)) == OrphanCollector::Retention::kHasLostWrites ||
        !may_reuse_replica(id, load_record(replica), replica.get_commit_point(), *tombstone,
                           volume)) {
      continue;
    }
    spdlog::info("volume {}: reusing removed replica {:016x} as {:016x}", volume.record.name(), id,
                 new_id);
    members_.erase(id);
    replica.raise_promised_epoch(Epoch(volume.record.epoch()));
    context_.store.rename_replica(id, new_id, entry.revision);
    // Completes the tombstone once the rename is durable.
    context_.store.delete_replica(
        id, entry.revision, [done = orphans_.release_candidate(id)](IoError error) mutable {
          done(error == IoError::kNone ? absl::OkStatus() : convert_to_status(error));
        });
    return true;
  }
  return false;
}

void MemberService::handle_tombstone(ReplicaId id, const proto::Tombstone& tombstone,
                                     Revision revision, StatusCallback done) {
  if (members_.contains(id)) {
    const Replica& replica = *context_.store.find_replica(id);
    const proto::VolumeRecord stored = load_record(replica).record();
    if (metadata::has_unchecked_dependents(stored, tombstone)) {
      const std::string cause =
          fmt::format("volume '{}' was deleted although clones need its snapshots", stored.name());
      spdlog::error("keeping replica {:016x}: {}", id, cause);
      host_.report_metadata_loss(VolumeId(stored.id()), /*revision=*/0, cause);
      orphans_.add_candidate(replica);
      return done(absl::FailedPreconditionError(cause));
    }
    if (tombstone.has_salvaged_end() &&
        has_write_after(tombstone.salvaged_end(), replica.get_commit_point().value(),
                        ReplicaReport{.tails = replica.get_tails()}.encode().tails())) {
      const std::string cause =
          fmt::format("it has writes that the salvage of deleted volume '{}' lacks", stored.name());
      spdlog::error("keeping replica {:016x}: {}", id, cause);
      refused_tombstones_[id] = revision;
      return done(absl::FailedPreconditionError(cause));
    }
  }
  if (tombstone.deletion_revision() != 0 && members_.contains(id) &&
      context_.store.get_health().ok()) {
    write_volume_marker(
        context_.store, VolumeId(tombstone.volume_id()), tombstone.deletion_revision(),
        metadata::get_checked_version(tombstone.dependents_check(), tombstone.deletion_revision()));
  }
  if (!tombstone.has_last_record() || !members_.contains(id))
    return delete_member(id, revision, std::move(done));
  orphans_.add_removed_replica(*context_.store.find_replica(id), tombstone, revision,
                               std::move(done));
}

void MemberService::delete_member(ReplicaId id, Revision revision, StatusCallback done) {
  // A running creation may have read the record before the tombstone was written.
  creations_.erase(id);
  orphans_.remove_candidate(id);
  const bool is_found = members_.erase(id) != 0;
  if (is_found) spdlog::info("deleting replica {:016x}", id);
  context_.store.delete_replica(
      id, revision, [is_found, done = std::move(done)](IoError error) mutable {
        if (error != IoError::kNone)
          return done(absl::UnavailableError("the deletion is not durable"));
        done(is_found ? absl::OkStatus() : absl::NotFoundError(""));
      });
}

void MemberService::fill_report(proto::HostReport& report) const {
  for (const auto& [id, member] : members_) {
    report.add_replica_ids(id.value());
    report.add_replica_volume_ids(member->get_info().volume_id.value());
    report.add_replica_bytes(member->estimate_live_bytes());
    report.add_replica_filled_bytes(member->get_filled_bytes());
    if (const uint64_t rate = member->get_requests_per_second(); rate >= kMinBusyRequestRate) {
      proto::BusyReplica& busy = *report.add_busy_replicas();
      busy.set_volume_id(member->get_info().volume_id.value());
      busy.set_store_id(context_.store.get_watermark().store_id.value());
      busy.set_requests_per_second(rate);
    }
    if (member->needs_owner()) report.add_suspect_volume_ids(member->get_info().volume_id.value());
    if (const proto::Successor& successor = member->get_direct_successor();
        successor.has_attachment()) {
      proto::StoredHandover& handover = *report.add_stored_handovers();
      handover.set_volume_id(member->get_info().volume_id.value());
      handover.set_destination(successor.attachment().host());
      handover.set_source_epoch(successor.reserved_epoch() - 1);
    }
    report_retention(*member, report);
  }
}

OrphanCollector::Retention MemberService::get_retention(const Member& member) const {
  const ReplicaId id = member.get_info().id;
  const auto refused = refused_tombstones_.find(id);
  // The recovery that has sealed the replica restores its volume.
  const bool awaits_recovery =
      refused != refused_tombstones_.end() &&
      metadata::get_generation(context_.store.find_replica(id)->get_promised_epoch()) <=
          metadata::get_generation(refused->second);
  return member.has_lost_writes() || awaits_recovery ? OrphanCollector::Retention::kHasLostWrites
                                                     : orphans_.get_retention(id);
}

void MemberService::report_retention(const Member& member, proto::HostReport& report) const {
  using enum OrphanCollector::Retention;
  const ReplicaInfo& info = member.get_info();
  const auto retention = get_retention(member);
  if (retention == kNone) return;
  const Replica& replica = *context_.store.find_replica(info.id);
  proto::RetainedReplica& retained = *report.add_retained_replicas();
  retained.set_volume_id(info.volume_id.value());
  retained.mutable_member()->set_replica_id(info.id.value());
  retained.mutable_member()->set_host(host_.host_name);
  retained.mutable_member()->set_store_id(store_id_.value());
  retained.mutable_member()->set_role(replica.is_promoted() ? proto::ROLE_FULL : proto::ROLE_SPARE);
  retained.mutable_member()->set_is_excluded(true);
  retained.set_is_reusable(orphans_.is_reusable(info.id));
  if (retention == kHasLostWrites)
    retained.set_truncated_epoch(load_record(replica).record().opened_epoch());
}

}  // namespace remora
