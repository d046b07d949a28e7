#include "store/log/log_writer.h"

#include <algorithm>

#include "base/check.h"

namespace remora::store {
namespace {

constexpr size_t kMaxSubmittedBatches = 8;
constexpr size_t kMaxPendingBatches = 256;
// A batch of this size does not wait for earlier ones; see journal/sharing-a-host.md.
constexpr uint64_t kMinPipelinedBlocks = 32 * kKiB / kBlockBytes;
constexpr uint64_t kMaxBatchBlocks = 512 * kKiB / kBlockBytes;

}  // namespace

LogWriter::LogWriter(Device& device, const Geometry& geometry, SegmentTable& segments,
                     SegmentRecycler& recycler, CheckpointTrigger& trigger,
                     std::pmr::memory_resource& memory, Callback<void()> on_durable)
    : device_(device),
      geometry_(geometry),
      segments_(segments),
      recycler_(recycler),
      trigger_(trigger),
      on_durable_(std::move(on_durable)),
      batches_(&memory),
      waiters_(&memory),
      ready_waiters_(&memory),
      throttle_(device, segments) {
  device_.set_failure_listener([this] { complete_waiters(waiters_); });
}

void LogWriter::start(const LogCursor& cursor) {
  cursor_ = cursor;
  durable_position_ = cursor.position;
  segments_.hold(cursor.segment);
  segments_.hold(cursor.next_segment);
}

Address LogWriter::add_record(LogRecord record, Bytes data) {
  if (device_.is_failed()) return {};
  const uint64_t block_count = data.size() / kBlockBytes;
  device_.get_activity().appended_bytes += data.size();
  if (const auto address = data.empty() ? std::nullopt : recycler_.allocate_extent(block_count)) {
    record.address = *address;
    record.is_external = true;
  }
  const size_t record_bytes = get_encoded_size(record);
  const uint64_t inline_count = record.is_external ? 0 : block_count;
  if (has_open_batch_) {
    const Batch& batch = batches_.back();
    if (batch.header.record_bytes + record_bytes > kMaxRecordBytes ||
        batch.count_data_blocks() + block_count > kMaxBatchBlocks ||
        1 + batch.header.data_block_count + inline_count > batch.buffer.size() / kBlockBytes) {
      close_batch();
    }
  }
  if (!has_open_batch_ && !open_batch(inline_count)) return {};

  BatchHeader& header = batches_.back().header;
  std::byte* const bytes = batches_.back().buffer.data();
  encode_record(record, bytes + sizeof(header) + header.record_bytes);
  header.record_bytes += record_bytes;
  if (data.empty()) return {};
  if (record.is_external) {
    batches_.back().add_external_data(record.address, data);
    return record.address;
  }
  const uint64_t block_offset = 1 + header.data_block_count;
  std::memcpy(bytes + (block_offset * kBlockBytes), data.data(), data.size());
  header.data_block_count += block_count;
  return header.address + block_offset;
}

// Adjacent extents become one request.
void LogWriter::Batch::add_external_data(Address address, Bytes data) {
  if (external_extents.empty()) external_buffer = Buffer(kMaxBatchBlocks * kBlockBytes);
  if (external_extents.empty() ||
      external_extents.back().address + external_extents.back().block_count != address) {
    external_extents.push_back({address, external_block_count});
  }
  std::memcpy(external_buffer.data() + (external_block_count * kBlockBytes), data.data(),
              data.size());
  external_extents.back().block_count += data.size() / kBlockBytes;
  external_block_count += data.size() / kBlockBytes;
}

bool LogWriter::can_accept_records() const {
  return batches_.size() < kMaxPendingBatches && segments_.get_free_count() > 0;
}

void LogWriter::wait_until_durable(uint64_t position, ReplicaKey owner, Disk::Completion done,
                                   uint64_t block_count) {
  Waiter waiter{
      .position = position, .owner = owner, .block_count = block_count, .done = std::move(done)};
  if (position <= durable_position_ || device_.is_failed()) {
    ready_waiters_.push_back(std::move(waiter));
  } else if (waiters_.empty() || waiters_.back().position <= position) {
    waiters_.push_back(std::move(waiter));
  } else {
    waiters_.insert(std::ranges::upper_bound(waiters_, position, {}, &Waiter::position),
                    std::move(waiter));
  }
  schedule_processing();
}

void LogWriter::mark_deleted(ReplicaKey owner) {
  throttle_.mark_deleted(owner);
  for (auto* waiters : {&waiters_, &ready_waiters_}) {
    for (Waiter& waiter : *waiters) {
      if (waiter.owner == owner) waiter.error = IoError::kDeleted;
    }
  }
}

LogCursor LogWriter::close_batch() {
  if (std::exchange(has_open_batch_, false)) {
    const uint64_t block_count = 1 + batches_.back().header.data_block_count;
    ++cursor_.position;
    cursor_.offset_blocks += block_count;
    trigger_.add_work(block_count + batches_.back().external_block_count);
    schedule_processing();
  }
  return cursor_;
}

Bytes LogWriter::find_pending_block(Address address) const {
  for (const Batch& batch : batches_) {
    const Address first = batch.header.address;
    if (address > first && address - first <= batch.header.data_block_count) {
      return batch.buffer.bytes().subspan((address - first) * kBlockBytes, kBlockBytes);
    }
    for (const auto& [start, first_index, block_count] : batch.external_extents) {
      if (address < start || address - start >= block_count) continue;
      return batch.external_buffer.bytes().subspan((first_index + (address - start)) * kBlockBytes,
                                                   kBlockBytes);
    }
  }
  return {};
}

bool LogWriter::open_batch(uint64_t data_block_count) {
  if (cursor_.offset_blocks + 1 + data_block_count > geometry_.segment_blocks &&
      !advance_segment()) {
    return false;
  }
  // With two batches in each segment, one damaged header never hides the next segment.
  const uint64_t capacity_blocks = std::min({kMaxBatchBlocks, geometry_.segment_blocks / 2,
                                             geometry_.segment_blocks - cursor_.offset_blocks});
  batches_.push_back(
      {.header = {.nonce = cursor_.nonce,
                  .position = cursor_.position,
                  .address = geometry_.get_address(cursor_.segment, cursor_.offset_blocks),
                  .next_segment = cursor_.next_segment},
       // A constant size reuses the same few buffers.
       .buffer = Buffer(std::min(kMaxBatchBlocks, geometry_.segment_blocks / 2) * kBlockBytes)
                     .slice(0, capacity_blocks * kBlockBytes),
       .external_extents = std::pmr::vector<ExternalExtent>(batches_.get_allocator())});
  has_open_batch_ = true;
  return true;
}

bool LogWriter::advance_segment() {
  const std::optional<SegmentIndex> next_segment = segments_.allocate();
  if (!next_segment) {
    device_.record_status(absl::ResourceExhaustedError("the log's reserved segments are used up"));
    return false;
  }
  segments_.release(cursor_.segment);
  cursor_.segment = std::exchange(cursor_.next_segment, *next_segment);
  cursor_.offset_blocks = 0;
  return true;
}

void LogWriter::schedule_processing() {
  if (std::exchange(is_processing_scheduled_, true)) return;
  device_.defer([this] {
    is_processing_scheduled_ = false;
    submit_batches();
    complete_waiters(ready_waiters_);
  });
}

void LogWriter::submit_batches() {
  while (submitted_count_ < std::min(kMaxSubmittedBatches, batches_.size())) {
    if (has_open_batch_ && submitted_count_ + 1 == batches_.size()) {
      // A small batch grows while another is written; see journal/tail-latency.md.
      const bool is_small = batches_.back().count_data_blocks() < kMinPipelinedBlocks;
      if ((submitted_count_ > 0 && is_small) || waiters_.empty() ||
          waiters_.back().position <= cursor_.position) {
        return;
      }
      if (segments_.get_free_count() < kLogReserveSegments) {
        // One batch per checkpoint cannot outpace the segments that checkpoints free.
        trigger_.request_checkpoint();
        return;
      }
      close_batch();
    }
    write_batch(batches_[submitted_count_++]);
  }
}

void LogWriter::write_batch(Batch& batch) {
  batch.header.durable_position = durable_position_;
  encode_batch_header(batch.header, batch.buffer.bytes().first(kBlockBytes));
  const auto durability =
      batch.needs_sync() ? Disk::Durability::kVolatile : Disk::Durability::kSynced;
  device_.write_batch_part(batch.header.address,
                           batch.buffer.slice(0, (1 + batch.header.data_block_count) * kBlockBytes),
                           durability, make_completion(batch.header.position));
  for (const auto& [address, first_index, block_count] : batch.external_extents) {
    device_.write_batch_part(
        address, batch.external_buffer.slice(first_index * kBlockBytes, block_count * kBlockBytes),
        durability, make_completion(batch.header.position));
  }
}

Disk::Completion LogWriter::make_completion(uint64_t position) {
  return [this, position](IoError error) {
    if (error == IoError::kNone) handle_completed_request(position);
  };
}

void LogWriter::handle_completed_request(uint64_t position) {
  Batch& batch = batches_[position - durable_position_];
  if (++batch.completed_request_count == batch.count_writes() && batch.needs_sync())
    return device_.sync(make_completion(position));
  if (!batch.is_durable()) return;
  device_.detect_deleted_map();
  if (device_.is_failed()) return;
  while (!batches_.empty() && batches_.front().is_durable()) {
    batches_.pop_front();
    --submitted_count_;
    ++durable_position_;
  }
  on_durable_();
  if (!batches_.empty()) schedule_processing();
  complete_waiters(waiters_);
}

void LogWriter::complete_waiters(std::pmr::deque<Waiter>& waiters) {
  // Waiters that these completions add run in a later call.
  for (size_t count = waiters.size(); count > 0; --count) {
    if (waiters.front().position > durable_position_ && !device_.is_failed()) return;
    Waiter waiter = std::move(waiters.front());
    waiters.pop_front();
    throttle_.complete_request(waiter.owner, waiter.block_count, waiter.error,
                               std::move(waiter.done));
  }
}

}  // namespace remora::store
