// The monotonic clock that all measurements use.
#pragma once

#include <chrono>
#include <cmath>

namespace remora::bench {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

inline Clock::time_point add_seconds(Clock::time_point time, Seconds duration) {
  return time + std::chrono::duration_cast<Clock::duration>(duration);
}

// For reports: three decimal places.
inline double round_to_thousandths(double value) { return std::round(value * 1e3) / 1e3; }
inline double to_seconds(Seconds duration) { return round_to_thousandths(duration.count()); }
inline double to_milliseconds(Seconds duration) { return to_seconds(duration * 1e3); }
inline double to_microseconds(Seconds duration) { return to_seconds(duration * 1e6); }

}  // namespace remora::bench
