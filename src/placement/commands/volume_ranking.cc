#include "placement/commands/volume_ranking.h"

#include <fmt/core.h>

#include <map>

#include "base/parallel.h"
#include "metadata/labels.h"

namespace remora::placement {
namespace {

using Request = proto::RankVolumesRequest;

constexpr uint32_t kMaxLimit = 1000;
constexpr uint32_t kMinIntervalMs = 100;
constexpr uint32_t kMaxIntervalMs = 60'000;
constexpr Duration kReplyTimeout = 3s;  // After the interval.
// Spreads the hosts' replies, so that a burst of them never delays a migration.
constexpr Duration kCallSpacing = 500us;

// Keeps the first `limit` of the volumes that it is given.
class Ranking {
 public:
  Ranking(const VolumeCatalog& catalog, Request request)
      : catalog_(catalog), request_(std::move(request)) {}

  const Request& get_request() const { return request_; }

  void add_reply(const std::string& host, const absl::StatusOr<proto::VolumeRanking>& reply) {
    if (!reply.ok()) return static_cast<void>(unmeasured_hosts_.insert(host));
    for (const proto::VolumeLoad& volume : reply->volumes()) {
      const VersionedVolume* cached = catalog_.find_volume(volume.name());
      const auto& record =
          cached != nullptr ? cached->record : proto::VolumeRecord::default_instance();
      if (!metadata::matches_selectors(record.labels(), request_.label_selectors())) continue;
      ++volume_count_;
      Rank rank(-get_value(volume), volume.name());
      if (volumes_.size() == request_.limit() && rank > volumes_.rbegin()->first) continue;
      proto::VolumeLoad& entry = volumes_.emplace(std::move(rank), volume).first->second;
      *entry.mutable_labels() = record.labels();
      entry.set_vm_name(record.attachment().vm().name());
      if (volumes_.size() > request_.limit()) volumes_.erase(std::prev(volumes_.end()));
    }
  }

  proto::VolumeRanking make_result() const {
    proto::VolumeRanking result;
    for (const auto& [rank, volume] : volumes_) *result.add_volumes() = volume;
    result.set_volume_count(volume_count_);
    result.mutable_unmeasured_hosts()->Add(unmeasured_hosts_.begin(), unmeasured_hosts_.end());
    return result;
  }

 private:
  using Rank = std::pair<double, std::string>;

  double get_value(const proto::VolumeLoad& volume) const {
    const auto& read = volume.read();
    const auto& write = volume.write();
    switch (request_.key()) {
      case Request::KEY_BYTES:
        return read.bytes_per_second() + write.bytes_per_second();
      case Request::KEY_LATENCY:
        return static_cast<double>(volume.is_stalled()
                                       ? UINT64_MAX
                                       : std::max(read.mean_latency_ns(), write.mean_latency_ns()));
      default:
        return read.requests_per_second() + write.requests_per_second();
    }
  }

  const VolumeCatalog& catalog_;
  const Request request_;
  std::map<Rank, proto::VolumeLoad> volumes_;
  uint32_t volume_count_ = 0;
  std::set<std::string> unmeasured_hosts_;
};

absl::Status validate_request(Context context, const Request& request) {
  if (request.limit() == 0 || request.limit() > kMaxLimit) {
    return absl::InvalidArgumentError(
        fmt::format("limit={} is outside 1 to {}", request.limit(), kMaxLimit));
  }
  if (request.interval_ms() < kMinIntervalMs || request.interval_ms() > kMaxIntervalMs) {
    return absl::InvalidArgumentError(fmt::format("interval_ms={} is outside {} to {}",
                                                  request.interval_ms(), kMinIntervalMs,
                                                  kMaxIntervalMs));
  }
  if (request.host().empty() || context.monitor.is_registered(request.host()))
    return absl::OkStatus();
  return absl::NotFoundError(fmt::format("host '{}' is not registered", request.host()));
}

void measure_host(Context context, const std::string& host, const std::shared_ptr<Ranking>& ranking,
                  Callback<void()> done) {
  auto add_reply = [host, ranking, done = std::move(done)](
                       const absl::StatusOr<proto::VolumeRanking>& reply) mutable {
    ranking->add_reply(host, reply);
    done();
  };
  if (!context.hosts.get_host(host).is_up) return add_reply(absl::UnavailableError("it is down"));
  const Request& request = ranking->get_request();
  context.monitor.call_host(host, rpc::kMeasureVolumes, request,
                            request.interval_ms() * 1ms + kReplyTimeout, std::move(add_reply));
}

}  // namespace

void rank_volumes(Context context, const Lifetime& lifetime, const Request& request,
                  ResultCallback<proto::VolumeRanking> done) {
  if (const absl::Status status = validate_request(context, request); !status.ok())
    return done(status);
  const auto ranking = std::make_shared<Ranking>(context.catalog, request);
  Instant call_time = context.loop.get_time();
  const auto schedule_call = [&](const std::string& host, const auto& finish) {
    context.loop.start_timer(call_time += kCallSpacing,
                             lifetime.guard([=] { measure_host(context, host, ranking, finish); }));
  };
  run_in_parallel(
      request.host().empty() ? context.monitor.list_hosts() : std::vector{request.host()},
      schedule_call, [ranking, done = std::move(done)]() mutable { done(ranking->make_result()); });
}

}  // namespace remora::placement
