// libvirt runs the same `prepare` for a start and for an incoming migration. The `migrate` before
// the latter leaves a mark, but so does an offline migration, and one that fails before `prepare`.
#pragma once

#include <atomic>

#include "libvirt/libvirt_links.h"
#include "libvirt/libvirt_xml.h"

namespace remora::libvirt {

// Returns the mark for `started`, and stores the source's attachment ids in the domain's claims:
//
//   kWithSource     a migration from the volumes' owner
//   kWithoutSource  a start, or the migration of a fenced instance, which `started` must refuse
//   kAbsent         a start, or a storage migration onto new volumes
//
// With a source, it sets `source_job_id` to DomainReport.job_id.
// Fails if the attachments already show that the migration's sender was fenced.
absl::StatusOr<LibvirtLinks::IncomingMark> classify_incoming_domain(
    const std::filesystem::path& cluster_directory, const std::string& host,
    const LibvirtDomain& domain, const LibvirtLinks& links, bool is_migration_expected,
    std::atomic<uint64_t>& source_job_id);

// False if the domain has no mark, or one that appears to be from an earlier libvirt call.
bool has_current_incoming_mark(const LibvirtDomain& domain, const LibvirtLinks& links);

}  // namespace remora::libvirt
