#include "placement/commands/copy_limiter.h"

#include "metadata/keys.h"
#include "placement/planning/copy_budget.h"
#include "placement/state/continuation.h"

namespace remora::placement {
namespace {

constexpr Duration kRoundInterval = 1s;
// Rounds continue without limits, for a host that missed their end or received a delayed request.
constexpr Duration kUnlimitedRoundInterval = 10s;
constexpr Duration kCallTimeout = 2s;
constexpr size_t kHostsPerSlice = 16;

}  // namespace

CopyLimiter::CopyLimiter(Context context, Reconciler& reconciler)
    : context_(context),
      reconciler_(reconciler),
      round_timer_(context.loop),
      cache_(
          context.store, metadata::kCopyLimitsKey,
          [this](const std::string& /*key*/, const auto* /*previous*/, const auto* current) {
            apply_limits(current != nullptr ? current->record : proto::CopyLimits());
          },
          [this] { schedule_round(0s); }) {
  reconciler.call_when_planned([this] {
    is_leading_ = true;
    schedule_round(0s);
  });
}

void CopyLimiter::limit_copies(const proto::CopyLimits& request, const CommandLimits& limits,
                               ResultCallback<proto::CopyLimits> done) {
  for (const uint64_t rate : {request.host_bytes_per_second(), request.domain_bytes_per_second()}) {
    if (rate == 0 || rate >= kMinBytesPerSecond) continue;
    return done(absl::InvalidArgumentError(
        fmt::format("a rate of {} B/s is below the minimum of 1 MiB/s, and would stop repairs; "
                    "`remora copies pause` stops all other copies",
                    rate)));
  }
  cache_.read(metadata::kCopyLimitsKey, [this, request, limits,
                                         done = std::move(done)](const auto& current) mutable {
    if (!current.ok() && !absl::IsNotFound(current.status())) return done(current.status());
    auto next = current.value_or(metadata::Versioned<proto::CopyLimits>());
    next.record.MergeFrom(request);
    auto finish_swap = [this, request, limits, next](const TransactionResult& result,
                                                     ResultCallback<proto::CopyLimits> done) {
      if (!result.is_applied) return limit_copies(request, limits, std::move(done));
      cache_.merge(metadata::kCopyLimitsKey, {next.record, result.revision});
      done(next.record);
    };
    context_.tokens.execute_transaction(
        limits.deadline,
        {.conditions = {{metadata::kCopyLimitsKey, next.revision}},
         .puts = {{metadata::kCopyLimitsKey, metadata::encode_value(next.record)}}},
        report_unknown_outcome(on_success(std::move(done), finish_swap)));
  });
}

void CopyLimiter::apply_limits(const proto::CopyLimits& limits) {
  const bool was_paused = context_.hosts.get_copy_limits().is_paused();
  context_.hosts.set_copy_limits(limits);
  schedule_round(0s);
  if (!is_leading_ || was_paused == limits.is_paused()) return;
  reconciler_.get_admission().visit_copies([this](VolumeId volume, const Copy& /*copy*/) {
    reconciler_.handle_volume_report(volume, /*is_newly_suspect=*/false);
  });
}

// Abandons a round in progress, whose limits may be outdated.
void CopyLimiter::schedule_round(Duration delay) {
  round_lifetime_.reset();
  if (is_leading_ && cache_.is_loaded()) round_timer_.start(delay, [this] { run_round(); });
}

void CopyLimiter::run_round() {
  std::vector<const HostView*> hosts;
  std::map<std::string, ReceiverCounts> counts_by_domain;
  for (const auto& [name, host] : context_.hosts.get_hosts()) {
    if (!host.is_up) continue;
    hosts.push_back(&host);
    ++counts_by_domain[host.get_own_domain()].host_count;
    counts_by_domain[host.get_own_domain()].receiving_host_count +=
        receiving_store_counts_[name] != 0 ? 1 : 0;
  }
  auto send_limits = [this, counts_by_domain](const HostView* host) mutable {
    ReceiverCounts counts = counts_by_domain[host->get_own_domain()];
    counts.store_count = host->stores.size();
    counts.receiving_store_count = receiving_store_counts_[host->name];
    context_.monitor.call_host(
        host->name, rpc::kLimitStoreCopies,
        divide_copy_limits(context_.hosts.get_copy_limits(), counts), kCallTimeout,
        [this, host](const absl::StatusOr<proto::StoreCopyActivity>& activity) {
          if (activity.ok())
            receiving_store_counts_[host->name] = activity->receiving_store_count();
        });
  };
  const bool is_limited =
      divide_copy_limits(context_.hosts.get_copy_limits(), {}).has_idle_bytes_per_second();
  visit_in_slices(
      context_.loop, round_lifetime_, std::move(hosts), kHostsPerSlice, send_limits,
      [=, this] { schedule_round(is_limited ? kRoundInterval : kUnlimitedRoundInterval); });
}

}  // namespace remora::placement
