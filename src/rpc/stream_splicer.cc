#include "rpc/stream_splicer.h"

#include "rpc/frame.h"
#include "rpc/server.h"

namespace remora::rpc {
namespace {

struct Side final : StreamHandler {
  // Only whole frames pass, so that the reader of a stream pair need not join segments.
  size_t handle_input(Bytes input) override {
    Bytes remaining = input;
    while (opposite->stream->get_queued_bytes() < Server::kMaxQueuedBytes) {
      const auto result = consume_frame(remaining, *stream, buffers);
      if (!result.ok()) {
        opposite->stream->write(remaining);  // The reader reports the error.
        return input.size();
      }
      const std::optional<Frame>& frame = *result;
      if (!frame) return input.size() - remaining.size();
      forward_frame(*frame);
    }
    is_paused = true;
    stream->pause_input();
    return input.size() - remaining.size();
  }

  // Blocks continue in an aligned buffer, which the reader can write to its device.
  void forward_frame(Frame frame) {
    if (buffers.empty() && frame.payload.data.size() >= kBlockBytes) {
      buffers.push_back(frame.payload.share_data());
      frame.payload.data_buffers = buffers;
    }
    write_frame(*opposite->stream, frame);
  }

  void handle_output_drained() override {
    if (std::exchange(opposite->is_paused, false)) opposite->stream->resume_input();
  }

  void handle_close(absl::Status /*reason*/) override { std::exchange(destroy_splice, {})(); }

  std::unique_ptr<Stream> stream;
  std::vector<Buffer> buffers;  // Of the frame that is being forwarded.
  Side* opposite = nullptr;
  Callback<void()> destroy_splice;
  bool is_paused = false;
};

}  // namespace

struct StreamSplicer::Splice {
  Side first;
  Side second;
};

StreamSplicer::StreamSplicer() = default;
StreamSplicer::~StreamSplicer() = default;

void StreamSplicer::splice_streams(std::unique_ptr<Stream> first, std::unique_ptr<Stream> second) {
  const auto splice = splices_.emplace(splices_.end());
  splice->first.stream = std::move(first);
  splice->second.stream = std::move(second);
  splice->first.opposite = &splice->second;
  splice->second.opposite = &splice->first;
  for (Side* side : {&splice->first, &splice->second}) {
    side->destroy_splice = [this, splice] { splices_.erase(splice); };
    side->stream->start(*side);
    side->stream->resume_input();
  }
}

}  // namespace remora::rpc
