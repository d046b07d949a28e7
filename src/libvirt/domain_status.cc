#include "libvirt/domain_status.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <pugixml.hpp>

#include "base/status_macros.h"
#include "libvirt/libvirt_xml.h"
#include "metadata/names.h"
#include "os/files.h"

namespace remora::libvirt {
namespace {

bool has_value(pugi::xml_node node, const char* attribute_name,
               std::initializer_list<std::string_view> values) {
  return std::ranges::count(values, std::string_view(node.attribute(attribute_name).value())) != 0;
}

bool is_paused_for_migration(pugi::xml_node status) {
  return has_value(status, "state", {"paused"}) && has_value(status, "reason", {"migration"});
}

IncomingPhase get_incoming_phase(pugi::xml_node status) {
  using enum IncomingPhase;
  constexpr uint64_t kCopyStorageFlags = 0xc0;  // VIR_MIGRATE_NON_SHARED_DISK and _INC.
  const pugi::xml_node job = status.child("job");
  if (has_value(status, "state", {"shutdown"})) return kFinishing;  // As after SIGTERM.
  if (!is_paused_for_migration(status) || has_value(job, "async", {"migration out"})) return kNone;
  if (!has_value(job, "phase", {"prepare"})) return kFinishing;
  return (job.attribute("flags").as_ullong() & kCopyStorageFlags) != 0 ? kCopyingStorage
                                                                       : kCopyingMemory;
}

// libvirt saves a pause before it lets the destination run, but a resume only after the guest runs.
// It resumes a source only in the cancelled phase, or after the job's end.
OutgoingPhase get_outgoing_phase(pugi::xml_node status) {
  using enum OutgoingPhase;
  const pugi::xml_node job = status.child("job");
  if (has_value(job, "async", {"migration out"}) &&
      !has_value(job, "phase", {"confirm3_cancelled"}))
    return is_paused_for_migration(status) ? kSwitchingOver : kMigrating;
  const bool is_first_run = has_value(status, "state", {"running"}) &&
                            has_value(status, "reason", {"booted", "migrated", "restored"});
  return is_first_run ? kNeverPaused : kMayHaveResumed;
}

DomainJob get_job(pugi::xml_node job) {
  if (has_value(job, "async", {"snapshot"})) return DomainJob::kSnapshot;
  if (has_value(job, "async", {"save"})) return DomainJob::kSave;
  return has_value(job, "async", {"", "none"}) ? DomainJob::kNone : DomainJob::kOther;
}

}  // namespace

std::string get_status_path(const std::string& pid_directory, const std::string& domain_name) {
  return fmt::format("{}/{}.xml", pid_directory, domain_name);
}

absl::StatusOr<DomainStatus> parse_domain_status(const std::string& status_xml) {
  pugi::xml_document document;
  if (!document.load_string(status_xml.c_str()) || document.child("domstatus").empty())
    return absl::InvalidArgumentError("expected XML with the root element <domstatus>");
  const pugi::xml_node status = document.child("domstatus");
  const pugi::xml_node job = status.child("job");
  const std::string id_query = fmt::format(
      "domain/metadata/*[namespace-uri()='{}']/*/@memory_snapshot_id", kMetadataNamespace);
  return DomainStatus{
      .incoming_phase = get_incoming_phase(status),
      .outgoing = {get_outgoing_phase(status), job.attribute("asyncStarted").as_ullong()},
      .job = get_job(job),
      .memory_snapshot_id = status.select_node(id_query.c_str()).attribute().as_ullong()};
}

absl::Status log_kill_reason(const std::string& domain_name, const std::string& volume,
                             KillReason reason) {
  REMORA_RETURN_IF_ERROR(metadata::validate_volume_name(volume));
  const std::string path = fmt::format("/var/log/libvirt/qemu/{}.log", domain_name);
  REMORA_ASSIGN_OR_RETURN(const FileDescriptor file,
                          open_file(path, O_WRONLY | O_APPEND | O_NOFOLLOW));
  return write_content(
      file, path,
      reason == KillReason::kMirrorOntoItself
          ? fmt::format("remora: refused to mirror volume {} onto itself; name only the "
                        "other disks in --migrate-disks\n",
                        volume)
          : fmt::format("remora: stopped this instance, because the migration's source runs and "
                        "has kept volume {}\n",
                        volume));
}

}  // namespace remora::libvirt
