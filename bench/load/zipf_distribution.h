// Zipf's distribution for any exponent; Abseil's requires one above 1.
#pragma once

#include <absl/random/uniform_real_distribution.h>

#include <cstdint>
#include <random>

namespace remora::bench {

// Draws rank r from [0, rank_count) with probability proportional to (r + 1)^-exponent, in constant
// time, by rejection-inversion (Hoermann and Derflinger).
class ZipfDistribution {
 public:
  // `rank_count` is positive and `exponent` is not negative.
  ZipfDistribution(uint64_t rank_count, double exponent);

  uint64_t draw_rank(std::mt19937_64& random);

 private:
  double integrate_density(double position) const;
  double invert_integral(double area) const;

  double rank_count_;
  double exponent_;
  absl::uniform_real_distribution<double> area_distribution_;
};

}  // namespace remora::bench
