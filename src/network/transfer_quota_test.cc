#include "network/transfer_quota.h"

#include <sys/socket.h>

#include <list>

#include "network/socket_stream.h"
#include "reactor/test_support.h"

namespace remora {
namespace {

struct CountingHandler final : StreamHandler {
  size_t handle_input(Bytes input) override {
    received_bytes += input.size();
    return input.size();
  }
  void handle_close(absl::Status reason) override { ADD_FAILURE() << reason; }

  size_t received_bytes = 0;
};

TEST(TransferQuotaTest, BoundsTheBytesOfManyStreamsInOneIteration) {
  constexpr size_t kPairCount = 64;
  const std::string data(256 * kKiB, 'd');
  for (const size_t limited_side : {0, 1}) {
    const std::unique_ptr<Reactor> reactor = *Reactor::create();
    StreamQuotas quotas;
    CountingHandler handler;
    std::list<SocketStream> streams;
    for (size_t index = 0; index < kPairCount; ++index) {
      std::array<int, 2> sockets{};
      ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
      for (const size_t side : {0, 1}) {
        streams
            .emplace_back(*reactor, Connection{.socket = FileDescriptor(sockets[side])},
                          side == limited_side ? &quotas : nullptr)
            .start(handler);
      }
      streams.back().write(view_text(data));
    }
    // The first iteration does not know how many streams are active, and takes up to five quotas.
    for (size_t quota_count = 5; handler.received_bytes < kPairCount * data.size(); ++quota_count) {
      run_for(*reactor, 0s);
      ASSERT_LE(handler.received_bytes, quota_count * TransferQuota::kIterationBytes);
    }
  }
}

}  // namespace
}  // namespace remora
