#include "bench/load/zipf_distribution.h"

#include <algorithm>
#include <cmath>

namespace remora::bench {

ZipfDistribution::ZipfDistribution(uint64_t rank_count, double exponent)
    : rank_count_(static_cast<double>(rank_count)),
      exponent_(exponent),
      area_distribution_(integrate_density(1.5) - 1, integrate_density(rank_count_ + 0.5)) {}

uint64_t ZipfDistribution::draw_rank(std::mt19937_64& random) {
  while (true) {
    const double area = area_distribution_(random);
    const double position = std::clamp(std::round(invert_integral(area)), 1.0, rank_count_);
    if (area >= integrate_density(position + 0.5) - std::pow(position, -exponent_)) {
      return static_cast<uint64_t>(position) - 1;
    }
  }
}

double ZipfDistribution::integrate_density(double position) const {
  const double power = 1 - exponent_;
  return power == 0 ? std::log(position) : std::expm1(power * std::log(position)) / power;
}

double ZipfDistribution::invert_integral(double area) const {
  const double power = 1 - exponent_;
  return std::exp(power == 0 ? area : std::log1p(power * area) / power);
}

}  // namespace remora::bench
