#include "replication/member/member_service.h"

#include <spdlog/spdlog.h>

#include "metadata/keys.h"

namespace remora {

MemberService::MemberService(HostContext& host, Store& store, CopyRates copy_rates,
                             rpc::Server& server, Callback<void(ReplicaId)> delete_tombstone)
    : context_{host, store, {host.loop, copy_rates}},
      delete_tombstone_(std::move(delete_tombstone)) {
  for (Replica* replica : store.get_replicas()) {
    members_[replica->get_info().id] =
        std::make_unique<Member>(context_, *replica, /*is_unconfirmed=*/true);
  }
  add_handlers(server);
  tombstone_watch_ = host.key_values.watch(
      metadata::get_tombstone_prefix(host.host_name), [this](const WatchUpdate& update) {
        for (const KeyValue& entry : update.changes) {
          const auto id = metadata::parse_trailing_id(entry.key);
          if (id && entry.revision != 0) delete_member(ReplicaId(*id));
        }
      });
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
  server.add_handler(rpc::kFill, [this](const auto& request, rpc::Responder responder) {
    if (Member* member = find_member(decode_address(request.source()), responder)) {
      member->handle_fill(request, std::move(responder));
    }
  });
  server.add_handler(rpc::kInspectReplica, [this](const auto& request, rpc::Responder responder) {
    if (Member* member = find_member(decode_address(request.replica()), responder)) {
      member->handle_inspect(std::move(responder));
    }
  });
}

Member* MemberService::find_member(const ReplicaAddress& address, rpc::Responder& responder) {
  if (address.store_id != context_.host.store_id) {
    responder.fail(absl::FailedPreconditionError(
        fmt::format("host {} has store {:016x}, not store {:016x}", context_.host.host_name,
                    context_.host.store_id, address.store_id)));
    return nullptr;
  }
  const auto entry = members_.find(address.replica_id);
  if (entry == members_.end() || entry->second->get_info().volume_id != address.volume_id) {
    responder.fail(absl::NotFoundError(
        fmt::format("host {} has no replica {:016x} of volume {:016x}", context_.host.host_name,
                    address.replica_id, address.volume_id)));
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
  if (address.store_id != context_.host.store_id || members_.contains(address.replica_id)) {
    if (Member* member = admit_request(address, Epoch(request.sender_epoch()), responder)) {
      member->handle_sync(request, std::move(responder));
    }
    return;
  }
  // Only the record can create a replica: a delayed request must not revive a deleted one.
  Creation& creation = creations_[address.replica_id];
  creation.syncs.push_back({request, std::move(responder)});
  if (creation.syncs.size() > 1) return;
  metadata::read_volume(
      context_.host.key_values, address.volume_id,
      creation.lifetime.guard(
          [this, id = address.replica_id](absl::StatusOr<metadata::VersionedVolume> volume) {
            std::vector<WaitingSync> syncs = std::move(creations_.at(id).syncs);
            creations_.erase(id);
            const absl::Status status =
                volume.ok() ? create_member(id, volume->record) : volume.status();
            for (WaitingSync& sync : syncs) {
              status.ok() ? handle_sync(sync.request, std::move(sync.responder))
                          : sync.responder.fail(absl::UnavailableError(status.message()));
            }
          }));
}

absl::Status MemberService::create_member(ReplicaId id, const proto::VolumeRecord& record) {
  if (absl::Status health = context_.store.get_health(); !health.ok()) return health;
  const proto::Member* entry = metadata::find_member(record, id);
  if (entry == nullptr || StoreId(entry->store_id()) != context_.host.store_id) {
    return absl::NotFoundError(fmt::format("volume {} does not list replica {:016x} on host {}",
                                           record.name(), id, context_.host.host_name));
  }
  spdlog::info("volume {}: creating replica {:016x}", record.name(), id);
  Replica& replica = context_.store.create_replica(
      {id, VolumeId(record.id()), get_chunk_count(record.size_bytes())}, Epoch(record.epoch()));
  members_[id] =
      std::make_unique<Member>(context_, replica, entry->boot_count() != context_.host.boot_count);
  return absl::OkStatus();
}

void MemberService::delete_member(ReplicaId id) {
  // A running creation may have read the record before the tombstone was written.
  creations_.erase(id);
  if (members_.erase(id) != 0) spdlog::info("deleting replica {:016x}", id);
  context_.store.delete_replica(id, lifetime_.guard([this, id](IoError error) {
    // On a failed device the tombstone stays for the next boot.
    if (error == IoError::kNone) delete_tombstone_(id);
  }));
}

void MemberService::fill_report(proto::HostReport& report) const {
  for (const auto& [id, member] : members_) {
    report.add_replica_ids(id.value());
    if (member->needs_owner())
      report.add_unsettled_volume_ids(member->get_info().volume_id.value());
  }
}

}  // namespace remora
