#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <random>

#include "io/event_loop.h"

namespace remora::sim {

// Seeded draws that are identical on every platform, which the standard distributions are not.
// Ranges include both bounds.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t draw_bits() { return engine_(); }
  // Returns a value in [0, count). `count` is above zero.
  uint64_t draw_index(uint64_t count) {
    return static_cast<uint64_t>((static_cast<__uint128_t>(draw_bits()) * count) >> 64U);
  }
  uint64_t draw_integer(uint64_t min, uint64_t max) { return min + draw_index(max - min + 1); }
  bool draw_boolean(double probability = 0.5) {
    return probability > 0 && static_cast<double>(draw_bits() >> 11U) * 0x1p-53 < probability;
  }
  Duration draw_duration(Duration min, Duration max) {
    return Duration(draw_integer(min.count(), max.count()));
  }
  // Every power of two in the range is about equally likely. `min` is above zero.
  uint64_t draw_log_uniform(uint64_t min, uint64_t max) {
    const uint64_t low = uint64_t{1}
                         << (draw_integer(std::bit_width(min), std::bit_width(max)) - 1);
    return draw_integer(std::max(min, low), std::min(max, low + (low - 1)));
  }
  Duration draw_log_uniform(Duration min, Duration max) {
    return Duration(draw_log_uniform(min.count(), max.count()));
  }
  // `range` is not empty.
  template <class Range>
  auto& draw_element(Range& range) {
    return *std::next(std::begin(range), draw_index(std::size(range)));
  }
  template <class T>
  T draw_element(std::initializer_list<T> values) {
    return std::data(values)[draw_index(values.size())];
  }

 private:
  std::mt19937_64 engine_;
};

// A uniform delay with an occasional long outlier.
struct Latency {
  Duration min{};
  Duration max{};
  double outlier_probability = 0;
  Duration max_outlier = 1s;

  Duration draw_delay(Random& random) const {
    const Duration delay = random.draw_duration(min, max);
    if (!random.draw_boolean(outlier_probability)) return delay;
    return delay + random.draw_log_uniform(1us, max_outlier);
  }
};

}  // namespace remora::sim
