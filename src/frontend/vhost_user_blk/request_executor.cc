#include "frontend/vhost_user_blk/request_executor.h"

#include <spdlog/spdlog.h>

#include "frontend/common/request_limits.h"

namespace remora::vhost {

bool RequestExecutor::check_capacity() {
  const bool has_capacity = requests_.size() < kMaxRequestsInFlight &&
                            bytes_in_flight_ < kMaxBufferedBytes &&
                            context_.orphaned_mutation_count == 0;
  is_capacity_awaited_ |= !has_capacity;
  return has_capacity;
}

size_t RequestExecutor::execute_request(DescriptorChain chain, Listener& listener) {
  const absl::StatusOr<BlockRequest> block =
      decode_request(memory_, chain, context_.device.get_size_bytes());
  if (!block.ok()) {
    reject_request(chain, listener, block.status());
  } else if (block->command == Command::kFlush) {
    finish_request(chain, listener, RequestStatus::kOk);
  } else if (block->command == Command::kGetSerial) {
    std::array<char, kSerialBytes> serial{};
    context_.name.copy(serial.data(), serial.size());
    const size_t size_bytes = std::min<size_t>(serial.size(), chain.writable.get_size_bytes() - 1);
    finish_request(chain, listener, RequestStatus::kOk, view_struct(serial).first(size_bytes));
  } else if (block->command == Command::kWrite) {
    Buffer data(block->length_bytes);
    if (chain.readable.read(memory_, sizeof(RequestHeader), data.bytes())) {
      submit_request({*block, std::move(chain), {}, &listener}, std::move(data));
    } else {
      reject_request(chain, listener, absl::InvalidArgumentError("data is not in guest memory"));
    }
  } else {
    Buffer data = block->has_payload() ? Buffer(block->length_bytes) : Buffer();
    submit_request({*block, std::move(chain), std::move(data), &listener}, {});
  }
  return block.ok() && block->has_payload() ? block->length_bytes : 0;
}

void RequestExecutor::submit_request(Request request, Buffer write_data) {
  const BlockRequest block = request.block;
  if (block.has_payload()) bytes_in_flight_ += block.length_bytes;
  if (block.is_mutation()) ++mutations_in_flight_;
  const auto slot = requests_.insert(std::move(request));
  auto done = lifetime_.guard([this, slot](IoError error) { complete_request(slot, error); });
  BlockDevice& device = context_.device;
  if (block.command == Command::kRead) {
    device.read(block.offset_bytes, requests_[slot].read_data, std::move(done));
  } else if (block.command == Command::kWrite) {
    device.write(block.offset_bytes, std::move(write_data), std::move(done));
  } else {
    device.write_zeroes(block.offset_bytes, block.length_bytes, std::move(done));
  }
}

void RequestExecutor::complete_request(SlotPool<Request>::Slot slot, IoError error) {
  const auto [block, chain, read_data, listener] = requests_.remove(slot);
  if (block.has_payload()) bytes_in_flight_ -= block.length_bytes;
  if (block.is_mutation()) {
    --mutations_in_flight_;
    if (is_abandoned_) --context_.orphaned_mutation_count;
  }
  if (std::exchange(is_capacity_awaited_, false) || is_abandoned_) context_.schedule_update();
  if (is_abandoned_) return;
  if (error == IoError::kNone) {
    finish_request(chain, *listener, RequestStatus::kOk, read_data.bytes());
  } else {
    finish_request(chain, *listener, RequestStatus::kIoError);
  }
}

void RequestExecutor::abandon_requests() {
  if (!std::exchange(is_abandoned_, true)) context_.orphaned_mutation_count += mutations_in_flight_;
}

void RequestExecutor::reject_request(const DescriptorChain& chain, Listener& listener,
                                     const absl::Status& cause) {
  if (!std::exchange(has_logged_rejection_, true)) {
    spdlog::warn("volume {}: first rejected request of a vhost-user connection: {}", context_.name,
                 std::string(cause.message()));
  }
  finish_request(
      chain, listener,
      absl::IsUnimplemented(cause) ? RequestStatus::kUnsupported : RequestStatus::kIoError);
}

void RequestExecutor::finish_request(const DescriptorChain& chain, Listener& listener,
                                     RequestStatus status, Bytes data) {
  if (!chain.writable.write(memory_, 0, data)) {
    status = RequestStatus::kIoError;
    data = {};
  }
  const bool has_status = chain.writable.write(
      memory_, chain.writable.get_size_bytes() - sizeof status, view_struct(status));
  listener.handle_completion(chain.head_index, data.size() + (has_status ? sizeof status : 0));
}

}  // namespace remora::vhost
