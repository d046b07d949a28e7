#include "replication/member/member_service.h"

#include <spdlog/spdlog.h>

#include "metadata/generation.h"
#include "metadata/keys.h"
#include "replication/protocol/stored_record.h"

namespace remora {

MemberService::MemberService(HostContext& host, CopyRates copy_rates, rpc::Server& server,
                             Callback<void(ReplicaId)> delete_tombstone)
    : host_(host),
      copy_rates_(copy_rates),
      delete_tombstone_(std::move(delete_tombstone)),
      orphans_(host, std::bind_front(&MemberService::delete_member, this)) {
  update_stores();
  add_handlers(server);
  host.record_commit = lifetime_.guard([this](Instant issue_time) {
    for (auto& [id, store] : stores_) store.context.copy_rate.record_guest_commit(issue_time);
  });
  tombstone_watch_ = host.key_values.watch(
      metadata::get_tombstone_prefix(host.host_name), [this](const WatchUpdate& update) {
        for (const KeyValue& entry : update.changes) {
          const auto id = metadata::parse_trailing_id(entry.key);
          if (id && entry.revision != 0) delete_member(ReplicaId(*id), entry.revision);
        }
      });
}

void MemberService::update_stores() {
  std::erase_if(stores_, [this](const auto& entry) {
    return !host_.stores.contains(entry.first) || host_.stores.at(entry.first) == nullptr;
  });
  for (const auto& [id, store] : host_.stores) {
    if (store == nullptr || stores_.contains(id)) continue;
    StoreMembers& added = stores_.try_emplace(id, host_, *store, copy_rates_).first->second;
    for (Replica* replica : store->get_replicas()) {
      added.members[replica->get_info().id] =
          std::make_unique<Member>(added.context, *replica, /*is_unconfirmed=*/true);
      orphans_.add_candidate({replica->get_info(), load_record(*replica),
                              replica->get_coverage().get_highest_sequence()});
    }
  }
  for (const auto& [id, revision] : std::exchange(tombstones_, {})) delete_member(id, revision);
}

void MemberService::add_handlers(rpc::Server& server) {
  server.add_raw_handler(rpc::kAppend, [this](rpc::Payload payload, rpc::Responder responder) {
    const auto header = consume_struct<RequestHeader>(payload.body);
    if (Member* member = admit_guest_request(header, responder)) {
      member->handle_append(*header, payload, std::move(responder));
    }
  });
  server.add_raw_handler(rpc::kRead, [this](rpc::Payload payload, rpc::Responder responder) {
    const auto header = consume_struct<RequestHeader>(payload.body);
    if (Member* member = admit_guest_request(header, responder)) {
      member->handle_read(*header, payload.body, std::move(responder));
    }
  });
  server.add_handler(rpc::kSync, [this](const auto& request, rpc::Responder responder) {
    handle_sync(request, std::move(responder));
  });
  server.add_handler(rpc::kReadTail, [this](const auto& request, rpc::Responder responder) {
    if (Member* member = admit_request(decode_address(request.replica()),
                                       Epoch(request.sender_epoch()), responder)) {
      member->handle_read_tail(request, std::move(responder));
    }
  });
  server.add_handler(rpc::kInspectTail, [this](const auto& request, rpc::Responder responder) {
    if (Member* member = find_member(decode_address(request.replica()), responder)) {
      member->handle_read_tail(request, std::move(responder));
    }
  });
  server.add_handler(rpc::kFill, [this](const auto& request, rpc::Responder responder) {
    if (Member* member = find_member(decode_address(request.source()), responder)) {
      member->handle_fill(request, std::move(responder));
    }
  });
  for (const auto& method : {rpc::kInspectReplica, rpc::kProbeReplica}) {
    server.add_handler(method, [this](const auto& request, rpc::Responder responder) {
      if (Member* member = find_member(decode_address(request.replica()), responder)) {
        member->handle_inspect(std::move(responder));
      }
    });
  }
}

MemberService::StoreMembers* MemberService::find_store(StoreId id, rpc::Responder& responder) {
  const auto store = stores_.find(id);
  if (store != stores_.end()) return &store->second;
  // A takeover takes kFailedPrecondition as proof of the loss.
  const bool is_lost = !host_.stores.contains(id);
  responder.fail({is_lost ? absl::StatusCode::kFailedPrecondition : absl::StatusCode::kUnavailable,
                  fmt::format("store {:016x} of host {} is {}", id, host_.host_name,
                              is_lost ? "lost" : "not open")});
  return nullptr;
}

Member* MemberService::find_member(const ReplicaAddress& address, rpc::Responder& responder) {
  StoreMembers* store = find_store(address.store_id, responder);
  if (store == nullptr) return nullptr;
  const auto entry = store->members.find(address.replica_id);
  if (entry == store->members.end() || entry->second->get_info().volume_id != address.volume_id) {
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

Member* MemberService::admit_guest_request(const std::optional<RequestHeader>& header,
                                           rpc::Responder& responder) {
  if (!header || header->commit_point > kMaxSequence) {
    responder.fail(absl::InvalidArgumentError("request header is truncated or malformed"));
    return nullptr;
  }
  return admit_request(header->replica, header->sender_epoch, responder);
}

void MemberService::handle_sync(const proto::SyncRequest& request, rpc::Responder responder) {
  const ReplicaAddress address = decode_address(request.replica());
  const StoreMembers* store = find_store(address.store_id, responder);
  if (store == nullptr) return;
  if (store->members.contains(address.replica_id)) {
    if (Member* member = admit_request(address, Epoch(request.sender_epoch()), responder)) {
      orphans_.remove_candidate(address.replica_id);
      member->handle_sync(request, std::move(responder));
    }
    return;
  }
  // Only the record can create a replica: a delayed request must not revive a deleted one.
  Creation& creation = creations_[address.replica_id];
  creation.syncs.push_back({request, std::move(responder)});
  if (creation.syncs.size() > 1) return;
  metadata::read_volume(
      host_.key_values, address.volume_id,
      creation.lifetime.guard([this, address](absl::StatusOr<metadata::VersionedVolume> volume) {
        std::vector<WaitingSync> syncs = std::move(creations_.at(address.replica_id).syncs);
        creations_.erase(address.replica_id);
        const absl::Status status = volume.ok() ? create_member(address, *volume) : volume.status();
        for (WaitingSync& sync : syncs) {
          status.ok() ? handle_sync(sync.request, std::move(sync.responder))
                      : sync.responder.fail(absl::IsFailedPrecondition(status)
                                                ? status
                                                : absl::UnavailableError(status.message()));
        }
      }));
}

absl::Status MemberService::create_member(const ReplicaAddress& address,
                                          const metadata::VersionedVolume& volume) {
  const proto::VolumeRecord& record = volume.record;
  const ReplicaId id = address.replica_id;
  const auto store = stores_.find(address.store_id);
  if (store == stores_.end()) return absl::NotFoundError("the store was lost meanwhile");
  MemberContext& context = store->second.context;
  if (absl::Status health = context.store.get_health(); !health.ok()) {
    return absl::UnavailableError(health.message());
  }
  const proto::Member* entry = metadata::find_member(record, id);
  if (entry == nullptr || StoreId(entry->store_id()) != store->first) {
    return absl::NotFoundError(fmt::format("volume {} does not list replica {:016x} on host {}",
                                           record.name(), id, host_.host_name));
  }
  // An empty replica in its place would tell a takeover that nothing was written.
  const std::vector<DeletedReplica> markers = context.store.get_deleted_replicas();
  if (const auto marker = std::ranges::find(markers, id, &DeletedReplica::id);
      marker != markers.end()) {
    const std::string cause =
        fmt::format("volume '{}' lists replica {:016x}, which was deleted", record.name(), id);
    // A rebuilt record may lack the last removal.
    if (metadata::get_generation(marker->revision) >= metadata::get_generation(volume.revision)) {
      host_.report_metadata_loss(cause);
      return absl::UnavailableError(cause);
    }
    return absl::FailedPreconditionError(cause);
  }
  spdlog::info("volume {}: creating replica {:016x}", record.name(), id);
  Replica& replica = context.store.create_replica(
      {id, VolumeId(record.id()), get_chunk_count(record.size_bytes())}, Epoch(record.epoch()));
  store_record(replica, record, volume.revision);
  store->second.members[id] =
      std::make_unique<Member>(context, replica, entry->boot_count() != host_.boot_count);
  return absl::OkStatus();
}

void MemberService::delete_member(ReplicaId id, Revision revision) {
  // A running creation may have read the record before the tombstone was written.
  creations_.erase(id);
  tombstones_[id] = revision;
  const auto holder = std::ranges::find_if(
      stores_, [&](const auto& entry) { return entry.second.members.contains(id); });
  const bool is_found = holder != stores_.end();
  // Otherwise any store may have the replica: a missing one, or one whose deletion is not durable.
  // So on a missing or failed store the tombstone stays, until that returns or is lost.
  const auto remaining_count = std::make_shared<size_t>(is_found ? 1 : host_.stores.size());
  const auto count_deletion = lifetime_.guard([this, id, remaining_count](IoError error) {
    if (error != IoError::kNone || --*remaining_count > 0) return;
    tombstones_.erase(id);
    delete_tombstone_(id);
  });
  if (!is_found) {
    for (auto& [store_id, store] : stores_)
      store.context.store.delete_replica(id, revision, count_deletion);
    return;
  }
  spdlog::info("deleting replica {:016x}", id);
  holder->second.members.erase(id);
  holder->second.context.store.delete_replica(id, revision, count_deletion);
}

void MemberService::fill_report(proto::HostReport& report) const {
  for (const auto& [store_id, store] : stores_) {
    for (const auto& [id, member] : store.members) {
      report.add_replica_ids(id.value());
      report.add_replica_volume_ids(member->get_info().volume_id.value());
      report.add_replica_bytes(member->estimate_live_bytes());
      report.add_replica_filled_bytes(member->get_filled_bytes());
      if (member->needs_owner())
        report.add_unsettled_volume_ids(member->get_info().volume_id.value());
    }
  }
}

}  // namespace remora
