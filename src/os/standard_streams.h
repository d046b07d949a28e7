// Blocking, unbuffered binary input and output of a command.
#pragma once

#include <absl/status/statusor.h>

#include "base/bytes.h"

namespace remora {

// Returns fewer bytes than `bytes` has only at the end. Fails with kCancelled once
// is_interrupted().
absl::StatusOr<size_t> read_standard_input(MutableBytes bytes);
absl::Status write_standard_output(Bytes bytes);

}  // namespace remora
