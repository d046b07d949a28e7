#pragma once

#include <grpcpp/alarm.h>

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "etcd/call_timeout.h"
#include "etcd/grpc_call.h"
#include "io/backoff.h"
#include "reactor/reactor.h"
#include "tls/certificates.h"

namespace remora {

// Sends gRPC calls to one of an etcd cluster's endpoints. A call first waits for a connection to
// any endpoint, and is then sent once. Calls fail while their endpoint has no leader. All calls
// fail while an endpoint reports a version that check_etcd_version() refuses. Thread ownership: the
// reactor's thread. gRPC's work runs on a thread that the client owns.
class EtcdClient {
 public:
  using CallId = uint64_t;

  static constexpr Duration kConnectTimeout = 1s;
  // Unary calls have a longer one while etcd answers slowly.
  static constexpr Duration kCallTimeout = CallTimeout::kMinTimeout;
  static constexpr Duration kProbeInterval = 5s;
  // Distinguishes a member that hangs from an overloaded one, whose streams still deliver changes.
  static constexpr Duration kStreamSilenceTimeout = 15s;

  EtcdClient(Reactor& reactor, std::vector<std::string> endpoints, const TlsFiles& files);
  ~EtcdClient();

  template <class Stub, class Request, class Response>
  void call(UnaryMethod<Stub, Request, Response> method, Request request,
            std::type_identity_t<ResultCallback<Response>> done) {
    submit_call(std::make_unique<UnaryCall<Stub, Request, Response>>(method, std::move(request),
                                                                     std::move(done)),
                get_call_timeout());
  }

  // Runs `on_response` for each response, and then `done`. A zero `timeout` sets no deadline.
  template <class Stub, class Request, class Response>
  CallId call_streaming(StreamingMethod<Stub, Request, Response> method, Request request,
                        Duration timeout,
                        std::type_identity_t<Callback<void(const Response&)>> on_response,
                        StatusCallback done) {
    auto deliver = lifetime_.guard(
        [shared = std::make_shared<Callback<void(const Response&)>>(std::move(on_response))](
            const Response& response) { (*shared)(response); });
    auto post_response = [this, deliver](Response response) {
      reactor_.post(std::bind_front(deliver, std::move(response)));
    };
    return submit_call(std::make_unique<StreamingCall<Stub, Request, Response>>(
                           method, std::move(request), std::move(post_response), std::move(done)),
                       timeout);
  }

  // Ends the call early, if it is still pending. Its callbacks still run.
  void cancel_call(CallId id);
  // A member whose disk hangs answers keepalives and keeps its streams open, but applies no change.
  // So the pending call `id` is cancelled once a linearizable read of `probe_key` fails on its
  // endpoint and succeeds on another, which later calls then use.
  void monitor_stream(CallId id, std::string probe_key);
  // Call when the stream `id` has delivered a change.
  void record_progress(CallId id);

 private:
  // Belongs to the queue's thread from submit_call() until finish_call(). It is the call's tag.
  struct PendingCall {
    CallId id = 0;
    Duration timeout{};
    Instant submission_time;
    Instant start_time;
    absl::Status version_status;
    grpc::Alarm connect_alarm;
    std::optional<size_t> required_endpoint_index;
    std::optional<size_t> endpoint_index;  // Set when the call starts.
    grpc::ClientContext context;
    std::unique_ptr<GrpcCall> call;
    std::string probe_key;  // Empty unless it is monitored. Only the reactor's thread uses it.
    Instant progress_time;  // Of its last change, or its start. Only that thread uses it too.
    // Guarded by mutex_. The call is cancelled once both are set.
    bool is_cancel_requested = false;
    bool has_sent_headers = false;
  };

  Duration get_call_timeout() const { return call_timeout_.get_timeout(reactor_.get_time()); }
  CallId submit_call(std::unique_ptr<GrpcCall> call, Duration timeout,
                     std::optional<size_t> required_endpoint_index = {});
  void request_version(size_t endpoint_index);
  absl::Status get_version_status() const;
  std::multimap<size_t, PendingCall*> list_monitored_streams();  // By endpoint index.
  void probe_stream_endpoints();
  void probe_endpoint(size_t endpoint_index, const std::string& key, StatusCallback done);
  bool may_fail_over(size_t endpoint_index);
  void fail_over_streams(size_t failed_endpoint_index, const std::string& probe_key);
  void set_cancellation_flag(PendingCall& pending, bool PendingCall::* flag);
  void wake_queue_thread();  // Requires mutex_.

  // These run on the queue's thread.
  void run_queue();
  // Returns false if the client is being destroyed.
  bool start_submitted_calls();
  void start_when_connected(PendingCall& pending);
  void select_connected_endpoint();
  void advance_call(PendingCall& pending, bool is_ok);
  void finish_call(CallId id, absl::Status status);

  Reactor& reactor_;
  const std::vector<std::string> endpoints_;
  const absl::StatusOr<std::vector<std::shared_ptr<grpc::Channel>>> channels_;
  grpc::CompletionQueue queue_;
  std::map<CallId, PendingCall> pending_calls_;
  CallId last_call_id_ = 0;
  CallTimeout call_timeout_;
  std::map<size_t, absl::Status> version_statuses_;  // By endpoint index.
  Timer probe_timer_{reactor_};
  Backoff failover_backoff_{1min, 4min};
  Instant next_failover_time_ = Instant::min();
  Lifetime lifetime_;

  std::mutex mutex_;  // Guards the next four members.
  std::vector<PendingCall*> submitted_calls_;
  bool is_stop_requested_ = false;
  bool is_wakeup_pending_ = false;
  grpc::Alarm wakeup_alarm_;

  // It starts at random, which spreads a fleet over the members.
  std::atomic<size_t> current_endpoint_index_;
  std::thread thread_;
};

// Fails for a release that can lose acknowledged transactions. `version` is as in "3.4.23".
absl::Status check_etcd_version(const std::string& version);

// Returns whether a call failed for lack of a connection, a leader or a timely reply.
bool is_transient_etcd_error(const absl::Status& status);

}  // namespace remora
