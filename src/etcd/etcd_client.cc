#include "etcd/etcd_client.h"

#include <fmt/core.h>
#include <pthread.h>

#include <algorithm>

#include "etcd/etcd_channels.h"

namespace remora {
namespace {

// gRPC cannot cancel a wait for a state change, so a call polls, less often the longer it waits.
constexpr Duration kMinConnectPollInterval = 2ms;
constexpr Duration kMaxConnectPollInterval = 50ms;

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
      thread_([this] { run_queue(); }) {}

EtcdClient::~EtcdClient() {
  for (auto& [id, pending] : pending_calls_) pending.context.TryCancel();
  {
    const std::scoped_lock lock(mutex_);
    is_stop_requested_ = true;
    wake_queue_thread();
  }
  thread_.join();
}

void EtcdClient::cancel_call(CallId id) {
  const auto position = pending_calls_.find(id);
  if (position != pending_calls_.end())
    set_cancellation_flag(position->second, &PendingCall::is_cancel_requested);
}

// For a call that is cancelled before its headers are sent, gRPC resets a stream that etcd has not
// seen. etcd then closes the connection, which fails every other call.
void EtcdClient::set_cancellation_flag(PendingCall& pending, bool PendingCall::* flag) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(pending.*flag, true)) return;
  if (pending.is_cancel_requested && pending.has_sent_headers) pending.context.TryCancel();
}

EtcdClient::CallId EtcdClient::submit_call(std::unique_ptr<GrpcCall> call, Duration timeout) {
  const CallId id = ++last_call_id_;
  PendingCall& pending = pending_calls_[id];
  pending.id = id;
  pending.timeout = timeout;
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
  // After the timeout the call starts regardless, so that gRPC reports why it cannot connect.
  const Duration waited = std::chrono::steady_clock::now() - pending.submission_time;
  if (!select_connected_endpoint() && waited < kConnectTimeout) {
    const Duration delay = std::clamp(waited / 2, kMinConnectPollInterval, kMaxConnectPollInterval);
    pending.connect_alarm.Set(&queue_, make_deadline(delay), &pending);
    return;
  }
  pending.endpoint_index = current_endpoint_index_;
  pending.context.AddMetadata("hasleader", "true");
  if (pending.timeout > 0s) pending.context.set_deadline(make_deadline(pending.timeout));
  pending.call->start((*channels_)[current_endpoint_index_], queue_, pending.context, &pending);
}

bool EtcdClient::select_connected_endpoint() {
  // Every endpoint stays connected, so that the next one is ready when the current one fails.
  for (const auto& channel : *channels_) channel->GetState(/*try_to_connect=*/true);
  for (size_t distance = 0; distance < endpoints_.size(); ++distance) {
    const size_t index = (current_endpoint_index_ + distance) % endpoints_.size();
    if ((*channels_)[index]->GetState(/*try_to_connect=*/false) == GRPC_CHANNEL_READY) {
      current_endpoint_index_ = index;
      return true;
    }
  }
  return false;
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
    node.mapped().call->deliver_result(status);
  }));
}

bool is_transient_etcd_error(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status);
}

}  // namespace remora
