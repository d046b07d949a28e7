#include "images/qcow2_writer.h"

#include "base/status_macros.h"

namespace remora::images {
namespace {

constexpr uint64_t kCopiedFlag = uint64_t{1} << 63;

// Calls visit(offset_bytes, length_bytes, data) for the parts between multiples of `unit_bytes`.
template <class Function>
absl::Status visit_parts(uint64_t offset_bytes, uint64_t length_bytes, Bytes data,
                         uint64_t unit_bytes, Function visit) {
  for (uint64_t position = 0; position < length_bytes;) {
    const uint64_t part_bytes =
        std::min(length_bytes - position, unit_bytes - (offset_bytes + position) % unit_bytes);
    REMORA_RETURN_IF_ERROR(visit(offset_bytes + position, part_bytes,
                                 data.empty() ? data : data.subspan(position, part_bytes)));
    position += part_bytes;
  }
  return absl::OkStatus();
}

}  // namespace

Qcow2Writer::Qcow2Writer(PartialFile& file, Qcow2Layout layout)
    : file_(file),
      layout_(layout),
      cluster_bytes_(layout.get_cluster_bytes()),
      entry_word_count_(layout.get_entry_word_count()),
      l2_range_bytes_(layout.get_l2_range_bytes()),
      file_bytes_(cluster_bytes_) {}

absl::Status Qcow2Writer::update_range(uint64_t offset_bytes, uint64_t length_bytes, Bytes data) {
  return visit_parts(offset_bytes, length_bytes, data, l2_range_bytes_,
                     std::bind_front(&Qcow2Writer::update_l2_table, this));
}

absl::Status Qcow2Writer::update_l2_table(uint64_t offset_bytes, uint64_t length_bytes,
                                          Bytes data) {
  const uint64_t l1_index = offset_bytes / l2_range_bytes_;
  if (l1_index >= l1_table_.size()) l1_table_.resize(l1_index + 1);
  if (l1_table_[l1_index] == 0) {
    if (data.empty() && !layout_.is_overlay) return absl::OkStatus();
    l1_table_[l1_index] = allocate_clusters(cluster_bytes_) | kCopiedFlag;
  }
  const uint64_t range_offset = offset_bytes % l2_range_bytes_;
  const uint64_t first_index = range_offset / cluster_bytes_;
  const uint64_t end_index = divide_rounding_up(range_offset + length_bytes, cluster_bytes_);
  const uint64_t words_offset =
      (l1_table_[l1_index] & ~kCopiedFlag) + first_index * entry_word_count_ * sizeof(Word);
  std::vector<Word> storage((end_index - first_index) * entry_word_count_);
  const std::span words(storage);
  REMORA_RETURN_IF_ERROR(file_.read_at(words_offset, std::as_writable_bytes(words)));
  size_t index = 0;
  REMORA_RETURN_IF_ERROR(visit_parts(
      offset_bytes, length_bytes, data, cluster_bytes_,
      [&](uint64_t part_offset, uint64_t part_bytes, Bytes part_data) {
        return update_cluster(words.subspan(index++ * entry_word_count_, entry_word_count_),
                              part_offset % cluster_bytes_, part_bytes, part_data);
      }));
  return file_.write_at(words_offset, std::as_bytes(words));
}

absl::Status Qcow2Writer::update_cluster(std::span<Word> entry, uint64_t offset_bytes,
                                         uint64_t length_bytes, Bytes data) {
  if (layout_.is_overlay) {
    const uint64_t data_bits = Qcow2Layout::get_subcluster_bits(offset_bytes, length_bytes);
    const uint64_t zero_bits = data_bits << Qcow2Layout::kSubclusterCount;
    entry[1] = (entry[1] & ~(data_bits | zero_bits)) | (data.empty() ? zero_bits : data_bits);
  }
  if (data.empty() && (layout_.is_overlay || entry[0] == 0)) return absl::OkStatus();
  // The rest of a new cluster is a hole in the file, so it reads as zeros.
  if (entry[0] == 0) entry[0] = allocate_clusters(cluster_bytes_) | kCopiedFlag;
  const uint64_t file_offset = (entry[0] & ~kCopiedFlag) + offset_bytes;
  return data.empty() ? file_.zero_range(file_offset, length_bytes)
                      : file_.write_at(file_offset, data);
}

uint64_t Qcow2Writer::allocate_clusters(uint64_t size_bytes) {
  return std::exchange(
      file_bytes_, file_bytes_ + divide_rounding_up(size_bytes, cluster_bytes_) * cluster_bytes_);
}

absl::Status Qcow2Writer::write_refcounts(Qcow2Header& header) {
  using Refcount = nbd::BigEndian<uint16_t>;
  const std::vector<Refcount> full_block(cluster_bytes_ / sizeof(Refcount), 1);
  // The blocks and their table also count themselves.
  uint64_t block_count = 0;
  uint64_t cluster_count = file_bytes_ / cluster_bytes_;
  while (block_count * full_block.size() < cluster_count) {
    header.refcount_table_clusters =
        divide_rounding_up(++block_count * sizeof(Word), cluster_bytes_);
    cluster_count = file_bytes_ / cluster_bytes_ + block_count + header.refcount_table_clusters;
  }
  header.refcount_table_offset = allocate_clusters(block_count * sizeof(Word));
  std::vector<Word> table;
  for (uint64_t first_cluster = 0; first_cluster < cluster_count;
       first_cluster += full_block.size()) {
    const size_t count = std::min(full_block.size(), cluster_count - first_cluster);
    table.emplace_back(allocate_clusters(cluster_bytes_));
    REMORA_RETURN_IF_ERROR(
        file_.write_at(table.back(), std::as_bytes(std::span(full_block).first(count))));
  }
  return file_.write_at(header.refcount_table_offset, std::as_bytes(std::span(table)));
}

absl::Status Qcow2Writer::finish_image(const backup::ExportPoint& point) {
  l1_table_.resize(
      std::max(l1_table_.size(), divide_rounding_up(point.size_bytes, l2_range_bytes_)));
  const Bytes l1_bytes = std::as_bytes(std::span(l1_table_));
  Qcow2Header header{.cluster_bits = layout_.get_cluster_bits(),
                     .size = point.size_bytes,
                     .l1_size = l1_table_.size(),
                     .l1_table_offset = allocate_clusters(l1_bytes.size()),
                     .incompatible_features = layout_.get_incompatible_features()};
  REMORA_RETURN_IF_ERROR(file_.write_at(header.l1_table_offset, l1_bytes));
  REMORA_RETURN_IF_ERROR(write_refcounts(header));
  REMORA_RETURN_IF_ERROR(file_.set_size(file_bytes_));
  return file_.write_at(0, view_struct(header));
}

}  // namespace remora::images
