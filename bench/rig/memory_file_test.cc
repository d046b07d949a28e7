#include "bench/rig/memory_file.h"

#include <gtest/gtest.h>

#include <random>

#include "base/types.h"

namespace remora::bench {
namespace {

std::string read_range(const MemoryFile& file, uint64_t offset_bytes, uint64_t length_bytes) {
  std::string data;
  for (const iovec& part : file.view_range(offset_bytes, length_bytes)) {
    data.append(static_cast<const char*>(part.iov_base), part.iov_len);
  }
  return data;
}

TEST(MemoryFileTest, MatchesAStringUnderRandomWritesAndTruncations) {
  ExtentPool pool(kMiB);
  MemoryFile file(pool);
  std::string expected;
  std::mt19937 random(1);
  const auto draw_size = [&] { return random() % (kMiB / 4); };
  for (int step = 0; step < 500; ++step) {
    if (random() % 3 == 0) {
      expected.resize(draw_size());
      file.set_size(expected.size());
    } else {
      const uint64_t offset_bytes = draw_size();
      const std::string data(draw_size(), static_cast<char>(step));
      expected.resize(std::max(expected.size(), offset_bytes + data.size()));
      expected.replace(offset_bytes, data.size(), data);
      ASSERT_TRUE(file.write_range(offset_bytes, data));
    }
    const uint64_t offset_bytes = std::min(draw_size(), expected.size());
    ASSERT_TRUE(read_range(file, offset_bytes, kMiB) == expected.substr(offset_bytes)) << step;
  }
}

TEST(MemoryFileTest, WriteFailsUntilAnotherFileFreesItsExtents) {
  ExtentPool pool(kMiB);
  const std::string data(kMiB, 'x');
  MemoryFile file(pool);
  {
    MemoryFile other_file(pool);
    ASSERT_TRUE(other_file.write_range(0, data));
    EXPECT_FALSE(file.write_range(0, data));
  }
  EXPECT_TRUE(file.write_range(0, data));
}

}  // namespace
}  // namespace remora::bench
