#include "node/io_worker.h"

#include "metadata/keys.h"
#include "node/cut_service.h"
#include "node/domain_service.h"
#include "node/handover_service.h"
#include "node/rollback_service.h"
#include "node/statistics.h"
#include "node/tap_service.h"
#include "rpc/stream_pair.h"

namespace remora {
namespace {

constexpr Duration kLatencyBatchDuration = 5ms;
constexpr size_t kMaxLatencyBatchSize = 128;

}  // namespace

IoWorker::IoWorker(const WorkerContext& context, NodeThread thread, Events events)
    : context_(context),
      network_(thread.network),
      events_(std::move(events)),
      latency_timer_(thread.loop),
      rewrite_throttle_(thread.loop, context.copy_rates),
      key_values_(thread.loop, context.control.loop, context.control.key_values),
      channels_(thread.loop, std::bind_front(&IoWorker::connect_to_host, this)),
      host_{.loop = thread.loop,
            .key_values = key_values_,
            .channels = channels_,
            .directory = context.control.directory,
            .host_name = context.control.host_name,
            .boot_count = context.control.boot_count,
            .process_ids = context.control.process_ids,
            .control_loop = context.control.loop,
            .control_channels = context.control.channels,
            .report_metadata_loss =
                [this](VolumeId volume, Revision revision, const std::string& cause) {
                  host_.control_loop.post([=, &guard = context_.guard] {
                    guard.report_loss(metadata::get_volume_key(volume), revision, cause);
                  });
                },
            .renew_store_label =
                [this](StoreId id, StatusCallback done) {
                  host_.control_loop.post(
                      [id, &control = context_.control,
                       done = bind_to_loop(host_.loop, std::move(done))]() mutable {
                        control.renew_store_label(id, std::move(done));
                      });
                },
            .record_commit = std::bind_front(&IoWorker::record_commit, this),
            .pace_rewrite =
                [this](const Rewrite& rewrite, Rewrite::StartCallback start) {
                  events_.pace_rewrite(rewrite, bind_to_loop(host_.loop, std::move(start)));
                }},
      attachments_(host_, context.exporter, std::move(events_.on_attachments_loaded)),
      commands_(host_, attachments_, volume_server_) {
  rewrite_throttle_.get_controller().publish_copy_end_time(events_.copy_end_time);
  add_handover_handlers(host_, attachments_, volume_server_);
  add_cut_handlers(host_, attachments_, volume_server_);
  add_rollback_handler(host_, attachments_, volume_server_);
  add_domain_handler(attachments_, volume_server_);
  add_tap_handler(host_.loop, attachments_, volume_server_);
}

std::unique_ptr<Stream> IoWorker::connect_to_host(const std::string& name,
                                                  rpc::TrafficClass traffic_class) {
  if (name == host_.host_name) {
    return rpc::connect_to_loop(
        host_.loop, host_.control_loop, {name, PeerRole::kHost},
        [&server = context_.server, &loop = host_.control_loop](std::unique_ptr<Stream> stream) {
          server.adopt(loop, std::move(stream));
        });
  }
  const std::string address = host_.directory.get_address(name);
  if (address.empty()) return nullptr;
  return traffic_class == rpc::TrafficClass::kCopy
             ? context_.bulk_relay.connect(host_.loop, address, name)
             : network_.connect(address, name);
}

void IoWorker::add_store(Store& store, StoreContinuity continuity) {
  const auto [members, is_new] = members_.try_emplace(store.get_watermark().store_id, host_, store,
                                                      context_.copy_rates, continuity);
  members->second.get_context().copy_rate.publish_copy_end_time(events_.copy_end_time);
}

void IoWorker::adopt_connection(const rpc::Route& route, std::unique_ptr<Stream> stream) {
  if (route.target != rpc::Route::Target::kStore)
    return volume_server_.adopt(host_.loop, std::move(stream));
  const auto members = members_.find(StoreId(route.id));
  // The store can close while a copy's connection passes through the bulk thread.
  if (members == members_.end()) return;
  members->second.get_server().adopt(host_.loop, std::move(stream));
}

void IoWorker::record_commit(Instant issue_time) {
  if (commit_latencies_.size() == kMaxLatencyBatchSize) return;
  const Instant now = host_.loop.get_time();
  if (commit_latencies_.empty()) {
    if (now < next_latency_batch_time_) return;
    // Whether the batch will arrive in the last part of a pause, if one ends in this interval.
    const bool is_reference =
        (host_.loop.get_wall_time().time_since_epoch() + kLatencyBatchDuration) %
            CopyRateController::kPauseInterval >=
        CopyRateController::kPauseInterval - CopyRateController::kMinReferenceDuration;
    next_latency_batch_time_ = now + kLatencyBatchDuration;
    const bool is_for_all_stores = is_reference || now >= next_shared_batch_time_;
    if (!is_for_all_stores && !events_.is_any_thread_copying(now)) return;
    if (is_for_all_stores) next_shared_batch_time_ = now + CopyRateController::kPauseInterval;
    commit_latencies_.reserve(kMaxLatencyBatchSize);
    latency_timer_.start(kLatencyBatchDuration, [this, is_for_all_stores] {
      events_.on_commit_latencies(std::exchange(commit_latencies_, {}), is_for_all_stores);
    });
  }
  commit_latencies_.push_back(now - issue_time);
}

void IoWorker::acquire_rewrite(const Rewrite& rewrite, Rewrite::StartCallback start) {
  rewrite_throttle_.acquire(rewrite,
                            [this, start = std::move(start)](Callback<void()> on_written) mutable {
                              start(bind_to_loop(host_.loop, std::move(on_written)));
                            });
}

void IoWorker::record_commit_latencies(std::span<const Duration> latencies) {
  const Instant now = host_.loop.get_time();
  for (const Duration latency : latencies)
    rewrite_throttle_.get_controller().record_guest_commit(now - latency);
  for (auto& [id, members] : members_) {
    for (const Duration latency : latencies)
      members.get_context().copy_rate.record_guest_commit(now - latency);
  }
}

int IoWorker::limit_copies(const proto::StoreCopyLimits& limits) {
  rewrite_throttle_.get_controller().set_limit(limits.has_idle_bytes_per_second()
                                                   ? std::optional(limits.idle_bytes_per_second())
                                                   : std::nullopt);
  int receiving_count = 0;
  for (auto& [id, members] : members_) {
    MemberContext& context = members.get_context();
    const uint64_t filled_bytes = context.store.get_activity().filled_bytes;
    const bool is_receiving = std::exchange(filled_bytes_[id], filled_bytes) != filled_bytes ||
                              context.receive_throttle.get_waiter_count() != 0;
    const uint64_t rate =
        is_receiving ? limits.receiving_bytes_per_second() : limits.idle_bytes_per_second();
    context.copy_rate.set_limit(limits.has_idle_bytes_per_second() ? std::optional(rate)
                                                                   : std::nullopt);
    receiving_count += is_receiving ? 1 : 0;
  }
  return receiving_count;
}

proto::HostReport IoWorker::make_report() const {
  proto::HostReport report;
  for (const auto& [id, members] : members_) members.fill_report(report);
  attachments_.fill_report(report);
  return report;
}

IoWorker::Statistics IoWorker::make_statistics() const {
  Statistics statistics{.guests = attachments_.sum_counters(),
                        .ancestor_read_bytes = ancestor_cache_.get_read_bytes(),
                        .ancestor_fetched_bytes = ancestor_cache_.get_fetched_bytes(),
                        .attachments = attachments_.describe_owners()};
  for (const auto& [id, members] : members_)
    statistics.stores[id] = describe_store(members.get_context());
  return statistics;
}

}  // namespace remora
