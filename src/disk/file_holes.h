// The holes of a preallocated data file, whose store has lent segments to its map.
#pragma once

#include "base/interval_set.h"
#include "os/file_descriptor.h"

namespace remora {

// Returns the size of `file` minus its allocated bytes, or zero after an error.
uint64_t count_hole_bytes(const FileDescriptor& file);

// Allocates the holes of `file` if its file system then still has `min_free_bytes`. Returns the
// blocks that may remain holes. Changes no content. Blocks.
BlockSet allocate_holes(const FileDescriptor& file, uint64_t min_free_bytes);

}  // namespace remora
