// Two instances of a domain have the same UUID. So each names its attachments in the metadata of
// its live XML, which libvirt sends to the destination of a migration, and stores in a saved state.
#pragma once

#include "libvirt/libvirt_xml.h"
#include "proto/attachments.pb.h"

namespace remora::libvirt {

// Fails while a migration to one of `attachment_ids`, or a takeover, has not finished.
absl::StatusOr<AttachmentIds> read_previous_writer_ids(
    const std::filesystem::path& cluster_directory, const AttachmentIds& attachment_ids);

// Fails unless the metadata, or else the owner's monitor, shows that the instance which sent
// `domain` owns the volume. Succeeds for a volume without an owner.
absl::Status check_sender_is_owner(const LibvirtDomain& domain, const std::string& volume,
                                   const proto::VolumeAttachments& attachments);
// Returns the owner's attachment id of each volume that passes that check, and ignores errors. The
// metadata that the sender has received may be one migration old, and must not become older.
AttachmentIds read_sender_attachment_ids(const std::filesystem::path& cluster_directory,
                                         const LibvirtDomain& domain);
// Returns the last writers of `volume` whose writes all precede the saved state that `domain` is
// from. See metadata::get_writer_id().
std::set<uint64_t> list_saved_writer_ids(const std::filesystem::path& cluster_directory,
                                         const LibvirtDomain& domain, const std::string& volume,
                                         const proto::VolumeAttachments& attachments);
// Fails if the volume may have been written since that state.
absl::Status check_saved_state_is_current(const LibvirtDomain& domain, const std::string& volume,
                                          const proto::VolumeAttachments& attachments,
                                          const std::set<uint64_t>& saved_writer_ids);

}  // namespace remora::libvirt
