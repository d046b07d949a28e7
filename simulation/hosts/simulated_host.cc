#include "simulation/hosts/simulated_host.h"

#include "base/check.h"
#include "metadata/keys.h"
#include "proto/attachments.pb.h"
#include "proto/copy_limits.pb.h"
#include "proto/maintenance.pb.h"
#include "simulation/hosts/host_reports.h"

namespace remora::fleet {
namespace {

absl::Status make_not_owned_error(const std::string& host, VolumeId volume) {
  return absl::FailedPreconditionError(
      fmt::format("host {} does not own volume {:016x}", host, volume));
}

}  // namespace

SimulatedHost::SimulatedHost(HostIo io, DataModel& data, const metadata::HostDirectory& directory,
                             RunningHosts& peers, proto::HostRecord record)
    : io_(io),
      data_(data),
      peers_(peers),
      record_(std::move(record)),
      channels_(io.loop, io.network, [](const std::string& /*host*/) { return std::string(); }),
      context_{
          .loop = io.loop,
          .key_values = io.key_values,
          .channels = channels_,
          .directory = directory,
          .host_name = record_.name(),
      } {
  const std::string& name = record_.name();
  add_handlers();
  listener_ =
      io.network.listen(record_.address(), std::bind_front(&rpc::Server::accept, &server_)).value();
  record_.set_address(listener_->get_address());
  record_.set_domain(data.get_hosts().at(name).domain);
  for (const StoreId store : data.get_hosts().at(name).stores) {
    record_.add_store_ids(store.value());
    record_.add_store_capacity_bytes(data.get_store(store).capacity_bytes);
  }
  REMORA_CHECK(peers_.emplace(name, this).second);

  attachment_watch_ =
      io.key_values.watch(metadata::get_attachment_prefix(name), [this](const WatchUpdate& update) {
        const bool is_boot = !std::exchange(has_loaded_attachments_, true);
        for (const KeyValue& change : update.changes) {
          refresh_volume(VolumeId(*metadata::parse_trailing_id(change.key)), is_boot);
        }
      });
  registration_.emplace(io.loop, io.key_values, data, record_);
}

SimulatedHost::~SimulatedHost() { peers_.erase(record_.name()); }

SimulatedOwner* SimulatedHost::find_owner(VolumeId volume) const {
  const auto found = owners_.find(volume);
  return found == owners_.end() ? nullptr : found->second.get();
}

std::vector<std::string> SimulatedHost::list_guests() const {
  std::vector<std::string> names;
  for (const auto& [volume, owner] : owners_) {
    if (!owner->get_identity().is_internal()) names.push_back(owner->get_record().name());
  }
  return names;
}

void SimulatedHost::add_handlers() {
  server_.add_handler(rpc::kGetHostReport, [this](const auto& request, rpc::Responder responder) {
    update_report();
    responder.reply(history_.make_reply(request.known_version()));
  });
  server_.add_handler(rpc::kExchangeLeaderRevision,
                      [this, last = proto::LeaderRevision()](const auto& request,
                                                             rpc::Responder responder) mutable {
                        if (request.revision() != 0 && remembers_leader_) last = request;
                        responder.reply(last);
                      });
  server_.add_handler(rpc::kGetInventory, [this](const auto&, rpc::Responder responder) {
    responder.reply(make_inventory(data_, record_));
  });
  server_.add_handler(rpc::kInspectReplica, [this](const auto& request, rpc::Responder responder) {
    // The model stores no record on a member, so it confirms each change at once.
    if (request.required_revision() != 0) return responder.reply();
    const auto response = inspect_replica(data_, ReplicaId(request.replica().replica_id()));
    response.ok() ? responder.reply(*response) : responder.fail(response.status());
  });
  server_.add_handler(rpc::kProbeDevice, [this](const auto& request, rpc::Responder responder) {
    const bool is_failed = data_.get_store(StoreId(request.replica().store_id())).is_failed;
    responder.finish(is_failed ? absl::UnavailableError("the store has failed") : absl::OkStatus());
  });
  server_.add_handler(rpc::kConfirmMembers, [this](const auto& request, rpc::Responder responder) {
    const VolumeId volume(request.volume_id());
    const SimulatedOwner* owner = find_owner(volume);
    responder.finish(owner != nullptr ? owner->confirm_members()
                                      : make_not_owned_error(record_.name(), volume));
  });
  server_.add_handler(rpc::kChangeMembers, [this](const auto& request, rpc::Responder responder) {
    const VolumeId volume(request.volume_id());
    SimulatedOwner* owner = find_owner(volume);
    if (owner == nullptr) return responder.fail(make_not_owned_error(record_.name(), volume));
    owner->change_members(request, rpc::make_status_reply(std::move(responder)));
  });
  server_.add_handler(
      rpc::kHostUpdateVolume, [this](const auto& request, rpc::Responder responder) {
        const VolumeId volume(request.volume_id());
        SimulatedOwner* owner = find_owner(volume);
        if (owner == nullptr) return responder.fail(make_not_owned_error(record_.name(), volume));
        owner->update_settings(request.update(), rpc::make_status_reply(std::move(responder)));
      });
  server_.add_handler(rpc::kLimitStoreCopies, [](const auto&, rpc::Responder responder) {
    responder.reply(proto::StoreCopyActivity());
  });
  server_.add_handler(rpc::kCountConnections, [](const auto&, rpc::Responder responder) {
    responder.reply(proto::CountConnectionsResponse());
  });
  server_.add_handler(rpc::kAwaitSwitchover, [this](const auto& request, rpc::Responder responder) {
    SimulatedOwner* owner = find_owner(VolumeId(request.volume_id()));
    owner != nullptr ? owner->await_swaps(rpc::make_status_reply(std::move(responder)))
                     : responder.reply();
  });
  add_volume_handler(rpc::kHostAttach, &SimulatedHost::attach_volume);
  add_volume_handler(rpc::kHostDetach, &SimulatedHost::detach_volume);
  add_volume_handler(rpc::kHostPrepareMigration, &SimulatedHost::prepare_migration);
  add_volume_handler(rpc::kHostSwitchOver, &SimulatedHost::handle_switchover);
}

template <class Request, class Response>
void SimulatedHost::add_volume_handler(const rpc::Method<Request, Response>& method,
                                       void (SimulatedHost::*handler)(const Request&,
                                                                      const VersionedVolume&,
                                                                      rpc::Responder)) {
  server_.add_handler(method, [=, this](const Request& request, rpc::Responder responder) {
    const VolumeId id(request.volume_id());
    // As on a Node, a prepared migration's pause does not include etcd.
    if (method.id == rpc::kHostSwitchOver.id && prepared_sources_.contains(id)) {
      return start_switchover(id, prepared_sources_.extract(id).mapped(), std::move(responder));
    }
    metadata::read_volume(
        io_.key_values, id,
        lifetime_.guard([=, this, responder = std::move(responder)](const auto& volume) mutable {
          if (!volume.ok()) return responder.fail(volume.status());
          (this->*handler)(request, *volume, std::move(responder));
        }));
  });
}

void SimulatedHost::attach_volume(const proto::HostAttachRequest& request,
                                  const VersionedVolume& volume, rpc::Responder responder) {
  const VolumeId id(request.volume_id());
  const SimulatedOwner* owner = find_owner(id);
  if (owner != nullptr && owner->get_identity().id() == volume.record.attachment().id() &&
      owner->get_identity().is_internal() == request.is_internal()) {
    return reply_with_epoch(id, responder);
  }
  start_takeover(make_identity(request.is_internal()), volume,
                 request.is_forced() ? ClaimKind::kForcedAttach : ClaimKind::kAttach,
                 std::move(responder));
}

void SimulatedHost::detach_volume(const proto::HostDetachRequest& request,
                                  const VersionedVolume& /*volume*/, rpc::Responder responder) {
  const VolumeId id(request.volume_id());
  SimulatedOwner* owner = find_owner(id);
  if (owner == nullptr || owner->get_identity().id() != request.attachment_id()) {
    return responder.fail(make_not_owned_error(record_.name(), id));
  }
  owner->detach([this, id, responder = std::move(responder)](const absl::Status& status) mutable {
    close_owner(id);
    responder.finish(status);
  });
}

void SimulatedHost::prepare_migration(const proto::HostMigrationRequest& request,
                                      const VersionedVolume& volume, rpc::Responder responder) {
  prepare_handover(
      request, volume.record,
      [this, id = VolumeId(request.volume_id()), source_host = volume.record.attachment().host(),
       responder = std::move(responder)](const absl::Status& status) mutable {
        if (status.ok()) prepared_sources_[id] = source_host;
        responder.finish(status);
      });
}

void SimulatedHost::handle_switchover(const proto::HostMigrationRequest& request,
                                      const VersionedVolume& volume, rpc::Responder responder) {
  const VolumeId id(request.volume_id());
  if (find_owner(id) != nullptr) return reply_with_epoch(id, responder);
  prepare_handover(request, volume.record,
                   [this, id, source_host = volume.record.attachment().host(),
                    responder = std::move(responder)](const absl::Status& status) mutable {
                     if (!status.ok()) return responder.fail(status);
                     start_switchover(id, source_host, std::move(responder));
                   });
}

void SimulatedHost::prepare_handover(const proto::HostMigrationRequest& request,
                                     const proto::VolumeRecord& record, StatusCallback done) {
  const VolumeId id(record.id());
  SimulatedOwner* source = find_remote_owner(record.attachment().host(), id);
  if (source == nullptr) return done(make_not_owned_error(record.attachment().host(), id));
  if (record.attachment().host() == record_.name() || request.is_abort()) {
    return done(absl::FailedPreconditionError("the migration is an abort, or to the owner's host"));
  }
  proto::Successor successor;
  *successor.mutable_attachment() = make_identity(false);
  *successor.mutable_source() = record.attachment();
  successor.set_boot_count(record_.boot_count());
  proto::Member member;
  member.set_replica_id(io_.loop.draw_random() | 1);
  member.set_host(record_.name());
  member.set_store_id(request.store_id());
  member.set_role(proto::ROLE_INCOMING);
  member.set_boot_count(record_.boot_count());
  source->prepare_handover(successor, request.adds_replica() ? &member : nullptr,
                           lifetime_.guard(std::move(done)));
}

void SimulatedHost::start_switchover(VolumeId volume, const std::string& source_host,
                                     rpc::Responder responder) {
  SimulatedOwner* source = find_remote_owner(source_host, volume);
  if (source == nullptr || source->get_record().successor().attachment().host() != record_.name()) {
    return responder.fail(absl::FailedPreconditionError("the migration is no longer prepared"));
  }
  source->release(lifetime_.guard([this, volume, source_host, responder = std::move(responder)](
                                      const absl::StatusOr<VersionedVolume>& released) mutable {
    if (!released.ok()) return responder.fail(released.status());
    open_owner(released->record.successor().attachment(), *released).start_handover();
    peers_.at(source_host)->close_owner(volume);
    reply_with_epoch(volume, responder);
  }));
}

void SimulatedHost::start_takeover(const proto::Attachment& identity, const VersionedVolume& volume,
                                   ClaimKind kind, rpc::Responder responder) {
  const VolumeId id(volume.record.id());
  // A refused claim must not replace the attachment that this host has.
  proto::VolumeRecord claimed = volume.record;
  if (absl::Status status = claim_epoch(claimed, identity, kind); !status.ok()) {
    return responder.fail(status);
  }
  open_owner(identity, volume)
      .start_takeover(kind, [this, id, responder = std::move(responder)](auto status) mutable {
        if (status.ok()) return reply_with_epoch(id, responder);
        close_owner(id);
        responder.fail(status);
      });
}

SimulatedOwner& SimulatedHost::open_owner(const proto::Attachment& identity,
                                          const VersionedVolume& volume) {
  have_owners_changed_ = true;
  return *(owners_[VolumeId(volume.record.id())] = std::make_unique<SimulatedOwner>(
               context_, data_, identity, volume, [this] { have_owners_changed_ = true; }));
}

void SimulatedHost::close_owner(VolumeId volume) {
  owners_.erase(volume);
  have_owners_changed_ = true;
}

// Rebuilding the unchanged parts would occupy most of a fleet's thread.
void SimulatedHost::update_report() {
  const ModelledHost& host = data_.get_hosts().at(record_.name());
  if (report_filter_) storage_version_.reset();
  const bool has_storage_changed = storage_version_ != host.storage_version;
  const bool have_owners_changed =
      std::exchange(have_owners_changed_, report_filter_ != nullptr) || report_filter_;
  proto::HostReport report;
  if (has_storage_changed) report = make_host_report(data_, record_.name());
  if (have_owners_changed) {
    for (const auto& [volume, owner] : owners_) {
      if (owner->get_epoch() != Epoch()) *report.add_owned_volumes() = owner->get_report();
    }
  }
  if (report_filter_) {
    report_filter_(report);
  } else {
    storage_version_ = host.storage_version;
  }
  if (have_owners_changed) history_.record_owned_volumes(report);
  if (has_storage_changed) history_.record_storage(std::move(report));
}

void SimulatedHost::reply_with_epoch(VolumeId volume, rpc::Responder& responder) const {
  proto::AttachmentInfo info;
  info.set_epoch(owners_.at(volume)->get_epoch().value());
  responder.reply(info);
}

SimulatedOwner* SimulatedHost::find_remote_owner(const std::string& host, VolumeId volume) const {
  return peers_.contains(host) ? peers_.at(host)->find_owner(volume) : nullptr;
}

proto::Attachment SimulatedHost::make_identity(bool is_internal) const {
  proto::Attachment identity;
  identity.set_id(io_.loop.draw_random() | 1);
  identity.set_host(record_.name());
  identity.set_is_internal(is_internal);
  return identity;
}

// Recovers the attachments of the previous boot, and ends those that a later epoch has fenced.
void SimulatedHost::refresh_volume(VolumeId id, bool is_boot) {
  metadata::read_volume(io_.key_values, id,
                        lifetime_.guard([=, this](const absl::StatusOr<VersionedVolume>& volume) {
                          if (absl::IsNotFound(volume.status())) return close_owner(id);
                          if (!volume.ok()) return refresh_volume(id, is_boot);
                          const proto::Attachment& attachment = volume->record.attachment();
                          const SimulatedOwner* owner = find_owner(id);
                          if (owner == nullptr && is_boot && attachment.host() == record_.name()) {
                            start_takeover(attachment, *volume, ClaimKind::kRecovery, {});
                          } else if (owner != nullptr && owner->get_epoch() != Epoch() &&
                                     owner->get_epoch() < Epoch(volume->record.epoch())) {
                            close_owner(id);
                          }
                        }));
}

}  // namespace remora::fleet
