// State machines of asynchronous gRPC calls.
#pragma once

#include <grpcpp/grpcpp.h>

#include <memory>

#include "base/callback.h"

namespace remora {

// A call has at most one operation in the completion queue at a time. Thread ownership: start() and
// advance() run on the queue's thread; deliver_result() and the destructor on the caller's.
class GrpcCall {
 public:
  virtual ~GrpcCall() = default;

  virtual void start(const std::shared_ptr<grpc::Channel>& channel, grpc::CompletionQueue& queue,
                     grpc::ClientContext& context, void* tag) = 0;
  // Handles an operation's completion. Returns the final status, or null if the call continues.
  virtual const grpc::Status* advance(bool is_ok, void* tag) = 0;
  virtual void deliver_result(absl::Status status) = 0;
};

// The PrepareAsync methods of generated stubs.
template <class Stub, class Request, class Response>
using UnaryMethod = std::unique_ptr<grpc::ClientAsyncResponseReader<Response>> (Stub::*)(
    grpc::ClientContext*, const Request&, grpc::CompletionQueue*);
template <class Stub, class Request, class Response>
using StreamingMethod = std::unique_ptr<grpc::ClientAsyncReaderWriter<Request, Response>> (Stub::*)(
    grpc::ClientContext*, grpc::CompletionQueue*);

template <class Stub, class Request, class Response>
class UnaryCall final : public GrpcCall {
 public:
  using Method = UnaryMethod<Stub, Request, Response>;

  UnaryCall(Method method, Request request, ResultCallback<Response> done)
      : method_(method), request_(std::move(request)), done_(std::move(done)) {}

  void start(const std::shared_ptr<grpc::Channel>& channel, grpc::CompletionQueue& queue,
             grpc::ClientContext& context, void* tag) override {
    reader_ = (Stub(channel).*method_)(&context, request_, &queue);
    reader_->StartCall();
    reader_->Finish(&response_, &status_, tag);
  }

  const grpc::Status* advance(bool /*is_ok*/, void* /*tag*/) override { return &status_; }

  void deliver_result(absl::Status status) override {
    if (status.ok()) {
      done_(std::move(response_));
    } else {
      done_(std::move(status));
    }
  }

 private:
  Method method_;
  Request request_;
  ResultCallback<Response> done_;
  std::unique_ptr<grpc::ClientAsyncResponseReader<Response>> reader_;
  Response response_;
  grpc::Status status_;
};

// Sends one request on a bidirectional stream, and reads responses until the stream ends.
template <class Stub, class Request, class Response>
class StreamingCall final : public GrpcCall {
 public:
  using Method = StreamingMethod<Stub, Request, Response>;

  // `on_response` runs on the queue's thread.
  StreamingCall(Method method, Request request, Callback<void(Response&&)> on_response,
                StatusCallback done)
      : method_(method),
        request_(std::move(request)),
        on_response_(std::move(on_response)),
        done_(std::move(done)) {}

  void start(const std::shared_ptr<grpc::Channel>& channel, grpc::CompletionQueue& queue,
             grpc::ClientContext& context, void* tag) override {
    stream_ = (Stub(channel).*method_)(&context, &queue);
    stream_->StartCall(tag);
  }

  const grpc::Status* advance(bool is_ok, void* tag) override {
    if (state_ == State::kFinishing) return &status_;
    if (!is_ok) {
      state_ = State::kFinishing;
      stream_->Finish(&status_, tag);
    } else if (state_ == State::kStarting) {
      state_ = State::kWriting;
      stream_->WriteLast(request_, grpc::WriteOptions(), tag);
    } else {
      if (state_ == State::kReading) on_response_(std::exchange(response_, {}));
      state_ = State::kReading;
      stream_->Read(&response_, tag);
    }
    return nullptr;
  }

  void deliver_result(absl::Status status) override { done_(std::move(status)); }

 private:
  enum class State : uint8_t { kStarting, kWriting, kReading, kFinishing };

  Method method_;
  Request request_;
  Callback<void(Response&&)> on_response_;
  StatusCallback done_;
  State state_ = State::kStarting;
  std::unique_ptr<grpc::ClientAsyncReaderWriter<Request, Response>> stream_;
  Response response_;
  grpc::Status status_;
};

}  // namespace remora
