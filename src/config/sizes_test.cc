#include "config/sizes.h"

#include <gmock/gmock.h>

#include "base/types.h"

namespace remora {
namespace {

TEST(SizesTest, ParsesBinaryUnitsInAnyCase) {
  const std::vector<std::pair<std::string, uint64_t>> cases{{"0", 0},
                                                            {"4096", 4096},
                                                            {"010", 10},
                                                            {"512B", 512},
                                                            {"4k", 4 * kKiB},
                                                            {"512MiB", 512 * kMiB},
                                                            {"2GiB", 2 * kGiB},
                                                            {"2G", 2 * kGiB},
                                                            {"2gib", 2 * kGiB},
                                                            {" 2 GIB\t", 2 * kGiB},
                                                            {"1T", 1024 * kGiB},
                                                            {"15EiB", 15ULL << 60},
                                                            {"18446744073709551615", UINT64_MAX}};
  for (const auto& [text, expected] : cases) {
    const absl::StatusOr<uint64_t> size_bytes = parse_size(text);
    ASSERT_TRUE(size_bytes.ok()) << size_bytes.status();
    EXPECT_EQ(*size_bytes, expected) << text;
  }
}

TEST(SizesTest, NamesTheCauseOfEachRefusal) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "whole number"},
      {"GiB", "whole number"},
      {"+1G", "whole number"},
      {"-1G", "negative"},
      {"1.5G", "fraction"},
      {"1,000", "separators"},
      {"2GB", "write 2GiB"},
      {"2X", "unknown unit"},
      {"0x1000", "unknown unit"},
      {"1e9", "unknown unit"},
      {"2GiBs", "unknown unit"},
      {"1 000", "unknown unit"},
      {std::string("1\0G", 3), "invalid size"},
      {"16EiB", "64 bits"},
      {"18446744073709551616", "64 bits"}};
  for (const auto& [text, cause] : cases) {
    EXPECT_THAT(parse_size(text).status().ToString(), testing::HasSubstr(cause)) << text;
  }
}

TEST(SizesTest, FormatsWithAtMostOneDecimal) {
  EXPECT_EQ(format_size(0), "0 B");
  EXPECT_EQ(format_size(1023), "1023 B");
  EXPECT_EQ(format_size(2 * kGiB), "2 GiB");
  EXPECT_EQ(format_size(1536 * kMiB), "1.5 GiB");
  EXPECT_EQ(format_size(UINT64_MAX), "16 EiB");
}

TEST(SizesTest, ExactFormatParsesToTheSameSize) {
  EXPECT_EQ(format_exact_size(64 * kGiB), "64GiB");
  for (const uint64_t size_bytes : {0UL, 4097UL, 1536 * kMiB, 1UL << 63, UINT64_MAX}) {
    EXPECT_EQ(parse_size(format_exact_size(size_bytes)).value_or(1), size_bytes);
  }
}

}  // namespace
}  // namespace remora
