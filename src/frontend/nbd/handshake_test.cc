#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "frontend/nbd/testing/test_client.h"

namespace remora::nbd {
namespace {

using absl::HexStringToBytes;
using testing::ElementsAre;
using testing::HasSubstr;
using OptionResult = TestClient::OptionResult;

class HandshakeTest : public testing::Test {
 protected:
  TestExport server;
  TestClient client{server};
  const OptionResult acknowledgement{OptionReply::kAck, ""};
};

TEST_F(HandshakeTest, GreetsWithFixedNewstyle) {
  EXPECT_EQ(client.exchange_flags(), "NBDMAGICIHAVEOPT" + HexStringToBytes("0003"));
}

TEST_F(HandshakeTest, InfoAndGoDescribeTheExport) {
  client.exchange_flags();
  for (const auto& [option, name] : {std::pair{Option::kInfo, "db"}, std::pair{Option::kGo, ""}}) {
    EXPECT_THAT(
        client.run_option(option, encode_info_request(name)),
        ElementsAre(
            OptionResult{OptionReply::kInfo, HexStringToBytes("00000000000000100000096d")},
            OptionResult{OptionReply::kInfo, HexStringToBytes("0001") + "db"},
            OptionResult{OptionReply::kInfo, HexStringToBytes("0003000002000000100002000000")},
            acknowledgement));
  }
  EXPECT_EQ(client.run_request(Command::kFlush).error, ErrorCode::kNone);
}

TEST_F(HandshakeTest, ExportNamePadsUnlessClientSetNoZeroes) {
  for (const bool is_padded : {false, true}) {
    TestClient old_client(server);
    old_client.exchange_flags(is_padded ? 0 : kFlagNoZeroes);
    old_client.send_option(Option::kExportName, "db");
    const std::string expected =
        HexStringToBytes("0000000000100000096d") + std::string(is_padded ? 124 : 0, '\0');
    EXPECT_EQ(old_client.receive_bytes(expected.size()), expected);
    EXPECT_EQ(old_client.run_request(Command::kFlush).error, ErrorCode::kNone);
  }
}

TEST_F(HandshakeTest, ListsExportAndAborts) {
  client.exchange_flags();
  EXPECT_THAT(
      client.run_option(Option::kList),
      ElementsAre(OptionResult{OptionReply::kServer, encode_string("db")}, acknowledgement));
  EXPECT_THAT(client.run_option(Option::kAbort), ElementsAre(acknowledgement));
  EXPECT_TRUE(client.wait_for_close());
}

TEST_F(HandshakeTest, InvalidOptionGetsErrorAndNegotiationContinues) {
  struct Case {
    Option option;
    std::string data;
    OptionReply expected_type;
    std::string expected_message;
  };
  const std::vector<Case> cases = {
      {static_cast<Option>(5), "data", OptionReply::kErrorUnsupported, "option=5"},
      {Option::kList, "x", OptionReply::kErrorInvalid, "length_bytes=1"},
      {Option::kStructuredReply, "x", OptionReply::kErrorInvalid, "length_bytes=1"},
      {Option::kGo, encode_info_request("a\nb"), OptionReply::kErrorUnknown, R"(export "a\nb")"},
      {Option::kGo, "", OptionReply::kErrorInvalid, "name length"},
      {Option::kGo, encode_integer(~0U) + "db", OptionReply::kErrorInvalid, "name length"},
      {Option::kGo, encode_info_request("db") + "x", OptionReply::kErrorInvalid, "request count"},
      {Option::kSetMetaContext, encode_queries({}), OptionReply::kErrorInvalid, "structured"},
      {Option::kListMetaContext, encode_string("") + encode_integer(~0U),
       OptionReply::kErrorInvalid, "queries"}};
  client.exchange_flags();
  for (const Case& test_case : cases) {
    const OptionResult result = client.run_option(test_case.option, test_case.data).at(0);
    EXPECT_EQ(result.type, test_case.expected_type) << test_case.expected_message;
    EXPECT_THAT(result.data, HasSubstr(test_case.expected_message));
  }
  EXPECT_EQ(client.run_option(Option::kGo, encode_info_request("db")).back(), acknowledgement);
}

TEST_F(HandshakeTest, WildcardListsAllocationContextButDoesNotSelectIt) {
  client.exchange_flags();
  client.run_option(Option::kStructuredReply);
  const auto match_context = [&](uint32_t context_id) {
    return ElementsAre(
        OptionResult{OptionReply::kMetaContext, encode_integer(context_id) + "base:allocation"},
        acknowledgement);
  };
  EXPECT_THAT(client.run_option(Option::kListMetaContext, encode_queries({})), match_context(0));
  EXPECT_THAT(client.run_option(Option::kListMetaContext, encode_queries({"base:"})),
              match_context(0));
  EXPECT_THAT(
      client.run_option(Option::kSetMetaContext, encode_queries({"x:y", "base:allocation"})),
      match_context(kAllocationContextId));
  EXPECT_THAT(client.run_option(Option::kSetMetaContext, encode_queries({"base:"})),
              ElementsAre(acknowledgement));
  client.run_option(Option::kGo, encode_info_request("db"));
  EXPECT_THAT(client.run_request(Command::kBlockStatus, 0, 512).payload,
              HasSubstr("no metadata context"));
}

TEST_F(HandshakeTest, MalformedHandshakeClosesConnection) {
  const std::string flags = encode_integer(kFlagFixedNewstyle);
  for (const std::string& bytes :
       {encode_integer(4), flags + encode_struct(OptionHeader{.magic = 1}),
        flags + encode_struct(OptionHeader{.option = Option::kGo, .length_bytes = ~0U}),
        flags + encode_struct(OptionHeader{.option = Option::kExportName, .length_bytes = 1}) +
            "x"}) {
    TestClient malformed_client(server);
    malformed_client.send_bytes(bytes);
    EXPECT_TRUE(malformed_client.wait_for_close());
  }
  EXPECT_EQ(server.volume->get_connection_count(), 1);
}

}  // namespace
}  // namespace remora::nbd
