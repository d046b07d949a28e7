#include "metadata/domain_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <string_view>
#include <vector>

namespace remora::metadata {
namespace {

using CodePoints = std::vector<int32_t>;

bool is_one_of(int32_t code_point, std::u32string_view characters) {
  return characters.find(code_point) != std::u32string_view::npos;
}

// Returns zero for a character that the normal form omits.
int32_t fold_punctuation(int32_t code_point) {
  switch (utf8proc_category(code_point)) {
    case UTF8PROC_CATEGORY_CC:
    case UTF8PROC_CATEGORY_ZL:
    case UTF8PROC_CATEGORY_ZP:
    case UTF8PROC_CATEGORY_ZS:
      return ' ';
    case UTF8PROC_CATEGORY_PD:
      return '-';
    case UTF8PROC_CATEGORY_PF:
    case UTF8PROC_CATEGORY_PI:
      return 0;
    default:
      if (is_one_of(code_point, U"\u2212\u2043")) return '-';
      return is_one_of(code_point, U"\"'`\u02bc\u201a\u201e\u2032") ? 0 : code_point;
  }
}

// The result is empty if `text` is not UTF-8.
CodePoints fold_text(std::string text) {
  // A UTF-8 byte order mark that was decoded as Latin-1.
  absl::StrReplaceAll({{"\u00ef\u00bb\u00bf", ""}}, &text);
  // NOLINTNEXTLINE(clang-analyzer-optin.core.EnumCastOutOfRange): the enumerators are flags.
  constexpr auto kOptions = static_cast<utf8proc_option_t>(UTF8PROC_COMPOSE | UTF8PROC_COMPAT |
                                                           UTF8PROC_CASEFOLD | UTF8PROC_IGNORE);
  const auto decompose_into = [&](CodePoints& output) {
    return utf8proc_decompose(reinterpret_cast<const uint8_t*>(text.data()), std::ssize(text),
                              output.data(), std::ssize(output), kOptions);
  };
  CodePoints decomposed(1);
  const auto length = decompose_into(decomposed);
  if (length <= 0) return {};
  decomposed.resize(length);
  decompose_into(decomposed);

  constexpr std::u32string_view kTrimmedCharacters = U" ,;";
  CodePoints result;
  for (const int32_t original : decomposed) {
    const int32_t code_point = fold_punctuation(original);
    const bool is_redundant = result.empty() ? is_one_of(code_point, kTrimmedCharacters)
                                             : code_point == ' ' && result.back() == ' ';
    if (code_point != 0 && !is_redundant) result.push_back(code_point);
  }
  while (!result.empty() && is_one_of(result.back(), kTrimmedCharacters)) result.pop_back();
  result.resize(utf8proc_normalize_utf32(result.data(), std::ssize(result), kOptions));
  return result;
}

bool is_greek_or_cyrillic(int32_t code_point) { return code_point >= 0x370 && code_point < 0x530; }

}  // namespace

std::string normalize_domain(const std::string& text) {
  std::string name;
  for (const int32_t code_point : fold_text(text)) {
    std::array<uint8_t, 4> bytes;
    name.append(bytes.begin(), bytes.begin() + utf8proc_encode_char(code_point, bytes.data()));
  }
  return name.empty() ? text : name;
}

absl::Status validate_domain(const std::string& text) {
  const auto make_error = [&](const char* expected) {
    return absl::InvalidArgumentError(
        fmt::format("expected {}, found '{}'", expected, absl::CHexEscape(text)));
  };
  const CodePoints name = fold_text(text);
  if (name.empty() || std::ranges::count(name, 0xfffd) != 0) return make_error("a name in UTF-8");
  if (absl::StripAsciiWhitespace(text).find_first_of("\r\n") != absl::string_view::npos) {
    return make_error("one line");
  }
  const auto is_latin = [](int32_t code_point) { return code_point >= 'a' && code_point <= 'z'; };
  if (std::ranges::any_of(name, is_latin) && std::ranges::any_of(name, is_greek_or_cyrillic)) {
    return make_error("no mix of Latin with Greek or Cyrillic letters, which look alike");
  }
  return absl::OkStatus();
}

}  // namespace remora::metadata
