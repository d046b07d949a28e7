#pragma once

#include <memory>
#include <vector>

#include "io/network.h"
#include "rpc/frame.h"

namespace remora::rpc {

// One end of a connection that writes arbitrary bytes and records those that it receives.
struct RawPeer final : StreamHandler {
  explicit RawPeer(std::unique_ptr<Stream> connection) : stream(std::move(connection)) {
    stream->start(*this);
  }

  size_t handle_input(Bytes input) override {
    received.insert(received.end(), input.begin(), input.end());
    return input.size();
  }
  void handle_close(absl::Status /*reason*/) override { is_closed = true; }

  // The frames refer to `received`.
  std::vector<Frame> parse_frames() const {
    std::vector<Frame> frames;
    Bytes input = received;
    while (const std::optional<Frame> frame = consume_frame(input).value()) {
      frames.push_back(*frame);
    }
    return frames;
  }

  std::unique_ptr<Stream> stream;
  std::vector<std::byte> received;
  bool is_closed = false;
};

}  // namespace remora::rpc
