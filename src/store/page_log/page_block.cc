#include "store/page_log/page_block.h"

namespace remora::store {
namespace {

uint32_t compute_block_checksum(Bytes block, uint64_t block_index) {
  return compute_checksum(block.subspan(sizeof(PageBlockHeader::checksum)), block_index);
}

}  // namespace

bool PageBlockBuilder::try_add_record(const PageId& id, Bytes page) {
  if (size_bytes_ + kPageRecordPrefixBytes + page.size() > block_.size()) return false;
  const auto page_bytes = static_cast<uint16_t>(page.size());
  for (const Bytes part : {view_struct(id), view_struct(page_bytes), page}) {
    copy_bytes(part, block_.data() + size_bytes_);
    size_bytes_ += part.size();
  }
  ++record_count_;
  return true;
}

uint32_t PageBlockBuilder::finish_block(uint64_t block_index, uint8_t generation,
                                        uint64_t checkpoint_number) {
  std::memset(block_.data() + size_bytes_, 0, block_.size() - size_bytes_);
  PageBlockHeader header{.record_count = record_count_,
                         .generation = generation,
                         .checkpoint_number = checkpoint_number};
  copy_bytes(view_struct(header), block_.data());
  header.checksum = compute_block_checksum(block_, block_index);
  copy_bytes(view_struct(header), block_.data());
  return header.checksum;
}

std::optional<PageBlockHeader> verify_page_block(Bytes block, uint64_t block_index) {
  const uint32_t checksum = compute_block_checksum(block, block_index);
  const auto header = consume_struct<PageBlockHeader>(block);
  return header && header->checksum == checksum ? header : std::nullopt;
}

void visit_page_records(Bytes block, absl::FunctionRef<void(const PageId&, Bytes)> visit) {
  const PageBlockHeader header = consume_struct<PageBlockHeader>(block).value_or(PageBlockHeader());
  for (uint32_t index = 0; index < header.record_count; ++index) {
    const auto id = consume_struct<PageId>(block);
    const auto size_bytes = consume_struct<uint16_t>(block);
    if (!id || !size_bytes || *size_bytes > block.size()) return;
    visit(*id, block.first(*size_bytes));
    block = block.subspan(*size_bytes);
  }
}

}  // namespace remora::store
