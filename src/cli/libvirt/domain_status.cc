#include "cli/libvirt/domain_status.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <pugixml.hpp>

#include "base/status_macros.h"
#include "metadata/names.h"
#include "os/files.h"

namespace remora::cli {

absl::StatusOr<IncomingPhase> parse_incoming_phase(const std::string& status_xml) {
  using enum IncomingPhase;
  constexpr uint64_t kCopyStorageFlags = 0xc0;  // VIR_MIGRATE_NON_SHARED_DISK and _INC.
  pugi::xml_document document;
  if (!document.load_string(status_xml.c_str()) || document.child("domstatus").empty())
    return absl::InvalidArgumentError("expected XML with the root element <domstatus>");
  const pugi::xml_node status = document.child("domstatus");
  const pugi::xml_node job = status.child("job");
  const auto has_value = [](pugi::xml_node node, const char* name, std::string_view value) {
    return node.attribute(name).value() == value;
  };
  if (has_value(status, "state", "shutdown")) return kFinishing;  // As after SIGTERM.
  if (!has_value(status, "state", "paused") || !has_value(status, "reason", "migration") ||
      has_value(job, "async", "migration out")) {
    return kNone;
  }
  if (!has_value(job, "phase", "prepare")) return kFinishing;
  return (job.attribute("flags").as_ullong() & kCopyStorageFlags) != 0 ? kCopyingStorage
                                                                       : kCopyingMemory;
}

absl::Status log_refused_mirror(const std::string& domain_name, const std::string& volume) {
  REMORA_RETURN_IF_ERROR(metadata::validate_volume_name(volume));
  const std::string path = fmt::format("/var/log/libvirt/qemu/{}.log", domain_name);
  REMORA_ASSIGN_OR_RETURN(const FileDescriptor file,
                          open_file(path, O_WRONLY | O_APPEND | O_NOFOLLOW));
  return write_content(file, path,
                       fmt::format("remora: refused to mirror volume {} onto itself; name only the "
                                   "other disks in --migrate-disks\n",
                                   volume));
}

}  // namespace remora::cli
