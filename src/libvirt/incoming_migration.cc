#include "libvirt/incoming_migration.h"

#include <fmt/core.h>

#include <atomic>

#include "libvirt/domain_metadata.h"
#include "libvirt/guest_exit.h"
#include "libvirt/parallel_volumes.h"

namespace remora::libvirt {
namespace {

namespace fs = std::filesystem;

using enum LibvirtLinks::IncomingMark;

constexpr const char* kDefinitionDirectory = "/etc/libvirt/qemu";
// libvirt runs `prepare` right after `migrate`, but other hooks may run in between.
constexpr Duration kIncomingMarkLifetime = 10s;

}  // namespace

absl::StatusOr<LibvirtLinks::IncomingMark> classify_incoming_domain(
    const fs::path& cluster_directory, const std::string& host, const LibvirtDomain& domain,
    const LibvirtLinks& links, bool is_migration_expected, std::atomic<uint64_t>& source_job_id) {
  if (!links.get_incoming_mark_time()) return kAbsent;
  std::atomic<bool> has_source = false;
  std::atomic<bool> has_used_volume = false;
  const auto check_source = [&](PlacementClient& client,
                                const std::string& volume) -> absl::Status {
    REMORA_ASSIGN_OR_RETURN(const auto attachments, list_attachments(client, volume));
    // Until an internal attachment's takeover ends, the record does not show that a volume is new.
    if (!attachments.has_owner() && attachments.has_running_takeover())
      return absl::UnavailableError(fmt::format("volume {} has an unfinished takeover", volume));
    if (!attachments.is_never_attached() || domain.attachment_ids.contains(volume))
      has_used_volume = true;
    // `started` may still refuse a domain whose mark has expired. Its release would then detach
    // the client whose attachment it has adopted.
    if (attachments.owner().host() == host &&
        (is_migration_expected || attachments.owner().connection_count() != 0)) {
      return absl::FailedPreconditionError(
          fmt::format("volume {} is attached to the migration's destination {}: if domain {} uses "
                      "it on the source, that instance was fenced",
                      volume, host, domain.name));
    }
    if (attachments.owner().host() == host && !attachments.owner().has_connection_count()) {
      return absl::FailedPreconditionError(
          fmt::format("volume {} is attached to {}, whose daemon did not report its connection "
                      "count, and domain {} may be an incoming migration",
                      volume, host, domain.name));
    }
    if (!is_migration_expected || !attachments.has_owner()) return absl::OkStatus();
    has_source = true;
    if (attachments.owner().domain().has_failed_monitor()) {
      return absl::FailedPreconditionError(fmt::format(
          "the monitor of domain {} on host {} does not answer; run remora-activate there, and "
          "migrate again",
          domain.name, attachments.owner().host()));
    }
    if (attachments.owner().domain().is_status_unsaved()) {
      return absl::FailedPreconditionError(fmt::format(
          "libvirt on host {} cannot save the status file of domain {}; make /run/libvirt/qemu "
          "writable there, with at least 1 MiB free, and migrate again",
          attachments.owner().host(), domain.name));
    }
    const uint64_t job_id = attachments.owner().domain().job_id();
    if (job_id == 0 && attachments.owner().domain().is_migrating_out() &&
        !domain.nbd_sockets.empty()) {
      return absl::FailedPreconditionError(fmt::format(
          "domain {} has an NBD disk, whose migration needs libvirt 8.5 or later on host {}: its "
          "status file has no asyncStarted, so two instances could write",
          domain.name, attachments.owner().host()));
    }
    if (job_id != 0) source_job_id = job_id;
    REMORA_RETURN_IF_ERROR(check_sender_is_owner(domain, volume, attachments));
    return links.set_source_attachment_id(volume, attachments.owner().attachment_id());
  };
  REMORA_RETURN_IF_ERROR(run_for_each_volume(cluster_directory, domain.volumes, check_source));
  if (has_source) return kWithSource;
  return has_used_volume ? kWithoutSource : kAbsent;
}

bool has_current_incoming_mark(const LibvirtDomain& domain, const LibvirtLinks& links) {
  // An offline migration writes the domain's definition after its `migrate`.
  std::error_code ignored;  // The time is then the minimum.
  const fs::file_time_type definition_time =
      fs::last_write_time(fs::path(kDefinitionDirectory) / (domain.name + ".xml"), ignored);
  const auto mark_time = links.get_incoming_mark_time();
  if (!mark_time || *mark_time < definition_time) return false;
  return (!domain.migration_id.empty() && domain.migration_id == links.get_migration_id()) ||
         fs::file_time_type::clock::now() - *mark_time < kIncomingMarkLifetime;
}

}  // namespace remora::libvirt
