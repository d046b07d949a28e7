#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include "proto/statistics.pb.h"

namespace remora {

// Returns the name that the CLI's JSON and the metrics use, such as "max_rate".
inline std::string get_bottleneck_name(proto::CopyBottleneck bottleneck) {
  return absl::AsciiStrToLower(
      absl::StripPrefix(proto::CopyBottleneck_Name(bottleneck), "COPY_BOTTLENECK_"));
}

}  // namespace remora
