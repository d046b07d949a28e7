#pragma once

#include <atomic>
#include <future>
#include <optional>

#include "base/priority_mutex.h"
#include "network/stream_buffers.h"
#include "network/tls_records.h"
#include "reactor/reactor.h"

namespace remora {

// The plaintext of one system call.
inline constexpr size_t kBatchBytes = 256 * kKiB;

enum class SendResult : uint8_t { kComplete, kBlocked, kFailed };

// A stream's queued output. Encrypts and sends it on the reactor's thread, or on a worker.
// Thread ownership: the reactor's thread.
class SocketOutput {
 public:
  void start_encryption(TrafficKey key) { encrypter_.emplace(std::move(key)); }
  void request_key_update() { is_update_requested_ = true; }
  OutputQueue& get_queue() { return queue_; }
  // Includes what is encrypted, or with the worker.
  size_t get_size_bytes() const;
  // Requires that no worker is running.
  void discard_contents();

  // Sends one batch without blocking. Requires that no worker is running.
  SendResult send_batch(int socket, size_t max_bytes) {
    return send_from(queue_, socket, max_bytes);
  }

  // The worker sends a few batches, or until it has no more. `socket` stays open until
  // finish_worker(). `done` runs on the reactor when that no longer blocks, even if it was called.
  void start_worker(IoLoop& reactor, int socket, Callback<void()> done);
  bool is_worker_running() const { return worker_result_.valid(); }
  void pass_queue_to_worker();
  // Returns the result of the last batch. What is unsent returns to the queue.
  SendResult finish_worker();

 private:
  SendResult send_from(OutputQueue& plaintext, int socket, size_t max_bytes);
  SendResult run_worker(int socket);

  // The output is `ciphertext_`, `worker_queue_`, `passed_queue_` and `queue_`, in that order.
  OutputQueue queue_;
  std::future<SendResult> worker_result_;
  size_t passed_bytes_ = 0;  // Since the worker started.
  std::atomic<bool> is_update_requested_ = false;
  PriorityMutex mutex_;
  OutputQueue passed_queue_;  // Guarded by `mutex_`.
  // These three belong to the worker while it runs.
  alignas(64) OutputQueue worker_queue_;
  std::optional<RecordEncrypter> encrypter_;
  Buffer ciphertext_;
};

}  // namespace remora
