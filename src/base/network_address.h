// One spelling for each network address, so that addresses can be compared as text.
#pragma once

#include <string>
#include <string_view>

namespace remora {

// Spells an IPv6 address, with or without brackets, as inet_ntop() does and in brackets. Returns a
// DNS name in lower case.
std::string canonicalize_host(std::string_view host);
// The same for "HOST:PORT". For an IP, the result is what a socket reports as its address.
std::string canonicalize_address(std::string_view address);

}  // namespace remora
