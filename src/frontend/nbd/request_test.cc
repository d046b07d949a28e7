// The effect of each command and its reply, with simple and with structured replies.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "frontend/nbd/reply.h"
#include "frontend/nbd/testing/test_client.h"

namespace remora::nbd {
namespace {

using testing::HasSubstr;
using ReplyMode = TestClient::ReplyMode;

class RequestTest : public testing::TestWithParam<ReplyMode> {
 protected:
  void expect_error(const TestClient::Reply& reply, ErrorCode code, const std::string& message) {
    EXPECT_EQ(reply.error, code) << message;
    if (GetParam() == ReplyMode::kStructured) EXPECT_THAT(reply.payload, HasSubstr(message));
  }

  TestExport server;
  TestClient client{server, GetParam()};
};
INSTANTIATE_TEST_SUITE_P(ReplyModes, RequestTest,
                         testing::Values(ReplyMode::kSimple, ReplyMode::kStructured));

TEST_P(RequestTest, ReadReflectsWriteTrimAndWriteZeroes) {
  constexpr uint64_t kOffsetBytes = kMiB - 2560;
  constexpr uint16_t kZeroFlags = kCommandFlagFua | kCommandFlagNoHole | kCommandFlagFastZero;
  for (const TestClient::Reply& reply :
       {client.run_request(Command::kWrite, kOffsetBytes, 2560, 'a', kCommandFlagFua),
        client.run_request(Command::kTrim, kOffsetBytes + 512, 512),
        client.run_request(Command::kWriteZeroes, kOffsetBytes + 1536, 512, 0, kZeroFlags)}) {
    EXPECT_EQ(reply.error, ErrorCode::kNone);
  }
  const std::string data(512, 'a');
  const std::string zeros(512, '\0');
  EXPECT_EQ(client.run_request(Command::kRead, kOffsetBytes, 2560).payload,
            data + zeros + data + zeros + data);
}

TEST_P(RequestTest, InvalidRequestNeverReachesDeviceAndKeepsConnection) {
  struct Case {
    Command command;
    uint64_t offset_bytes;
    uint32_t length_bytes;
    uint16_t flags;
    ErrorCode expected_code;
    std::string expected_message;
  };
  const std::vector<Case> cases = {
      {Command::kRead, kMiB, 512, 0, ErrorCode::kInvalid, "past the end"},
      {Command::kTrim, 512, kMiB, 0, ErrorCode::kInvalid, "past the end"},
      {Command::kWrite, kMiB - 512, 1024, 0, ErrorCode::kNoSpace, "size_bytes=1048576"},
      {Command::kWrite, -512UL, 1024, 0, ErrorCode::kNoSpace, "past the end"},
      {Command::kWriteZeroes, kMiB, 512, 0, ErrorCode::kNoSpace, "past the end"},
      {Command::kWrite, 1, 512, 0, ErrorCode::kInvalid, "offset_bytes=1 length_bytes=512"},
      {Command::kRead, 0, 511, 0, ErrorCode::kInvalid, "not aligned to 512"},
      {Command::kWrite, 0, 0, 0, ErrorCode::kInvalid, "length_bytes is 0"},
      {Command::kRead, 0, ~511U, 0, ErrorCode::kInvalid, "maximum payload"},
      {Command::kWrite, 0, kMaxPayloadBytes + 512, 0, ErrorCode::kInvalid, "maximum payload"},
      {Command::kWrite, 0, 512, kCommandFlagNoHole, ErrorCode::kInvalid, "flags=0x2"},
      {static_cast<Command>(99), 0, 512, 0, ErrorCode::kInvalid, "command=99"}};
  server.fabric.get_options().window_bytes = kMaxPayloadBytes / 4;
  for (const auto& [command, offset_bytes, length_bytes, flags, code, message] : cases) {
    expect_error(client.run_request(command, offset_bytes, length_bytes, 'w', flags), code,
                 message);
  }
  EXPECT_EQ(server.device.request_count, 0);
  EXPECT_EQ(client.run_request(Command::kRead, 0, 512).payload, std::string(512, '\0'));
}

TEST_P(RequestTest, FormerOwnerFailsReadsAndWritesButFlushes) {
  server.device.error = IoError::kNotOwner;
  for (const Command command : {Command::kRead, Command::kWrite, Command::kTrim}) {
    expect_error(client.run_request(command, 0, 512), ErrorCode::kNotPermitted, "migrated");
  }
  EXPECT_EQ(client.run_request(Command::kFlush).error, ErrorCode::kNone);
  EXPECT_EQ(server.device.request_count, 3);
}

TEST_P(RequestTest, FailedReadSendsNoData) {
  server.device.error = IoError::kDamaged;
  expect_error(client.run_request(Command::kRead, 0, 4096), ErrorCode::kIo, "checksum");
  server.scheduler.run_until_idle();
  EXPECT_EQ(client.get_unread_bytes(), 0);
}

TEST(BlockStatusTest, ReportsHolesAndLimitsExtentCount) {
  TestExport server(4 * kMiB);
  TestClient client(server, ReplyMode::kStructured);
  client.run_request(Command::kWrite, 512, 512);
  const std::string context = encode_integer(kAllocationContextId);
  const std::string hole = encode_integer(512) + encode_integer(kStateHole | kStateZero);
  const std::string data = encode_integer(512) + encode_integer(0);
  EXPECT_EQ(client.run_request(Command::kBlockStatus, 0, 1536).payload,
            context + hole + data + hole);
  EXPECT_EQ(client.run_request(Command::kBlockStatus, 512, 1024, 0, kCommandFlagReqOne).payload,
            context + data);
  EXPECT_EQ(client.run_request(Command::kBlockStatus, 0, 4 * kMiB).payload.size(),
            context.size() + kMaxReplyExtents * hole.size());
}

}  // namespace
}  // namespace remora::nbd
