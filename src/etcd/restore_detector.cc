#include "etcd/restore_detector.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "etcd/conversions.h"
#include "etcd_api/rpc.grpc.pb.h"
#include "metadata/generation_guard.h"
#include "metadata/keys.h"

namespace remora {
namespace {

namespace api = etcdserverpb;

// Stopping etcd, restoring it and electing a leader takes longer.
constexpr Duration kCheckValidity = 250ms;
// After a longer pause of this process, the result of a pending check is outdated.
constexpr Duration kMaxPause = EtcdClient::kConnectTimeout + EtcdClient::kCallTimeout;
constexpr Duration kPauseProbeInterval = 1s;

struct CheckedKeys {
  KeyValue baseline{.key = metadata::kRaftIndexKey};
  KeyValue generation{.key = metadata::kGenerationKey};
  Revision first_host_revision = 0;  // Read only without a baseline.
};

api::TxnRequest make_conditional_request(const std::string& key, Revision revision) {
  api::TxnRequest request;
  api::Compare& compare = *request.add_compare();
  compare.set_key(key);
  compare.set_target(api::Compare::MOD);
  compare.set_mod_revision(revision);
  return request;
}

api::TxnRequest make_keys_request() {
  api::TxnRequest request = make_conditional_request(metadata::kRaftIndexKey, 0);
  request.add_failure()->mutable_request_range()->set_key(metadata::kGenerationKey);
  request.add_failure()->mutable_request_range()->set_key(metadata::kRaftIndexKey);
  request.add_success()->mutable_request_range()->set_key(metadata::kGenerationKey);
  api::RangeRequest& first_host = *request.add_success()->mutable_request_range();
  first_host.set_key(metadata::kHostPrefix);
  first_host.set_range_end(get_prefix_end(metadata::kHostPrefix));
  first_host.set_sort_target(api::RangeRequest::CREATE);
  first_host.set_sort_order(api::RangeRequest::ASCEND);
  first_host.set_limit(1);
  return request;
}

CheckedKeys convert_keys_response(const api::TxnResponse& response) {
  CheckedKeys keys;
  for (const api::ResponseOp& operation : response.responses()) {
    for (const auto& entry : operation.response_range().kvs()) {
      if (entry.key() == keys.baseline.key) {
        keys.baseline = convert_key_value(entry);
      } else if (entry.key() == keys.generation.key) {
        keys.generation = convert_key_value(entry);
      } else {
        keys.first_host_revision = entry.create_revision();
      }
    }
  }
  return keys;
}

// etcd reads the revision of a status before its index. A member may lag behind the keys.
bool is_log_shorter(const CheckedKeys& keys, const api::StatusResponse& status) {
  uint64_t raft_index = 0;
  Revision revision = keys.baseline.revision;
  if (revision == 0) {
    revision = std::max(keys.generation.revision, keys.first_host_revision);
  } else if (!absl::SimpleAtoi(keys.baseline.value, &raft_index)) {
    return false;
  }
  const Revision revision_count = status.header().revision() - revision;
  return revision != 0 && revision_count >= 0 && status.raftindex() < raft_index + revision_count;
}

}  // namespace

struct RestoreDetector::Check {
  Instant start_time;
  int pending_call_count = 2;
  absl::StatusOr<api::TxnResponse> keys;
  absl::StatusOr<api::StatusResponse> status;
};

// While etcd is slow, this check would expire before the reply arrives.
void RestoreDetector::prepare_reply_check() {
  if (!is_etcd_slow_) start_check_if_due();
}

// Both calls are concurrent, and checks overlap, so a reply waits for at most one round trip. While
// etcd is slow they do not overlap, or it would receive more calls the slower it is.
void RestoreDetector::start_check_if_due() {
  const Instant now = loop_.get_time();
  if (now < std::max(expiry_time_, pending_expiry_time_)) return;
  pending_start_time_ = now;
  pending_expiry_time_ = is_etcd_slow_ ? Instant::max() : now + kCheckValidity;
  const auto check = std::make_shared<Check>();
  check->start_time = now;
  detect_pause(now);
  client_.call(&api::KV::Stub::PrepareAsyncTxn, make_keys_request(),
               lifetime_.guard([this, check](const absl::StatusOr<api::TxnResponse>& keys) {
                 check->keys = keys;
                 if (--check->pending_call_count == 0) evaluate_check(*check);
               }));
  client_.call(&api::Maintenance::Stub::PrepareAsyncStatus, api::StatusRequest(),
               lifetime_.guard([this, check](const absl::StatusOr<api::StatusResponse>& status) {
                 check->status = status;
                 if (--check->pending_call_count == 0) evaluate_check(*check);
               }));
}

// Repeats itself while the last check can be pending.
void RestoreDetector::detect_pause(Instant now) {
  if (now > pause_probe_time_ + kMaxPause) pause_end_time_ = now;
  pause_probe_time_ = now;
  if (now < pending_start_time_ + kMaxPause + CallTimeout::kMaxTimeout)
    pause_timer_.start(kPauseProbeInterval, [this] { detect_pause(loop_.get_time()); });
}

void RestoreDetector::check_write(StatusCallback done) {
  if (loop_.get_time() < write_expiry_time_) return done(absl::OkStatus());
  write_waiters_.push_back(std::move(done));
  start_check_if_due();
}

void RestoreDetector::check_reply(ResultCallback<bool> done) {
  const Instant now = loop_.get_time();
  if (now < expiry_time_) return done(false);
  waiters_.push_back({now, std::move(done)});
  start_check_if_due();
}

void RestoreDetector::evaluate_check(const Check& check) {
  if (!check.keys.ok()) return finish_check(check, check.keys.status());
  if (is_transient_etcd_error(check.status.status())) {
    return finish_check(check, check.status.status());
  }
  if (!check.status.ok()) {
    if (!std::exchange(has_logged_denial_, true)) {
      spdlog::warn(
          "this daemon cannot detect a restore of etcd by its Raft log, because the Status call "
          "fails: {}; if etcd is lost, recover into an empty one instead of restoring a snapshot",
          check.status.status().ToString());
    }
    return finish_check(check, false);
  }
  const CheckedKeys keys = convert_keys_response(*check.keys);
  if (!is_log_shorter(keys, *check.status)) {
    if (writes_baseline_ && keys.baseline.revision == 0) {
      // If this fails, the next check repeats it.
      swap_value(keys.baseline, std::to_string(check.status->raftindex()),
                 [](const absl::Status& /*status*/) {});
    }
    return finish_check(check, false);
  }
  proto::Generation generation = metadata::decode_generation(keys.generation).record;
  if (generation.is_frozen()) return finish_check(check, true);
  generation.set_is_frozen(true);
  generation.set_cause("a client found that etcd was restored from a snapshot");
  swap_value(keys.generation, metadata::encode_value(generation),
             [this, check](const absl::Status& status) {
               status.ok() ? finish_check(check, true) : finish_check(check, status);
             });
}

// Also succeeds if the key has changed.
void RestoreDetector::swap_value(const KeyValue& expected, const std::string& value,
                                 StatusCallback done) {
  api::TxnRequest request = make_conditional_request(expected.key, expected.revision);
  api::PutRequest& put = *request.add_success()->mutable_request_put();
  put.set_key(expected.key);
  put.set_value(value);
  client_.call(&api::KV::Stub::PrepareAsyncTxn, std::move(request),
               lifetime_.guard([done = std::move(done)](const auto& response) mutable {
                 done(response.status());
               }));
}

// A failure or a restore applies only to earlier replies: a later one may follow the recovery.
void RestoreDetector::finish_check(const Check& check, const absl::StatusOr<bool>& result) {
  const Instant start_time = check.start_time;
  const Instant expiry_time = start_time + kCheckValidity;
  if (start_time == pending_start_time_) pending_expiry_time_ = Instant::min();
  is_etcd_slow_ = loop_.get_time() >= expiry_time;
  if (result.ok() && !*result) expiry_time_ = std::max(expiry_time_, expiry_time);
  std::vector<ResultCallback<bool>> callbacks;
  while (!waiters_.empty() && waiters_.front().reply_time <= std::max(start_time, expiry_time_)) {
    callbacks.push_back(std::move(waiters_.front().done));
    waiters_.pop_front();
  }
  detect_pause(loop_.get_time());
  if (!result.ok() || start_time >= pause_end_time_) {
    if (result.ok()) write_expiry_time_ = loop_.get_time() + kCheckValidity;
    for (StatusCallback& done : std::exchange(write_waiters_, {})) {
      callbacks.emplace_back(
          [done = std::move(done)](const absl::StatusOr<bool>& is_restored) mutable {
            done(is_restored.status());
          });
    }
  }
  if (!waiters_.empty() || !write_waiters_.empty()) start_check_if_due();
  // A callback may destroy this object, which drops the remaining callbacks.
  auto run_callback = lifetime_.guard([&result](ResultCallback<bool>& done) { done(result); });
  for (ResultCallback<bool>& done : callbacks) run_callback(done);
}

}  // namespace remora
