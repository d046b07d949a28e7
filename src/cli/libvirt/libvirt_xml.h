// What the libvirt hook reads from a domain's XML.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <set>
#include <string>
#include <vector>

namespace remora::cli {

// A disk uses volume V if its socket is one of these two files in the directory LINK_DIRECTORY/V.
inline constexpr const char* kNbdLinkName = "nbd";
inline constexpr const char* kVhostUserLinkName = "vhost-user";

struct LibvirtDomain {
  std::string name;
  std::string uuid;  // Safe as a file name.
  std::set<std::string> volumes;
  std::vector<std::filesystem::path> vhost_user_sockets;
};

// Fails if a disk has any other socket inside `link_directory`, or two disks use one volume.
absl::StatusOr<LibvirtDomain> parse_libvirt_domain(const std::string& xml,
                                                   const std::filesystem::path& link_directory);

}  // namespace remora::cli
