// The cases in which a check is relaxed. A product that made one of them common would evade it.
#pragma once

#include "simulation/checkers/environment.h"

namespace remora::sim {

// Returns a message for each exemption that `counters`, the sums of `seed_count` seeds, show more
// often than its ceiling permits.
std::vector<std::string> list_exceeded_ceilings(const Counters& counters, uint64_t seed_count);

}  // namespace remora::sim
