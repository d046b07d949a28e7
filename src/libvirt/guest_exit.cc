#include "libvirt/guest_exit.h"

#include <fmt/core.h>

#include "base/status_macros.h"
#include "libvirt/parallel_volumes.h"

namespace remora::libvirt {
namespace {

using Entry = proto::VolumeAttachments::Entry;

// After a crash of the daemon, QEMU's NBD client has no connection until its next request.
bool has_vm(const Entry& entry) {
  return entry.connection_count() > 0 || entry.domain().is_running();
}

}  // namespace

bool is_attachment(const Entry& entry, uint64_t attachment_id) {
  return attachment_id != 0 && entry.attachment_id() == attachment_id;
}

bool may_have_vm(const Entry& entry) {
  return has_vm(entry) ||
         (!entry.host().empty() && !(entry.has_connection_count() && entry.has_domain()));
}

std::string describe_other_client(const std::string& volume, const Entry& owner) {
  return fmt::format("volume {} is in use by another client on host {}: connection_count={}",
                     volume, owner.host(), owner.connection_count());
}

absl::Status complete_migration(PlacementClient& client, const std::string& volume,
                                const std::string& host, uint64_t attachment_id) {
  proto::MigrateVolumeRequest request;
  request.set_name(volume);
  request.set_host(host);
  request.set_attachment_id(attachment_id);
  request.set_is_forced(true);
  request.set_requires_preparation(true);
  return client.call_idempotent(rpc::kMigrateVolume, request).status();
}

absl::Status cancel_migration(PlacementClient& client, const std::string& volume,
                              uint64_t attachment_id) {
  proto::NamedVolumeRequest request;
  request.set_name(volume);
  request.set_attachment_id(attachment_id);
  return client.call_once(rpc::kAbortMigration, request).status();
}

absl::StatusOr<proto::VolumeAttachments> list_attachments(PlacementClient& client,
                                                          const std::string& volume) {
  proto::NamedVolumeRequest request;
  request.set_name(volume);
  return client.call_idempotent(rpc::kListAttachments, request);
}

absl::Status record_memory_snapshot_id(PlacementClient& client, const std::string& volume,
                                       const std::string& host, const std::string& domain_uuid,
                                       uint64_t id) {
  proto::AttachVolumeRequest request;
  request.set_name(volume);
  request.set_host(host);
  request.mutable_vm()->set_uuid(domain_uuid);
  request.mutable_vm()->set_memory_snapshot_id(id);
  return client.call_once(rpc::kAttachVolume, request).status();
}

absl::Status end_attachment(PlacementClient& client, const std::string& volume,
                            const std::string& host, uint64_t attachment_id,
                            const std::string& domain_uuid) {
  proto::DetachVolumeRequest request;
  request.set_name(volume);
  request.set_host(host);
  request.set_attachment_id(attachment_id);
  request.set_ignores_vm(true);
  request.mutable_vm()->set_uuid(domain_uuid);
  return client.call_once(rpc::kDetachVolume, request).status();
}

absl::Status GuestExit::release_volumes(const std::set<std::string>& volumes, Attempt attempt) {
  refresh_states(volumes);
  return run_for_each_volume(cluster_directory_, volumes,
                             [&](PlacementClient& client, const std::string& volume) {
                               return release_volume(client, volume, attempt);
                             });
}

absl::Status GuestExit::resolve_migrations(const std::set<std::string>& volumes) {
  refresh_states(volumes);
  const auto resolve_migration = [&](PlacementClient& client,
                                     const std::string& volume) -> absl::Status {
    REMORA_RETURN_IF_ERROR(states_.at(volume).attachments.status());
    const proto::VolumeAttachments& attachments = *states_.at(volume).attachments;
    const Entry& owner = attachments.owner();
    // A start that adopted this attachment would write with the id of the stopped instance.
    if (owner.host() == host_ && owner.is_for_domain() && !owner.domain().is_running() &&
        owner.connection_count() > 0) {
      return absl::UnavailableError(describe_other_client(volume, owner));
    }
    if (has_vm(owner)) return absl::OkStatus();
    if (attachments.owner().host() == host_) return resolve_own_attachment(client, volume);
    const Entry& destination = attachments.destination();
    if (destination.host() == host_ || !may_have_vm(destination)) return absl::OkStatus();
    // A new preparation would end the attachment that the VM uses.
    return absl::FailedPreconditionError(
        fmt::format("volume {} is attached to host {}, and its migration to host {} has not ended",
                    volume, attachments.owner().host(), destination.host()));
  };
  return run_for_each_volume(cluster_directory_, volumes, resolve_migration);
}

absl::Status GuestExit::check_host_is_not_destination(const std::string& volume) const {
  const auto& attachments = states_.at(volume).attachments;
  if (!attachments.ok() || attachments->destination().host() != host_) return attachments.status();
  return absl::FailedPreconditionError(
      fmt::format("volume {} is attached to host {}", volume, attachments->owner().host()));
}

absl::Status GuestExit::resolve_own_attachment(PlacementClient& client, const std::string& volume) {
  REMORA_ASSIGN_OR_RETURN(const bool is_passed, pass_to_vm_host(client, volume));
  const Entry& owner = states_.at(volume).attachments->owner();
  if (is_passed || !owner.is_for_domain()) return absl::OkStatus();
  if (!owner.has_connection_count())
    return absl::UnavailableError(fmt::format("host {} does not answer", host_));
  return end_attachment(client, volume, host_, owner.attachment_id());
}

void GuestExit::refresh_states(const std::set<std::string>& volumes) {
  std::erase_if(states_, [&](const auto& entry) { return !volumes.contains(entry.first); });
  for (const std::string& volume : volumes) {
    states_[volume].attachments =
        absl::UnavailableError("cannot list the attachments of " + volume);
  }
  const auto refresh_state = [&](PlacementClient& client, const std::string& volume) {
    auto& attachments = states_.at(volume).attachments = list_attachments(client, volume);
    if (absl::IsNotFound(attachments.status())) attachments = proto::VolumeAttachments();
    // Until a destination's takeover opens its epoch, the listing omits the migration's source.
    if (attachments.ok() && attachments->owner().host() == host_ &&
        attachments->destination().host() == host_) {
      attachments = absl::UnavailableError(
          fmt::format("volume {} has an unfinished takeover by host {}", volume, host_));
    }
    return absl::OkStatus();
  };
  run_for_each_volume(cluster_directory_, volumes, refresh_state).IgnoreError();
  for (const std::string& volume : volumes) {
    const auto& attachments = states_.at(volume).attachments;
    if (attachments.ok() && attachments->owner().host() == host_ &&
        attachments->owner().domain().has_written()) {
      has_written_ = true;
    }
  }
}

absl::Status GuestExit::release_volume(PlacementClient& client, const std::string& volume,
                                       Attempt attempt) {
  VolumeState& state = states_.at(volume);
  REMORA_RETURN_IF_ERROR(state.attachments.status());
  const proto::VolumeAttachments& attachments = *state.attachments;
  const bool is_prepared_here = attachments.destination().host() == host_;
  const Entry& local = is_prepared_here ? attachments.destination() : attachments.owner();
  if (local.host() != host_) return detach_from_unusable_host(client, volume);
  // A failed start has no link, but may have made an attachment, or cancelled a pending release.
  if (state.attachment_id == 0) {
    if (has_vm(local)) return absl::OkStatus();
    if (local.is_for_domain()) state.attachment_id = local.attachment_id();
  }
  if (!is_attachment(local, state.attachment_id)) return absl::OkStatus();
  if (attempt == Attempt::kDelayed && may_have_vm(local)) {
    if (has_vm(local)) return absl::OkStatus();
    return absl::UnavailableError(fmt::format("host {} does not answer", host_));
  }

  if (is_prepared_here) {
    REMORA_RETURN_IF_ERROR(return_to_source(client, volume, attachments.owner(), local));
    return detach_from_unusable_host(client, volume);
  }
  REMORA_ASSIGN_OR_RETURN(const bool is_passed, pass_to_vm_host(client, volume));
  if (is_passed) return detach_from_unusable_host(client, volume);
  // A delayed attempt may directly follow the daemon's restart, so it leaves a claimed destination
  // to that host's release.
  const bool awaits_destination =
      attempt == Attempt::kEarly ||
      (attempt == Attempt::kDelayed && attachments.destination().domain().is_claimed());
  if (attachments.has_destination() && awaits_destination) {
    return absl::UnavailableError("the destination's VM may be reconnecting");
  }
  REMORA_RETURN_IF_ERROR(record_save(client, volume));
  REMORA_RETURN_IF_ERROR(end_attachment(client, volume, host_, state.attachment_id));
  // The source may have aborted the migration since the listing; the detach then changed nothing.
  return detach_from_unusable_host(client, volume);
}

absl::Status GuestExit::record_save(PlacementClient& client, const std::string& volume) const {
  const Entry& owner = states_.at(volume).attachments->owner();
  if (saved_snapshot_id_ == 0 || owner.memory_snapshot_id() == saved_snapshot_id_)
    return absl::OkStatus();
  return record_memory_snapshot_id(client, volume, host_, domain_uuid_, saved_snapshot_id_);
}

absl::StatusOr<bool> GuestExit::pass_to_vm_host(PlacementClient& client,
                                                const std::string& volume) {
  VolumeState& state = states_.at(volume);
  const Entry& destination = state.attachments->destination();
  if (has_vm(destination)) {
    state.recipient_attachment_id = destination.attachment_id();
    REMORA_RETURN_IF_ERROR(
        complete_migration(client, volume, destination.host(), destination.attachment_id()));
    return true;
  }
  if (may_have_vm(destination)) {
    return absl::UnavailableError(fmt::format(
        "volume {} is migrating to host {}, which does not answer; if the VM does not run there, "
        "`volume detach --force` ends the wait",
        volume, destination.host()));
  }
  const Entry& source = state.attachments->source();
  if (has_written_ || !may_have_vm(source)) return false;
  if (!has_vm(source)) {
    if (is_attachment(source, state.excluded_source_id)) return false;
    return absl::UnavailableError(fmt::format(
        "volume {} is unwritten since its migration from host {}, which does not answer; if the VM "
        "does not run there, `volume detach --force` ends the wait",
        volume, source.host()));
  }
  REMORA_RETURN_IF_ERROR(check_writes_are_known());
  REMORA_RETURN_IF_ERROR(return_to_source(client, volume, source, state.attachments->owner()));
  return true;
}

absl::Status GuestExit::check_writes_are_known() const {
  for (const auto& [volume, state] : states_) {
    REMORA_RETURN_IF_ERROR(state.attachments.status());
    const Entry& owner = state.attachments->owner();
    if (owner.host() == host_ && (!owner.has_domain() || owner.domain().is_unserved()))
      return absl::UnavailableError(
          fmt::format("host {} does not serve volume {} yet", host_, volume));
  }
  return absl::OkStatus();
}

absl::Status GuestExit::return_to_source(PlacementClient& client, const std::string& volume,
                                         const Entry& source, const Entry& destination) {
  VolumeState& state = states_.at(volume);
  state.recipient_attachment_id = state.source_attachment_id = source.attachment_id();
  return cancel_migration(client, volume, destination.attachment_id());
}

// The host that got the volume may have a stale VM, or may have released the domain meanwhile.
absl::Status GuestExit::detach_from_unusable_host(PlacementClient& client,
                                                  const std::string& volume) const {
  const VolumeState& state = states_.at(volume);
  const bool has_stale_source = has_written_ && state.source_attachment_id != 0;
  if (state.recipient_attachment_id == 0 && !has_stale_source) return absl::OkStatus();
  REMORA_ASSIGN_OR_RETURN(const auto attachments, list_attachments(client, volume));
  const Entry& owner = attachments.owner();
  if (!attachments.has_owner()) return absl::OkStatus();
  // A resumed source also takes volumes back by itself, and its abort may still be in progress.
  if (has_stale_source && is_attachment(owner, state.attachment_id)) {
    return absl::UnavailableError(
        fmt::format("volume {} is still attached to host {}", volume, host_));
  }
  const bool is_stale = has_stale_source && is_attachment(owner, state.source_attachment_id);
  const bool is_released = owner.attachment_id() == state.recipient_attachment_id &&
                           !may_have_vm(owner) && !owner.domain().is_claimed() &&
                           !attachments.has_destination();
  if (!is_stale && !is_released) return absl::OkStatus();
  return end_attachment(client, volume, owner.host(), owner.attachment_id(), domain_uuid_);
}

}  // namespace remora::libvirt
