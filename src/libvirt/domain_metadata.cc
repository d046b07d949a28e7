#include "libvirt/domain_metadata.h"

#include <fmt/core.h>

#include "libvirt/guest_exit.h"
#include "libvirt/local_save_proofs.h"
#include "metadata/writer_ids.h"

namespace remora::libvirt {
namespace {

// An abort returns a volume to its previous writer, whose later writes must change this value.
// So must the creation of another volume with the same name.
uint64_t get_last_write_id(const proto::VolumeAttachments& attachments) {
  return attachments.last_writer_id() ^ attachments.last_write_sequence() ^ attachments.volume_id();
}

// Without metadata, a fenced sender differs from the owner only in that the owner is not migrating.
absl::Status check_owner_is_migrating(const LibvirtDomain& domain, const std::string& volume,
                                      const proto::VolumeAttachments::Entry& owner) {
  // Such a client is not a QEMU of libvirt, so it has neither metadata nor a monitor.
  const bool has_other_client =
      owner.domain().is_claimed() && !owner.domain().is_running() && owner.connection_count() > 0;
  if (owner.domain().is_migrating_out() || has_other_client) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("volume {} is attached to host {}, and the metadata of domain {} names no "
                  "attachment. If that "
                  "instance runs on that host, run remora-activate there; otherwise it was fenced, "
                  "so destroy it",
                  volume, owner.host(), domain.name));
}

absl::Status make_restore_error(const std::string& cause) {
  return absl::FailedPreconditionError(fmt::format(
      "{}; discard the state, as with `virsh start --force-boot`, which loses the guest's memory. "
      "If all volumes have their content of the instant of the save, use `virsh save-image-edit` "
      "or "
      "`virsh managedsave-edit` to make <remora:attachments xmlns:remora='{}' "
      "skip_restore_check='yes'/> the hook's element in <metadata>; with any other content, the "
      "guest then corrupts its file systems",
      cause, kMetadataNamespace));
}

absl::Status make_unproven_save_error(const LibvirtDomain& domain, const std::string& volume) {
  return make_restore_error(fmt::format(
      "the saved state of domain {} may be older than volume {}: it is a memory snapshot, or the "
      "hook has no record that its instance ended in this save",
      domain.name, volume));
}

}  // namespace

absl::StatusOr<AttachmentIds> read_previous_writer_ids(
    const std::filesystem::path& cluster_directory, const AttachmentIds& attachment_ids) {
  REMORA_ASSIGN_OR_RETURN(PlacementClient client, PlacementClient::create(cluster_directory));
  AttachmentIds writer_ids;
  for (const auto& [volume, id] : attachment_ids) {
    const auto attachments = list_attachments(client, volume);
    if (!attachments.ok() && !absl::IsNotFound(attachments.status())) return attachments.status();
    if (attachments.ok() &&
        (attachments->has_running_takeover() || attachments->destination().attachment_id() == id)) {
      return absl::UnavailableError(fmt::format("volume {} is changing its owner", volume));
    }
    if (!attachments.ok() || attachments->owner().attachment_id() != id) {
      writer_ids[volume] = id;  // The instance is fenced, so the last writer may be a later one.
    } else {
      writer_ids[volume] = get_last_write_id(*attachments);
    }
  }
  return writer_ids;
}

absl::Status check_sender_is_owner(const LibvirtDomain& domain, const std::string& volume,
                                   const proto::VolumeAttachments& attachments) {
  const auto& owner = attachments.owner();
  if (owner.attachment_id() == 0) return absl::OkStatus();
  if (!domain.attachment_ids.contains(volume))
    return check_owner_is_migrating(domain, volume, owner);
  const uint64_t id = domain.attachment_ids.at(volume);
  // Right after a migration, the metadata still names the source.
  if (id == owner.attachment_id() ||
      (id == attachments.source().attachment_id() && !may_have_vm(attachments.source()))) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      fmt::format("volume {} is attached to host {}, and the metadata of domain {} has another "
                  "attachment_id={:#x}. "
                  "If that instance runs on that host, run remora-activate "
                  "there; otherwise it was fenced, so destroy it",
                  volume, owner.host(), domain.name, id));
}

AttachmentIds read_sender_attachment_ids(const std::filesystem::path& cluster_directory,
                                         const LibvirtDomain& domain) {
  AttachmentIds ids;
  if (domain.attachment_ids.empty()) return ids;
  auto client = PlacementClient::create(cluster_directory);
  if (!client.ok()) return ids;
  for (const std::string& volume : domain.volumes) {
    const auto attachments = list_attachments(*client, volume);
    if (!attachments.ok()) break;
    if (attachments->owner().attachment_id() != 0 &&
        check_sender_is_owner(domain, volume, *attachments).ok())
      ids[volume] = attachments->owner().attachment_id();
  }
  return ids;
}

std::set<uint64_t> list_saved_writer_ids(const std::filesystem::path& cluster_directory,
                                         const LibvirtDomain& domain, const std::string& volume,
                                         const proto::VolumeAttachments& attachments) {
  if (!domain.attachment_ids.contains(volume)) return {};
  const uint64_t attachment_id = domain.attachment_ids.at(volume);
  const uint64_t writer_id = metadata::get_writer_id(attachment_id, domain.memory_snapshot_id);
  // The local proof is read last, because its device may hang.
  if (check_saved_state_is_current(domain, volume, attachments, {writer_id}).ok() ||
      !has_local_save_proof(cluster_directory, volume, writer_id))
    return {writer_id};
  return {writer_id, attachment_id,
          metadata::get_writer_id(attachment_id, metadata::kUnprovenSaveId)};
}

absl::Status check_saved_state_is_current(const LibvirtDomain& domain, const std::string& volume,
                                          const proto::VolumeAttachments& attachments,
                                          const std::set<uint64_t>& saved_writer_ids) {
  // With a migration id, the metadata is still that of the migration's source.
  const bool has_id = domain.attachment_ids.contains(volume) && domain.migration_id.empty();
  const uint64_t id = has_id ? domain.attachment_ids.at(volume) : 0;
  if (attachments.has_owner()) {
    if (attachments.owner().attachment_id() == id) {
      if (saved_writer_ids.contains(
              metadata::get_writer_id(id, attachments.owner().memory_snapshot_id()))) {
        return absl::OkStatus();
      }
      return make_unproven_save_error(domain, volume);
    }
    return absl::FailedPreconditionError(fmt::format(
        "volume {} is attached to host {}; it must be detached before domain {} is restored",
        volume, attachments.owner().host(), domain.name));
  }
  if (attachments.has_running_takeover())
    return absl::UnavailableError(fmt::format("volume {} has an unfinished takeover", volume));
  if (attachments.is_never_attached()) {
    return absl::FailedPreconditionError(
        fmt::format("volume {} was created after domain {} was saved; discard the state, as with "
                    "`virsh start --force-boot`",
                    volume, domain.name));
  }
  const uint64_t writer_id = attachments.last_writer_id();
  if (has_id && saved_writer_ids.contains(writer_id)) return absl::OkStatus();
  if (!domain.previous_writer_ids.contains(volume)) {
    return make_restore_error(fmt::format(
        "the saved state of domain {} may be older than volume {}: its metadata names no writer",
        domain.name, volume));
  }
  if (get_last_write_id(attachments) == domain.previous_writer_ids.at(volume))
    return absl::OkStatus();
  if (has_id &&
      (writer_id == id || writer_id == metadata::get_writer_id(id, metadata::kUnprovenSaveId)))
    return make_unproven_save_error(domain, volume);
  return make_restore_error(fmt::format(
      "the saved state of domain {} is older than volume {}: last_writer_id={:#x} differs from "
      "attachment_id={:#x}, so another instance has written, or this one after a memory snapshot",
      domain.name, volume, writer_id, id));
}

}  // namespace remora::libvirt
