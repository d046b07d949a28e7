// Conversions between base types and their protobuf messages.
#pragma once

#include <absl/status/statusor.h>

#include "base/interval_set.h"
#include "proto/replica.pb.h"

namespace remora {

template <class T>
proto::IntervalSet encode_intervals(const IntervalSet<T>& set);

// Fails unless the bounds are paired and strictly increasing.
template <class T>
absl::StatusOr<IntervalSet<T>> decode_intervals(const proto::IntervalSet& message);

}  // namespace remora
