// libvirt's own files of a running domain, which only root can open.
#pragma once

#include <absl/status/statusor.h>

#include <string>

namespace remora::cli {

// Of an incoming migration. libvirt saves the end of the first two phases before it starts the
// CPUs.
enum class IncomingPhase : char {
  kCopyingMemory = 'm',
  kCopyingStorage = 's',  // And memory: the migration has one of the `--copy-storage` options.
  kFinishing = 'f',       // libvirt is about to start the CPUs, or to stop the domain.
  kNone = 'n',            // The domain has arrived, or did not migrate here.
};

// `status_xml` is the content of NAME.xml in the directory of the domain's pid file.
absl::StatusOr<IncomingPhase> parse_incoming_phase(const std::string& status_xml);

// Appends the error to the log of the domain's QEMU. `virsh migrate` prints the end of that log if
// QEMU exits.
absl::Status log_refused_mirror(const std::string& domain_name, const std::string& volume);

}  // namespace remora::cli
