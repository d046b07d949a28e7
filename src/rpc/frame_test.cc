#include "rpc/frame.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>

namespace remora::rpc {
namespace {

using testing::ElementsAreArray;
using testing::HasSubstr;

// The example in docs/wire-format.md.
std::string get_example_frame() {
  return absl::HexStringToBytes(
             "03010200"
             "7320311f"
             "0700000000000000"
             "0400000004000000") +
         "bodydata";
}

absl::Status get_parse_status(const std::string& encoded) {
  Bytes input = view_text(encoded);
  return consume_frame(input).status();
}

TEST(FrameTest, ParsesDocumentedEncoding) {
  const std::string encoded = get_example_frame() + "next";
  Bytes input = view_text(encoded);
  const Frame frame = consume_frame(input).value().value();
  EXPECT_EQ(frame.kind, FrameKind::kRequest);
  EXPECT_EQ(frame.code, 2);
  EXPECT_EQ(frame.request_id, RequestId(7));
  EXPECT_THAT(frame.payload.body, ElementsAreArray(view_text("body")));
  EXPECT_THAT(frame.payload.data, ElementsAreArray(view_text("data")));
  EXPECT_THAT(input, ElementsAreArray(view_text("next")));
}

TEST(FrameTest, ConsumesNothingOfIncompleteFrame) {
  const std::string encoded = get_example_frame();
  for (size_t size_bytes = 0; size_bytes < encoded.size(); ++size_bytes) {
    Bytes input = view_text(encoded).first(size_bytes);
    EXPECT_FALSE(consume_frame(input).value().has_value());
    EXPECT_EQ(input.size(), size_bytes);
  }
}

TEST(FrameTest, NeverAcceptsBitFlipInHeaderOrBody) {
  for (size_t bit = 0; bit < 8 * (sizeof(FrameHeader) + 4); ++bit) {
    std::string encoded = get_example_frame() + std::string(256, '\0');
    encoded[bit / 8] ^= 1 << bit % 8;
    Bytes input = view_text(encoded);
    EXPECT_FALSE(consume_frame(input).value_or(std::nullopt).has_value()) << "bit=" << bit;
  }
}

TEST(FrameTest, ErrorsNameTheCause) {
  const auto corrupt_byte = [](size_t offset_bytes, char value) {
    std::string encoded = get_example_frame();
    encoded[offset_bytes] = value;
    return get_parse_status(encoded).ToString();
  };
  EXPECT_THAT(corrupt_byte(0, 9), HasSubstr("format_version=9, expected 3"));
  EXPECT_THAT(corrupt_byte(23, 1), HasSubstr("frame_bytes=16777248 exceeds the limit of 16777216"));
  EXPECT_THAT(corrupt_byte(24, 'x'), HasSubstr("frame has checksum="));
}

TEST(FrameTest, ErrorFrameNeverDecodesAsSuccess) {
  for (const uint16_t code : {0, 17, 65535}) {
    EXPECT_TRUE(absl::IsUnknown(decode_error({.kind = FrameKind::kFailure,
                                              .code = code,
                                              .payload = {view_text(std::string(2, '\0'))}})));
  }
}

}  // namespace
}  // namespace remora::rpc
