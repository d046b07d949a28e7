#pragma once

#include <filesystem>
#include <optional>

#include "io/switchover_listener.h"
#include "os/file_descriptor.h"

namespace remora {

// Learns the content of libvirt's status file, which only root can read, from the domain's monitor.
// libvirt replaces that file by a rename. So an answer is current for as long as the file that was
// opened before the query still has a link, and its file system permits a replacement.
class DomainMonitorClient {
 public:
  explicit DomainMonitorClient(std::filesystem::path export_socket)
      : export_socket_(std::move(export_socket)) {}

  // See SwitchoverListener. Costs two system calls while the status file is unchanged.
  OutgoingPhase poll_phase();
  uint64_t get_job_id() const { return job_id_; }

 private:
  bool is_status_file_current() const;
  OutgoingPhase start_query();
  OutgoingPhase receive_answer();

  const std::filesystem::path export_socket_;
  FileDescriptor status_file_;           // Opened with O_PATH.
  FileDescriptor connection_;            // Open while a query is pending.
  std::optional<OutgoingPhase> answer_;  // For `status_file_`.
  uint64_t job_id_ = 0;
  bool is_monitored_ = false;  // Stays true after the hook has removed the link.
};

}  // namespace remora
