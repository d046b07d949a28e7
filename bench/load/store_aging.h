// Fills the stores with garbage, so that they have to clean during a measurement.
#pragma once

#include <string>
#include <vector>

#include "bench/load/session.h"

namespace remora::bench {

// Attaches an empty volume to each of `hosts`. Call it before other volumes exist, so that the
// copies spread evenly.
absl::StatusOr<std::vector<Instance>> attach_fillers(Session& session,
                                                     const std::vector<std::string>& hosts);

// Writes to `fillers` until each of their hosts has received as much as its free space, or three
// times the data of the fullest host if that is less. Then detaches them. A 64th of the writes
// stays live, so that no segment becomes free without cleaning.
absl::Status age_stores(Session& session, std::vector<Instance>& fillers);

}  // namespace remora::bench
