#include "node/volume_commands.h"

#include "base/status_macros.h"
#include "metadata/unproven_records.h"
#include "metadata/volume_settings.h"
#include "metadata/writer_ids.h"
#include "proto/attachments.pb.h"
#include "replication/attachment/store_choice.h"
#include "replication/owner/owner_probe.h"
#include "replication/protocol/command_deadline.h"
#include "replication/record/ownership_state.h"
#include "replication/record/record_changes.h"
#include "rpc/peer_errors.h"

namespace remora {
namespace {

absl::Status make_released_error(const HostContext& host, const proto::VolumeRecord& record) {
  return absl::AbortedError(
      fmt::format("host {} has already released volume {}", host.host_name, record.name()));
}

absl::Status check_migration(const HostContext& host, const proto::HostMigrationRequest& request,
                             const proto::VolumeRecord& record) {
  REMORA_RETURN_IF_ERROR(check_command_is_current(host, request, record));
  if (!has_guest(record)) {
    return absl::FailedPreconditionError(fmt::format("volume {} is not attached", record.name()));
  }
  if (record.attachment().transfer_id() != 0) {
    return absl::FailedPreconditionError(
        fmt::format("volume {} is attached for an import or export", record.name()));
  }
  if (record.attachment().host() == host.host_name) {
    return absl::FailedPreconditionError(
        fmt::format("volume {} is already attached to host {}", record.name(), host.host_name));
  }
  return absl::OkStatus();
}

proto::AttachmentInfo describe_addresses(const ExportAddresses& addresses) {
  proto::AttachmentInfo info;
  info.set_nbd_uri(addresses.nbd_uri);
  info.set_vhost_user_socket(addresses.vhost_user_socket);
  return info;
}

bool is_forced_attach(const auto& /*request*/) { return false; }
bool is_forced_attach(const proto::HostAttachRequest& request) { return request.is_forced(); }

// A domain can start on an attachment that a command made.
StatusCallback record_vm_before(Attachment& attachment, const proto::VirtualMachine& vm,
                                const CommandContext& command, StatusCallback done) {
  return [&attachment, vm, command, done = std::move(done)](const absl::Status& status) mutable {
    Owner* owner = attachment.get_owner();
    if (!status.ok()) return done(status);
    proto::VirtualMachine recorded = owner->get_effective_record().attachment().vm();
    if (recorded.uuid() != vm.uuid())
      return owner->get_closer().record_vm(vm, command, std::move(done));
    const bool follows_save =
        vm.memory_snapshot_id() == metadata::kUnprovenSaveId && recorded.memory_snapshot_id() != 0;
    if (vm.memory_snapshot_id() == 0 || follows_save) return done(status);
    // A repeated attach has no token. With another attachment's id, this one matches no image.
    recorded.set_memory_snapshot_id(vm.memory_snapshot_id());
    owner->get_closer().record_vm(recorded, {}, std::move(done));
  };
}

StatusCallback await_record_before(Attachment& attachment, StatusCallback done) {
  return [&attachment, done = std::move(done)](const absl::Status& status) mutable {
    Owner* owner = attachment.get_owner();
    status.ok() && owner != nullptr ? owner->await_record(std::move(done)) : done(status);
  };
}

StatusCallback fence_source_before(Attachment& attachment, const CommandContext& command,
                                   StatusCallback done) {
  return [&attachment, command, done = std::move(done)](const absl::Status& status) mutable {
    if (!status.ok() || !attachment.get_owner()->get_effective_record().has_predecessor())
      return done(status);
    attachment.get_owner()->get_closer().fence_source(command, std::move(done));
  };
}

}  // namespace

VolumeCommands::VolumeCommands(HostContext& host, AttachmentTable& attachments, rpc::Server& server)
    : host_(host), attachments_(attachments) {
  const auto add_handler = [&](const auto& method, auto handler) {
    server.add_handler(method, [this, handler](const auto& request, rpc::Responder responder) {
      this->run_with_record(request, std::move(responder), handler);
    });
  };
  add_handler(rpc::kHostAttach, &VolumeCommands::attach_volume);
  add_handler(rpc::kHostDetach, &VolumeCommands::detach_volume);
  add_handler(rpc::kHostPrepareMigration, &VolumeCommands::prepare_migration);
  add_handler(rpc::kHostCancelMigration, &VolumeCommands::cancel_migration);
  add_handler(rpc::kHostFenceSource, &VolumeCommands::fence_source);
  add_handler(rpc::kAwaitSwitchover, &VolumeCommands::await_switchover);
  add_handler(rpc::kHostUpdateVolume, &VolumeCommands::update_volume);
  server.add_handler(rpc::kHostSwitchOver, [this](const auto& request, rpc::Responder responder) {
    // A migration's pause does not include etcd.
    Attachment* prepared = attachments_.find_attachment(
        VolumeId(request.volume_id()), [](const Attachment& other) { return other.is_prepared(); });
    if (prepared != nullptr && !request.is_abort() &&
        prepared->get_identity().id() == request.observed_ownership().successor_id() &&
        host_.loop.get_time() < get_deadline(host_, request)) {
      return start_switchover(*prepared, request, std::move(responder));
    }
    if (request.has_record()) return migrate_directly(request, std::move(responder));
    run_with_record(request, std::move(responder), &VolumeCommands::handle_switchover);
  });
  server.add_handler(rpc::kChangeMembers, [this](const auto& request, rpc::Responder responder) {
    if (Owner* owner = find_owner(VolumeId(request.volume_id()), responder))
      owner->change_members(request, rpc::make_status_reply(std::move(responder)));
  });
  server.add_handler(rpc::kConfirmMembers, [this](const auto& request, rpc::Responder responder) {
    if (Owner* owner = find_owner(VolumeId(request.volume_id()), responder))
      owner->confirm_members(request.ignored_host(), rpc::make_status_reply(std::move(responder)));
  });
  server.add_handler(rpc::kUpdateSnapshotExport, [this](const proto::HostSnapshotRequest& request,
                                                        rpc::Responder responder) {
    auto reply = [this, request, responder = std::move(responder)](const auto& volume) mutable {
      if (!volume.ok()) return responder.fail(volume.status());
      responder.reply(describe_addresses(
          attachments_.get_snapshot_exports().get_addresses(request.snapshot_id())));
    };
    attachments_.load_volume(VolumeId(request.volume_id()), std::move(reply));
  });
  server.add_handler(rpc::kCountConnections, [this](const auto& request, rpc::Responder responder) {
    proto::CountConnectionsResponse response;
    response.set_connection_count(
        attachments_.get_connection_count(AttachmentId(request.attachment_id())));
    responder.reply(response);
  });
}

template <class Request, class Handler>
void VolumeCommands::run_with_record(const Request& request, rpc::Responder responder,
                                     Handler handler) {
  attachments_.load_volume(VolumeId(request.volume_id()),
                           [this, request, handler, responder = std::move(responder)](
                               const absl::StatusOr<metadata::VersionedVolume>& volume) mutable {
                             if (!volume.ok()) return responder.fail(volume.status());
                             const absl::Status status = metadata::check_record_is_claimable(
                                 volume->record, is_forced_attach(request));
                             if (!status.ok()) return responder.fail(status);
                             (this->*handler)(request, *volume, std::move(responder));
                           });
}

void VolumeCommands::attach_volume(const proto::HostAttachRequest& request,
                                   const metadata::VersionedVolume& volume,
                                   rpc::Responder responder) {
  if (!request.is_deputy() || request.has_fence() || volume.record.has_fence() ||
      volume.record.has_deputy())
    return claim_volume(request, volume, std::move(responder));
  check_owner_is_gone(
      host_, lifetime_, volume.record,
      [=, this, responder = std::move(responder)](const absl::Status& status) mutable {
        status.ok() ? claim_volume(request, volume, std::move(responder)) : responder.fail(status);
      });
}

void VolumeCommands::claim_volume(const proto::HostAttachRequest& request,
                                  const metadata::VersionedVolume& volume,
                                  rpc::Responder responder) {
  Attachment* attachment = find_live_attachment(volume.record.attachment());
  const CommandContext command = get_command_context(host_, request);
  const bool is_left_by_domain = attachment != nullptr && !request.has_vm() &&
                                 !request.is_internal() &&
                                 is_left_by_stopped_domain(volume.record.attachment());
  if (is_left_by_domain && !request.is_forced()) {
    return responder.fail(absl::FailedPreconditionError(fmt::format(
        "volume {} is still attached to host {} for domain {}, which has stopped; detach it first",
        volume.record.name(), host_.host_name, volume.record.attachment().vm().name())));
  }
  const bool is_new = attachment == nullptr || is_left_by_domain ||
                      attachment->get_identity().is_internal() != request.is_internal() ||
                      attachment->get_identity().transfer_id() != request.transfer_id();
  const bool is_memory_snapshot = request.vm().memory_snapshot_id() != 0;
  if (is_new && is_memory_snapshot)
    return responder.fail(make_released_error(host_, volume.record));
  if (is_new || is_memory_snapshot) {
    const absl::Status status = check_command_is_current(host_, request, volume.record);
    if (!status.ok()) return responder.fail(status);
  }
  if (is_new) {
    proto::Attachment identity = make_identity(request.is_internal());
    identity.set_transfer_id(request.transfer_id());
    if (request.has_vm()) *identity.mutable_vm() = request.vm();
    const auto opened = attachments_.open_attachment(identity, volume.record);
    if (!opened.ok()) return responder.fail(opened.status());
    attachment = *opened;
    const ClaimKind kind = request.is_forced() ? ClaimKind::kForcedAttach : ClaimKind::kAttach;
    attachment->start_takeover(
        volume, {request.is_deputy() ? ClaimKind::kDeputy : kind, request.fence()}, command);
  } else if (volume.record.has_missing_proof()) {
    attachment->start_takeover(volume, {ClaimKind::kForcedAttach}, command);
  } else if (request.is_forced() && attachment->get_owner() != nullptr) {
    attachment->get_owner()->waive_lost_members(command);
  }
  StatusCallback done = make_attachment_reply(*attachment, std::move(responder));
  if (request.has_vm())
    done = record_vm_before(*attachment, request.vm(), command, std::move(done));
  if (request.is_forced()) {
    done = fence_source_before(*attachment, command,
                               await_record_before(*attachment, std::move(done)));
  }
  attachment->await_serving(std::move(done));
}

void VolumeCommands::detach_volume(const proto::HostDetachRequest& request,
                                   const metadata::VersionedVolume& volume,
                                   rpc::Responder responder) {
  Attachment* attachment = find_live_attachment(volume.record.attachment());
  if (attachment == nullptr || attachment->get_identity().id() != request.attachment_id()) {
    return responder.fail(absl::FailedPreconditionError(fmt::format(
        "volume {} is no longer attached to host {}", volume.record.name(), host_.host_name)));
  }
  const absl::Status ownership_status = check_command_is_current(host_, request, volume.record);
  if (!ownership_status.ok()) return responder.fail(ownership_status);
  attachment->await_serving(
      [attachment, observed = request.observed_ownership(), deadline = get_deadline(host_, request),
       done = rpc::make_status_reply(std::move(responder))](const absl::Status& status) mutable {
        status.ok()
            ? attachment->get_owner()->get_closer().detach(observed, deadline, std::move(done))
            : done(status);
      });
}

void VolumeCommands::prepare_migration(const proto::HostMigrationRequest& request,
                                       const metadata::VersionedVolume& volume,
                                       rpc::Responder responder) {
  const auto attachment = open_destination(request, volume.record);
  if (!attachment.ok()) return responder.fail(attachment.status());
  (*attachment)->await_preparation(make_attachment_reply(**attachment, std::move(responder)));
}

void VolumeCommands::handle_switchover(const proto::HostMigrationRequest& request,
                                       const metadata::VersionedVolume& volume,
                                       rpc::Responder responder) {
  Attachment* current = find_live_attachment(volume.record.attachment());
  if (current != nullptr && !current->get_identity().is_internal()) {
    // The abort was decided from a record that lacked a later migration or attach to this host.
    if (request.predecessor_id() != 0 && request.predecessor_id() != current->get_identity().id()) {
      return responder.fail(absl::FailedPreconditionError(
          fmt::format("host {} became the owner of volume {} during the command; repeat it",
                      host_.host_name, volume.record.name())));
    }
    return current->await_serving(make_attachment_reply(*current, std::move(responder)));
  }
  const auto attachment = open_destination(request, volume.record);
  if (!attachment.ok()) return responder.fail(attachment.status());
  start_switchover(**attachment, request, std::move(responder));
}

// The request's record may be outdated. The source refuses the handover if the owner has changed,
// and otherwise returns the current settings.
void VolumeCommands::migrate_directly(const proto::HostMigrationRequest& request,
                                      rpc::Responder responder) {
  if (Attachment* repeated = find_direct_successor(request.record())) {
    return start_switchover(*repeated, request, std::move(responder));
  }
  const absl::Status status = check_migration(host_, request, request.record());
  if (!status.ok()) return responder.fail(status);
  const auto opened = attachments_.open_attachment(make_identity(false), request.record());
  if (!opened.ok()) return responder.fail(opened.status());
  Attachment& attachment = **opened;
  attachment.start_direct_handover(request);
  start_switchover(attachment, request, std::move(responder));
}

Attachment* VolumeCommands::find_direct_successor(const proto::VolumeRecord& record) const {
  return attachments_.find_attachment(VolumeId(record.id()), [&](const Attachment& attachment) {
    return attachment.is_direct_successor_of(record);
  });
}

void VolumeCommands::start_switchover(Attachment& attachment,
                                      const proto::HostMigrationRequest& request,
                                      rpc::Responder responder) {
  attachments_.get_reporter(AttachmentId(attachment.get_identity().id())).handle_migrate_command();
  attachment.request_handover(request);
  attachment.await_serving(make_attachment_reply(attachment, std::move(responder)));
}

absl::StatusOr<Attachment*> VolumeCommands::open_destination(
    const proto::HostMigrationRequest& request, const proto::VolumeRecord& record) {
  REMORA_RETURN_IF_ERROR(check_migration(host_, request, record));
  Attachment* successor = find_live_attachment(record.successor().attachment());
  if (successor != nullptr && record.successor().is_abort() == request.is_abort()) {
    // The domain may have started after the preparation.
    const proto::VirtualMachine& recorded_vm = record.successor().attachment().vm();
    if (request.has_vm() && successor->is_prepared() &&
        (request.vm().uuid() != recorded_vm.uuid() ||
         (request.vm().is_incoming() &&
          (!recorded_vm.is_incoming() ||
           request.vm().source_job_id() != recorded_vm.source_job_id())))) {
      successor->start_preparation(record, request, StoreId());
    }
    return successor;
  }
  if (request.is_abort() && record.predecessor().attachment().host() != host_.host_name) {
    return absl::FailedPreconditionError(
        fmt::format("volume {} has no migration to abort", record.name()));
  }
  proto::Attachment identity =
      request.is_abort() ? record.predecessor().attachment() : make_identity(false);
  if (request.has_vm()) *identity.mutable_vm() = request.vm();
  const auto attachment = attachments_.open_attachment(identity, record);
  if (attachment.ok()) {
    const StoreId store_id = request.adds_replica()
                                 ? choose_store(host_.stores, record, StoreId(request.store_id()))
                                 : StoreId();
    (*attachment)->start_preparation(record, request, store_id);
  }
  return attachment;
}

void VolumeCommands::cancel_migration(const proto::HostCancelRequest& request,
                                      const metadata::VersionedVolume& volume,
                                      rpc::Responder responder) {
  Attachment* attachment = find_live_attachment(volume.record.attachment());
  const AttachmentId successor_id(request.observed_ownership().successor_id());
  if (attachment == nullptr ||
      has_reason(attachment->get_serving_owner(successor_id).status(), rpc::kVolumeReleased))
    return responder.fail(make_released_error(host_, volume.record));
  const absl::Status ownership_status = check_command_is_current(host_, request, volume.record);
  if (volume.record.has_successor() && !ownership_status.ok())
    return responder.fail(ownership_status);
  attachment->await_serving(
      [attachment, successor_id, command = get_command_context(host_, request),
       done = rpc::make_status_reply(std::move(responder))](const absl::Status& status) mutable {
        if (!status.ok()) return done(absl::AbortedError(status.message()));
        // A successor that takes over is recorded as both until its epoch opens.
        if (attachment->get_identity().id() == successor_id.value())
          return done(absl::AbortedError("the switchover has finished"));
        attachment->get_owner()->get_closer().cancel_handover(successor_id, command,
                                                              std::move(done));
      });
}

void VolumeCommands::fence_source(const proto::HostCancelRequest& request,
                                  const metadata::VersionedVolume& volume,
                                  rpc::Responder responder) {
  Attachment* attachment = find_live_attachment(volume.record.attachment());
  if (attachment == nullptr) return responder.fail(make_released_error(host_, volume.record));
  const absl::Status status = check_command_is_current(host_, request, volume.record);
  if (!status.ok()) return responder.fail(status);
  attachment->await_serving(fence_source_before(*attachment, get_command_context(host_, request),
                                                rpc::make_status_reply(std::move(responder))));
}

void VolumeCommands::await_switchover(const proto::VolumeRequest& /*request*/,
                                      const metadata::VersionedVolume& volume,
                                      rpc::Responder responder) {
  Attachment* attachment = find_direct_successor(volume.record);
  if (attachment == nullptr)
    attachment = find_live_attachment(volume.record.successor().attachment());
  if (attachment != nullptr)
    return attachment->await_switchover(rpc::make_status_reply(std::move(responder)));
  // The source of a direct handover either serves again, or ends.
  Attachment* source = find_live_attachment(volume.record.attachment());
  if (source == nullptr) return responder.reply();
  source->await_serving(
      [responder = std::move(responder)](const absl::Status&) mutable { responder.reply(); });
}

void VolumeCommands::update_volume(const proto::HostUpdateRequest& request,
                                   const metadata::VersionedVolume& volume,
                                   rpc::Responder responder) {
  Attachment* attachment = find_live_attachment(volume.record.attachment());
  if (attachment == nullptr) return responder.fail(make_released_error(host_, volume.record));
  auto reload_record = [this, id = attachment->get_volume_id(),
                        responder = std::move(responder)](const absl::Status& status) mutable {
    if (!status.ok()) return responder.fail(status);
    attachments_.load_volume(
        id, [this, id, responder = std::move(responder)](const auto& result) mutable {
          if (!result.ok()) attachments_.refresh_volume(id);
          responder.finish(result.status());
        });
  };
  attachment->await_serving([this, attachment, request,
                             done = std::move(reload_record)](const absl::Status& status) mutable {
    if (!status.ok()) return done(status);
    attachment->get_owner()->change_settings(
        get_command_context(host_, request),
        [request](proto::VolumeRecord& record) {
          return metadata::apply_update_request(record, request);
        },
        std::move(done));
  });
}

Owner* VolumeCommands::find_owner(VolumeId volume, rpc::Responder& responder) {
  Attachment* attachment = attachments_.find_attachment(
      volume, [](Attachment& other) { return other.get_owner() != nullptr; });
  if (attachment != nullptr) return attachment->get_owner();
  responder.fail(absl::FailedPreconditionError(
      fmt::format("host {} does not own volume {:016x}", host_.host_name, volume)));
  return nullptr;
}

Attachment* VolumeCommands::find_live_attachment(const proto::Attachment& identity) const {
  Attachment* attachment = attachments_.find_attachment(AttachmentId(identity.id()));
  return attachment != nullptr && !attachment->is_ended() ? attachment : nullptr;
}

// Writes to such an attachment would count as the domain's, whose saved state would stay valid.
bool VolumeCommands::is_left_by_stopped_domain(const proto::Attachment& identity) const {
  const AttachmentId id(identity.id());
  return identity.has_vm() && attachments_.get_domain_state(id) == DomainState::kNone &&
         attachments_.get_connection_count(id) == 0;
}

proto::Attachment VolumeCommands::make_identity(bool is_internal) const {
  proto::Attachment identity;
  identity.set_id(host_.loop.draw_random() | 1);
  identity.set_host(host_.host_name);
  identity.set_is_internal(is_internal);
  return identity;
}

StatusCallback VolumeCommands::make_attachment_reply(Attachment& attachment,
                                                     rpc::Responder responder) const {
  return [this, &attachment, responder = std::move(responder)](const absl::Status& status) mutable {
    if (!status.ok()) return responder.fail(status);
    proto::AttachmentInfo info = describe_addresses(
        attachments_.get_addresses(AttachmentId(attachment.get_identity().id())));
    if (const Owner* owner = attachment.get_owner()) info.set_epoch(owner->get_epoch().value());
    responder.reply(info);
  };
}

}  // namespace remora
