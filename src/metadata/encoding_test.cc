#include "metadata/encoding.h"

#include <gmock/gmock.h>

#include "proto/records.pb.h"

namespace remora::metadata {
namespace {

std::string encode_host() {
  proto::HostRecord host;
  host.set_name("host1");
  return encode_value(host);
}

absl::Status decode_host(const std::string& value, Revision revision = 1) {
  return decode_value<proto::HostRecord>({"some/key", value, revision}).status();
}

TEST(EncodingTest, RoundTrips) {
  EXPECT_EQ(decode_value<proto::HostRecord>({"key", encode_host(), 1})->name(), "host1");
}

TEST(EncodingTest, MissingKeyIsNotFound) { EXPECT_TRUE(absl::IsNotFound(decode_host("", 0))); }

TEST(EncodingTest, DetectsEveryTruncationAndChangedByte) {
  const std::string value = encode_host();
  for (size_t index = 0; index < value.size(); ++index) {
    std::string changed = value;
    changed[index] ^= 1;
    EXPECT_TRUE(absl::IsDataLoss(decode_host(changed))) << index;
    EXPECT_TRUE(absl::IsDataLoss(decode_host(value.substr(0, index)))) << index;
  }
  EXPECT_THAT(decode_host("x").ToString(), ::testing::HasSubstr("some/key"));
}

}  // namespace
}  // namespace remora::metadata
