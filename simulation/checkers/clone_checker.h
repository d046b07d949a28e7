// What a clone inherits, and that it stays available. DataChecker and SnapshotChecker check reads.
#pragma once

#include "simulation/checkers/volume_monitor.h"

namespace remora::sim {

// Gives a new `clone` the windows and the content of its parent snapshot.
void inherit_content(MonitoredVolume& clone, MonitoredVolume& parent);

// Reports a live volume or snapshot that needs an ancestor whose deletion has begun. A snapshot
// needs the ancestors that it was created with, which its clones and readers have copied.
void check_ancestors(Environment& environment, VolumeMonitor& monitor);

// Returns what a guest reads if a replica of `volume` has `blocks` from `first_block` at
// `sequence`. Nothing is inherited once a flatten has ended.
std::vector<std::byte> add_inherited_content(const MonitoredVolume& volume, uint64_t sequence,
                                             BlockIndex first_block, const BlockData& blocks);

}  // namespace remora::sim
