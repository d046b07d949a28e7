#include "monitoring/host_content.h"

#include "base/status_macros.h"
#include "monitoring/host_metrics.h"

namespace remora::monitoring {
namespace {

using StatisticsSource = Callback<void(ResultCallback<proto::HostStatistics>)>;

class HostContent final : public Content {
 public:
  explicit HostContent(StatisticsSource get_statistics)
      : get_statistics_(std::move(get_statistics)) {}

  absl::Status collect_metrics(ReactorBridge& bridge, MetricSet& metrics) override {
    REMORA_ASSIGN_OR_RETURN(const auto statistics,
                            bridge.call<proto::HostStatistics>(
                                [this](auto done) { get_statistics_(std::move(done)); }));
    add_host_metrics(metrics, statistics);
    return absl::OkStatus();
  }

  absl::StatusOr<http::Response> serve_page(ReactorBridge& /*bridge*/,
                                            const http::Request& /*request*/) override {
    return absl::NotFoundError(
        "a host serves only /metrics; the placement service serves the status page");
  }

 private:
  StatisticsSource get_statistics_;
};

}  // namespace

std::unique_ptr<Content> create_host_content(StatisticsSource get_statistics) {
  return std::make_unique<HostContent>(std::move(get_statistics));
}

}  // namespace remora::monitoring
