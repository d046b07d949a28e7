#include "base/network_address.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <arpa/inet.h>
#include <fmt/core.h>

#include <array>

namespace remora {

std::string canonicalize_host(std::string_view host) {
  const std::string name(absl::StripSuffix(absl::StripPrefix(std::string(host), "["), "]"));
  in6_addr ip{};
  if (inet_pton(AF_INET6, name.c_str(), &ip) != 1) return absl::AsciiStrToLower(name);
  std::array<char, INET6_ADDRSTRLEN> text{};
  return fmt::format("[{}]", inet_ntop(AF_INET6, &ip, text.data(), text.size()));
}

std::string canonicalize_address(std::string_view address) {
  const size_t colon_index = address.rfind(':');
  uint32_t port = 0;
  if (colon_index == std::string_view::npos ||
      !absl::SimpleAtoi(std::string(address.substr(colon_index + 1)), &port)) {
    return std::string(address);
  }
  return fmt::format("{}:{}", canonicalize_host(address.substr(0, colon_index)), port);
}

}  // namespace remora
