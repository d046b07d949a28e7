#include "frontend/vhost_user_blk/request_executor.h"

#include <spdlog/spdlog.h>

#include "frontend/common/request_limits.h"

namespace remora::vhost {
namespace {

// Above the number of requests that a daemon leaves unfinished. It bounds the memory for the chains
// of a client that marks others as in flight.
constexpr size_t kMaxRecoveredRequestCount = 4 * kMaxRequestsInFlight;

// The division of a request into parts. Each ends at a block boundary or at the request's end, so
// that no two change the same block. A later daemon continues by index, so it must not change.
class PartLayout {
 public:
  explicit PartLayout(const BlockRequest& block)
      : length_bytes_(block.length_bytes), part_bytes_(block.length_bytes) {
    constexpr uint64_t kUnitBytes = RequestExecutor::kMaxPartBytes;
    if (!block.has_payload() || length_bytes_ <= kUnitBytes) return;
    misalignment_bytes_ = block.offset_bytes % kBlockBytes;
    part_bytes_ = kUnitBytes * divide_rounding_up(misalignment_bytes_ + length_bytes_,
                                                  kUnitBytes * RequestExecutor::kMaxPartCount);
  }

  uint64_t get_part_index(uint64_t offset_bytes) const {
    return (misalignment_bytes_ + offset_bytes) / part_bytes_;
  }
  // The length of the first `part_count` parts.
  uint64_t get_prefix_bytes(uint64_t part_count) const {
    if (part_count == 0) return 0;
    return std::min(part_count * part_bytes_ - misalignment_bytes_, length_bytes_);
  }

 private:
  uint64_t length_bytes_;
  uint64_t part_bytes_;
  uint64_t misalignment_bytes_ = 0;
};

// A ring's stop, and so a migration's pause, waits for the requests in flight. A discard takes
// about 1 microsecond for each chunk, so this limits them to 4 GiB. The others stay in the ring.
uint64_t get_cost_bytes(const BlockRequest& block, uint64_t length_bytes) {
  constexpr uint64_t kZeroCostDivisor = 128;
  return block.has_payload() ? length_bytes : length_bytes / kZeroCostDivisor;
}

CommittedRangeTable::RequestKey get_request_key(const RequestExecutor::Listener& listener,
                                                const DescriptorChain& chain) {
  return {static_cast<uint16_t>(listener.get_queue_index()), chain.head_index};
}

}  // namespace

bool RequestExecutor::can_recover_request() const {
  return context_.executes_requests && requests_.size() < kMaxRecoveredRequestCount;
}

bool RequestExecutor::check_capacity(std::optional<RequestSlot> unfinished_request) {
  const size_t factor = unfinished_request && is_recovered_mutation(*unfinished_request) ? 2 : 1;
  const bool has_capacity =
      context_.executes_requests && parts_.size() < factor * kMaxRequestsInFlight &&
      bytes_in_flight_ < factor * kMaxBufferedBytes && context_.orphaned_mutation_count == 0 &&
      !(unfinished_request && awaits_read_barrier(*unfinished_request)) &&
      !context_.has_unhandled_close();
  is_capacity_awaited_ |= !has_capacity;
  return has_capacity;
}

RequestExecutor::Progress RequestExecutor::execute_request(DescriptorChain chain,
                                                           Listener& listener) {
  const absl::StatusOr<BlockRequest> block =
      decode_request(memory_, chain, context_.device.get_size_bytes());
  if (!block.ok()) {
    reject_request(chain, listener, block.status());
  } else if (block->command == Command::kFlush) {
    finish_request(chain, listener, RequestStatus::kOk);
  } else if (block->command == Command::kGetSerial) {
    std::array<char, kSerialBytes> serial{};
    context_.serial.copy(serial.data(), serial.size());
    const size_t size_bytes = std::min<size_t>(serial.size(), chain.writable.get_size_bytes() - 1);
    const bool is_written = chain.writable.write(memory_, 0, view_struct(serial).first(size_bytes));
    finish_request(chain, listener, is_written ? RequestStatus::kOk : RequestStatus::kIoError,
                   size_bytes);
  } else {
    WriteProgress write_progress;
    if (block->is_mutation())
      write_progress = track_commits(*block, get_request_key(listener, chain));
    const uint64_t completed_bytes =
        PartLayout(*block).get_prefix_bytes(chain.completed_part_count);
    const RequestSlot slot = requests_.insert({.block = *block,
                                               .chain = std::move(chain),
                                               .listener = &listener,
                                               .submitted_bytes = completed_bytes,
                                               .completed_bytes = completed_bytes,
                                               .write_progress = std::move(write_progress)});
    if (!requests_[slot].chain.is_recovered && !awaits_read_barrier(slot))
      return submit_next_part(slot);
    if (is_recovered_mutation(slot))
      context_.device.block_reads(block->offset_bytes, block->length_bytes);
    return {.unfinished_request = slot};
  }
  return {};
}

WriteProgress RequestExecutor::track_commits(const BlockRequest& block,
                                             CommittedRangeTable::RequestKey key) {
  WriteProgress progress = create_write_progress(block.offset_bytes, block.length_bytes);
  if (!progress) return nullptr;
  progress->blocks = committed_ranges_.get_blocks(key);
  progress->on_commit = lifetime_.guard([this, key](BlockIndex begin, BlockIndex end) {
    if (!is_abandoned_) committed_ranges_.add_range(key, begin, end);
  });
  return progress;
}

RequestExecutor::Progress RequestExecutor::submit_next_part(RequestSlot slot) {
  Request& request = requests_[slot];
  const BlockRequest block = request.block;
  const uint64_t remaining_bytes = block.length_bytes - request.submitted_bytes;
  if (remaining_bytes == 0) {
    complete_bytes(slot, 0);
    return {};
  }
  const PartLayout layout(block);
  const uint64_t end_bytes =
      layout.get_prefix_bytes(layout.get_part_index(request.submitted_bytes) + 1);
  Part part{slot, request.submitted_bytes, end_bytes - request.submitted_bytes, {}};
  Buffer write_data;
  if (block.command == Command::kWrite && !request.has_failed) {
    write_data = Buffer(part.length_bytes);
    request.has_failed = !request.chain.readable.read(
        memory_, sizeof(RequestHeader) + part.offset_bytes, write_data.bytes());
    if (request.has_failed)
      log_rejection(absl::InvalidArgumentError("data is not in guest memory"));
  }
  if (request.has_failed) {
    complete_bytes(slot, remaining_bytes);
    return {};
  }
  if (block.command == Command::kRead) part.read_data = Buffer(part.length_bytes);
  request.submitted_bytes += part.length_bytes;
  Progress progress{.payload_bytes = block.has_payload() ? part.length_bytes : 0};
  if (part.length_bytes < remaining_bytes) progress.unfinished_request = slot;
  submit_part(std::move(part), std::move(write_data));
  return progress;
}

void RequestExecutor::submit_part(Part part, Buffer write_data) {
  const BlockRequest block = requests_[part.request_slot].block;
  const uint64_t offset_bytes = block.offset_bytes + part.offset_bytes;
  bytes_in_flight_ += get_cost_bytes(block, part.length_bytes);
  if (block.is_mutation()) {
    ++mutations_in_flight_;
    context_.announce_mutation();
  }
  part.write_data = write_data;
  TrackedWrite write{offset_bytes, part.length_bytes, std::move(write_data),
                     requests_[part.request_slot].write_progress};
  const auto slot = parts_.insert(std::move(part));
  auto done =
      lifetime_.guard([this, slot](IoError error) { handle_device_completion(slot, error); });
  BlockDevice& device = context_.device;
  if (block.command == Command::kRead) {
    device.read(offset_bytes, parts_[slot].read_data, std::move(done));
  } else {
    submit_write(device, std::move(write), std::move(done));
  }
}

void RequestExecutor::handle_device_completion(SlotPool<Part>::Slot slot, IoError error) {
  const Part part = parts_.remove(slot);
  Request& request = requests_[part.request_slot];
  bytes_in_flight_ -= get_cost_bytes(request.block, part.length_bytes);
  if (request.block.is_mutation()) {
    --mutations_in_flight_;
    if (is_abandoned_) --context_.orphaned_mutation_count;
  }
  if (std::exchange(is_capacity_awaited_, false) || is_abandoned_) context_.schedule_update();
  if (is_abandoned_) return;
  request.has_failed |=
      error != IoError::kNone ||
      !request.chain.writable.write(memory_, part.offset_bytes, part.read_data.bytes());
  if (request.block.is_mutation() && !request.has_failed) record_progress(request, part);
  complete_bytes(part.request_slot, part.length_bytes);
}

// Another connection may overwrite a completed part before the request ends.
void RequestExecutor::record_progress(Request& request, const Part& part) {
  request.completed_parts.set(PartLayout(request.block).get_part_index(part.offset_bytes));
  uint8_t& count = request.chain.completed_part_count;
  while (request.completed_parts[count]) ++count;
  request.listener->handle_progress(request.chain.head_index, count);
}

void RequestExecutor::complete_bytes(RequestSlot slot, uint64_t length_bytes) {
  Request& request = requests_[slot];
  request.completed_bytes += length_bytes;
  if (request.completed_bytes < request.block.length_bytes) return;
  finish_request(request.chain, *request.listener,
                 request.has_failed ? RequestStatus::kIoError : RequestStatus::kOk,
                 request.block.command == Command::kRead ? request.block.length_bytes : 0);
  unblock_reads(slot);
  requests_.remove(slot);
}

void RequestExecutor::unblock_reads(RequestSlot slot) {
  const BlockRequest block = requests_[slot].block;
  if (is_recovered_mutation(slot))
    context_.device.unblock_reads(block.offset_bytes, block.length_bytes);
}

void RequestExecutor::abandon_requests() {
  if (std::exchange(is_abandoned_, true)) return;
  context_.orphaned_mutation_count += mutations_in_flight_;
  for (const auto slot : parts_.list_slots()) {
    const Part& part = parts_[slot];
    if (requests_[part.request_slot].block.is_mutation())
      context_.device.abandon_write({part.write_data});
  }
  for (const auto slot : requests_.list_slots()) unblock_reads(slot);
}

void RequestExecutor::log_rejection(const absl::Status& cause) {
  if (!std::exchange(has_logged_rejection_, true)) {
    spdlog::warn("volume {}: first rejected request of a vhost-user connection: {}", context_.name,
                 std::string(cause.message()));
  }
}

void RequestExecutor::reject_request(const DescriptorChain& chain, Listener& listener,
                                     const absl::Status& cause) {
  log_rejection(cause);
  finish_request(
      chain, listener,
      absl::IsUnimplemented(cause) ? RequestStatus::kUnsupported : RequestStatus::kIoError);
}

void RequestExecutor::finish_request(const DescriptorChain& chain, Listener& listener,
                                     RequestStatus status, uint64_t data_bytes) {
  committed_ranges_.erase_request(get_request_key(listener, chain));
  if (status != RequestStatus::kOk) data_bytes = 0;
  const bool has_status = chain.writable.write(
      memory_, chain.writable.get_size_bytes() - sizeof status, view_struct(status));
  listener.handle_completion(chain.head_index, data_bytes + (has_status ? sizeof status : 0));
}

}  // namespace remora::vhost
