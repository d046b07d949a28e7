#include "etcd/etcd_client.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <pthread.h>

#include <algorithm>

#include "etcd/etcd_channels.h"
#include "etcd_api/rpc.grpc.pb.h"

namespace remora {
namespace {

// gRPC cannot cancel a wait for a state change, so a call polls, less often the longer it waits.
constexpr Duration kMinConnectPollInterval = 2ms;
constexpr Duration kMaxConnectPollInterval = 50ms;
constexpr Duration kVersionRetryDelay = 5s;
constexpr Duration kFailoverBackoffResetDelay = 5min;

gpr_timespec make_deadline(Duration delay) {
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                      gpr_time_from_nanos(delay.count(), GPR_TIMESPAN));
}

}  // namespace

EtcdClient::EtcdClient(Reactor& reactor, std::vector<std::string> endpoints, const TlsFiles& files)
    : reactor_(reactor),
      endpoints_(std::move(endpoints)),
      channels_(create_etcd_channels(endpoints_, files)),
      current_endpoint_index_(reactor.draw_random() % std::max<size_t>(endpoints_.size(), 1)),
      thread_([this] { run_queue(); }) {
  for (size_t index = 0; index < endpoints_.size(); ++index) request_version(index);
}

EtcdClient::~EtcdClient() {
  for (auto& [id, pending] : pending_calls_) pending.context.TryCancel();
  {
    const std::scoped_lock lock(mutex_);
    is_stop_requested_ = true;
    wake_queue_thread();
  }
  thread_.join();
}

// Recent releases deny this call to users other than root, and are all supported.
void EtcdClient::request_version(size_t endpoint_index) {
  using Stub = etcdserverpb::Maintenance::Stub;
  using etcdserverpb::StatusRequest, etcdserverpb::StatusResponse;
  auto handle_response = [this, endpoint_index](const absl::StatusOr<StatusResponse>& response) {
    absl::Status& status = version_statuses_[endpoint_index];
    if (response.ok()) status = check_etcd_version(response->version());
    if (status.ok() && !is_transient_etcd_error(response.status())) return;
    reactor_.start_timer(
        reactor_.get_time() + kVersionRetryDelay,
        lifetime_.guard([this, endpoint_index] { request_version(endpoint_index); }));
  };
  submit_call(std::make_unique<UnaryCall<Stub, StatusRequest, StatusResponse>>(
                  &Stub::PrepareAsyncStatus, StatusRequest(), handle_response),
              get_call_timeout(), endpoint_index);
}

absl::Status EtcdClient::get_version_status() const {
  for (const auto& [index, status] : version_statuses_) {
    if (status.ok()) continue;
    return {status.code(),
            fmt::format("etcd at {}: {}", endpoints_[index], std::string(status.message()))};
  }
  return absl::OkStatus();
}

void EtcdClient::cancel_call(CallId id) {
  const auto position = pending_calls_.find(id);
  if (position != pending_calls_.end())
    set_cancellation_flag(position->second, &PendingCall::is_cancel_requested);
}

void EtcdClient::monitor_stream(CallId id, std::string probe_key) {
  pending_calls_.at(id).probe_key = std::move(probe_key);
  record_progress(id);
  if (endpoints_.size() > 1 && !probe_timer_.is_running()) probe_stream_endpoints();
}

void EtcdClient::record_progress(CallId id) {
  pending_calls_.at(id).progress_time = reactor_.get_time();
}

std::multimap<size_t, EtcdClient::PendingCall*> EtcdClient::list_monitored_streams() {
  std::multimap<size_t, PendingCall*> streams;
  const std::scoped_lock lock(mutex_);
  for (auto& [id, pending] : pending_calls_) {
    if (!pending.probe_key.empty() && pending.has_sent_headers && pending.endpoint_index)
      streams.emplace(*pending.endpoint_index, &pending);
  }
  return streams;
}

void EtcdClient::probe_stream_endpoints() {
  probe_timer_.start(kProbeInterval, [this] { probe_stream_endpoints(); });
  std::map<size_t, std::string> probe_keys;
  for (const auto& [index, stream] : list_monitored_streams())
    probe_keys[index] = stream->probe_key;
  for (const auto& entry : probe_keys) {
    probe_endpoint(entry.first, entry.second, [this, entry](const absl::Status& status) {
      if (is_transient_etcd_error(status)) fail_over_streams(entry.first, entry.second);
    });
  }
}

void EtcdClient::probe_endpoint(size_t endpoint_index, const std::string& key,
                                StatusCallback done) {
  using Stub = etcdserverpb::KV::Stub;
  using etcdserverpb::RangeRequest, etcdserverpb::RangeResponse;
  RangeRequest request;
  request.set_key(key);
  request.set_count_only(true);
  submit_call(std::make_unique<UnaryCall<Stub, RangeRequest, RangeResponse>>(
                  &Stub::PrepareAsyncRange, std::move(request),
                  [done = std::move(done)](const absl::StatusOr<RangeResponse>& response) mutable {
                    done(response.status());
                  }),
              get_call_timeout(), endpoint_index);
}

// The streams that move can overload their new member, so further failovers back off, unless that
// member delivers nothing. See journal/real-fleet.md.
bool EtcdClient::may_fail_over(size_t endpoint_index) {
  Instant progress_time = Instant::min();
  for (const auto& [index, stream] : list_monitored_streams()) {
    if (index == endpoint_index) progress_time = std::max(progress_time, stream->progress_time);
  }
  const bool has_stream = progress_time != Instant::min();
  return has_stream && reactor_.get_time() >=
                           std::min(next_failover_time_, progress_time + kStreamSilenceTimeout);
}

// While no member answers, new streams would only add to etcd's load.
void EtcdClient::fail_over_streams(size_t failed_endpoint_index, const std::string& probe_key) {
  if (!may_fail_over(failed_endpoint_index)) return;
  for (size_t index = 0; index < endpoints_.size(); ++index) {
    if (index == failed_endpoint_index) continue;
    probe_endpoint(index, probe_key, [=, this](const absl::Status& status) {
      const Instant now = reactor_.get_time();
      if (!status.ok() || !may_fail_over(failed_endpoint_index)) return;
      if (now > next_failover_time_ + kFailoverBackoffResetDelay) failover_backoff_.reset_delay();
      next_failover_time_ = now + failover_backoff_.draw_delay(reactor_);
      current_endpoint_index_ = index;
      for (const auto& [stream_index, stream] : list_monitored_streams()) {
        if (stream_index != failed_endpoint_index) continue;
        stream->probe_key.clear();
        cancel_call(stream->id);
      }
    });
  }
}

// For a call that is cancelled before its headers are sent, gRPC resets a stream that etcd has not
// seen. etcd then closes the connection, which fails every other call.
void EtcdClient::set_cancellation_flag(PendingCall& pending, bool PendingCall::* flag) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(pending.*flag, true)) return;
  if (pending.is_cancel_requested && pending.has_sent_headers) pending.context.TryCancel();
}

EtcdClient::CallId EtcdClient::submit_call(std::unique_ptr<GrpcCall> call, Duration timeout,
                                           std::optional<size_t> required_endpoint_index) {
  const CallId id = ++last_call_id_;
  PendingCall& pending = pending_calls_[id];
  pending.id = id;
  pending.timeout = timeout;
  pending.required_endpoint_index = required_endpoint_index;
  if (!required_endpoint_index) pending.version_status = get_version_status();
  pending.submission_time = std::chrono::steady_clock::now();
  pending.call = std::move(call);
  const std::scoped_lock lock(mutex_);
  submitted_calls_.push_back(&pending);
  wake_queue_thread();
  return id;
}

void EtcdClient::wake_queue_thread() {
  if (std::exchange(is_wakeup_pending_, true)) return;
  wakeup_alarm_.Set(&queue_, gpr_inf_past(GPR_CLOCK_MONOTONIC), /*tag=*/this);
}

void EtcdClient::run_queue() {
  pthread_setname_np(pthread_self(), "etcd-client");
  if (channels_.ok()) select_connected_endpoint();
  void* tag = nullptr;
  bool is_ok = false;
  while (queue_.Next(&tag, &is_ok)) {
    if (tag != this) {
      advance_call(*static_cast<PendingCall*>(tag), is_ok);
    } else if (!start_submitted_calls()) {
      break;
    }
  }
  queue_.Shutdown();
  while (queue_.Next(&tag, &is_ok)) {
  }
}

bool EtcdClient::start_submitted_calls() {
  std::vector<PendingCall*> calls;
  {
    const std::scoped_lock lock(mutex_);
    if (is_stop_requested_) return false;
    is_wakeup_pending_ = false;
    calls.swap(submitted_calls_);
  }
  for (PendingCall* pending : calls) start_when_connected(*pending);
  return true;
}

void EtcdClient::start_when_connected(PendingCall& pending) {
  if (!channels_.ok()) {
    finish_call(pending.id, channels_.status());
    return;
  }
  if (!pending.version_status.ok()) return finish_call(pending.id, pending.version_status);
  // After the timeout the call starts regardless, so that gRPC reports why it cannot connect.
  const Duration waited = std::chrono::steady_clock::now() - pending.submission_time;
  select_connected_endpoint();
  const size_t index = pending.required_endpoint_index.value_or(current_endpoint_index_.load());
  const auto& channel = (*channels_)[index];
  if (channel->GetState(/*try_to_connect=*/false) != GRPC_CHANNEL_READY &&
      waited < kConnectTimeout) {
    const Duration delay = std::clamp(waited / 2, kMinConnectPollInterval, kMaxConnectPollInterval);
    pending.connect_alarm.Set(&queue_, make_deadline(delay), &pending);
    return;
  }
  pending.endpoint_index = index;
  pending.start_time = std::chrono::steady_clock::now();
  pending.context.AddMetadata("hasleader", "true");
  if (pending.timeout > 0s) pending.context.set_deadline(make_deadline(pending.timeout));
  pending.call->start(channel, queue_, pending.context, &pending);
}

void EtcdClient::select_connected_endpoint() {
  // Every endpoint stays connected, so that the next one is ready when the current one fails.
  for (const auto& channel : *channels_) channel->GetState(/*try_to_connect=*/true);
  for (size_t distance = 0; distance < endpoints_.size(); ++distance) {
    const size_t index = (current_endpoint_index_ + distance) % endpoints_.size();
    if ((*channels_)[index]->GetState(/*try_to_connect=*/false) == GRPC_CHANNEL_READY) {
      current_endpoint_index_ = index;
      return;
    }
  }
}

void EtcdClient::advance_call(PendingCall& pending, bool is_ok) {
  if (!pending.endpoint_index) {
    start_when_connected(pending);
    return;
  }
  set_cancellation_flag(pending, &PendingCall::has_sent_headers);
  const size_t index = *pending.endpoint_index;
  const grpc::Status* result = pending.call->advance(is_ok, &pending);
  if (result == nullptr) return;
  absl::Status status(static_cast<absl::StatusCode>(result->error_code()),
                      fmt::format("etcd at {}: {}", endpoints_[index], result->error_message()));
  if (is_transient_etcd_error(status) && index == current_endpoint_index_) {
    current_endpoint_index_ = (index + 1) % endpoints_.size();
  }
  finish_call(pending.id, std::move(status));
}

void EtcdClient::finish_call(CallId id, absl::Status status) {
  reactor_.post(lifetime_.guard([this, id, status = std::move(status)] {
    // The callback may destroy the client.
    const auto node = pending_calls_.extract(id);
    const PendingCall& pending = node.mapped();
    if (status.ok() && pending.timeout > 0s) {
      call_timeout_.record_success(reactor_.get_time(),
                                   std::chrono::steady_clock::now() - pending.start_time);
    } else if (absl::IsDeadlineExceeded(status)) {
      call_timeout_.record_timeout(reactor_.get_time(), pending.timeout);
    }
    pending.call->deliver_result(status);
  }));
}

absl::Status check_etcd_version(const std::string& version) {
  std::vector<int> numbers;
  for (const auto part : absl::StrSplit(version, absl::ByAnyChar(".-+"))) {
    if (!absl::SimpleAtoi(part, &numbers.emplace_back())) break;
  }
  if (numbers >= std::vector{3, 5, 6} ||
      (numbers >= std::vector{3, 4, 22} && numbers < std::vector{3, 5})) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(fmt::format(
      "version '{}' can lose acknowledged transactions; upgrade to at least 3.4.22 or 3.5.6",
      version));
}

bool is_transient_etcd_error(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status);
}

}  // namespace remora
