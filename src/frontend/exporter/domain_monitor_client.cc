#include "frontend/exporter/domain_monitor_client.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "base/types.h"
#include "frontend/common/domain_files.h"
#include "network/sockets.h"
#include "os/files.h"

namespace remora {
namespace {

// A file system without a limit reports a total of zero.
bool is_file_replaceable(const FileDescriptor& file) {
  constexpr uint64_t kMinFreeBytes = kMiB;  // A status file has some tens of KiB.
  struct statvfs usage{};
  return fstatvfs(file.get(), &usage) == 0 && (usage.f_flag & ST_RDONLY) == 0 &&
         (usage.f_blocks == 0 || usage.f_bfree * usage.f_frsize >= kMinFreeBytes) &&
         (usage.f_files == 0 || usage.f_ffree > 0);
}

}  // namespace

using enum OutgoingPhase;

OutgoingPhase DomainMonitorClient::poll_phase() {
  if (connection_.is_open()) {
    const OutgoingPhase phase = receive_answer();
    if (!answer_) return phase;
  }
  if (!answer_ || !is_status_file_current()) return start_query();
  if (!is_file_replaceable(status_file_)) answer_ = kUnsaved;  // Until the file is replaced.
  return *answer_;
}

bool DomainMonitorClient::is_status_file_current() const {
  struct stat attributes{};
  return fstat(status_file_.get(), &attributes) == 0 && attributes.st_nlink > 0;
}

OutgoingPhase DomainMonitorClient::start_query() {
  answer_.reset();
  const std::filesystem::path link_path = get_status_link_path(export_socket_);
  struct stat attributes{};
  is_monitored_ |= lstat(link_path.c_str(), &attributes) == 0 || errno != ENOENT;
  if (!is_monitored_) return kUnmonitored;
  auto status_file = open_file(link_path, O_PATH);
  if (!status_file.ok()) return kMonitorFailed;
  auto connection = open_unix_connection(get_monitor_socket_path(export_socket_));
  if (!connection.ok()) return kMonitorFailed;
  status_file_ = *std::move(status_file);
  connection_ = *std::move(connection);
  return kQueryPending;
}

OutgoingPhase DomainMonitorClient::receive_answer() {
  OutgoingStatus status{.phase = kMonitorFailed, .job_id = 0};
  if (read(connection_.get(), &status, sizeof status) < 0 && errno == EAGAIN) return kQueryPending;
  connection_ = {};
  for (const OutgoingPhase valid : {kNeverPaused, kMigrating, kSwitchingOver, kMayHaveResumed}) {
    if (status.phase == valid) answer_ = valid;
  }
  job_id_ = status.job_id;
  return answer_.value_or(kMonitorFailed);
}

}  // namespace remora
