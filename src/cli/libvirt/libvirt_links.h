// The libvirt hook's state on one host. It lasts until the host reboots, as the domains do.
//
//   DIRECTORY/VOLUME/domain      the UUID of the domain that has claimed the volume
//   DIRECTORY/VOLUME/nbd         symbolic links to the attachment's sockets, which give a disk
//   DIRECTORY/VOLUME/vhost-user    the same path on every host
//   DIRECTORY/.incoming-UUID     the domain is arriving by migration
//
// libvirt runs the hooks of one domain in sequence, and those of different domains concurrently.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <set>
#include <string>

#include "proto/host_control.pb.h"

namespace remora::cli {

// One domain's part of that state.
class LibvirtLinks {
 public:
  // libvirt makes the domain's QEMU lock the file at `pid_path`.
  LibvirtLinks(std::filesystem::path directory, std::string domain_uuid, std::string pid_path)
      : directory_(std::move(directory)),
        domain_uuid_(std::move(domain_uuid)),
        pid_path_(std::move(pid_path)) {}

  // Fails with kFailedPrecondition if another domain has claimed the volume.
  absl::Status claim_volume(const std::string& volume) const;
  // Also reserves the sockets for the domain's QEMU.
  absl::Status link_sockets(const std::string& volume,
                            const proto::AttachmentInfo& attachment) const;
  // Removes this domain's claim, with its links and reservations.
  void remove_claim(const std::string& volume) const;
  std::set<std::string> list_claimed_volumes() const;

  absl::Status mark_incoming() const;
  // Ignores a mark that is too old to belong to the current libvirt call.
  bool has_recent_incoming_mark() const;
  // Returns true if the mark existed.
  bool remove_incoming_mark() const;

 private:
  std::filesystem::path get_mark_path() const;

  std::filesystem::path directory_;
  std::string domain_uuid_;
  std::string pid_path_;
};

}  // namespace remora::cli
