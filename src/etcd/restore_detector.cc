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

void RestoreDetector::start_check_if_due() {
  const Instant now = loop_.get_time();
  if (now < expiry_time_ || std::exchange(is_check_running_, true)) return;
  api::RangeRequest request;
  request.set_key(metadata::kRaftIndexKey);
  client_.call(&api::KV::Stub::PrepareAsyncRange, std::move(request),
               lifetime_.guard([this, now](const absl::StatusOr<api::RangeResponse>& response) {
                 if (!response.ok()) return finish_check(now, response.status());
                 compare_with_status(now, response->kvs().empty()
                                              ? KeyValue()
                                              : convert_key_value(response->kvs(0)));
               }));
}

void RestoreDetector::check_reply(ResultCallback<bool> done) {
  const Instant now = loop_.get_time();
  if (now < expiry_time_) return done(false);
  waiters_.push_back({now, std::move(done)});
  start_check_if_due();
}

void RestoreDetector::compare_with_status(Instant start_time, const KeyValue& baseline) {
  client_.call(&api::Maintenance::Stub::PrepareAsyncStatus, api::StatusRequest(),
               lifetime_.guard([=, this](const absl::StatusOr<api::StatusResponse>& status) {
                 if (is_transient_etcd_error(status.status())) {
                   return finish_check(start_time, status.status());
                 }
                 if (status.ok() && baseline.revision == 0) write_baseline(status->raftindex());
                 finish_check(start_time, status.ok() && is_log_shorter(baseline, *status));
               }));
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
  is_check_running_ = false;
  if (result.ok() && !*result) expiry_time_ = start_time + kCheckValidity;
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
