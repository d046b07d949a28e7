#include "etcd/restore_detector.h"

#include <absl/strings/numbers.h>

#include "etcd/conversions.h"
#include "etcd_api/rpc.grpc.pb.h"
#include "metadata/keys.h"

namespace remora {
namespace {

namespace api = etcdserverpb;

// Stopping etcd, restoring it and electing a leader takes longer.
constexpr Duration kCheckValidity = 250ms;

// etcd reads the revision of a status before its index. A member may lag behind the key.
bool is_log_shorter(const KeyValue& baseline, const api::StatusResponse& status) {
  uint64_t raft_index = 0;
  const Revision revision_count = status.header().revision() - baseline.revision;
  return absl::SimpleAtoi(baseline.value, &raft_index) && revision_count >= 0 &&
         status.raftindex() < raft_index + revision_count;
}

}  // namespace

struct RestoreDetector::Check {
  Instant start_time;
  int pending_call_count = 2;
  absl::StatusOr<api::RangeResponse> range;
  absl::StatusOr<api::StatusResponse> status;
};

// Both calls are concurrent, and checks overlap, so a reply waits for at most one round trip.
void RestoreDetector::start_check_if_due() {
  const Instant now = loop_.get_time();
  if (now < std::max(expiry_time_, pending_expiry_time_)) return;
  pending_expiry_time_ = now + kCheckValidity;
  const auto check = std::make_shared<Check>();
  check->start_time = now;
  api::RangeRequest request;
  request.set_key(metadata::kRaftIndexKey);
  client_.call(&api::KV::Stub::PrepareAsyncRange, std::move(request),
               lifetime_.guard([this, check](const absl::StatusOr<api::RangeResponse>& range) {
                 check->range = range;
                 if (--check->pending_call_count == 0) evaluate_check(*check);
               }));
  client_.call(&api::Maintenance::Stub::PrepareAsyncStatus, api::StatusRequest(),
               lifetime_.guard([this, check](const absl::StatusOr<api::StatusResponse>& status) {
                 check->status = status;
                 if (--check->pending_call_count == 0) evaluate_check(*check);
               }));
}

void RestoreDetector::check_reply(ResultCallback<bool> done) {
  const Instant now = loop_.get_time();
  if (now < expiry_time_) return done(false);
  waiters_.push_back({now, std::move(done)});
  start_check_if_due();
}

void RestoreDetector::evaluate_check(const Check& check) {
  if (!check.range.ok()) return finish_check(check.start_time, check.range.status());
  if (is_transient_etcd_error(check.status.status())) {
    return finish_check(check.start_time, check.status.status());
  }
  const KeyValue baseline =
      check.range->kvs().empty() ? KeyValue() : convert_key_value(check.range->kvs(0));
  if (check.status.ok() && baseline.revision == 0) write_baseline(check.status->raftindex());
  finish_check(check.start_time, check.status.ok() && is_log_shorter(baseline, *check.status));
}

// If this fails, the next check repeats it.
void RestoreDetector::write_baseline(uint64_t raft_index) {
  api::TxnRequest request;
  api::Compare& is_absent = *request.add_compare();
  is_absent.set_key(metadata::kRaftIndexKey);
  is_absent.set_target(api::Compare::MOD);
  is_absent.set_mod_revision(0);
  api::PutRequest& put = *request.add_success()->mutable_request_put();
  put.set_key(metadata::kRaftIndexKey);
  put.set_value(std::to_string(raft_index));
  client_.call(&api::KV::Stub::PrepareAsyncTxn, std::move(request),
               [](const absl::StatusOr<api::TxnResponse>& /*response*/) {});
}

// A failure or a restore applies only to earlier replies: a later one may follow the recovery.
void RestoreDetector::finish_check(Instant start_time, const absl::StatusOr<bool>& result) {
  const Instant expiry_time = start_time + kCheckValidity;
  if (expiry_time == pending_expiry_time_) pending_expiry_time_ = Instant::min();
  if (result.ok() && !*result) expiry_time_ = std::max(expiry_time_, expiry_time);
  std::vector<ResultCallback<bool>> callbacks;
  while (!waiters_.empty() && waiters_.front().reply_time <= std::max(start_time, expiry_time_)) {
    callbacks.push_back(std::move(waiters_.front().done));
    waiters_.pop_front();
  }
  if (!waiters_.empty()) start_check_if_due();
  // A callback may destroy this object, which drops the remaining callbacks.
  auto run_callback = lifetime_.guard([&result](ResultCallback<bool>& done) { done(result); });
  for (ResultCallback<bool>& done : callbacks) run_callback(done);
}

}  // namespace remora
