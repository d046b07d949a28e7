#include "rpc/stream_pair.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "rpc/testing/raw_peer.h"
#include "simulation/io/process.h"

namespace remora::rpc {
namespace {

using testing::ElementsAreArray;

class StreamPairTest : public testing::Test {
 protected:
  sim::Scheduler scheduler{1};
  sim::Process process{scheduler, "host0"};
  std::pair<std::unique_ptr<Stream>, std::unique_ptr<Stream>> streams =
      create_stream_pair(process, {"host0", PeerRole::kHost});
  RawPeer writer{std::move(streams.first)};
  RawPeer reader{std::move(streams.second)};
};

TEST_F(StreamPairTest, DeliversQueuedOutputBeforeClose) {
  writer.stream->write(view_text("last"));
  writer.stream.reset();
  EXPECT_TRUE(reader.received.empty());
  scheduler.run_until_idle();
  EXPECT_THAT(reader.received, ElementsAreArray(view_text("last")));
  EXPECT_TRUE(reader.is_closed);
  EXPECT_FALSE(writer.is_closed);
}

TEST_F(StreamPairTest, OutputStaysQueuedWhileReaderIsPaused) {
  reader.stream->pause_input();
  writer.stream->write(view_text("held"));
  scheduler.run_until_idle();
  EXPECT_EQ(writer.stream->get_queued_bytes(), 4);
  reader.stream->resume_input();
  scheduler.run_until_idle();
  EXPECT_EQ(writer.stream->get_queued_bytes(), 0);
  EXPECT_THAT(reader.received, ElementsAreArray(view_text("held")));
}

// Keeps each frame's data, and consumes at most one frame in each call.
struct FrameReader final : StreamHandler {
  size_t handle_input(Bytes input) override {
    Bytes remaining = input;
    std::vector<Buffer> buffers;
    if (const std::optional<Frame> frame = consume_frame(remaining, *stream, buffers).value()) {
      frames.push_back(buffers.size() > 1 ? buffers : std::vector{frame->payload.share_data()});
      stream->resume_input();
    }
    return input.size() - remaining.size();
  }
  void handle_close(absl::Status /*reason*/) override {}

  std::unique_ptr<Stream> stream;
  std::vector<std::vector<Buffer>> frames;
};

TEST_F(StreamPairTest, PassesEachBufferByReferenceWithItsOwnFrame) {
  auto [output, input] = create_stream_pair(process, {});
  const RawPeer sender(std::move(output));
  FrameReader receiver;
  receiver.stream = std::move(input);
  receiver.stream->start(receiver);
  const std::array buffers{Buffer::copy_from(view_text("ab")), Buffer::copy_from(view_text("cd"))};
  for (const Payload& payload : {Payload{.data = view_text("copied")},
                                 {.data_buffers = std::span(buffers).last(1)},
                                 {.data_buffers = buffers},
                                 {.data_buffers = buffers, .may_stay_scattered = true}}) {
    write_frame(*sender.stream, {.payload = payload});
  }
  EXPECT_EQ(sender.stream->get_queued_bytes(), (4 * sizeof(FrameHeader)) + 16);
  scheduler.run_until_idle();
  ASSERT_EQ(receiver.frames.size(), 4);
  EXPECT_THAT(receiver.frames[0].at(0).bytes(), ElementsAreArray(view_text("copied")));
  EXPECT_EQ(receiver.frames[1].at(0).data(), buffers[1].data());
  EXPECT_THAT(receiver.frames[2].at(0).bytes(), ElementsAreArray(view_text("abcd")));
  EXPECT_EQ(receiver.frames[3].at(0).data(), buffers[0].data());
  EXPECT_EQ(receiver.frames[3].at(1).data(), buffers[1].data());
  EXPECT_EQ(sender.stream->get_queued_bytes(), 0);
}

TEST_F(StreamPairTest, PausedReaderObservesClose) {
  reader.stream->pause_input();
  writer.stream->write(view_text("dropped"));
  writer.stream.reset();
  scheduler.run_until_idle();
  EXPECT_TRUE(reader.received.empty());
  EXPECT_TRUE(reader.is_closed);
}

}  // namespace
}  // namespace remora::rpc
