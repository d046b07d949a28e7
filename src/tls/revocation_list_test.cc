#include "tls/revocation_list.h"

#include <gmock/gmock.h>

#include <fstream>

#include "os/files.h"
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

TEST(RevokedKeysTest, AdditionKeepsTheExistingText) {
  const std::string old_id(64, 'b');
  const std::string new_id(64, 'a');
  // Each case has the file's text, and the text that the addition must append.
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", new_id + "\n" + old_id + "\n"},
      {"# Leaked\n" + old_id + "  # Laptop\n", new_id + "\n"},
      {old_id, "\n" + new_id + "\n"},
      {old_id + " # No final newline", "\n" + new_id + "\n"},
      {"\xEF\xBB\xBF# Leaked\r\n" + std::string(64, 'B') + "\r\n", new_id + "\n"},
      {old_id + "\r\n# No final newline", "\n" + new_id + "\n"},
  };
  for (const auto& [text, expected_suffix] : cases) {
    const TemporaryDirectory directory;
    const std::string ca_path = directory.get_path("ca.crt");
    std::ofstream(directory.get_path("revoked-keys")) << text;
    ASSERT_EQ(add_revoked_keys(ca_path, {old_id, new_id}), absl::OkStatus());
    EXPECT_EQ(read_file(directory.get_path("revoked-keys")).value(), text + expected_suffix);
    EXPECT_THAT(read_revoked_keys(ca_path).value(), testing::ElementsAre(new_id, old_id));
  }
}

}  // namespace
}  // namespace remora
