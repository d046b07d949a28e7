#include "frontend/exporter/domain_monitor_client.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "frontend/common/domain_files.h"
#include "network/sockets.h"
#include "os/files.h"

namespace remora {

using enum OutgoingPhase;

OutgoingPhase DomainMonitorClient::poll_phase() {
  if (connection_.is_open()) {
    const OutgoingPhase phase = receive_answer();
    if (!answer_) return phase;
  }
  return answer_ && is_status_file_current() ? *answer_ : start_query();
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
  OutgoingPhase phase = kMonitorFailed;
  if (read(connection_.get(), &phase, sizeof phase) < 0 && errno == EAGAIN) return kQueryPending;
  connection_ = {};
  for (const OutgoingPhase valid : {kNeverPaused, kMigrating, kSwitchingOver, kMayHaveResumed}) {
    if (phase == valid) answer_ = phase;
  }
  return answer_.value_or(kMonitorFailed);
}

}  // namespace remora
