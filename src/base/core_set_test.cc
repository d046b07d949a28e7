#include "base/core_set.h"

#include <gmock/gmock.h>

namespace remora {
namespace {

TEST(CoreSetTest, FormatsParsedListsAsSortedRanges) {
  EXPECT_EQ(parse_cores("8,2-4").value(), CoreSet({2, 3, 4, 8}));
  EXPECT_EQ(format_cores(parse_cores("1023,7,0,1,3-3,5-6").value()), "0-1,3,5-7,1023");
}

TEST(CoreSetTest, RejectsMalformedLists) {
  for (const char* text : {"", "1,", "-1", "1-", "3-2", "1-2-3", "1 2", "0-1024", "99999999999"}) {
    EXPECT_THAT(parse_cores(text).status().ToString(), testing::HasSubstr("such as")) << text;
  }
  EXPECT_EQ(parse_cores("1-3,3").status().message(), "core 3 is listed twice");
}

}  // namespace
}  // namespace remora
