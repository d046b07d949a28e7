#include "network/socket_output.h"

#include <sys/socket.h>

#include <array>
#include <utility>

namespace remora {
namespace {

// Other streams may be waiting for the worker.
constexpr int kMaxWorkerBatchCount = 4;
// A batch of blocks, each with a header.
constexpr size_t kMaxVectorCount = 2 * kBatchBytes / kBlockBytes;

SendResult get_send_result(ssize_t sent_bytes, size_t size_bytes) {
  if (sent_bytes < 0 && errno != EAGAIN) return SendResult::kFailed;
  return std::cmp_equal(sent_bytes, size_bytes) ? SendResult::kComplete : SendResult::kBlocked;
}

SendResult send_plaintext(OutputQueue& output, int socket, size_t max_bytes) {
  std::array<iovec, kMaxVectorCount> vector_storage;
  const std::span<iovec> vectors = output.gather_segments(vector_storage, max_bytes);
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  const ssize_t sent_bytes = sendmsg(socket, &message, MSG_NOSIGNAL);
  const SendResult result = get_send_result(sent_bytes, count_bytes(vectors));
  if (sent_bytes > 0) output.consume(sent_bytes);
  return result;
}

}  // namespace

size_t SocketOutput::get_size_bytes() const {
  return queue_.get_size_bytes() + (is_worker_running() ? passed_bytes_ : ciphertext_.size());
}

void SocketOutput::discard_contents() {
  queue_ = {};
  ciphertext_ = {};
}

SendResult SocketOutput::send_from(OutputQueue& plaintext, int socket, size_t max_bytes) {
  max_bytes = std::min(max_bytes, kBatchBytes);
  if (!encrypter_) return send_plaintext(plaintext, socket, max_bytes);
  if (ciphertext_.size() == 0) {
    if (is_update_requested_ && is_update_requested_.exchange(false))
      encrypter_->request_key_update();
    ciphertext_ = encrypter_->encrypt_records(plaintext, max_bytes);
  }
  const ssize_t sent_bytes = send(socket, ciphertext_.data(), ciphertext_.size(), MSG_NOSIGNAL);
  const SendResult result = get_send_result(sent_bytes, ciphertext_.size());
  if (result == SendResult::kComplete) {
    ciphertext_ = {};
  } else if (sent_bytes > 0) {
    ciphertext_ = ciphertext_.slice(sent_bytes, ciphertext_.size() - sent_bytes);
  }
  return result;
}

void SocketOutput::start_worker(IoLoop& reactor, int socket, Callback<void()> done) {
  passed_bytes_ = ciphertext_.size();
  pass_queue_to_worker();
  std::promise<SendResult> promise;
  worker_result_ = promise.get_future();
  reactor.run_on_worker(
      [this, socket, promise = std::move(promise)]() mutable {
        promise.set_value(run_worker(socket));
      },
      std::move(done));
}

void SocketOutput::pass_queue_to_worker() {
  passed_bytes_ += queue_.get_size_bytes();
  const std::scoped_lock lock(mutex_);
  passed_queue_.append_queue(queue_);
}

SendResult SocketOutput::run_worker(int socket) {
  SendResult result = SendResult::kComplete;
  for (int index = 0; index < kMaxWorkerBatchCount && result == SendResult::kComplete; ++index) {
    {
      const std::scoped_lock lock(mutex_);
      worker_queue_.append_queue(passed_queue_);
    }
    if (worker_queue_.get_size_bytes() + ciphertext_.size() == 0) break;
    result = send_from(worker_queue_, socket, kBatchBytes);
  }
  return result;
}

SendResult SocketOutput::finish_worker() {
  const SendResult result = worker_result_.get();
  worker_queue_.append_queue(passed_queue_);
  worker_queue_.append_queue(queue_);
  queue_.append_queue(worker_queue_);
  return result;
}

}  // namespace remora
