#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "libvirt/domain_status.h"
#include "libvirt/qemu_command_line.h"
#include "libvirt/status_history.h"
#include "os/file_descriptor.h"

namespace remora::libvirt {

// Runs two fixed virsh commands, and the functions of domain_status.h, status_history.h and
// qemu_command_line.h, in a process that keeps root after the hook has dropped it. That process
// exits once every copy of this object is destroyed.
//
// The commands block while libvirt runs a hook. Only one process at a time may send requests.
class VirshProxy {
 public:
  // The caller must have only one thread.
  static absl::StatusOr<VirshProxy> start(const std::string& pid_directory);

  // Returns the output of `virsh domstate --reason`.
  absl::StatusOr<std::string> get_domain_state(const std::string& uuid) const;
  // Sets the element of kMetadataNamespace in the live XML.
  absl::Status set_metadata(const std::string& uuid, const std::string& element) const;
  absl::StatusOr<DomainStatus> get_domain_status(const std::string& domain_name) const;
  // The proxy has one StatusHistory.
  absl::Status open_status_history(const std::string& domain_name, pid_t qemu_pid) const;
  absl::StatusOr<std::optional<StatusVersion>> read_status_version() const;
  absl::Status log_kill_reason(const std::string& domain_name, const std::string& volume,
                               KillReason reason) const;
  absl::StatusOr<QemuCommandLine> read_qemu_command_line(const std::string& uuid,
                                                         pid_t expected_pid) const;

 private:
  explicit VirshProxy(FileDescriptor socket) : socket_(std::move(socket)) {}

  absl::StatusOr<std::string> send_request(const std::string& request) const;

  FileDescriptor socket_;
};

}  // namespace remora::libvirt
