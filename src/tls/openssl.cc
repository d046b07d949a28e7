#include "tls/openssl.h"

#include <fmt/core.h>
#include <openssl/err.h>

#include <system_error>

namespace remora {

std::string consume_openssl_error() {
  const auto error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

absl::Status make_load_error(std::string_view description, const std::string& path) {
  return absl::InvalidArgumentError(
      fmt::format("cannot load the {} from {}: {}", description, path, consume_openssl_error()));
}

}  // namespace remora
