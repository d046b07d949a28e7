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
