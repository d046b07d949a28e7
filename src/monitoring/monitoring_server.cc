#include "monitoring/monitoring_server.h"

#include <absl/strings/match.h>
#include <arpa/inet.h>
#include <fmt/core.h>
#include <prometheus/text_serializer.h>

#include "base/status_macros.h"
#include "config/addresses.h"
#include "os/background_log.h"
#include "reactor/loop_threads.h"
#include "reactor/stall_detector.h"
#include "tls/certificates.h"

namespace remora::monitoring {
namespace {

// A browser opens up to six connections.
constexpr int kThreadCount = 8;
constexpr const char* kMetricsPath = "/metrics";

// The port is not compared, because an SSH tunnel changes it.
bool is_ip_or_localhost(const std::string& host_header) {
  in6_addr address{};
  if (host_header.starts_with('[')) {
    const std::string ip = host_header.substr(1, host_header.find(']') - 1);
    return inet_pton(AF_INET6, ip.c_str(), &address) == 1;
  }
  const std::string name = host_header.substr(0, host_header.find(':'));
  return absl::EqualsIgnoreCase(name, "localhost") ||
         inet_pton(AF_INET, name.c_str(), &address) == 1;
}

int get_http_status_code(const absl::Status& status) {
  if (absl::IsInvalidArgument(status)) return 400;
  if (absl::IsPermissionDenied(status)) return 403;
  return absl::IsNotFound(status) ? 404 : 503;
}

void add_process_metrics(MetricSet& metrics, const std::set<std::string>& certificate_paths) {
  metrics.add_gauge("build_info", "Always 1.", 1, {{"version", REMORA_VERSION}});
  metrics.add_counter("log_dropped_lines_total", "Log lines that stderr did not accept.",
                      get_dropped_log_line_count());
  for (const StallTotals& totals : list_stall_totals()) {
    const MetricSet::Labels labels{{"thread", totals.thread_name}, {"cause", totals.cause}};
    metrics.add_counter("event_loop_stalls_total", "Event loop iterations that took over 2 ms.",
                        totals.stall_count, labels);
    metrics.add_counter("event_loop_stall_seconds_total", "The duration of those iterations.",
                        remora::convert_to_seconds(totals.duration), labels);
  }
  for (const auto& [name, usage] : read_loop_thread_usages()) {
    metrics.add_counter("event_loop_cpu_seconds_total", "The CPU time of the loop's thread.",
                        remora::convert_to_seconds(usage.running_time), {{"thread", name}});
    metrics.add_counter("event_loop_core_wait_seconds_total", "Its time on a run queue.",
                        remora::convert_to_seconds(usage.waiting_time), {{"thread", name}});
  }
  for (const std::string& path : certificate_paths) {
    const auto expiry = read_certificate_expiry(path).value_or(std::chrono::sys_seconds());
    metrics.add_gauge("certificate_expiry_timestamp_seconds",
                      "When the certificate expires, or 0 if its file is unreadable.",
                      expiry.time_since_epoch().count(), {{"path", path}});
  }
}

}  // namespace

absl::StatusOr<std::unique_ptr<MonitoringServer>> MonitoringServer::start(
    Reactor& reactor, ServerOptions options, std::unique_ptr<Content> content) {
  std::unique_ptr<MonitoringServer> self(
      new MonitoringServer(reactor, std::move(options), std::move(content)));
  const auto handle_request = [&server = *self](const http::Request& request) {
    absl::StatusOr<http::Response> response = server.serve_request(request);
    if (response.ok()) return *std::move(response);
    return http::Response{get_http_status_code(response.status()), "text/plain; charset=utf-8",
                          std::string(response.status().message()) + "\n"};
  };
  REMORA_ASSIGN_OR_RETURN(self->server_, http::start_server(self->options_.ip, self->options_.port,
                                                            kThreadCount, handle_request));
  return self;
}

MonitoringServer::MonitoringServer(Reactor& reactor, ServerOptions options,
                                   std::unique_ptr<Content> content)
    : options_(std::move(options)), content_(std::move(content)), bridge_(reactor) {}

absl::StatusOr<http::Response> MonitoringServer::serve_request(const http::Request& request) {
  const bool is_scrape = request.path == kMetricsPath;
  if (!is_ip_or_localhost(request.host) && (!is_scrape || is_loopback_ip(options_.ip))) {
    return absl::PermissionDeniedError("the Host header must be an IP address or localhost");
  }
  return is_scrape ? serve_metrics() : content_->serve_page(bridge_, request);
}

absl::StatusOr<http::Response> MonitoringServer::serve_metrics() {
  MetricSet metrics;
  REMORA_RETURN_IF_ERROR(content_->collect_metrics(bridge_, metrics));
  add_process_metrics(metrics, options_.certificate_paths);
  return http::Response{.content_type = "text/plain; version=0.0.4; charset=utf-8",
                        .body = prometheus::TextSerializer().Serialize(metrics.get_families())};
}

}  // namespace remora::monitoring
