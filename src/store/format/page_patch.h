// A patch changes some entries of a page's row. Only map versions before 4 wrote them. The database
// applies them as it reads and compacts.
//
// It is a sequence of changes. Each starts with a byte that has the offset in its low six bits.
// With bit 6, the block was moved, and its address follows as a varint. Otherwise the version
// follows as a varint, and with bit 7 also the address and the checksum. The checksums of the
// database's blocks cover it.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "store/format/map_types.h"

namespace remora::store {

// An entry with an address but no version is a move. One with neither removes the block's entry.
void add_to_patch(std::string& patch, uint16_t offset, const BlockEntry& entry);
// Returns false if a patch is malformed. The oldest patch is first.
bool apply_patches(std::span<const std::string_view> patches, RunList& page);
// Returns one patch with the effect of all, or nothing if one is malformed.
std::optional<std::string> combine_page_patches(std::span<const std::string_view> patches);

}  // namespace remora::store
