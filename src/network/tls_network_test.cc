#include "network/tls_network.h"

#include <gmock/gmock.h>
#include <openssl/conf.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <fstream>
#include <future>
#include <random>
#include <thread>

#include "io/connection_errors.h"
#include "network/socket_stream.h"
#include "network/sockets.h"
#include "os/temporary_directory.h"
#include "reactor/test_support.h"
#include "tls/test_authority.h"
#include "tls/tls_context.h"

namespace remora {
namespace {

using testing::FieldsAre;
using testing::HasSubstr;

// One end of a stream. Records its input in multiples of message_bytes.
struct Endpoint : StreamHandler {
  void attach_stream(std::unique_ptr<Stream> new_stream) {
    stream = std::move(new_stream);
    stream->start(*this);
  }
  void write_text(std::string_view text) const { stream->write(std::as_bytes(std::span(text))); }

  size_t handle_input(Bytes bytes) override {
    if (on_input) on_input();
    const size_t size_bytes = bytes.size() - (bytes.size() % message_bytes);
    input.append(reinterpret_cast<const char*>(bytes.data()), size_bytes);
    return size_bytes;
  }
  void handle_output_drained() override { ++drain_count; }
  void handle_close(absl::Status reason) override {
    EXPECT_TRUE(close_reason.empty());
    close_reason = reason.ToString();
    close_status = std::move(reason);
  }

  size_t message_bytes = 1;
  std::function<void()> on_input;
  std::string input;
  int drain_count = 0;
  std::string close_reason;
  absl::Status close_status;
  std::unique_ptr<Stream> stream;
};

std::string make_random_text(size_t size_bytes) {
  std::string text(size_bytes, '\0');
  std::ranges::generate(text, std::mt19937(size_bytes));
  return text;
}

FileDescriptor connect_unix_socket(const std::string& path) {
  FileDescriptor client(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, path.size());
  EXPECT_EQ(connect(client.get(), reinterpret_cast<sockaddr*>(&address), sizeof address), 0);
  return client;
}

class NetworkTest : public testing::Test {
 protected:
  explicit NetworkTest(const ReactorOptions& options = {}) : reactor(*Reactor::create(options)) {}

  Network::AcceptCallback make_acceptor() {
    return [this](std::unique_ptr<Stream> stream) { server.attach_stream(std::move(stream)); };
  }
  std::string wait_for_close(const Endpoint& endpoint) {
    EXPECT_TRUE(run_until(*reactor, [&] { return !endpoint.close_reason.empty(); }));
    return endpoint.close_reason;
  }
  bool wait_for_input(const Endpoint& endpoint, const std::string& expected) {
    return run_until(*reactor, [&] { return endpoint.input.size() >= expected.size(); }) &&
           endpoint.input == expected;
  }

  TemporaryDirectory directory;
  std::string socket_path = directory.get_path("sockets/socket");
  TestAuthority authority;
  TlsFiles client_files = authority.issue({.name = "client", .role = PeerRole::kHypervisor});
  std::unique_ptr<Reactor> reactor;
  std::unique_ptr<Network> network =
      create_network(*reactor, authority.issue({.name = "server", .role = PeerRole::kHost}))
          .value();
  std::unique_ptr<Network> client_network = create_network(*reactor, client_files).value();
  std::unique_ptr<Listener> listener = network->listen("127.0.0.1:0", make_acceptor()).value();
  Endpoint client;
  Endpoint server;
};

TEST_F(NetworkTest, IdentifiesBothPeersAndSendsEarlyOutput) {
  client.attach_stream(client_network->connect(listener->get_address(), "server"));
  client.write_text("request");
  ASSERT_TRUE(wait_for_input(server, "request"));
  server.write_text("response");
  ASSERT_TRUE(wait_for_input(client, "response"));
  EXPECT_THAT(server.stream->get_peer(), FieldsAre("client", PeerRole::kHypervisor, false));
  EXPECT_THAT(client.stream->get_peer(), FieldsAre("server", PeerRole::kHost, false));
}

TEST_F(NetworkTest, AcceptsPeerOnlyAfterRevocationsAreLoadedAndUntilItsKeyIsRevoked) {
  const auto revocations = std::make_shared<RevocationList>();
  network = create_network(*reactor, authority.issue({.name = "daemon"}), revocations).value();
  listener = network->listen("127.0.0.1:0", make_acceptor()).value();
  Endpoint early_client;
  early_client.attach_stream(client_network->connect(listener->get_address(), "daemon"));
  wait_for_close(early_client);
  EXPECT_EQ(server.stream, nullptr);

  revocations->mark_loaded();
  client.attach_stream(client_network->connect(listener->get_address(), "daemon"));
  client.write_text("request");
  ASSERT_TRUE(wait_for_input(server, "request"));

  revocations->revoke_key(read_certificate(client_files.certificate_path)->key_id);
  wait_for_close(server);
  wait_for_close(client);
  Endpoint late_client;
  late_client.attach_stream(client_network->connect(listener->get_address(), "daemon"));
  EXPECT_THAT(wait_for_close(late_client), HasSubstr("certificate revoked"));
}

TEST_F(NetworkTest, KeepsWorkingAcrossKeyUpdates) {
  const std::string text = make_random_text(RecordEncrypter::kRecordsPerKey + 10);
  client.attach_stream(client_network->connect(listener->get_address(), "server"));
  ASSERT_TRUE(run_until(*reactor, [&] { return client.stream->get_peer().name == "server"; }));
  for (const char character : text) {
    client.write_text({&character, 1});
    run_for(*reactor, 0s);  // Each flush sends one record.
  }
  EXPECT_TRUE(wait_for_input(server, text));
}

TEST_F(NetworkTest, IgnoresKernelTlsInSystemConfiguration) {
  const std::string path = directory.get_path("openssl.cnf");
  std::ofstream(path) << "openssl_conf = init\n[init]\nssl_conf = ssl\n[ssl]\n"
                         "system_default = defaults\n[defaults]\nOptions = KTLS\n";
  ASSERT_EQ(CONF_modules_load_file(path.c_str(), /*appname=*/nullptr, /*flags=*/0), 1);
  const OpenSslPointer<SSL_CTX> default_context(SSL_CTX_new(TLS_method()));
  const OpenSslPointer<SSL> connection = TlsContext::load(client_files)->create_connection();
  CONF_modules_finish();
  EXPECT_NE(SSL_CTX_get_options(default_context.get()) & SSL_OP_ENABLE_KTLS, 0);
  EXPECT_EQ(SSL_get_options(connection.get()) & SSL_OP_ENABLE_KTLS, 0);
}

TEST_F(NetworkTest, SendsNothingToPeerWithWrongName) {
  client.attach_stream(client_network->connect(listener->get_address(), "other"));
  client.write_text("request");
  EXPECT_THAT(wait_for_close(client), HasSubstr(R"(names "server", but "other" was expected)"));
  EXPECT_TRUE(has_reason(client.close_status, kUnexpectedPeer));
  wait_for_close(server);
  EXPECT_EQ(server.input, "");
}

TEST_F(NetworkTest, RejectsServerOfAnotherCluster) {
  client_network = create_network(*reactor, TestAuthority().issue({.name = "client"})).value();
  client.attach_stream(client_network->connect(listener->get_address(), "server"));
  EXPECT_THAT(wait_for_close(client), HasSubstr("from another cluster"));
  EXPECT_TRUE(has_reason(client.close_status, kCertificateRejected));
  EXPECT_EQ(server.stream, nullptr);
}

TEST_F(NetworkTest, RejectsClientOfAnotherCluster) {
  const TestAuthority other_authority;
  TlsFiles files = other_authority.issue({.name = "client", .role = PeerRole::kAdministrator});
  files.ca_path = client_files.ca_path;
  client_network = create_network(*reactor, files).value();
  client.attach_stream(client_network->connect(listener->get_address(), "server"));
  client.write_text("request");
  EXPECT_THAT(wait_for_close(client), HasSubstr("unknown ca"));
  EXPECT_TRUE(has_reason(client.close_status, kCertificateRejected));
  EXPECT_EQ(server.stream, nullptr);
}

TEST_F(NetworkTest, ReportsRefusedConnectionAndInvalidAddresses) {
  const std::string closed_address = std::exchange(listener, nullptr)->get_address();
  client.attach_stream(client_network->connect(closed_address, "server"));
  EXPECT_THAT(wait_for_close(client), HasSubstr(closed_address + ": Connection refused"));
  EXPECT_TRUE(has_reason(client.close_status, kConnectionRefused));
  for (const char* address : {"", "127.0.0.1", "127.0.0.1:65536", "localhost:0", "[:0"}) {
    Endpoint endpoint;
    endpoint.attach_stream(client_network->connect(address, "server"));
    EXPECT_THAT(wait_for_close(endpoint), HasSubstr("is not IP:PORT"));
    EXPECT_TRUE(absl::IsInvalidArgument(network->listen(address, make_acceptor()).status()));
  }
}

TEST_F(NetworkTest, TimesOutIfPeerDoesNotAnswerHandshake) {
  const FileDescriptor silent_listener = *open_tcp_listener("127.0.0.1:0");
  client.attach_stream(client_network->connect(get_local_address(silent_listener.get()), "server"));
  EXPECT_THAT(wait_for_close(client), HasSubstr("timed out"));
}

TEST_F(NetworkTest, NamesUnusableTlsFile) {
  for (const auto member : {&TlsFiles::ca_path, &TlsFiles::certificate_path, &TlsFiles::key_path}) {
    TlsFiles files = client_files;
    files.*member = directory.get_path("missing");
    EXPECT_THAT(create_network(*reactor, files).status().message(), HasSubstr(files.*member));
  }
  client_files.key_path = authority.issue({.name = "other"}).key_path;
  EXPECT_THAT(create_network(*reactor, client_files).status().message(), HasSubstr("mismatch"));
}

TEST_F(NetworkTest, DestructionDuringHandshakeIsSafe) {
  for (Duration delay = 0us; delay < 4ms; delay += 200us) {
    auto other_network = create_network(*reactor, client_files).value();
    auto other_listener = other_network->listen("127.0.0.1:0", [](auto) {}).value();
    Endpoint endpoint;
    endpoint.attach_stream(other_network->connect(other_listener->get_address(), "client"));
    run_for(*reactor, delay);
    other_network.reset();
  }
  client.attach_stream(client_network->connect(listener->get_address(), "server"));
  client.write_text("request");
  EXPECT_TRUE(wait_for_input(server, "request"));
}

TEST_F(NetworkTest, UnixListenerReplacesOnlyStaleSocket) {
  ASSERT_TRUE(open_unix_listener(socket_path).ok());  // Closed at once, which leaves the file.
  listener = network->listen_unix(socket_path, make_acceptor()).value();
  EXPECT_EQ(std::filesystem::status(socket_path).permissions(), std::filesystem::perms(0600));
  EXPECT_THAT(network->listen_unix(socket_path, make_acceptor()).status().message(),
              HasSubstr("already in use"));
  listener.reset();
  EXPECT_FALSE(std::filesystem::exists(socket_path));

  std::ofstream(socket_path) << "data";
  EXPECT_FALSE(network->listen_unix(socket_path, make_acceptor()).ok());
  EXPECT_TRUE(std::filesystem::is_regular_file(socket_path));
}

TEST_F(NetworkTest, PausedUnixStreamStillSendsToHalfClosedPeer) {
  listener = network->listen_unix(socket_path, make_acceptor()).value();
  const FileDescriptor socket = connect_unix_socket(socket_path);
  ASSERT_TRUE(run_until(*reactor, [&] { return server.stream != nullptr; }));
  server.stream->pause_input();
  ASSERT_EQ(shutdown(socket.get(), SHUT_WR), 0);
  run_for(*reactor, 10ms);

  server.write_text("r");
  char reply = 0;
  ASSERT_TRUE(run_until(*reactor, [&] { return recv(socket.get(), &reply, 1, 0) >= 0; }));
  EXPECT_EQ(reply, 'r');
  EXPECT_EQ(server.close_reason, "");
  server.stream->resume_input();
  EXPECT_THAT(wait_for_close(server), HasSubstr("closed by the peer"));
}

TEST_F(NetworkTest, RejectsOverlongUnixPath) {
  EXPECT_THAT(
      network->listen_unix(socket_path + std::string(108, 'a'), make_acceptor()).status().message(),
      HasSubstr("must have 1 to 107"));
}

TEST_F(NetworkTest, ListenerSurvivesDescriptorExhaustion) {
  if (__has_feature(undefined_behavior_sanitizer)) {
    GTEST_SKIP() << "the vptr check opens a pipe, and reports an error if it cannot";
  }
  listener = network->listen_unix(socket_path, make_acceptor()).value();
  const FileDescriptor socket = connect_unix_socket(socket_path);
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit exhausted{.rlim_cur = 0, .rlim_max = limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted), 0);
  run_for(*reactor, 20ms);
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_EQ(server.stream, nullptr);
  EXPECT_TRUE(run_until(*reactor, [&] { return server.stream != nullptr; }));
}

enum class Transport : uint8_t { kTls, kUnix };

class StreamTest : public NetworkTest, public testing::WithParamInterface<Transport> {
 protected:
  void SetUp() override {
    if (GetParam() != Transport::kUnix) {
      client.attach_stream(client_network->connect(listener->get_address(), "server"));
      ASSERT_TRUE(run_until(*reactor, [&] { return client.stream->get_peer().name == "server"; }));
    } else {
      listener = network->listen_unix(socket_path, make_acceptor()).value();
      client.attach_stream(std::make_unique<SocketStream>(
          *reactor, Connection{.socket = connect_unix_socket(socket_path)}));
    }
    ASSERT_TRUE(run_until(*reactor, [&] { return server.stream != nullptr; }));
  }
};

TEST_P(StreamTest, PresentsPartialMessagesAgainInBothDirections) {
  client.message_bytes = 4099;
  server.message_bytes = 3 * kMiB + 1;
  const std::string request = make_random_text(3 * server.message_bytes);
  const std::string response = make_random_text(2000 * client.message_bytes);
  client.write_text(request);
  std::mt19937 random(1);
  for (std::string_view rest = response; !rest.empty();) {
    const std::string_view part = rest.substr(0, random() % (1 << (random() % 20)));
    server.write_text(part);
    rest.remove_prefix(part.size());
    if (random() % 4 == 0) run_for(*reactor, 0s);
  }
  EXPECT_TRUE(wait_for_input(server, request));
  EXPECT_TRUE(wait_for_input(client, response));
}

TEST_P(StreamTest, PausedInputBlocksSenderUntilResumed) {
  server.stream->pause_input();
  const std::string text = make_random_text(24 * kMiB);
  client.write_text(text);
  run_for(*reactor, 100ms);
  EXPECT_EQ(server.input.size(), 0);
  EXPECT_GT(client.stream->get_queued_bytes(), 0);
  EXPECT_EQ(client.drain_count, 0);

  server.stream->resume_input();
  EXPECT_TRUE(wait_for_input(server, text));
  // The input can arrive before the worker that sent it has finished.
  EXPECT_TRUE(run_until(*reactor, [&] { return client.drain_count > 0; }));
  EXPECT_EQ(client.stream->get_queued_bytes(), 0);
  EXPECT_EQ(client.drain_count, 1);
}

TEST_P(StreamTest, ResumingPresentsUnconsumedInputBeforeClose) {
  server.message_bytes = 4;
  client.write_text("123456");
  ASSERT_TRUE(wait_for_input(server, "1234"));
  server.stream->pause_input();
  server.message_bytes = 1;
  server.stream->resume_input();
  EXPECT_EQ(server.input, "1234");
  client.stream.reset();
  wait_for_close(server);
  EXPECT_EQ(server.input, "123456");
}

TEST_P(StreamTest, HeldOutputIsSentOnRelease) {
  client.write_text("first");
  ASSERT_TRUE(wait_for_input(server, "first"));
  client.stream->hold_output(true);
  client.write_text("second");
  run_for(*reactor, 5ms);
  EXPECT_EQ(server.input, "first");
  client.stream->hold_output(false);
  EXPECT_TRUE(wait_for_input(server, "firstsecond"));
}

TEST_P(StreamTest, DestructionSendsQueuedOutput) {
  client.write_text("last");
  client.stream.reset();
  EXPECT_THAT(wait_for_close(server), HasSubstr("closed by the peer"));
  EXPECT_EQ(server.input, "last");
}

TEST_P(StreamTest, DestructionAfterFlushOfBulkOutputKeepsItsOrder) {
  const std::string text = make_random_text(100 * kKiB);
  client.write_text(text);
  run_for(*reactor, 0s);
  client.write_text("last");
  client.stream.reset();
  wait_for_close(server);
  EXPECT_TRUE(server.input == text + "last");
}

TEST_P(StreamTest, KeepsOrderWhileSenderAndHoldingChange) {
  std::mt19937 random(1);
  std::string expected_input;
  for (int index = 0; index < 1000; ++index) {
    const size_t max_bytes = random() % 4 == 0 ? 192 * kKiB : 12 * kKiB;
    const std::string text = make_random_text(1 + (random() % max_bytes));
    expected_input += text;
    client.stream->hold_output(random() % 4 == 0);
    client.write_text(text);
    run_for(*reactor, 0s);
  }
  client.stream->hold_output(false);
  EXPECT_TRUE(wait_for_input(server, expected_input));
}

TEST_P(StreamTest, SleepsWhileAWorkerHasTheOutputOfAWritableSocket) {
  server.stream->pause_input();
  const std::string text = make_random_text(24 * kMiB);
  client.write_text(text);
  run_for(*reactor, 100ms);
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future();
  for (int index = 0; index < 3; ++index)
    reactor->run_on_worker([released] { released.wait(); }, [] {});
  server.stream->resume_input();
  // A transfer of `text` in parts of one block would need this many.
  const uint64_t max_iteration_count = reactor->get_iteration_count() + (text.size() / kBlockBytes);
  run_for(*reactor, 300ms);
  EXPECT_LT(reactor->get_iteration_count(), max_iteration_count);
  release.set_value();
  EXPECT_TRUE(wait_for_input(server, text));
}

TEST_P(StreamTest, ReceivesWhileOutputNeverDrains) {
  const std::string text = make_random_text(128 * kKiB);
  // Each iteration queues bulk output before its flush.
  const auto run_iteration = [&] {
    if (client.stream->get_queued_bytes() < kMiB) client.write_text(text);
    run_for(*reactor, 0s);
    server.input.clear();
  };
  run_iteration();
  server.write_text("reply");
  const Instant deadline = reactor->get_time() + 60s;
  while (client.input.empty() && reactor->get_time() < deadline) run_iteration();
  EXPECT_EQ(client.input, "reply");
}

TEST_P(StreamTest, DeliversBacklogAndCloseInOneIteration) {
  server.stream->pause_input();
  const std::string text = make_random_text(32 * kKiB);
  client.write_text(text);
  client.stream.reset();
  std::this_thread::sleep_for(100ms);
  server.stream->resume_input();
  run_for(*reactor, 0s);
  EXPECT_EQ(server.input, text);
  EXPECT_THAT(server.close_reason, HasSubstr("closed by the peer"));
}

TEST_P(StreamTest, ReportsCloseWhileInputIsPaused) {
  server.stream->pause_input();
  client.write_text("dropped");
  run_for(*reactor, 10ms);
  client.stream.reset();
  wait_for_close(server);
  server.stream->resume_input();
  server.write_text("ignored");
  run_for(*reactor, 1ms);
  EXPECT_EQ(server.input, "");
  EXPECT_EQ(server.stream->get_queued_bytes(), 0);
}

TEST_P(StreamTest, WritingToClosedPeerClosesStreamWithoutSignal) {
  client.write_text(make_random_text(4 * kMiB));
  reactor->defer([&] { server.stream.reset(); });  // After the events, and before the flush.
  EXPECT_THAT(wait_for_close(client), HasSubstr("UNAVAILABLE"));
  EXPECT_EQ(client.stream->get_queued_bytes(), 0);
}

TEST_P(StreamTest, HandlerMayDestroyStreamsThatHavePendingEvents) {
  client.on_input = server.on_input = [&] {
    client.stream.reset();
    server.stream.reset();
  };
  client.write_text("a");
  server.write_text("b");
  ASSERT_TRUE(run_until(*reactor, [&] { return client.stream == nullptr; }));
  EXPECT_THAT(client.input + server.input, testing::AnyOf("a", "b"));
}

INSTANTIATE_TEST_SUITE_P(TlsAndUnix, StreamTest,
                         testing::Values(Transport::kTls, Transport::kUnix));

}  // namespace
}  // namespace remora
