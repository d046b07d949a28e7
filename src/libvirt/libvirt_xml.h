// What the libvirt hook reads from a domain's XML.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

namespace remora::libvirt {

// A disk uses volume V if its socket is one of these two files in the directory LINK_DIRECTORY/V.
inline constexpr const char* kNbdLinkName = "nbd";
inline constexpr const char* kVhostUserLinkName = "vhost-user";

inline constexpr const char* kMetadataNamespace = "urn:remora:attachments";

using AttachmentIds = std::map<std::string, uint64_t>;  // By volume name.

struct LibvirtDomain {
  std::string name;
  std::string uuid;  // Safe as a file name.
  std::set<std::string> volumes;
  std::string shared_volume;  // One that two disks use, or empty.
  std::vector<std::filesystem::path> vhost_user_sockets;
  std::map<std::string, std::filesystem::path> nbd_sockets;  // By volume name.
  AttachmentIds attachment_ids;  // From the metadata, which may be absent.
  // Also from the metadata: each volume's last writer when that attachment became its owner, XOR
  // the sequence of its last write, XOR the volume's id.
  AttachmentIds previous_writer_ids;
  uint64_t memory_snapshot_id = 0;   // Also from the metadata. See snapshot_watcher.h.
  std::string migration_id;          // From the `migrate` hook that last changed the metadata.
  bool skips_restore_check = false;  // An operator has set this attribute of the metadata.
};

bool is_uuid(const std::string& text);

// Fails if a disk has any other socket inside `link_directory`.
absl::StatusOr<LibvirtDomain> parse_libvirt_domain(const std::string& xml,
                                                   const std::filesystem::path& link_directory);

// Returns the element for `virsh metadata`, which adds kMetadataNamespace.
std::string format_metadata(const AttachmentIds& attachment_ids,
                            const AttachmentIds& previous_writer_ids,
                            uint64_t memory_snapshot_id = 0);
// Each takes a domain's XML, and returns the changed XML, or an empty string if there is no change.
std::string remove_metadata(const std::string& xml);
std::string remove_previous_writer_ids(const std::string& xml);
// Also removes every previous writer id. A volume that is not in `ids` keeps its attachment id.
std::string replace_attachment_ids(const std::string& xml, const AttachmentIds& ids,
                                   const std::string& migration_id);

}  // namespace remora::libvirt
