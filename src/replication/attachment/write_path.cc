#include "replication/attachment/write_path.h"

#include <algorithm>

#include "base/check.h"
#include "metadata/clones.h"

namespace remora {
namespace {

// Every appended record is compared with each running merge.
constexpr size_t kMaxMergeCount = 128;

uint64_t get_part_bytes(uint64_t offset_bytes, uint64_t size_bytes, bool is_zero) {
  if (offset_bytes % kBlockBytes != 0 || size_bytes < kBlockBytes) {
    return std::min(size_bytes, kBlockBytes - offset_bytes % kBlockBytes);
  }
  size_bytes -= size_bytes % kBlockBytes;
  return is_zero ? std::min(size_bytes, kMaxZeroBlocks * kBlockBytes)
                 : get_transfer_bytes(offset_bytes, size_bytes);
}

void copy_or_zero(Bytes source, MutableBytes destination) {
  if (source.empty()) {
    std::ranges::fill(destination, std::byte{});
  } else {
    copy_bytes(source, destination.data());
  }
}

}  // namespace

void WritePath::write(const TrackedWrite& write, BlockDevice::Completion done) {
  const auto& [offset_bytes, size_bytes, data, progress] = write;
  const GuestRequests::Id request = requests_.start_request(std::move(done));
  const bool is_zero = data.size() == 0;
  for (uint64_t position = 0; position < size_bytes;) {
    const uint64_t part_bytes =
        get_part_bytes(offset_bytes + position, size_bytes - position, is_zero);
    Part part{offset_bytes + position,
              part_bytes,
              is_zero ? Buffer() : data.slice(position, part_bytes),
              request,
              offset_bytes,
              progress};
    position += part_bytes;
    if (progress && progress->blocks.contains(part.get_first_block(), part.get_end_block()))
      continue;
    requests_.add_part(request);
    enqueue_part(std::move(part));
  }
  requests_.finish_part(request, IoError::kNone);
  append_waiting_parts();
}

void WritePath::rewrite_block(BlockIndex block, BlockDevice::Completion done) {
  enqueue_part({.offset_bytes = block.value() * kBlockBytes,
                .request = requests_.start_request(std::move(done))});
  append_waiting_parts();
}

void WritePath::copy_blocks(BlockSet::Interval blocks, BlockDevice::Completion done) {
  const uint64_t block_count = blocks.end - blocks.begin;
  const auto copy =
      copies_.insert(copies_.end(), {.part = {.offset_bytes = blocks.begin.value() * kBlockBytes,
                                              .size_bytes = block_count * kBlockBytes,
                                              .request = requests_.start_request(std::move(done)),
                                              .is_copy = true}});
  for (BlockIndex block = blocks.begin; block < blocks.end; ++block)
    copy->is_outdated |= owner_->get_stream().find_uncommitted_block(block).has_value();
  owner_->read({blocks.begin, block_count},
               owner_lifetime_.guard([this, copy](IoError error, Bytes content) {
                 if (error == IoError::kNone) {
                   copy->part.data = Buffer::copy_from(content);
                   return append_waiting_parts();
                 }
                 requests_.finish_part(copy->part.request, error);
                 copies_.erase(copy);
               }));
}

void WritePath::append_copies() {
  const auto has_data = [](const Copy& copy) { return !copy.part.is_zero(); };
  for (auto next = std::ranges::find_if(copies_, has_data);
       next != copies_.end() && can_append(next->part);
       next = std::ranges::find_if(copies_, has_data)) {
    const Copy copy = std::move(*next);
    copies_.erase(next);
    if (copy.is_outdated) {
      requests_.finish_part(copy.part.request, IoError::kOutdated);
    } else {
      append_record(copy.part, copy.part.size_bytes / kBlockBytes, copy.part.data);
    }
  }
}

void WritePath::abandon_write(const AbandonedWrite& write) {
  if (owner_ == nullptr && !write.is_repeated) ++abandoned_write_count_;
  if (write.may_await_reply) return;
  const Buffer& data = write.data;
  const auto mark_part = [&](Part& part) {
    part.is_abandoned |= std::less_equal()(data.data(), part.data.data()) &&
                         std::less()(part.data.data(), data.data() + data.size());
  };
  for (size_t index = 0; index < waiting_data_.size(); ++index) mark_part(waiting_data_[index]);
  // The end of the epoch may queue these again.
  for (size_t index = 0; index < sequenced_.size(); ++index) mark_part(sequenced_[index].part);
  for (Merge& merge : merges_) mark_part(merge.part);
}

bool WritePath::is_waiting_for_space() const {
  const MemberLinks& links = owner_->get_links();
  return !links.can_commit(std::mem_fn(&MemberLink::is_accepting_writes)) &&
         links.select(std::mem_fn(&MemberLink::is_nearly_full)) != 0;
}

// Data is appended in order, so only the first waiting write has begun.
bool WritePath::overlaps_started_write(const Part& part) {
  if (waiting_data_.empty()) return false;
  const Part& next = waiting_data_.front();
  return std::max(part.offset_bytes, next.request_offset_bytes) <
         std::min(part.offset_bytes + part.size_bytes, next.offset_bytes);
}

// All connections wait for these parts, so none could free the space that they wait for.
void WritePath::fail_abandoned_parts() {
  if (owner_ == nullptr || waiting_data_.empty() || !is_waiting_for_space()) return;
  std::vector<GuestRequests::Id> failed_requests;
  for (size_t count = waiting_data_.size(); count > 0; --count) {
    Part part = waiting_data_.pop_front();
    if (part.is_abandoned) {
      failed_requests.push_back(part.request);
    } else {
      waiting_data_.push_back(std::move(part));
    }
  }
  for (const GuestRequests::Id id : failed_requests) requests_.finish_part(id, IoError::kNoSpace);
}

void WritePath::set_owner(Owner* owner) {
  owner_lifetime_.reset();
  owner_ = nullptr;
  if (owner == nullptr) return;
  const auto& ends = owner->get_effective_record().ends();
  const auto end = std::ranges::find(ends, epoch_.value(), &proto::EpochEnd::epoch);
  if (end != ends.end()) {
    handle_progress(Sequence(end->sequence()));
  } else {
    repeated_count_ = sequenced_.size();
  }
  std::vector<SequencedPart> records;
  while (records.size() < repeated_count_) records.push_back(sequenced_.pop_front());
  requeue_parts();
  owner_ = owner;
  epoch_ = owner->get_epoch();
  for (const SequencedPart& record : records) repeat_record(record);
  repeated_count_ = records.size();
  append_waiting_parts();
}

// The earlier epoch has admitted these records together, so the stream has room for them.
void WritePath::repeat_record(const SequencedPart& record) {
  const Part& part = record.part;
  if (part.is_partial()) return append_record(part, 1, record.merged_block);
  append_record(part, part.size_bytes / kBlockBytes, part.data);
}

void WritePath::handle_progress(Sequence commit_point) {
  while (!sequenced_.empty() && sequenced_.front().sequence <= commit_point) {
    const Part part = sequenced_.pop_front().part;
    if (repeated_count_ > 0) --repeated_count_;
    if (part.progress) part.progress->add_range(part.get_first_block(), part.get_end_block());
    requests_.finish_part(part.request, IoError::kNone);
  }
  fail_abandoned_parts();
  append_waiting_parts();
}

void WritePath::fail_requests() {
  requeue_parts();
  for (RingBuffer<Part>* queue : get_queues()) fail_parts(*queue);
  fail_parts(waiting_rewrites_);
}

void WritePath::fail_waiting_writes() {
  if (owner_ == nullptr) return;
  for (RingBuffer<Part>* queue : get_queues()) fail_parts(*queue);
}

// A completion may submit another write, which must wait for the next call.
void WritePath::fail_parts(RingBuffer<Part>& queue) {
  for (size_t count = queue.size(); count > 0 && !queue.empty(); --count)
    requests_.finish_part(queue.pop_front().request, IoError::kNotOwner);
}

void WritePath::enqueue_part(Part part) {
  if (part.is_copy) return requests_.finish_part(part.request, IoError::kOutdated);
  if (part.size_bytes == 0) {
    waiting_rewrites_.push_back(std::move(part));
    return;
  }
  RingBuffer<Part>& zero_queue = part.is_partial() ? waiting_partial_zeros_ : waiting_zeros_;
  (part.is_zero() ? zero_queue : waiting_data_).push_back(std::move(part));
}

void WritePath::requeue_parts() {
  abandoned_write_count_ = repeated_count_ = 0;
  while (!sequenced_.empty()) enqueue_part(sequenced_.pop_front().part);
  for (Merge& merge : std::exchange(merges_, {})) enqueue_part(std::move(merge.part));
  for (Copy& copy : std::exchange(copies_, {})) enqueue_part(std::move(copy.part));
}

// Zeroing a part of a block adds no live data, so nearly full members accept it within the window.
// It adds a block, like a write, if the old one may belong to a snapshot or an ancestor.
bool WritePath::can_append(const Part& part) {
  if (part.is_partial() && merges_.size() >= kMaxMergeCount) return false;
  // After a crash, a client repeats all of an unfinished write, which would undo the zeroing.
  if (part.is_zero() && overlaps_started_write(part) && !is_waiting_for_space()) return false;
  const bool needs_space = !part.is_zero() || part.is_partial();
  const uint64_t uncommitted_bytes =
      owner_->get_stream().get_uncommitted_bytes() + (merges_.size() * kBlockBytes);
  const proto::VolumeRecord& record = owner_->get_record();
  const bool may_add_data =
      !part.is_zero() || (part.is_partial() && (!record.snapshots().empty() ||
                                                !metadata::get_ancestors(record).empty()));
  return (!needs_space || owner_->get_links().is_within_append_window(uncommitted_bytes)) &&
         owner_->can_append(may_add_data ? RecordKind::kData : RecordKind::kZero);
}

void WritePath::append_waiting_parts() {
  if (owner_ == nullptr) return;
  append_parts(waiting_rewrites_);
  append_copies();
  if (!has_waiting_writes() || (gate_ && !gate_())) return;
  for (RingBuffer<Part>* queue : get_queues()) append_parts(*queue);
}

void WritePath::append_parts(RingBuffer<Part>& queue) {
  while (!queue.empty() && can_append(queue.front())) {
    Part part = queue.pop_front();
    if (part.is_partial()) {
      start_merge(std::move(part));
    } else {
      append_record(part, part.size_bytes / kBlockBytes, part.data);
    }
  }
}

// The write is merged onto the latest sequenced content of its block, committed or not.
void WritePath::start_merge(Part part) {
  const BlockIndex block = part.get_first_block();
  if (const auto content = owner_->get_stream().find_uncommitted_block(block)) {
    return append_merged_block(std::move(part), content->bytes());
  }
  const auto merge = merges_.insert(merges_.end(), {.part = std::move(part)});
  owner_->read({block, 1}, owner_lifetime_.guard([this, merge](IoError error, Bytes content) {
    Merge finished = std::move(*merge);
    merges_.erase(merge);
    if (finished.newer_content) {
      append_merged_block(std::move(finished.part), finished.newer_content->bytes());
    } else if (error == IoError::kNone) {
      append_merged_block(std::move(finished.part), content);
    } else if (finished.part.offset_bytes % kBlockBytes == 0 &&
               finished.part.offset_bytes + finished.part.size_bytes ==
                   owner_->get_record().size_bytes()) {
      append_merged_block(std::move(finished.part), {});  // The rest is beyond the volume's end.
    } else {
      requests_.finish_part(finished.part.request, error);
    }
    append_waiting_parts();
  }));
}

void WritePath::append_merged_block(Part part, Bytes content) {
  const Buffer block(kBlockBytes);
  copy_or_zero(content, block.bytes());
  copy_or_zero(part.data.bytes(),
               block.bytes().subspan(part.offset_bytes % kBlockBytes, part.size_bytes));
  const bool is_hole = part.is_zero() && std::ranges::all_of(block.bytes(), [](std::byte value) {
                         return value == std::byte{};
                       });
  append_record(std::move(part), 1, is_hole ? Buffer() : block);
}

void WritePath::append_record(Part part, uint32_t block_count, const Buffer& data) {
  const RecordHeader header{.first_block = part.get_first_block(),
                            .block_count = block_count,
                            .kind = data.size() == 0 ? RecordKind::kZero : RecordKind::kData};
  for (Merge& merge : merges_) {
    if (auto content = find_block(header, data, merge.part.get_first_block())) {
      merge.newer_content = std::move(content);
    }
  }
  for (Copy& copy : copies_) {
    copy.is_outdated |= copy.part.get_first_block() < header.first_block + block_count &&
                        header.first_block < copy.part.get_end_block();
  }
  const Sequence sequence = owner_->append(header, data, part.is_copy);
  REMORA_CHECK(sequenced_.empty() || sequenced_.front().sequence + sequenced_.size() == sequence);
  Buffer merged_block = part.is_partial() ? data : Buffer();
  sequenced_.push_back({sequence, std::move(part), std::move(merged_block)});
}

}  // namespace remora
