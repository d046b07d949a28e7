#pragma once

#include <sys/eventfd.h>

#include <atomic>
#include <optional>

#include "base/types.h"
#include "frontend/vhost_user_blk/message.h"

namespace remora::vhost {

// A guest driver's side of one split virtqueue, with event indexes and indirect descriptors.
// Guest addresses and user addresses are offsets in `memory`. Slot n is descriptor n, with its own
// indirect table, header and status.
class GuestRing {
 public:
  static constexpr uint64_t kSizeBytes = 256 * kKiB;
  static constexpr size_t kMaxSegmentCount = 4;

  struct Segment {
    uint64_t guest_address = 0;
    uint32_t size_bytes = 0;
  };
  struct Completion {
    uint16_t slot = 0;
    RequestStatus status{};
    uint32_t written_bytes = 0;
    bool operator==(const Completion&) const = default;
  };

  // The ring occupies kSizeBytes at `guest_address`.
  GuestRing(MutableBytes memory, uint64_t guest_address, uint16_t size)
      : layout_(*reinterpret_cast<Layout*>(memory.data() + guest_address)),
        memory_(memory),
        size_(size) {}

  RingAddresses get_addresses(uint32_t queue_index, uint32_t flags = 0) const {
    return {queue_index,
            flags,
            get_address(&layout_.descriptors),
            get_address(&layout_.used),
            get_address(&layout_.available),
            get_address(&layout_.used)};
  }

  // Makes a request available, without a notification.
  void add_request(uint16_t slot, RequestHeader header, std::span<const Segment> segments) {
    Slot& request = layout_.slots[slot];
    request.header = header;
    request.status = RequestStatus{0xff};
    uint16_t count = 0;
    const auto append_descriptor = [&](uint64_t guest_address, uint32_t size_bytes, int flags) {
      request.table[count] = {guest_address, size_bytes, static_cast<uint16_t>(flags),
                              static_cast<uint16_t>(count + 1)};
      ++count;
    };
    const bool is_input = header.command == Command::kRead || header.command == Command::kGetSerial;
    append_descriptor(get_address(&request.header), sizeof header, Descriptor::kFlagNext);
    for (const Segment& segment : segments) {
      append_descriptor(segment.guest_address, segment.size_bytes,
                        Descriptor::kFlagNext | (is_input ? Descriptor::kFlagWritable : 0));
    }
    append_descriptor(get_address(&request.status), 1, Descriptor::kFlagWritable);
    layout_.descriptors[slot] = {get_address(&request.table),
                                 static_cast<uint32_t>(count * sizeof(Descriptor)),
                                 Descriptor::kFlagIndirect};
    add_head(slot);
  }

  void add_head(uint16_t head_index) {
    layout_.heads[available_index_++ % size_] = head_index;
    std::atomic_ref(layout_.available.index).store(available_index_, std::memory_order_release);
  }

  // Returns whether the device had asked for the notification, which is sent only then.
  bool notify_device() {
    std::atomic_thread_fence(std::memory_order_seq_cst);
    const uint16_t old_index = std::exchange(notified_index_, available_index_);
    const uint16_t event_index =
        std::atomic_ref(reinterpret_cast<uint16_t&>(layout_.elements[size_])).load();
    const bool is_requested = static_cast<uint16_t>(event_index - old_index) <
                              static_cast<uint16_t>(available_index_ - old_index);
    if (is_requested) eventfd_write(kick->get(), 1);
    return is_requested;
  }

  // Asks for an interrupt at the next completion. Check has_completion() afterwards.
  void request_interrupt() { std::atomic_ref(layout_.heads[size_]).store(used_index_); }
  bool has_completion() const { return std::atomic_ref(layout_.used.index).load() != used_index_; }

  std::optional<Completion> take_completion() {
    if (!has_completion()) return std::nullopt;
    const UsedElement element = layout_.elements[used_index_++ % size_];
    return Completion{static_cast<uint16_t>(element.head_index),
                      layout_.slots[element.head_index].status, element.written_bytes};
  }

  uint16_t get_size() const { return size_; }
  uint16_t get_used_index() const { return layout_.used.index; }
  uint64_t get_status_address(uint16_t slot) const {
    return get_address(&layout_.slots[slot].status);
  }

  const SharedDescriptor kick = create_event_descriptor();
  const SharedDescriptor call = create_event_descriptor();

 private:
  struct alignas(64) Slot {
    RequestHeader header;
    RequestStatus status;
    std::array<Descriptor, kMaxSegmentCount + 2> table;
  };
  struct Layout {
    std::array<Descriptor, kMaxRingSize> descriptors;
    RingHeader available;
    std::array<uint16_t, kMaxRingSize + 1> heads;
    alignas(kLogPageBytes) RingHeader used;
    std::array<UsedElement, kMaxRingSize + 1> elements;
    alignas(kLogPageBytes) std::array<Slot, kMaxRingSize> slots;
  };
  static_assert(sizeof(Layout) <= kSizeBytes);

  static SharedDescriptor create_event_descriptor() {
    return share_descriptor(FileDescriptor(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)));
  }
  uint64_t get_address(const void* field) const {
    return static_cast<const std::byte*>(field) - memory_.data();
  }

  Layout& layout_;
  MutableBytes memory_;
  uint16_t size_;
  uint16_t available_index_ = 0;
  uint16_t notified_index_ = 0;
  uint16_t used_index_ = 0;
};

}  // namespace remora::vhost
