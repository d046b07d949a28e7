#pragma once

#include "recovery/volume_decision.h"

namespace remora::recovery {

// Sets the `missing_dependents_digest` of each restored snapshot. It is nonzero if the volumes that
// the recovery knows do not account for the snapshot's `dependents_digest`: a clone may then exist
// on hosts of which nobody has told the recovery. See metadata/dependents.h.
void mark_missing_dependents(const RecoveryFacts& facts,
                             std::map<VolumeId, VolumeDecision>& decisions);

}  // namespace remora::recovery
