// libvirt's own files of a running domain, which only root can open.
#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "io/switchover_listener.h"

namespace remora::libvirt {

// Of an incoming migration. libvirt saves the end of the first two phases before it starts the
// CPUs.
enum class IncomingPhase : char {
  kCopyingMemory = 'm',
  kCopyingStorage = 's',  // And memory: the migration has one of the `--copy-storage` options.
  kFinishing = 'f',       // libvirt is about to start the CPUs, or to stop the domain.
  kNone = 'n',            // The domain has arrived, or did not migrate here.
};

enum class DomainJob : char { kNone, kSnapshot, kSave, kOther };  // libvirt's asynchronous job.

struct DomainStatus {
  IncomingPhase incoming_phase;
  OutgoingStatus outgoing;
  DomainJob job = DomainJob::kNone;
  uint64_t memory_snapshot_id = 0;  // In the live XML's metadata.
};

std::string get_status_path(const std::string& pid_directory, const std::string& domain_name);
// `status_xml` is the content of that file.
absl::StatusOr<DomainStatus> parse_domain_status(const std::string& status_xml);

// Why the hook kills the QEMU of a migration's destination.
enum class KillReason : char { kMirrorOntoItself = 'm', kSourceKeptVolume = 's' };

// Appends the reason to the log of the domain's QEMU. `virsh migrate` prints the end of that log if
// QEMU exits.
absl::Status log_kill_reason(const std::string& domain_name, const std::string& volume,
                             KillReason reason);

}  // namespace remora::libvirt
