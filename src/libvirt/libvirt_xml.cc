#include "libvirt/libvirt_xml.h"

#include <fmt/core.h>

#include <functional>
#include <pugixml.hpp>
#include <sstream>

#include "base/status_macros.h"
#include "metadata/names.h"

namespace remora::libvirt {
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

std::string make_metadata_query(std::string_view suffix) {
  return fmt::format("/domain/metadata/*[namespace-uri()='{}']{}", kMetadataNamespace, suffix);
}

std::string edit_nodes(const std::string& xml, const std::string& query,
                       const std::function<void(const pugi::xpath_node&)>& edit_node) {
  pugi::xml_document document;
  if (!document.load_string(xml.c_str(), pugi::parse_full | pugi::parse_ws_pcdata)) return "";
  const pugi::xpath_node_set matches = document.select_nodes(query.c_str());
  if (matches.empty()) return "";
  for (const pugi::xpath_node& match : matches) edit_node(match);
  std::ostringstream output;
  document.save(output, "", pugi::format_raw | pugi::format_no_declaration);
  return output.str() + "\n";
}

std::string remove_nodes(const std::string& xml, const std::string& query) {
  return edit_nodes(xml, query, [](const pugi::xpath_node& match) {
    match.node().empty() ? match.parent().remove_attribute(match.attribute())
                         : match.parent().remove_child(match.node());
  });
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
  std::map<std::string, pugi::xml_node> disks;  // By volume name.
  for (const pugi::xpath_node& socket : document.select_nodes(kDiskSocketsQuery)) {
    const fs::path relative_path =
        fs::path(socket.attribute().value()).lexically_normal().lexically_relative(link_directory);
    if (relative_path.empty() || *relative_path.begin() == "..") continue;
    REMORA_ASSIGN_OR_RETURN(const auto volume, parse_link_path(relative_path, link_directory));
    // A block job repeats a disk's source in <mirror>.
    const pugi::xml_node disk = socket.parent().select_node("ancestor::disk").node();
    if (disks.try_emplace(volume, disk).first->second != disk) domain.shared_volume = volume;
    if (!domain.volumes.insert(volume).second) continue;
    if (relative_path.filename() == kVhostUserLinkName) {
      domain.vhost_user_sockets.push_back(link_directory / relative_path);
    } else {
      domain.nbd_sockets[volume] = link_directory / relative_path;
    }
  }
  for (const pugi::xpath_node& entry : document.select_nodes(make_metadata_query("/*").c_str())) {
    const std::string volume = entry.node().attribute("volume").value();
    domain.attachment_ids[volume] = entry.node().attribute("id").as_ullong();
    domain.migration_id = entry.node().attribute("migration_id").value();
    if (const pugi::xml_attribute writer_id = entry.node().attribute("previous_writer_id"))
      domain.previous_writer_ids[volume] = writer_id.as_ullong();
    domain.memory_snapshot_id = entry.node().attribute("memory_snapshot_id").as_ullong();
  }
  domain.skips_restore_check =
      !document.select_nodes(make_metadata_query("[@skip_restore_check='yes']").c_str()).empty();
  return domain;
}

std::string format_metadata(const AttachmentIds& attachment_ids,
                            const AttachmentIds& previous_writer_ids, uint64_t memory_snapshot_id) {
  std::string elements;
  for (const auto& [volume, id] : attachment_ids) {
    elements += fmt::format("<attachment volume='{}' id='{:#x}'", volume, id);
    if (previous_writer_ids.contains(volume))
      elements += fmt::format(" previous_writer_id='{:#x}'", previous_writer_ids.at(volume));
    if (memory_snapshot_id != 0)
      elements += fmt::format(" memory_snapshot_id='{:#x}'", memory_snapshot_id);
    elements += "/>";
  }
  return "<attachments>" + elements + "</attachments>";
}

std::string remove_metadata(const std::string& xml) {
  return remove_nodes(xml, make_metadata_query(""));
}

std::string remove_previous_writer_ids(const std::string& xml) {
  return remove_nodes(xml, make_metadata_query("/*/@previous_writer_id"));
}

std::string replace_attachment_ids(const std::string& xml, const AttachmentIds& ids,
                                   const std::string& migration_id) {
  const std::string filtered_xml = remove_previous_writer_ids(xml);
  const auto replace_id = [&](const pugi::xpath_node& entry) {
    entry.node().remove_attribute("migration_id");
    entry.node().append_attribute("migration_id").set_value(migration_id.c_str());
    if (const auto id = ids.find(entry.node().attribute("volume").value()); id != ids.end())
      entry.node().attribute("id").set_value(fmt::format("{:#x}", id->second).c_str());
  };
  return edit_nodes(filtered_xml.empty() ? xml : filtered_xml, make_metadata_query("/*"),
                    replace_id);
}

}  // namespace remora::libvirt
