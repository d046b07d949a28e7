// A patch replaces some entries of a map page. A random write then adds about 15 bytes to the map
// database instead of a whole page, and the database applies patches as it reads and compacts.
//
// It is a sequence of entries, by ascending offset: a byte with the offset, and with bit 7 set if
// the block has data; the version as a varint; and with data, the address as a varint and the
// checksum. The checksums of the database's blocks cover it.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "store/map_types.h"

namespace remora::store {

// Encodes the entries of `page` whose bit of `mask` is set.
std::string encode_patch(const Page& page, uint64_t mask);
// Returns the mask of the entries that it has replaced, or nothing if a patch is malformed. The
// oldest patch is first.
std::optional<uint64_t> apply_patches(std::span<const std::string_view> patches, Page& page);
// Returns one patch with the effect of all, or nothing if one is malformed.
std::optional<std::string> combine_patches(std::span<const std::string_view> patches);

}  // namespace remora::store
