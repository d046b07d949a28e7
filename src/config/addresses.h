// Validation of the network addresses in configuration files and options.
#pragma once

#include <absl/status/status.h>

#include <string>

namespace remora {

// "IP:PORT" that others can connect to, so not a wildcard. Port 0 selects a free port.
absl::Status validate_listen_address(const std::string& address);
// The same, without port 0.
absl::Status validate_endpoint(const std::string& address);
// "HOST:PORT", where HOST may be a DNS name.
absl::Status validate_etcd_endpoint(const std::string& address);
// "IP:PORT", where a wildcard and port 0 are allowed.
absl::Status validate_bind_address(const std::string& address);

bool is_loopback_ip(const std::string& ip);

// Returns what precedes the port, without the brackets of an IPv6 address.
std::string get_address_host(const std::string& address);
// Returns 0 if `address` has no valid port.
int get_address_port(const std::string& address);
std::string replace_address_port(const std::string& address, int port);

}  // namespace remora
