#include "metadata/domain_names.h"

#include <gmock/gmock.h>

namespace remora::metadata {
namespace {

TEST(DomainNamesTest, SpellingsOfOneNameHaveOneNormalForm) {
  for (const char* text :
       {"row a-1", "Row A-1", "\ufeffrow a-1", "\u00ef\u00bb\u00bfrow a-1", " row \t a-1\r\n",
        "row\u00a0a\u20111", "row\u202fa\u20131", "row a\u22121", "r\u00adow a-\u200b1\u200e",
        "\uff32ow\u3000a\uff0d\uff11", "\"row a-1\"", "\u201crow a-1\u201d", "\u201erow a-1\u201c",
        "' row a-1 ',", "row a-1;;\x1a"}) {
    EXPECT_EQ(normalize_domain(text), "row a-1") << text;
    EXPECT_EQ(validate_domain(text), absl::OkStatus());
  }
  EXPECT_EQ(normalize_domain("ZU\u0308RICH"), "z\u00fcrich");
}

TEST(DomainNamesTest, KeepsNamesThatDifferVisibly) {
  for (const char* text : {"1-12", "11-2", "a.1", "a_1", "a/1", "a,1", "\u0440\u044f\u04341"}) {
    EXPECT_EQ(normalize_domain(text), text);
    EXPECT_EQ(validate_domain(text), absl::OkStatus());
  }
}

TEST(DomainNamesTest, AmbiguousNamesAreInvalidButHaveANormalForm) {
  for (const char* text : {"", "\ufeff", "''", "r\u0430ck1", "rack\xa0", "rack\ufffd"}) {
    EXPECT_TRUE(absl::IsInvalidArgument(validate_domain(text))) << text;
    EXPECT_EQ(normalize_domain(text), text);
  }
  EXPECT_THAT(validate_domain("rack1\rrack2").ToString(), testing::HasSubstr("expected one line"));
}

}  // namespace
}  // namespace remora::metadata
