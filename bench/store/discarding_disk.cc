#include "bench/store/discarding_disk.h"

#include <fstream>

#include "base/check.h"
#include "store/format/log_format.h"

namespace remora::store_bench {
namespace {

// Several checkpoint intervals of full batches.
constexpr size_t kMaxHeaderCount = 8192;

}  // namespace

DiscardingDisk::DiscardingDisk(EventLoop& loop, uint64_t size_bytes, std::string path)
    : loop_(loop), size_bytes_(size_bytes), path_(std::move(path)) {
  std::ifstream file(path_, std::ios::binary);
  std::array<char, kBlockBytes> block{};
  for (uint64_t offset = 0; file >> offset && file.ignore().read(block.data(), block.size());) {
    store_block(offset, std::as_bytes(std::span(block)));
  }
}

void DiscardingDisk::save_blocks() const {
  std::ofstream file(path_, std::ios::binary);
  for (const auto& [offset, block] : blocks_) {
    file << offset << '\n';
    file.write(reinterpret_cast<const char*>(block->bytes.data()), kBlockBytes);
  }
  REMORA_CHECK(file.flush().good());
}

void DiscardingDisk::read(uint64_t offset_bytes, Buffer buffer, Completion done) {
  read_bytes_ += buffer.size();
  std::memset(buffer.data(), 0, buffer.size());
  for (auto block = blocks_.lower_bound(offset_bytes);
       block != blocks_.end() && block->first < offset_bytes + buffer.size(); ++block) {
    std::ranges::copy(block->second->bytes, buffer.data() + (block->first - offset_bytes));
  }
  sync(std::move(done));
}

void DiscardingDisk::write(uint64_t offset_bytes, Buffer buffer, Durability durability,
                           Completion done) {
  written_bytes_ += buffer.size();
  deallocate(offset_bytes, buffer.size(), std::move(done));
  // Only the first block of a synced write may be other than guest data.
  static constexpr std::array<std::byte, kBlockBytes> kZeros{};
  if (durability == Durability::kSynced &&
      std::memcmp(buffer.data(), kZeros.data(), kBlockBytes) != 0) {
    store_block(offset_bytes, buffer.bytes().first(kBlockBytes));
  }
}

void DiscardingDisk::sync(Completion done) {
  // A timer, unlike a deferred call, lets the loop handle the map's completions in between.
  loop_.start_timer(loop_.get_time(), [done = std::move(done)]() mutable { done(IoError::kNone); });
}

void DiscardingDisk::allocate(uint64_t /*offset_bytes*/, uint64_t /*size_bytes*/, Completion done) {
  sync(std::move(done));
}

void DiscardingDisk::deallocate(uint64_t offset_bytes, uint64_t size_bytes, Completion done) {
  blocks_.erase(blocks_.lower_bound(offset_bytes), blocks_.lower_bound(offset_bytes + size_bytes));
  sync(std::move(done));
}

void DiscardingDisk::store_block(uint64_t offset_bytes, Bytes bytes) {
  Block& block =
      *(blocks_[offset_bytes] = std::make_unique<Block>(Block{.number = ++last_number_}));
  std::ranges::copy(bytes, block.bytes.begin());
  if (offset_bytes <= store::kAttestationAddress.value() * kBlockBytes) return;
  history_.emplace_back(offset_bytes, block.number);
  if (history_.size() <= kMaxHeaderCount) return;
  const auto oldest = blocks_.find(history_.front().first);
  if (oldest != blocks_.end() && oldest->second->number == history_.front().second)
    blocks_.erase(oldest);
  history_.pop_front();
}

}  // namespace remora::store_bench
