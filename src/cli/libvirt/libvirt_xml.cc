#include "cli/libvirt/libvirt_xml.h"

#include <fmt/core.h>

#include <pugixml.hpp>

#include "base/status_macros.h"
#include "metadata/names.h"

namespace remora::cli {
namespace {

namespace fs = std::filesystem;

// Includes the sources in <backingStore> and <mirror>.
constexpr const char* kDiskSocketsQuery =
    "/domain/devices/disk//source/@path | /domain/devices/disk//source/host/@socket";

// `relative_path` starts at `link_directory`.
absl::StatusOr<std::string> parse_link_path(const fs::path& relative_path,
                                            const fs::path& link_directory) {
  if (relative_path.filename() != kNbdLinkName && relative_path.filename() != kVhostUserLinkName) {
    return absl::InvalidArgumentError(fmt::format(
        "a disk has the socket {}; expected {} or {}", (link_directory / relative_path).string(),
        (link_directory / "VOLUME" / kNbdLinkName).string(),
        (link_directory / "VOLUME" / kVhostUserLinkName).string()));
  }
  std::string volume = relative_path.parent_path();
  REMORA_RETURN_IF_ERROR(metadata::validate_volume_name(volume));
  return volume;
}

}  // namespace

bool is_uuid(const std::string& text) {
  constexpr size_t kUuidLength = 36;
  return text.size() == kUuidLength && text.find_first_not_of("0123456789abcdef-") == text.npos;
}

absl::StatusOr<LibvirtDomain> parse_libvirt_domain(const std::string& xml,
                                                   const fs::path& link_directory) {
  pugi::xml_document document;
  if (const auto result = document.load_string(xml.c_str()); !result) {
    return absl::InvalidArgumentError(fmt::format("the domain's XML is invalid at byte {}: {}",
                                                  result.offset, result.description()));
  }
  LibvirtDomain domain{.name = document.child("domain").child_value("name"),
                       .uuid = document.child("domain").child_value("uuid")};
  if (!is_uuid(domain.uuid)) {
    return absl::InvalidArgumentError(
        fmt::format("expected a UUID in /domain/uuid, found '{}'", domain.uuid));
  }
  for (const pugi::xpath_node& socket : document.select_nodes(kDiskSocketsQuery)) {
    const fs::path relative_path =
        fs::path(socket.attribute().value()).lexically_normal().lexically_relative(link_directory);
    if (relative_path.empty() || *relative_path.begin() == "..") continue;
    REMORA_ASSIGN_OR_RETURN(const auto volume, parse_link_path(relative_path, link_directory));
    if (!domain.volumes.insert(volume).second) {
      return absl::InvalidArgumentError(fmt::format("two disks use volume {}", volume));
    }
    if (relative_path.filename() == kVhostUserLinkName) {
      domain.vhost_user_sockets.push_back(link_directory / relative_path);
    }
  }
  const std::string metadata_query =
      fmt::format("/domain/metadata/*[namespace-uri()='{}']/*", kMetadataNamespace);
  for (const pugi::xpath_node& entry : document.select_nodes(metadata_query.c_str())) {
    domain.attachment_ids[entry.node().attribute("volume").value()] =
        entry.node().attribute("id").as_ullong();
  }
  return domain;
}

std::string format_metadata(const AttachmentIds& attachment_ids) {
  std::string elements;
  for (const auto& [volume, id] : attachment_ids) {
    elements += fmt::format("<attachment volume='{}' id='{:#x}'/>", volume, id);
  }
  return "<attachments>" + elements + "</attachments>";
}

}  // namespace remora::cli
