#include "tls/revocation_list.h"

#include <gmock/gmock.h>

#include <fstream>

#include "os/temporary_directory.h"

namespace remora {
namespace {

absl::StatusOr<std::set<std::string>> parse_revoked_keys(const std::string& text) {
  const TemporaryDirectory directory;
  std::ofstream(directory.get_path("revoked-keys")) << text;
  return read_revoked_keys(directory.get_path("ca.crt"));
}

TEST(RevokedKeysTest, EditedFileHasTheSameKeys) {
  const std::string first(64, 'a');
  const std::string second(64, 'b');
  EXPECT_THAT(parse_revoked_keys("\xEF\xBB\xBF" + first + " # Laptop\r\n\r\n# Old\n\t" +
                                 std::string(64, 'B'))
                  .value(),
              testing::ElementsAre(first, second));
}

TEST(RevokedKeysTest, OtherTextIsRefused) {
  for (const std::string& text : {std::string(63, 'a'), std::string(64, 'g')})
    EXPECT_THAT(parse_revoked_keys(text).status().ToString(), testing::HasSubstr("revoked-keys"));
}

}  // namespace
}  // namespace remora
