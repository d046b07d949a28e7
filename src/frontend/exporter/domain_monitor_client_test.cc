#include "frontend/exporter/domain_monitor_client.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include "frontend/common/domain_files.h"
#include "network/sockets.h"
#include "os/files.h"
#include "os/temporary_directory.h"

namespace remora {
namespace {

using enum OutgoingPhase;

class DomainMonitorClientTest : public testing::Test {
 protected:
  void start_monitor() {
    save_status();
    listener = open_unix_listener(get_monitor_socket_path(export_socket)).value();
    std::filesystem::create_symlink(status_path, get_status_link_path(export_socket));
  }
  void save_status() const { ASSERT_EQ(replace_file(status_path, "", 0600), absl::OkStatus()); }
  void answer_query(OutgoingPhase phase) const {
    const FileDescriptor connection(accept(listener.get(), nullptr, nullptr));
    const OutgoingStatus status{phase, 0};
    ASSERT_EQ(write(connection.get(), &status, sizeof status), ssize_t{sizeof status});
  }

  TemporaryDirectory directory;
  const std::string export_socket = directory.get_path("1.sock");
  const std::string status_path = directory.get_path("vm.xml");
  FileDescriptor listener;
  DomainMonitorClient client{export_socket};
};

TEST_F(DomainMonitorClientTest, AnswerExpiresWhenTheStatusFileIsReplaced) {
  start_monitor();
  EXPECT_EQ(client.poll_phase(), kQueryPending);
  EXPECT_EQ(client.poll_phase(), kQueryPending);
  answer_query(kMigrating);
  EXPECT_EQ(client.poll_phase(), kMigrating);
  EXPECT_EQ(client.poll_phase(), kMigrating);
  save_status();
  EXPECT_EQ(client.poll_phase(), kQueryPending);
  answer_query(kSwitchingOver);
  save_status();
  EXPECT_EQ(client.poll_phase(), kQueryPending);
  answer_query(kMayHaveResumed);
  EXPECT_EQ(client.poll_phase(), kMayHaveResumed);
}

TEST_F(DomainMonitorClientTest, DomainNeverBecomesUnmonitoredAgain) {
  EXPECT_EQ(client.poll_phase(), kUnmonitored);
  start_monitor();
  EXPECT_EQ(client.poll_phase(), kQueryPending);
  answer_query(kUnmonitored);
  EXPECT_EQ(client.poll_phase(), kMonitorFailed);
  EXPECT_EQ(client.poll_phase(), kQueryPending);
  listener = {};
  EXPECT_EQ(client.poll_phase(), kMonitorFailed);
  std::filesystem::remove(get_status_link_path(export_socket));
  EXPECT_EQ(client.poll_phase(), kMonitorFailed);
}

}  // namespace
}  // namespace remora
