#include "frontend/vhost_user_blk/connection_record.h"

#include <gmock/gmock.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <climits>
#include <random>

#include "frontend/vhost_user_blk/testing/test_client.h"
#include "frontend/vhost_user_blk/testing/test_server.h"

namespace remora::vhost {
namespace {

constexpr uint64_t kMemoryBytes = 3 * GuestRing::kSizeBytes;
constexpr uint32_t kDeviceBytes = 2 * kLogPageBytes;

std::unique_ptr<TestServer> start_server(const SharedDescriptor& handle, bool executes_requests) {
  auto server = std::make_unique<TestServer>(kDeviceBytes);
  std::ranges::fill(server->device.contents, 'd');
  server->context.executes_requests = executes_requests;
  server->server->resume_session(ConnectionRecord::open(handle).value());
  return server;
}

// A server in a child process, which runs only inside these methods. Destruction kills it.
class TracedServer {
 public:
  explicit TracedServer(const SharedDescriptor& handle) : pid_(fork()) {
    if (pid_ == 0) {
      REMORA_CHECK(ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) == 0 && raise(SIGSTOP) == 0);
      start_server(handle, /*executes_requests=*/true)->run_iterations(SIZE_MAX);
    }
    wait_for_stop();
    ptrace(PTRACE_SETOPTIONS, pid_, nullptr, PTRACE_O_EXITKILL);
  }
  ~TracedServer() {
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

  void run_system_call() const { run_steps(PTRACE_SYSCALL, 2); }
  void run_instructions(size_t count) const { run_steps(PTRACE_SINGLESTEP, count); }

 private:
  void run_steps(__ptrace_request request, size_t count) const {
    for (; count > 0; --count) {
      REMORA_CHECK(ptrace(request, pid_, nullptr, nullptr) == 0);
      wait_for_stop();
    }
  }
  void wait_for_stop() const {
    int status = 0;
    REMORA_CHECK(waitpid(pid_, &status, 0) == pid_ && WIFSTOPPED(status));
  }

  const pid_t pid_;
};

struct CrashPoint {
  size_t system_call_count = 0;
  size_t instruction_count = 0;  // After the last system call.
  bool is_successor_a_daemon = false;
};

// A guest boots and migrates. Its server is killed at `crash`, and another continues.
class CrashScenario {
 public:
  explicit CrashScenario(CrashPoint crash) : crash_(crash) {}

  void run_migration() {
    connect_client();
    client_.read_config();
    client_.start_rings();
    client_.start_logging(log_);
    // From here on the guest changes no page, so the log must have each that differs.
    submit_reads();
    std::ranges::fill(log_.bytes, std::byte{0});
    std::vector<std::byte> migrated_memory(memory_.begin(), memory_.end());
    client_.synchronize();
    client_.stop_rings();
    copy_logged_pages(migrated_memory);
    ASSERT_TRUE(std::ranges::equal(migrated_memory, memory_));

    // A reset follows the stop, and nothing may write to the freed rings.
    std::ranges::fill(memory_, std::byte{1});
    expect_no_unrequested_reply();
    ASSERT_EQ(std::ranges::count(memory_, std::byte{1}), kMemoryBytes);
    std::ranges::copy(migrated_memory, memory_.begin());
    expect_reads_to_complete_on_destination();
  }
  bool has_crashed() const { return has_crashed_; }

 private:
  void connect_client() {
    auto [client_socket, server_socket] = open_socket_pair().value();
    handle_ =
        ConnectionRecord::create(share_descriptor(std::move(server_socket))).value()->get_handle();
    traced_server_.emplace(handle_);
    client_.connect(std::move(client_socket));
  }

  void run_server() {
    if (successor_) return successor_->run_iterations(1);
    if (crash_.system_call_count-- > 0) return traced_server_->run_system_call();
    traced_server_->run_instructions(crash_.instruction_count);
    traced_server_.reset();
    has_crashed_ = true;
    successor_ = start_server(handle_, crash_.is_successor_a_daemon);
  }

  void submit_reads() {
    for (uint64_t address = client_.get_data_address(); GuestRing & ring : client_.rings) {
      const GuestRing::Segment segment{std::exchange(address, address + kDeviceBytes),
                                       kDeviceBytes};
      ring.add_request(0, {Command::kRead}, {&segment, 1});
      ring.notify_device();
    }
  }

  void copy_logged_pages(MutableBytes destination) const {
    for (size_t page = 0; page < kMemoryBytes / kLogPageBytes; ++page) {
      if (!is_page_logged(log_, page)) continue;
      copy_bytes(memory_.subspan(page * kLogPageBytes, kLogPageBytes),
                 &destination[page * kLogPageBytes]);
    }
  }

  void expect_no_unrequested_reply() {
    client_.send(TestClient::make_message(RequestType::kGetQueueCount));
    EXPECT_EQ(client_.receive().value().header.type, RequestType::kGetQueueCount);
  }

  void expect_reads_to_complete_on_destination() {
    traced_server_.reset();
    successor_ = std::make_unique<TestServer>(kDeviceBytes);
    std::ranges::fill(successor_->device.contents, 'd');
    client_.discard_inflight_region();
    client_.connect(successor_->connect());
    client_.request_start();
    successor_->run_iterations(10);
    for (GuestRing& ring : client_.rings) {
      EXPECT_EQ(ring.take_completion(),
                GuestRing::Completion(0, RequestStatus::kOk, kDeviceBytes + 1));
      EXPECT_FALSE(ring.has_completion());
    }
    EXPECT_EQ(std::ranges::count(memory_.subspan(client_.get_data_address()), std::byte{'d'}),
              client_.rings.size() * kDeviceBytes);
  }

  static constexpr size_t kMaxWaitCount = 100'000;  // Exceeded only if a reply is lost.

  CrashPoint crash_;
  bool has_crashed_ = false;
  size_t wait_count_ = 0;
  SharedDescriptor handle_;
  std::optional<TracedServer> traced_server_;
  std::unique_ptr<TestServer> successor_;
  const MemoryFile log_{kMemoryBytes / kLogPageBytes / CHAR_BIT};
  TestClient client_{{.queue_count = 2, .memory_bytes = kMemoryBytes}, [this] {
                       REMORA_CHECK(++wait_count_ < kMaxWaitCount);
                       run_server();
                     }};
  const MutableBytes memory_ = client_.memory.bytes;
};

// The parameter says whether a daemon or the keeper continues.
class ConnectionCrashTest : public testing::TestWithParam<bool> {};

TEST_P(ConnectionCrashTest, MigrationIsIntactAfterAKillAtEverySystemCall) {
  constexpr size_t kMaxInstructionCount = 400;
  std::minstd_rand random(1);
  for (size_t count = 0; !HasFailure(); ++count) {
    for (const size_t instruction_count : {size_t{0}, random() % kMaxInstructionCount}) {
      SCOPED_TRACE(
          fmt::format("system_call_count={} instruction_count={}", count, instruction_count));
      CrashScenario scenario({count, instruction_count, GetParam()});
      scenario.run_migration();
      if (!scenario.has_crashed()) return RecordProperty("system_call_count", count);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Successors, ConnectionCrashTest, testing::Bool());

TEST(ConnectionRecordTest, ConnectionThatEitherSideHasClosedDoesNotOpen) {
  for (const bool is_closed_by_client : {false, true}) {
    auto [client_socket, server_socket] = open_socket_pair().value();
    const auto record =
        ConnectionRecord::create(share_descriptor(std::move(server_socket))).value();
    if (is_closed_by_client) {
      client_socket = {};
    } else {
      record->close_connection();
      EXPECT_TRUE(absl::IsUnavailable(MessageReader().read_message(client_socket.get()).status()));
    }
    EXPECT_TRUE(absl::IsNotFound(ConnectionRecord::open(record->get_handle()).status()));
  }
}

}  // namespace
}  // namespace remora::vhost
