#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "os/file_descriptor.h"

namespace remora::cli {

// Runs two fixed virsh commands in a process that keeps root after the hook has dropped it. That
// process exits once every copy of this object is destroyed. Both block while libvirt runs a hook.
class VirshProxy {
 public:
  // The caller must have only one thread.
  static absl::StatusOr<VirshProxy> start();

  // Returns the output of `virsh domstate --reason`.
  absl::StatusOr<std::string> get_domain_state(const std::string& uuid) const;
  // Sets the element of kMetadataNamespace in the live XML.
  absl::Status set_metadata(const std::string& uuid, const std::string& element) const;

 private:
  explicit VirshProxy(FileDescriptor socket) : socket_(std::move(socket)) {}

  absl::StatusOr<std::string> send_request(const std::string& request) const;

  FileDescriptor socket_;
};

}  // namespace remora::cli
