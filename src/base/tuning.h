#pragma once

#include <cstdlib>

// Temporary switches for experiments: the integer in the environment variable T_<name>.
#define REMORA_TUNING(name, default_value)                    \
  ([] {                                                       \
    static const long value = [] {                            \
      const char* text = std::getenv("T_" #name);             \
      return text ? std::atol(text) : long{default_value};    \
    }();                                                      \
    return value;                                             \
  }())
