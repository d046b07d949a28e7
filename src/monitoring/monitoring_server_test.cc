#include "monitoring/monitoring_server.h"

#include <gmock/gmock.h>
#include <httplib.h>
#include <sys/resource.h>

#include <future>
#include <thread>

namespace remora::monitoring {
namespace {

using ::testing::HasSubstr;

// Counts the scrapes in a variable that only the reactor's thread uses.
class CountingContent final : public Content {
 public:
  absl::Status collect_metrics(ReactorBridge& bridge, MetricSet& metrics) override {
    const auto count = bridge.call<int>([this](auto done) { done(++scrape_count_); });
    if (!count.ok()) return count.status();
    metrics.add_counter("scrapes_total", "Scrapes.", *count, {{"name", "a\"b\nc"}});
    proto::LatencyHistogram histogram;
    histogram.add_upper_bounds_ns(500'000'000);
    histogram.add_counts(2);
    histogram.add_counts(1);
    metrics.add_histogram("latency_seconds", "Latency.", histogram, {});
    return absl::OkStatus();
  }

  absl::StatusOr<http::Response> serve_page(ReactorBridge& /*bridge*/,
                                            const http::Request& /*request*/) override {
    return http::Response{.content_type = "text/plain", .body = "page"};
  }

 private:
  int scrape_count_ = 0;
};

class MonitoringServerTest : public ::testing::Test {
 protected:
  absl::StatusOr<std::unique_ptr<MonitoringServer>> start_server(int requested_port = 0) {
    return MonitoringServer::start(*reactor, {.ip = "127.0.0.1", .port = requested_port},
                                   std::make_unique<CountingContent>());
  }

  httplib::Result send_request(const std::string& path, const httplib::Headers& headers = {}) {
    return httplib::Client("127.0.0.1", port).Get(path, headers);
  }

  // Runs the reactor until `function`, which gets a thread of its own, has returned.
  void run_client(const std::function<void()>& function) {
    const std::jthread client([&] {
      function();
      reactor->stop();
    });
    reactor->run();
  }

  std::unique_ptr<Reactor> reactor = Reactor::create().value();
  std::unique_ptr<MonitoringServer> server = start_server().value();
  const int port = server->get_port();
};

TEST_F(MonitoringServerTest, ConcurrentScrapesReadTheStateOnTheReactor) {
  run_client([&] {
    std::vector<std::jthread> clients(4);
    for (std::jthread& client : clients) {
      client = std::jthread([&] {
        for (int index = 0; index < 10; ++index) EXPECT_EQ(send_request("/metrics")->status, 200);
      });
    }
    clients.clear();
    const std::string text = send_request("/metrics")->body;
    EXPECT_THAT(text, HasSubstr("remora_scrapes_total{name=\"a\\\"b\\nc\"} 41\n"));
    EXPECT_THAT(text, HasSubstr("remora_latency_seconds_bucket{le=\"0.5\"} 2\n"));
    EXPECT_THAT(text, HasSubstr("remora_latency_seconds_bucket{le=\"+Inf\"} 3\n"));
  });
}

TEST_F(MonitoringServerTest, RefusesHostHeadersThatDnsCanRebind) {
  for (const char* host : {"127.0.0.1:9", "10.1.2.3", "localhost:8080", "[::1]:9399"}) {
    EXPECT_EQ(send_request("/", {{"Host", host}})->status, 200) << host;
  }
  for (const char* host :
       {"example.test", "localhost.example.test", "127.0.0.1.example.test:9", "[example.test]"}) {
    EXPECT_EQ(send_request("/", {{"Host", host}})->status, 403) << host;
    EXPECT_EQ(send_request("/metrics", {{"Host", host}})->status, 403) << host;
  }
}

TEST_F(MonitoringServerTest, RefusesMethodsThatModify) {
  EXPECT_EQ(httplib::Client("127.0.0.1", port).Post("/")->status, 405);
}

TEST_F(MonitoringServerTest, RefusesAnOversizedHeader) {
  httplib::Headers headers;
  for (int index = 0; index < 100; ++index) headers.emplace("Name", std::string(1000, 'x'));
  const httplib::Result result = send_request("/", headers);
  EXPECT_TRUE(!result || result->status == 400);  // The reset may overtake the reply.
  EXPECT_EQ(send_request("/")->body, "page");
}

TEST_F(MonitoringServerTest, RangeBeyondTheBodyReturnsNothingElse) {
  for (const char* range : {"bytes=2-100000", "bytes=100000-", "bytes=-100000", "bytes=0-1,9-99"}) {
    const httplib::Result result = send_request("/", {{"Range", range}});
    if (result) EXPECT_THAT("page", HasSubstr(result->body)) << range;
  }
  EXPECT_EQ(send_request("/")->body, "page");
}

// A browser opens six connections at once, and does not repeat the request for a script.
TEST_F(MonitoringServerTest, ServesRequestsThatStartLongAfterTheirConnections) {
  const sockaddr_in address{.sin_family = AF_INET,
                            .sin_port = htons(port),
                            .sin_addr = {.s_addr = htonl(INADDR_LOOPBACK)}};
  std::vector<FileDescriptor> clients;
  while (clients.size() < 6) {
    const int client = clients.emplace_back(socket(AF_INET, SOCK_STREAM, 0)).get();
    ASSERT_EQ(connect(client, reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
  }
  std::this_thread::sleep_for(2s);  // Exceeds BoundedServer::kRequestTimeout.
  for (const FileDescriptor& client : clients) {
    const std::string_view request = "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n";
    ASSERT_GT(send(client.get(), request.data(), request.size(), MSG_NOSIGNAL), 0);
    std::string response(1024, '\0');
    EXPECT_GT(recv(client.get(), response.data(), response.size(), MSG_WAITALL), 0);
    EXPECT_THAT(response, HasSubstr("200 OK"));
  }
}

// cpp-httplib uses select(), and a large cluster's leader has more descriptors than that supports.
TEST_F(MonitoringServerTest, ServesDescriptorsAboveTheLimitOfSelect) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  server.reset();
  // The server starts after the client has got a low descriptor, and before it connects.
  httplib::Client client("127.0.0.1", port);
  std::vector<FileDescriptor> descriptors;
  client.set_socket_options([&](int /*socket*/) {
    while (descriptors.size() < FD_SETSIZE) descriptors.emplace_back(dup(STDERR_FILENO));
    server = start_server(port).value();
  });
  EXPECT_EQ(client.Get("/")->body, "page");
}

TEST_F(MonitoringServerTest, PortInUseIsAnError) {
  EXPECT_THAT(std::string(start_server(port).status().message()), HasSubstr("in use"));
}

TEST(ReactorBridgeTest, CloseEndsACallThatTheReactorNeverAnswers) {
  const auto reactor = Reactor::create().value();
  ReactorBridge bridge(*reactor);
  ResultCallback<int> unanswered;
  auto result = std::async([&] {
    return bridge.call<int>([&](ResultCallback<int> done) {
      unanswered = std::move(done);
      reactor->stop();
    });
  });
  reactor->run();
  bridge.close();
  EXPECT_TRUE(absl::IsUnavailable(result.get().status()));
  unanswered(1);  // A late answer is ignored.
}

}  // namespace
}  // namespace remora::monitoring
