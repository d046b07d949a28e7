#include "network/socket_output.h"

#include <sys/socket.h>

#include <array>
#include <utility>
#include <vector>

namespace remora {
namespace {

// The stream reads no input meanwhile.
constexpr size_t kMaxBackgroundBatchCount = 4;

// Stops at the first batch that `socket` does not accept whole.
BackgroundSender::Result encrypt_and_send(TlsSession& tls, int socket,
                                          std::span<const iovec> plaintext) {
  BackgroundSender::Result result;
  OutputQueue ciphertext;  // Its buffers belong to this thread.
  SendResult send_result = SendResult::kComplete;
  while (!plaintext.empty() && send_result == SendResult::kComplete) {
    const auto batch = plaintext.first(std::min(plaintext.size(), kBatchSegmentCount));
    plaintext = plaintext.subspan(batch.size());
    result.plaintext_bytes += count_bytes(batch);
    send_result =
        tls.encrypt(batch, ciphertext).ok() ? send_batch(socket, ciphertext) : SendResult::kFailed;
  }
  result.unsent_ciphertext = ciphertext.extract_contents();
  result.has_failed = send_result == SendResult::kFailed;
  return result;
}

}  // namespace

SendResult send_batch(int socket, OutputQueue& output, size_t max_bytes) {
  // The extra segment holds the overhead of the TLS records.
  std::array<iovec, kBatchSegmentCount + 1> vector_storage{};
  const std::span<iovec> vectors = output.gather_segments(vector_storage);
  for (iovec& vector : vectors) {
    vector.iov_len = std::min(vector.iov_len, max_bytes);
    max_bytes -= vector.iov_len;
  }
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  const ssize_t sent_bytes = sendmsg(socket, &message, MSG_NOSIGNAL);
  if (sent_bytes < 0) return errno == EAGAIN ? SendResult::kBlocked : SendResult::kFailed;
  output.consume(sent_bytes);
  return std::cmp_equal(sent_bytes, count_bytes(vectors)) ? SendResult::kComplete
                                                          : SendResult::kBlocked;
}

void BackgroundSender::start(Reactor& reactor, TlsSession& tls, int socket,
                             const OutputQueue& plaintext, Callback<void()> done) {
  std::vector<iovec> vectors(kMaxBackgroundBatchCount * kBatchSegmentCount);
  vectors.resize(plaintext.gather_segments(vectors).size());
  std::promise<Result> promise;
  result_ = promise.get_future();
  reactor.run_on_worker(
      [&tls, socket, vectors = std::move(vectors), promise = std::move(promise)]() mutable {
        promise.set_value(encrypt_and_send(tls, socket, vectors));
      },
      std::move(done));
}

}  // namespace remora
