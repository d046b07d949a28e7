// The fault model of bit rot.
#pragma once

#include <vector>

#include "simulation/io/disk_image.h"

namespace remora::sim {

// Returns the offsets of the allocated blocks in which a store must detect bit rot: all but the
// attestation and the log batches that it does not cover yet. Rot in those can look like a torn
// write, and is then an undetected rollback (docs/guarantees.md).
std::vector<uint64_t> list_attested_offsets(const DiskImage& image);

// Flips between one bit and one bit per block, in the blocks at `offsets`.
void flip_random_bits(DiskImage& image, const std::vector<uint64_t>& offsets, Random& random);

}  // namespace remora::sim
