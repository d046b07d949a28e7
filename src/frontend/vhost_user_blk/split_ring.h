#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "frontend/vhost_user_blk/descriptor_chain.h"
#include "frontend/vhost_user_blk/inflight_region.h"

namespace remora::vhost {

// The device's side of a split virtqueue. Performs no system calls.
//
// Invariant, at every instruction: each chain that was taken from the available ring is either
// published in the used ring or marked in the InflightRecord. So a daemon that is killed at any
// point leaves what the next one needs to repeat exactly the unfinished requests.
//
// QEMU does not migrate the record, and a VM can migrate while its daemon is down. The rings alone
// identify the unfinished requests only if the published ones are a prefix of the available ring.
// While they are not, the used ring has a reorder mark, a flag bit that drivers ignore. A marked
// ring without its record is refused, because it would run descriptors that the guest has freed.
//
// QEMU also discards the dirty log at a disconnection, and completes the migration without those
// pages. So the flags also have a log mark, from before QEMU copies the first page until it is
// certain to read the whole log. A guest that arrives with the mark may have stale memory.
//
// Nor does QEMU migrate the device's size. So a stopped ring has a size mark, a hash of the size
// that its guest was told. The hash has 13 bits in the flags, and 31 in the length of the next used
// element. A driver has consumed that element unless the ring is full of unconsumed ones, and
// block drivers ignore its length.
class SplitRing {
 public:
  // `size` is a power of two, at most kMaxRingSize. `memory` and `record` outlive the ring.
  SplitRing(GuestMemory& memory, InflightRecord& record, uint16_t size, bool has_event_index)
      : memory_(memory),
        record_(record),
        size_(size),
        has_event_index_(has_event_index),
        positions_(size) {}

  // Must succeed before any other call, and again after the memory's regions have changed.
  absl::Status set_addresses(const RingAddresses& addresses);
  // Fails with kDataLoss if the ring comes from another client, and its guest must not run.
  // `base_index` is the client's copy of the available index at which the ring was stopped.
  absl::Status check_migrated_state(std::optional<uint16_t> base_index) const;
  // Continues from the used ring and the record. Only reads guest memory. Call it once.
  // `is_reconnection` says that this is the first start of the rings on a new connection.
  void recover_state(bool is_reconnection);

  // Sets the log mark if the ring's addresses ask for logging, and otherwise clears it.
  void update_log_mark();
  // Also valid after the ring's destruction.
  static void clear_log_mark(GuestMemory& memory, InflightRecord& record);

  // Call it at a stop. Keeps an existing mark.
  void set_size_mark(uint64_t device_bytes);
  // Clears the mark. Returns whether there was one for another size, or nothing if set_size_mark()
  // omits this ring.
  std::optional<bool> take_size_mark(uint64_t device_bytes);

  // True while chains that were in flight before recover_state() have not been taken again.
  bool has_recovered_chains() const { return !recovered_heads_.empty(); }
  bool is_recovered_head(uint16_t head_index) const {
    return std::ranges::binary_search(recovered_heads_, head_index);
  }
  bool has_chains() const;
  // Writes to the used ring's first element, unless that is published.
  void mark_served();
  // True if any backend has enabled the ring since the guest zeroed it.
  bool was_served() const { return available_index_ != 0 || used_elements_[0].written_bytes != 0; }
  // Takes the next chain; requires has_chains(). After an error the ring is unusable until the
  // guest resets it, but the chains that were taken earlier can be completed.
  absl::Status take_chain(DescriptorChain& chain);
  // The count of chains taken since the guest's last reset, modulo 2^16.
  uint16_t get_available_index() const { return available_index_; }
  // Makes the recovered chains the next ones in the available ring after the used index, and
  // returns that index. A device without the record can continue from it. No chain has been taken.
  uint16_t requeue_recovered_chains();
  void log_used_ring();

  // A recovered chain has the last count that was recorded, which must be below 255.
  void record_progress(uint16_t head_index, uint8_t completed_part_count);
  // The guest sees the chain after the next publish_chains().
  void complete_chain(uint16_t head_index, uint32_t written_bytes);
  // Returns whether the guest has asked for an interrupt.
  bool publish_chains();

  // After enabling them, check has_chains(): a chain that was added earlier sends no notification.
  void enable_notifications();
  void disable_notifications();

 private:
  uint16_t get_slot(uint16_t index) const { return index & (size_ - 1); }
  uint16_t& get_available_event() const;
  bool is_intact() const;
  uint32_t& get_sector_mark() const;
  void set_sector_mark(uint32_t value);
  void set_log_mark();
  void set_used_flag(uint16_t flag, bool is_set);
  void store_used_field(uint16_t& field, uint16_t value);
  void log_used_write(const void* field, size_t size_bytes);
  uint64_t get_log_address(const void* used_field) const;

  GuestMemory& memory_;
  InflightRecord& record_;
  const uint16_t size_;
  const bool has_event_index_;

  RingAddresses addresses_;
  Bytes descriptor_table_;
  RingHeader* available_header_ = nullptr;
  uint16_t* available_heads_ = nullptr;  // Followed by an event index, if negotiated.
  RingHeader* used_header_ = nullptr;
  UsedElement* used_elements_ = nullptr;  // The same.

  uint16_t available_index_ = 0;
  uint16_t used_index_ = 0;       // As published.
  bool has_completions_ = false;  // Since the guest's last reset.
  // A position counts the chains that were taken earlier. Recovered chains precede all others.
  std::vector<uint64_t> positions_;  // By the index of a chain's head.
  uint64_t next_position_ = 0;
  uint64_t completed_end_position_ = 0;  // Above that of every completed chain.
  std::vector<uint16_t> unpublished_heads_;
  std::vector<uint16_t> recovered_heads_;  // Ascending.
};

}  // namespace remora::vhost
