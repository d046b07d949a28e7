#include "store/page_log/page_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>

#include "base/check.h"
#include "base/status_macros.h"

namespace remora::store {
namespace {

// A larger write would delay the log's batches on the same device.
constexpr uint64_t kMaxExtentBlocks = 128 * kKiB / kBlockBytes;
constexpr uint64_t kMaxSegmentBlocks = 4 * kMiB / kBlockBytes;

// The pages of a full store then fill about 50 segments, or more.
uint64_t choose_segment_blocks(const Geometry& geometry) {
  return std::clamp<uint64_t>(std::bit_floor(geometry.get_block_count() / 16384), 2,
                              kMaxSegmentBlocks);
}

}  // namespace

uint8_t PageLog::get_generation(uint64_t block) const {
  const uint64_t segment = block / segments_.get_segment_blocks();
  const std::scoped_lock lock(generations_mutex_);
  return segment < generations_.size() ? generations_[segment] : 0;
}

absl::Status PageLog::load_checkpoint(MapReader& reader, const proto::StoreCheckpoint& checkpoint) {
  const proto::PageLogState& state = checkpoint.page_log();
  if (state.segment_count() > 0) {
    if (!std::has_single_bit(state.segment_blocks()) ||
        state.segment_blocks() > kMaxSegmentBlocks ||
        state.segment_count() > 2 * kMaxPageFileBlocks / state.segment_blocks()) {
      return make_malformed_row_error({Table::kCheckpoint});
    }
    segments_ = PageSegments(state.segment_blocks(), state.segment_count());
  }
  published_number_ = checkpoint.number();
  generations_.assign(state.segment_generations().begin(), state.segment_generations().end());
  end_block_ = state.end_block();
  last_block_checksum_ = state.last_block_checksum();
  directory_.replay_journal();
  const uint64_t block_count = segments_.get_block_count();
  bool is_valid = end_block_ <= block_count;
  directory_.visit_locations([&](std::span<const uint32_t> values) {
    for (const uint32_t value : values) {
      const PageLocation location(value);
      if (!location.is_in_log()) continue;
      is_valid &= location.get_block() < block_count;
      if (is_valid) segments_.add_page(location);
    }
  });
  if (!is_valid) {
    return absl::DataLossError(
        fmt::format("the page directory exceeds the page file's block_count={}", block_count));
  }
  segments_.free_empty_segments(end_block_);
  return end_block_ == 0 ? absl::OkStatus() : verify_last_block(reader.get_page_file());
}

absl::Status PageLog::verify_last_block(PageFile& file) const {
  const PageExtent extent{end_block_ - 1, Buffer(kBlockBytes)};
  REMORA_RETURN_IF_ERROR(file.read_extents(std::span(&extent, 1)));
  // Damage to the rest of the block is left to the reads of its pages.
  Bytes block = extent.buffer.bytes();
  if (consume_struct<uint32_t>(block) == last_block_checksum_) return absl::OkStatus();
  return absl::DataLossError(fmt::format(
      "block {} of the map's page file is not the one that its database expects", end_block_ - 1));
}

void PageLog::begin_checkpoint(uint64_t number, const Geometry& geometry) {
  checkpoint_number_ = number;
  max_checkpoint_bytes_ = geometry.get_max_checkpoint_bytes();
  if (segments_.get_segment_count() == 0) segments_ = {choose_segment_blocks(geometry), 0};
}

void PageLog::append_page(const PageId& id, Bytes page) {
  REMORA_CHECK_LE(page.size(), kMaxLoggedPageBytes);
  while (!open_block_ || !open_block_->try_add_record(id, page)) open_block();
  change_location(id, {end_block_, kPageRecordPrefixBytes + page.size()});
}

void PageLog::change_location(const PageId& id, PageLocation location) {
  const uint64_t key = get_directory_key(id);
  const PageLocation old_location = directory_.get_location(key);
  if (old_location.is_in_log()) segments_.remove_page(old_location);
  if (location.is_in_log()) segments_.add_page(location);
  changes_.push_back({key, location});
}

void PageLog::open_segment() {
  end_block_ = segments_.take_free_segment();
  const std::scoped_lock lock(generations_mutex_);
  generations_.resize(segments_.get_segment_count());
  ++generations_[end_block_ / segments_.get_segment_blocks()];
}

void PageLog::open_block() {
  close_block();
  if ((end_block_ - open_extent_.first_block) * kBlockBytes >= open_extent_.buffer.size()) {
    close_extent();
    const uint64_t offset = end_block_ % segments_.get_segment_blocks();
    if (offset == 0) open_segment();
    const uint64_t block_count =
        std::min(kMaxExtentBlocks, segments_.get_segment_blocks() - offset);
    open_extent_ = {end_block_, Buffer(block_count * kBlockBytes)};
  }
  open_block_.emplace(open_extent_.buffer.bytes().subspan(
      (end_block_ - open_extent_.first_block) * kBlockBytes, kBlockBytes));
}

void PageLog::close_block() {
  if (!open_block_) return;
  last_block_checksum_ =
      open_block_->finish_block(end_block_, get_generation(end_block_), checkpoint_number_);
  ++end_block_;
  open_block_.reset();
}

void PageLog::close_extent() {
  const auto [first_block, buffer] = std::exchange(open_extent_, {});
  if (buffer.size() == 0) return;
  full_extents_.push_back({first_block, buffer.slice(0, (end_block_ - first_block) * kBlockBytes)});
}

absl::Status PageLog::write_full_extents(PageFile& file) {
  for (const PageExtent& extent : std::exchange(full_extents_, {})) {
    if (extent.first_block + (extent.buffer.size() / kBlockBytes) > kMaxPageFileBlocks) {
      return absl::OutOfRangeError(
          fmt::format("the map's page file exceeds its limit of {} blocks", kMaxPageFileBlocks));
    }
    REMORA_RETURN_IF_ERROR(file.write_extent(extent));
  }
  return absl::OkStatus();
}

void PageLog::sort_changes() {
  if (sorted_count_ == changes_.size()) return;
  std::ranges::sort(changes_, {}, &PageDirectory::Change::key);
  sorted_count_ = changes_.size();
  REMORA_CHECK(std::ranges::adjacent_find(changes_, {}, &PageDirectory::Change::key) ==
               changes_.end());
}

std::optional<PageLocation> PageLog::find_sorted_change(const PageId& id) const {
  const auto sorted = std::span(changes_).first(sorted_count_);
  const uint64_t key = get_directory_key(id);
  const auto change = std::ranges::lower_bound(sorted, key, {}, &PageDirectory::Change::key);
  if (change == sorted.end() || change->key != key) return std::nullopt;
  return change->location;
}

bool PageLog::reserve_space(PageFile& file, uint64_t size_bytes) {
  return segments_.reserve_space(file, size_bytes);
}

absl::Status PageLog::finish_checkpoint(PageFile& file, MapBatch& batch,
                                        proto::PageLogState& state) {
  sort_changes();
  for (const uint64_t first_block : segments_.find_victims()) {
    if (!reserve_space(file, segments_.get_segment_blocks() * kBlockBytes)) break;
    REMORA_RETURN_IF_ERROR(clean_segment(file, first_block));
  }
  sort_changes();
  close_block();
  close_extent();
  REMORA_RETURN_IF_ERROR(write_full_extents(file));
  directory_.write_rows(changes_, checkpoint_number_, batch);
  if (!segments_.has_pages()) end_block_ = 0;
  state.set_segment_blocks(segments_.get_segment_blocks());
  state.set_segment_count(segments_.get_segment_count());
  state.mutable_segment_generations()->assign(generations_.begin(), generations_.end());
  state.set_end_block(end_block_);
  state.set_last_block_checksum(last_block_checksum_);
  batch.on_durable = [this, &file] { publish_checkpoint(file); };
  return absl::OkStatus();
}

// A damaged block may have only garbage. If it has a page, the read of that page reports it.
absl::Status PageLog::clean_segment(PageFile& file, uint64_t first_block) {
  segments_.exclude_from_cleaning(first_block);
  const uint64_t extent_blocks = std::min(kMaxExtentBlocks, segments_.get_segment_blocks());
  const uint64_t end_block = first_block + segments_.get_segment_blocks();
  for (PageExtent extent{first_block, Buffer(extent_blocks * kBlockBytes)};
       extent.first_block < end_block; extent.first_block += extent_blocks) {
    if (const absl::Status status = file.read_extents(std::span(&extent, 1)); !status.ok()) {
      spdlog::error("cannot clean the map's page file: {}", status.ToString());
      continue;
    }
    for (uint64_t offset = 0; offset < extent_blocks; ++offset) {
      const uint64_t index = extent.first_block + offset;
      const Bytes block = extent.buffer.bytes().subspan(offset * kBlockBytes, kBlockBytes);
      const std::optional<PageBlockHeader> header = verify_page_block(block, index);
      if (!header || header->generation != get_generation(index)) {
        spdlog::error("cannot clean block {} of the map's page file: wrong checksum or generation",
                      index);
        continue;
      }
      visit_page_records(block, [&](const PageId& id, Bytes page) {
        const PageLocation location = directory_.get_location(get_directory_key(id));
        if (location.is_in_log() && location.get_block() == index && !find_sorted_change(id))
          append_page(id, page);
      });
    }
    REMORA_RETURN_IF_ERROR(write_full_extents(file));
  }
  return absl::OkStatus();
}

void PageLog::publish_checkpoint(PageFile& file) {
  published_number_ = checkpoint_number_;
  directory_.publish_changes(std::exchange(changes_, {}));
  sorted_count_ = 0;
  segments_.free_empty_segments(end_block_);
  segments_.adjust_allocation(file, max_checkpoint_bytes_);
}

}  // namespace remora::store
