#include "config/addresses.h"

#include <absl/status/statusor.h>
#include <arpa/inet.h>
#include <fmt/core.h>

#include <charconv>
#include <optional>

#include "base/network_address.h"

namespace remora {
namespace {

std::optional<uint16_t> parse_port(const std::string& address) {
  const size_t separator = address.rfind(':');
  if (separator == std::string::npos) return std::nullopt;
  uint16_t port = 0;
  const char* end = address.data() + address.size();
  const auto result = std::from_chars(address.data() + separator + 1, end, port);
  if (result.ec != std::errc() || result.ptr != end) return std::nullopt;
  return port;
}

absl::Status make_address_error(const std::string& address, std::string_view expected) {
  return absl::InvalidArgumentError(fmt::format("expected {}, found '{}'", expected, address));
}

// An IPv4 address occupies the first four bytes of the result.
absl::StatusOr<in6_addr> parse_ip_and_port(const std::string& address) {
  in6_addr ip{};
  const int family = address.starts_with('[') ? AF_INET6 : AF_INET;
  if (parse_port(address) && inet_pton(family, get_address_host(address).c_str(), &ip) == 1)
    return ip;
  return make_address_error(address, "IP:PORT, such as 10.0.0.1:7400 or [fd00::1]:7400");
}

}  // namespace

absl::Status validate_bind_address(const std::string& address) {
  return parse_ip_and_port(address).status();
}

absl::Status validate_listen_address(const std::string& address) {
  const absl::StatusOr<in6_addr> ip = parse_ip_and_port(address);
  if (ip.ok() && IN6_IS_ADDR_UNSPECIFIED(&*ip)) {
    return make_address_error(address, "an IP that other machines can connect to");
  }
  return ip.status();
}

absl::Status validate_endpoint(const std::string& address) {
  if (parse_port(address) == 0) return make_address_error(address, "a port from 1 to 65535");
  return validate_listen_address(address);
}

absl::Status validate_etcd_endpoint(const std::string& address) {
  const std::string host = get_address_host(address);
  if (parse_port(address).value_or(0) == 0 || host.empty() ||
      host.find_first_of("/, \t") != std::string::npos) {
    return make_address_error(address, "one HOST:PORT without a scheme, such as 10.0.0.1:2379");
  }
  return absl::OkStatus();
}

bool is_loopback_ip(const std::string& ip) {
  return ip.starts_with("127.") || canonicalize_host(ip) == "[::1]";
}

std::string get_address_host(const std::string& address) {
  const std::string host = address.substr(0, address.rfind(':'));
  return host.starts_with('[') && host.ends_with(']') ? host.substr(1, host.size() - 2) : host;
}

int get_address_port(const std::string& address) { return parse_port(address).value_or(0); }

std::string replace_address_port(const std::string& address, int port) {
  return fmt::format("{}:{}", address.substr(0, address.rfind(':')), port);
}

}  // namespace remora
