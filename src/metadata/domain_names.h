// Names of failure domains. Two spellings of one rack would let it hold two copies of a volume, so
// names are compared in a normal form.
#pragma once

#include <absl/status/status.h>

#include <string>

namespace remora::metadata {

// Applies Unicode's NFKC_Casefold, which also drops invisible characters such as a byte order mark.
// Drops quotation marks, replaces dashes with '-' and runs of whitespace with one space, and trims
// whitespace, ',' and ';'. Accepts any text, since stored host records were not validated: if
// nothing would remain, or `text` is not UTF-8, the result is `text`.
std::string normalize_domain(const std::string& text);

// Fails with kInvalidArgument if the normal form of `text` may differ from that of the intended
// name.
absl::Status validate_domain(const std::string& text);

}  // namespace remora::metadata
