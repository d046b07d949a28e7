// Temporary: selects a variant for a benchmark.
#pragma once

#include <cstdlib>

namespace remora {

inline int read_variant(const char* name) {
  const char* text = std::getenv(name);
  return text == nullptr ? 0 : std::atoi(text);
}

}  // namespace remora
