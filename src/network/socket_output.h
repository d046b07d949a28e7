// Sending a stream's queued output, on the reactor's thread or on a worker.
#pragma once

#include <future>
#include <string>

#include "network/stream_buffers.h"
#include "network/tls_session.h"
#include "reactor/reactor.h"

namespace remora {

// The plaintext of one system call.
inline constexpr size_t kBatchBytes = 256 * kKiB;
inline constexpr size_t kBatchSegmentCount = kBatchBytes / OutputQueue::kSegmentBytes;

enum class SendResult : uint8_t { kComplete, kBlocked, kFailed };

// Sends one batch from the front of `output` without blocking, and removes what `socket` accepted.
SendResult send_batch(int socket, OutputQueue& output, size_t max_bytes = SIZE_MAX);

// Encrypts and sends a few batches of one stream at a time on a worker of the reactor.
// Thread ownership: the reactor's thread.
class BackgroundSender {
 public:
  struct Result {
    size_t plaintext_bytes = 0;  // The prefix that was encrypted.
    std::string unsent_ciphertext;
    bool has_failed = false;
  };

  // Until finish() returns, only the worker may use `tls`, `socket` stays open, and `plaintext` may
  // only grow. `done` runs on the reactor when finish() no longer blocks, even if it was called.
  void start(Reactor& reactor, TlsSession& tls, int socket, const OutputQueue& plaintext,
             Callback<void()> done);
  bool is_running() const { return result_.valid(); }
  Result finish() { return result_.get(); }

 private:
  std::future<Result> result_;
};

}  // namespace remora
