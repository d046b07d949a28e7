#pragma once

#include <string>

namespace remora::dev {

// True if an HTTP server at `address`, which is "IP:PORT", serves a page within 2 s.
bool is_status_page_served(const std::string& address);

}  // namespace remora::dev
