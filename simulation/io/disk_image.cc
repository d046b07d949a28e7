#include "simulation/io/disk_image.h"

#include <cstring>

namespace remora::sim {

void DiskImage::read(uint64_t offset_bytes, MutableBytes destination) const {
  auto entry = blocks_.lower_bound(offset_bytes);
  for (uint64_t position = 0; position < destination.size(); position += kBlockBytes) {
    if (entry != blocks_.end() && entry->first == offset_bytes + position) {
      std::memcpy(&destination[position], entry->second->data(), kBlockBytes);
      ++entry;
    } else {
      std::memset(&destination[position], 0, kBlockBytes);
    }
  }
}

void DiskImage::write(uint64_t offset_bytes, Bytes data, bool is_durable) {
  ++mutation_count_;
  for (uint64_t position = 0; position < data.size(); position += kBlockBytes) {
    auto block = std::make_shared_for_overwrite<BlockBytes>();
    std::memcpy(block->data(), &data[position], kBlockBytes);
    if (is_durable) {
      unsynced_.erase(offset_bytes + position);
      store_block(offset_bytes + position, std::move(block));
    } else {
      store_unsynced_block(offset_bytes + position, std::move(block));
    }
  }
}

void DiskImage::deallocate(uint64_t offset_bytes, uint64_t size_bytes) {
  ++mutation_count_;
  for (auto entry = blocks_.lower_bound(offset_bytes);
       entry != blocks_.end() && entry->first < offset_bytes + size_bytes;
       entry = blocks_.lower_bound(offset_bytes)) {
    store_unsynced_block(entry->first, nullptr);
  }
}

void DiskImage::sync(uint64_t mutation_count) {
  for (auto entry = unsynced_.begin(); entry != unsynced_.end();) {
    std::vector<Version>& versions = entry->second;
    const auto first_unsynced = std::ranges::upper_bound(
        versions.begin() + 1, versions.end(), mutation_count, {}, &Version::mutation_number);
    versions.erase(versions.begin(), first_unsynced - 1);
    entry = versions.size() == 1 ? unsynced_.erase(entry) : std::next(entry);
  }
}

void DiskImage::lose_power(Random& random) {
  // Recovery must handle nearly complete writes as well as nearly absent ones.
  const double survival_probability = random.draw_element({0.0, 0.1, 0.5, 0.9, 1.0});
  const double tear_probability = random.draw_element({0.0, 0.1, 1.0});
  for (const auto& [offset_bytes, versions] : std::exchange(unsynced_, {})) {
    if (random.draw_boolean(survival_probability)) continue;
    store_block(offset_bytes, random.draw_boolean(tear_probability)
                                  ? tear_block(versions, random)
                                  : versions[random.draw_index(versions.size() - 1)].block);
  }
}

DiskImage::Block DiskImage::tear_block(const std::vector<Version>& versions, Random& random) {
  auto torn = std::make_shared<BlockBytes>();
  for (uint64_t position = 0; position < kBlockBytes; position += kSectorBytes) {
    if (const Block& source = random.draw_element(versions).block) {
      std::memcpy(&(*torn)[position], &(*source)[position], kSectorBytes);
    }
  }
  return torn;
}

void DiskImage::flip_bit(uint64_t offset_bytes, unsigned bit_index) {
  const uint64_t position = offset_bytes % kBlockBytes;
  const uint64_t block_offset = offset_bytes - position;
  const auto copy_with_flipped_bit = [&](const Block& block) {
    auto copy = std::make_shared<BlockBytes>(block ? *block : BlockBytes{});
    (*copy)[position] ^= std::byte{1} << bit_index;
    return copy;
  };
  store_block(block_offset, copy_with_flipped_bit(find_block(block_offset)));
  if (const auto entry = unsynced_.find(block_offset); entry != unsynced_.end()) {
    for (Version& version : entry->second) version.block = copy_with_flipped_bit(version.block);
  }
}

std::vector<uint64_t> DiskImage::list_allocated_offsets() const {
  std::vector<uint64_t> offsets;
  offsets.reserve(blocks_.size());
  for (const auto& [offset_bytes, block] : blocks_) offsets.push_back(offset_bytes);
  return offsets;
}

DiskImage::Block DiskImage::find_block(uint64_t offset_bytes) const {
  const auto entry = blocks_.find(offset_bytes);
  return entry == blocks_.end() ? nullptr : entry->second;
}

void DiskImage::store_block(uint64_t offset_bytes, Block block) {
  if (block == nullptr) {
    blocks_.erase(offset_bytes);
  } else {
    blocks_[offset_bytes] = std::move(block);
  }
}

void DiskImage::store_unsynced_block(uint64_t offset_bytes, Block block) {
  std::vector<Version>& versions = unsynced_[offset_bytes];
  if (versions.empty()) versions.push_back({0, find_block(offset_bytes)});
  versions.push_back({mutation_count_, block});
  store_block(offset_bytes, std::move(block));
}

}  // namespace remora::sim
