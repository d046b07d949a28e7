#include "metadata/names.h"

#include <gmock/gmock.h>

namespace remora::metadata {
namespace {

using ::testing::HasSubstr;

TEST(NamesTest, AcceptsValidNames) {
  for (const std::string& name :
       std::vector<std::string>{"a", "7", "db-1.A_b", std::string(63, 'x')}) {
    EXPECT_TRUE(validate_volume_name(name).ok()) << name;
  }
}

TEST(NamesTest, RejectsInvalidNames) {
  for (const std::string& name : std::vector<std::string>{"",
                                                          "-a",
                                                          ".",
                                                          "_a",
                                                          "a/b",
                                                          "a b",
                                                          "a\n",
                                                          "\xc3\xa9",
                                                          std::string(64, 'x'),
                                                          {'a', '\0'}}) {
    EXPECT_TRUE(absl::IsInvalidArgument(validate_volume_name(name))) << name;
  }
}

TEST(NamesTest, ErrorNamesTheKindAndEscapesTheName) {
  EXPECT_THAT(validate_host_name("a\n").ToString(), HasSubstr("invalid host name 'a\\n'"));
}

}  // namespace
}  // namespace remora::metadata
