#include "metadata/keys.h"

#include <gmock/gmock.h>

namespace remora::metadata {
namespace {

using ::testing::Not;
using ::testing::StartsWith;

TEST(KeysTest, IdsRoundTrip) {
  for (const uint64_t id : {uint64_t{1}, uint64_t{0xabc}, ~uint64_t{0}}) {
    EXPECT_EQ(parse_trailing_id(get_volume_key(VolumeId(id))), id);
    EXPECT_EQ(parse_trailing_id(get_tombstone_key("host1", ReplicaId(id))), id);
    EXPECT_EQ(parse_trailing_id(get_attachment_key("host1", VolumeId(id))), id);
  }
}

TEST(KeysTest, RejectsMalformedIds) {
  for (const char* key : {"", "a/", "a/123", "a/000000000000000g", "a/00000000000000001"}) {
    EXPECT_EQ(parse_trailing_id(key), std::nullopt) << key;
  }
}

TEST(KeysTest, PrefixOfOneHostExcludesAHostWithALongerName) {
  EXPECT_THAT(get_tombstone_key("host10", ReplicaId(1)),
              Not(StartsWith(get_tombstone_prefix("host1"))));
  EXPECT_THAT(get_attachment_key("host10", VolumeId(1)),
              Not(StartsWith(get_attachment_prefix("host1"))));
}

TEST(KeysTest, PrefixesThatHostsWriteExcludeOtherKeys) {
  for (const std::string& key :
       {get_volume_name_key("v"), get_host_policy_key("h"), get_host_key("h"),
        get_watermark_key("h"), std::string(kLeaderKey)}) {
    EXPECT_THAT(key, Not(StartsWith(kVolumePrefix)));
    EXPECT_THAT(key, Not(StartsWith(kOrderPrefix)));
  }
  EXPECT_THAT(get_watermark_key("h"), Not(StartsWith(kHostPrefix)));
}

}  // namespace
}  // namespace remora::metadata
