#include "etcd/etcd_watch.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "etcd/conversions.h"
#include "etcd_api/rpc.grpc.pb.h"

namespace remora {
namespace {

constexpr Duration kSuspensionCheckInterval = 20s;
constexpr int kMaxPageKeyCount = 16000;
// A page that times out is requested again with fewer keys, unless it has fewer than this many.
constexpr int kMinDividedKeyCount = 128;
constexpr int kPageDivisor = 8;
// etcd's messages for one burst, if the prefix has as many watches as keys.
constexpr int kTotalBurstMessageCount = 4096;

}  // namespace

EtcdWatch::EtcdWatch(EventLoop& loop, std::shared_ptr<EtcdClient> client, std::string prefix,
                     Callback<void(const WatchUpdate&)> on_update, bool coalesces_updates)
    : loop_(loop),
      client_(std::move(client)),
      prefix_(std::move(prefix)),
      on_update_(std::move(on_update)),
      coalesces_updates_(coalesces_updates),
      retry_timer_(loop),
      suspension_timer_(loop) {
  resume_watch();
  schedule_suspension_check();
}

EtcdWatch::~EtcdWatch() { client_->cancel_call(stream_id_); }

void EtcdWatch::resume_watch() {
  if (delivered_revision_ == 0) {
    read_page(prefix_, kPageKeyCount, /*revision=*/0, {.is_snapshot = true});
  } else {
    open_stream();
  }
}

void EtcdWatch::read_page(const std::string& first_key, int key_count, Revision revision,
                          WatchUpdate snapshot) {
  etcdserverpb::RangeRequest request;
  request.set_key(first_key);
  request.set_range_end(get_prefix_end(prefix_));
  request.set_revision(revision);
  request.set_limit(key_count);
  auto handle_result = [this, first_key, key_count, revision, snapshot = std::move(snapshot)](
                           const absl::StatusOr<etcdserverpb::RangeResponse>& page) mutable {
    if (page.ok()) {
      handle_page(*page, revision != 0 ? revision : page->header().revision(), std::move(snapshot));
    } else if (absl::IsDeadlineExceeded(page.status()) && key_count >= kMinDividedKeyCount) {
      // Its values may be far larger than the previous page's. A new snapshot would repeat it.
      read_page(first_key, key_count / kPageDivisor, revision, std::move(snapshot));
    } else {
      schedule_retry(page.status());
    }
  };
  client_->call(&etcdserverpb::KV::Stub::PrepareAsyncRange, std::move(request),
                attempt_lifetime_.guard(std::move(handle_result)));
}

// etcd visits every remaining key for each page, so the pages double up to their limits.
int EtcdWatch::compute_next_key_count(const etcdserverpb::RangeResponse& page) {
  const size_t key_count = page.kvs().size();
  const size_t fitting_count = kTargetPageBytes * key_count / page.ByteSizeLong();
  return static_cast<int>(
      std::clamp<size_t>(std::min(2 * key_count, fitting_count), 1, kMaxPageKeyCount));
}

void EtcdWatch::handle_page(const etcdserverpb::RangeResponse& page, Revision revision,
                            WatchUpdate snapshot) {
  for (const mvccpb::KeyValue& entry : page.kvs()) {
    snapshot.changes.push_back(convert_key_value(entry));
  }
  if (page.more()) {
    const std::string next_key = snapshot.changes.back().key + '\0';
    read_page(next_key, compute_next_key_count(page), revision, std::move(snapshot));
    return;
  }
  std::ranges::sort(snapshot.changes, {}, &KeyValue::revision);
  burst_message_limit_ =
      std::clamp(kTotalBurstMessageCount / std::max(static_cast<int>(snapshot.changes.size()), 1),
                 kMinBurstMessageCount, kBurstMessageCount);
  delivered_revision_ = revision;
  open_stream();
  on_update_(snapshot);
}

void EtcdWatch::open_stream() {
  etcdserverpb::WatchRequest request;
  etcdserverpb::WatchCreateRequest& parameters = *request.mutable_create_request();
  parameters.set_key(prefix_);
  parameters.set_range_end(get_prefix_end(prefix_));
  // The stream overlaps by one revision. A watch that starts exactly at the compaction revision is
  // accepted, although compaction has removed that revision's deletions.
  parameters.set_start_revision(delivered_revision_);
  // Otherwise the revision of a quiet prefix would be compacted, and every reconnection a snapshot.
  parameters.set_progress_notify(true);
  notified_revision_ = 0;
  stream_id_ = client_->call_streaming(
      &etcdserverpb::Watch::Stub::PrepareAsyncWatch, std::move(request), /*timeout=*/0s,
      attempt_lifetime_.guard(std::bind_front(&EtcdWatch::handle_response, this)),
      attempt_lifetime_.guard([this](absl::Status status) { schedule_retry(status); }));
  client_->monitor_stream(stream_id_, prefix_);
}

void EtcdWatch::handle_response(const etcdserverpb::WatchResponse& response) {
  if (response.compact_revision() != 0) {
    delivered_revision_ = 0;
    schedule_retry(absl::OutOfRangeError(
        fmt::format("etcd has compacted its history to revision {}", response.compact_revision())));
    return;
  }
  if (response.canceled()) {
    schedule_retry(absl::CancelledError(response.cancel_reason()));
    return;
  }
  // The member lags, or the cluster was restored from a backup. A snapshot is correct for both.
  if (response.created() && response.header().revision() < delivered_revision_) {
    delivered_revision_ = 0;
    schedule_retry(absl::OutOfRangeError(
        fmt::format("etcd is at the earlier revision {}", response.header().revision())));
    return;
  }
  backoff_.reset_delay();
  if (std::exchange(is_interrupted_, false)) spdlog::info("watch of {} has resumed", prefix_);

  // Before 3.4.25 a notification may overtake an event (issue 15220), so only its successor
  // confirms it.
  if (!response.created() && response.events().empty()) {
    delivered_revision_ = std::max(delivered_revision_,
                                   std::exchange(notified_revision_, response.header().revision()));
  }

  WatchUpdate update;
  const Revision previous_revision = delivered_revision_;
  for (const mvccpb::Event& event : response.events()) {
    if (event.kv().mod_revision() <= previous_revision) continue;
    delivered_revision_ = event.kv().mod_revision();
    update.changes.push_back(event.type() == mvccpb::Event::DELETE
                                 ? KeyValue{.key = event.kv().key()}
                                 : convert_key_value(event.kv()));
  }
  if (update.changes.empty()) return;
  client_->record_progress(stream_id_);
  if (coalesces_updates_) pause_after_burst();
  on_update_(update);
}

void EtcdWatch::pause_after_burst() {
  if (loop_.get_time() >= burst_end_time_) {
    burst_end_time_ = loop_.get_time() + kBurstPause;
    burst_message_count_ = 0;
  }
  if (++burst_message_count_ == burst_message_limit_) close_stream(kBurstPause);
}

void EtcdWatch::close_stream(Duration resume_delay) {
  attempt_lifetime_.reset();
  client_->cancel_call(stream_id_);
  retry_timer_.start(resume_delay, [this] { resume_watch(); });
}

void EtcdWatch::schedule_retry(const absl::Status& cause) {
  if (!std::exchange(is_interrupted_, true)) {
    spdlog::warn("watch of {} is interrupted: {}", prefix_, cause.ToString());
  }
  close_stream(backoff_.draw_delay(loop_));
}

// etcd before 3.4.31 and 3.5.13 can skip the compacted events of a stream that is not being read,
// and not report it (fixed by pull request 17555). A new stream does report the compaction.
void EtcdWatch::schedule_suspension_check() {
  const Instant deadline = loop_.get_time() + (2 * kSuspensionCheckInterval);
  suspension_timer_.start(kSuspensionCheckInterval, [this, deadline] {
    schedule_suspension_check();
    if (loop_.get_time() > deadline)
      schedule_retry(absl::AbortedError("the process was suspended"));
  });
}

}  // namespace remora
