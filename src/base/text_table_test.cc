#include "base/text_table.h"

#include <gtest/gtest.h>

namespace remora {
namespace {

TEST(TextTableTest, AlignsColumnsWithoutTrailingSpaces) {
  const Table rows{{"NAME", "SIZE"}, {"volume", "1"}, {"a"}};
  EXPECT_EQ(format_table(rows), "NAME    SIZE\nvolume  1\na\n");
  EXPECT_EQ(format_table(rows, 1), "NAME    SIZE\nvolume     1\na\n");
}

}  // namespace
}  // namespace remora
