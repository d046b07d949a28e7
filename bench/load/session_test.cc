// Runs guests against nbdkit, an NBD server that shares no code with remora.
#include "bench/load/session.h"

#include <gmock/gmock.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "base/check.h"
#include "bench/load/load_scenario.h"
#include "os/temporary_directory.h"

namespace remora::bench {
namespace {

using ::testing::HasSubstr;

constexpr uint64_t kVolumeBytes = 4 * kMiB;
constexpr Seconds kTimeout{60};
// Many overlapping requests of different sizes.
const WorkloadOptions kContendedWorkload = {.write_rate = 1,
                                            .read_rate = 1,
                                            .depth = 32,
                                            .block_sizes = {kSectorBytes, kBlockBytes, 64 * kKiB},
                                            .range = {0, 256 * kKiB}};

// Serializes requests, because the page cache tears a sector that is read during a write.
class NbdServer {
 public:
  NbdServer(const std::string& image_path, const std::string& socket_path,
            std::vector<std::string> arguments = {})
      : uri_("nbd+unix:///?socket=" + socket_path) {
    std::filesystem::remove(socket_path);
    arguments.insert(arguments.begin(),
                     {"nbdkit", "--exit-with-parent", "--log=null", "--unix", socket_path,
                      "--filter=noparallel", "file", image_path, "serialize=all-requests"});
    std::vector<char*> pointers(arguments.size() + 1);
    std::ranges::transform(arguments, pointers.begin(), [](auto& text) { return text.data(); });
    REMORA_CHECK_EQ(posix_spawnp(&pid_, pointers[0], nullptr, nullptr, pointers.data(), environ),
                    0);
    const Clock::time_point deadline = add_seconds(Clock::now(), kTimeout);
    while (!Connection::connect(uri_, kTimeout).ok()) {
      REMORA_CHECK(Clock::now() < deadline);
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }
  }
  ~NbdServer() {
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }
  NbdServer(const NbdServer&) = delete;
  NbdServer& operator=(const NbdServer&) = delete;

  const std::string& get_uri() const { return uri_; }

 private:
  std::string uri_;
  pid_t pid_ = 0;
};

class SessionTest : public ::testing::Test {
 protected:
  SessionTest() {
    std::ofstream(image_path).close();
    std::filesystem::resize_file(image_path, kVolumeBytes);
    server.emplace(image_path, socket_path);
    target = {.uri = server->get_uri(), .state_path = directory.get_path("state")};
  }

  static Json finish_session(Session& session, absl::Status status) {
    status.Update(session.release_resources());
    return session.make_report("test", status);
  }

  Json load_volume(int connection_count = 1) {
    Session session(options);
    return finish_session(session, run_load(session, {.target = target,
                                                      .workload = kContendedWorkload,
                                                      .connection_count = connection_count,
                                                      .duration = Seconds(0.2),
                                                      .is_prefilled = true}));
  }

  Json verify_volume() {
    Session session(options);
    return finish_session(session, run_verify(session, {.target = target}));
  }

  VirtualMachine& start_machine(Session& session, const WorkloadOptions& workload) {
    VirtualMachine& machine = session.add_machine("database", *session.connect(target.uri), model);
    session.get_monitor().start_measured_phase("load");
    REMORA_CHECK(machine.start_workload(workload).ok());
    REMORA_CHECK(machine.wait_for_first_write(Clock::time_point()).ok());
    return machine;
  }

  std::string read_image(uint64_t offset_bytes, uint64_t length_bytes) const {
    std::string data(length_bytes, '\0');
    std::ifstream(image_path).seekg(offset_bytes).read(data.data(), length_bytes);
    return data;
  }

  void write_image(uint64_t offset_bytes, const std::string& data) const {
    std::fstream(image_path).seekp(offset_bytes) << data;
  }

  void expect_wrong_read(const std::string& message) {
    const Json report = verify_volume();
    EXPECT_EQ(report.at("wrong_read_count"), 1);
    EXPECT_THAT(report.at("error").get<std::string>(), HasSubstr(message));
  }

  const TemporaryDirectory directory;
  const std::string image_path = directory.get_path("image");
  const std::string socket_path = directory.get_path("socket");
  SessionOptions options = {.timeout = kTimeout, .is_polling = false, .is_quiet = true};
  std::optional<NbdServer> server;
  Target target;
  VolumeModel model{make_empty_snapshot(kVolumeBytes)};
};

TEST_F(SessionTest, AcceptsACorrectServerAcrossRuns) {
  for (const bool is_polling : {false, true}) {
    options.is_polling = is_polling;
    EXPECT_EQ(load_volume().at("error"), "");
    const Json report = verify_volume();
    EXPECT_EQ(report.at("error"), "");
    EXPECT_EQ(report.at("read_back_bytes"), kVolumeBytes);
  }
}

TEST_F(SessionTest, AcceptsOverlappingRequestsOnSeveralConnections) {
  EXPECT_EQ(load_volume(3).at("error"), "");
  EXPECT_EQ(verify_volume().at("error"), "");
}

TEST_F(SessionTest, DetectsStaleData) {
  ASSERT_EQ(load_volume().at("error"), "");
  const std::string old_sector = read_image(kBlockBytes, kSectorBytes);
  ASSERT_EQ(load_volume().at("error"), "");
  write_image(kBlockBytes, old_sector);
  expect_wrong_read("offset=4096: stale");
}

TEST_F(SessionTest, DetectsMisplacedData) {
  ASSERT_EQ(load_volume().at("error"), "");
  write_image(kMiB, read_image(0, kSectorBytes));
  expect_wrong_read("offset=1048576: misplaced");
}

TEST_F(SessionTest, DetectsCorruptData) {
  ASSERT_EQ(load_volume().at("error"), "");
  write_image(1000, "overwritten");
  expect_wrong_read("offset=512: corrupt");
}

TEST_F(SessionTest, RejectsAMalformedStateFileBeforeWriting) {
  const std::string prefix = R"({"format_version":1,"volume_tag":1,"last_tick":9,"size_bytes":)";
  for (const std::string& content :
       {std::string("{"), prefix + R"(512,"extents":[]})",
        prefix + R"(4194304,"extents":[[8192,1,1]]})", prefix + R"(4194304,"extents":[[0,1]]})",
        prefix + R"(4194304,"extents":[[0,1,10]]})"}) {
    std::ofstream(target.state_path) << content;
    EXPECT_THAT(load_volume().at("error").get<std::string>(), HasSubstr("state file")) << content;
  }
  EXPECT_EQ(read_image(0, kVolumeBytes), std::string(kVolumeBytes, '\0'));
}

TEST_F(SessionTest, ResendsAfterTheServerRestarts) {
  Session session(options);
  VirtualMachine& machine = start_machine(session, kContendedWorkload);
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    const Clock::time_point kill_time = Clock::now();
    server.emplace(image_path, socket_path);
    ASSERT_TRUE(machine.wait_for_first_write(kill_time).ok());
  }
  ASSERT_TRUE(session.stop_workloads().ok());
  const Json report = finish_session(session, session.read_back(machine, {}));
  EXPECT_EQ(report.at("error"), "");
  EXPECT_EQ(report.at("reconnect_count"), 3);
}

TEST_F(SessionTest, CountsArrivalsDuringAPauseAndContinuesOnAnotherServer) {
  constexpr Seconds kPause{0.3};
  Session session(options);
  VirtualMachine& machine = start_machine(session, {.write_rate = 2000});
  const Clock::time_point stop_time = Clock::now();
  machine.pause();
  server.emplace(image_path, directory.get_path("other_socket"));
  std::this_thread::sleep_for(kPause);
  ASSERT_TRUE(machine.replace_connection(*session.connect(server->get_uri())).ok());
  machine.resume();
  EXPECT_GE(machine.wait_for_first_write(stop_time).value(), kPause);
  ASSERT_TRUE(session.sleep_for(Seconds(0.1)).ok());
  ASSERT_TRUE(session.stop_workloads().ok());
  const Json report = finish_session(session, session.read_back(machine, {}));
  EXPECT_EQ(report.at("error"), "");
  EXPECT_EQ(report.at("reconnect_count"), 0);
  EXPECT_GT(report.at("/phases/load/guests/database/write/p99_us"_json_pointer),
            to_microseconds(kPause * 0.9));
}

TEST_F(SessionTest, FailsAfterTheTimeoutAndStillDescribesTheContent) {
  options.timeout = Seconds(1);
  Session session(options);
  start_machine(session, kContendedWorkload);
  server.reset();
  EXPECT_TRUE(absl::IsDeadlineExceeded(session.sleep_for(kTimeout)));
  const VolumeSnapshot snapshot = model.take_snapshot();
  EXPECT_EQ(finish_session(session, absl::OkStatus()).at("io_error_count"), 1);

  server.emplace(image_path, socket_path);
  VirtualMachine& verifier =
      session.add_machine("verifier", *session.connect(target.uri), session.add_model(snapshot));
  EXPECT_EQ(session.read_back(verifier, {}), absl::OkStatus());
}

TEST_F(SessionTest, FailsOnAnErrorReply) {
  server.emplace(image_path, socket_path,
                 std::vector<std::string>{"--filter=error", "error-pwrite-rate=100%"});
  const Json report = load_volume();
  EXPECT_GE(report.at("io_error_count"), 1);
  EXPECT_THAT(report.at("error").get<std::string>(), HasSubstr("Input/output error"));
}

TEST_F(SessionTest, FailsOnAReadOnlyExport) {
  server.emplace(image_path, socket_path, std::vector<std::string>{"--readonly"});
  EXPECT_THAT(load_volume().at("error").get<std::string>(), HasSubstr("does not support write"));
}

TEST_F(SessionTest, ProbeReportsWhetherTheServerExecutesRequests) {
  Connection connection = *Connection::connect(target.uri, kTimeout);
  EXPECT_TRUE(connection.probe(Operation::kRead, kTimeout).value());
  EXPECT_TRUE(connection.probe(Operation::kWrite, kTimeout).value());
  server.reset();
  EXPECT_FALSE(connection.probe(Operation::kRead, kTimeout).value());
  EXPECT_FALSE(connection.probe(Operation::kWrite, kTimeout).value());
}

}  // namespace
}  // namespace remora::bench
