#include "frontend/vhost_user_blk/split_ring.h"

#include "base/status_macros.h"

namespace remora::vhost {
namespace {

// Bits of the used ring's flags. Migrated and saved guests carry them between versions.
constexpr uint16_t kLogMark = 2;
constexpr uint16_t get_reorder_mark(bool has_event_index) { return has_event_index ? 1 : 4; }
constexpr uint16_t kSizeMarkMask = 0xfff8;

constexpr uint16_t make_size_mark(uint64_t device_bytes) {
  constexpr int kShift = std::countr_zero(kSizeMarkMask);
  return (1 + device_bytes % (kSizeMarkMask >> kShift)) << kShift;  // The divisor is prime.
}

constexpr uint32_t kSectorMarkFlag = uint32_t{1} << 31;  // No request writes as many bytes.

// With make_size_mark(), it identifies any size below 7 PiB.
constexpr uint32_t make_sector_mark(uint64_t device_bytes) {
  return kSectorMarkFlag | static_cast<uint32_t>(device_bytes / kSectorBytes);
}

template <class T>
T load_shared(T& value) {
  return std::atomic_ref(value).load(std::memory_order_acquire);
}

template <class T>
void store_shared(T& destination, std::type_identity_t<T> value) {
  std::atomic_ref(destination).store(value, std::memory_order_release);
}

absl::StatusOr<std::byte*> find_ring_part(const GuestMemory& memory, std::string_view name,
                                          uint64_t user_address, size_t size_bytes,
                                          size_t alignment_bytes) {
  std::byte* part = memory.find_user_range(user_address, size_bytes);
  if (part != nullptr && reinterpret_cast<uintptr_t>(part) % alignment_bytes == 0) return part;
  return absl::InvalidArgumentError(
      fmt::format("{} at user_address={:#x} with size_bytes={} is misaligned or not in one region",
                  name, user_address, size_bytes));
}

}  // namespace

absl::Status SplitRing::set_addresses(const RingAddresses& addresses) {
  const size_t fixed_bytes = sizeof(RingHeader) + (has_event_index_ ? sizeof(uint16_t) : 0);
  const size_t table_bytes = size_ * sizeof(Descriptor);
  REMORA_ASSIGN_OR_RETURN(std::byte* const table,
                          find_ring_part(memory_, "descriptor table",
                                         addresses.descriptor_user_address, table_bytes, 1));
  REMORA_ASSIGN_OR_RETURN(
      std::byte* const available,
      find_ring_part(memory_, "available ring", addresses.available_user_address,
                     fixed_bytes + size_ * sizeof(uint16_t), alignof(uint16_t)));
  REMORA_ASSIGN_OR_RETURN(
      std::byte* const used,
      find_ring_part(memory_, "used ring", addresses.used_user_address,
                     fixed_bytes + size_ * sizeof(UsedElement), alignof(UsedElement)));
  addresses_ = addresses;
  descriptor_table_ = {table, table_bytes};
  available_header_ = reinterpret_cast<RingHeader*>(available);
  available_heads_ = reinterpret_cast<uint16_t*>(available + sizeof(RingHeader));
  used_header_ = reinterpret_cast<RingHeader*>(used);
  used_elements_ = reinterpret_cast<UsedElement*>(used + sizeof(RingHeader));
  return absl::OkStatus();
}

absl::Status SplitRing::check_migrated_state(std::optional<uint16_t> base_index) const {
  if (load_shared(record_.is_current) != 0) return absl::OkStatus();
  const uint16_t marks = load_shared(used_header_->flags);
  const uint16_t used_index = load_shared(used_header_->index);
  if ((marks & kLogMark) != 0) {
    return absl::DataLossError("its memory may be stale, because the dirty log was incomplete");
  }
  // The ring's own page is stale if it was copied before the ring started.
  if (base_index && *base_index != used_index) {
    return absl::DataLossError(fmt::format(
        "its memory is stale: used_index={} differs from base_index={}", used_index, *base_index));
  }
  if ((marks & get_reorder_mark(has_event_index_)) != 0 &&
      load_shared(available_header_->index) != used_index) {
    return absl::DataLossError("its unfinished requests are unknown");
  }
  return absl::OkStatus();
}

void SplitRing::recover_state(bool is_reconnection) {
  used_index_ = load_shared(used_header_->index);
  // The index returns to zero after 65,536 completions, each of which has written a status byte.
  has_completions_ = used_index_ != 0 || load_shared(used_elements_[size_ - 1].written_bytes) != 0;
  // The previous daemon may have ended inside publish_chains(). In a new record nothing is marked.
  const uint16_t uncleared_count = used_index_ - load_shared(record_.cleared_used_index);
  for (uint16_t age = 1; age <= std::min(uncleared_count, size_); ++age) {
    const uint32_t head_index = load_shared(used_elements_[get_slot(used_index_ - age)].head_index);
    if (head_index < size_) store_shared(record_.is_in_flight[head_index], 0);
  }
  store_shared(record_.cleared_used_index, used_index_);

  for (uint16_t head_index = 0; head_index < size_; ++head_index) {
    if (load_shared(record_.is_in_flight[head_index]) != 0) recovered_heads_.push_back(head_index);
  }
  available_index_ = used_index_ + recovered_heads_.size();
  next_position_ = completed_end_position_ = recovered_heads_.size();
  if (is_reconnection && load_shared(record_.is_current) != 0) {
    store_shared(record_.reconnection_available_index, load_shared(available_header_->index));
    store_shared(record_.may_be_paused, 1);
  }
  store_shared(record_.is_current, 1);
}

void SplitRing::update_log_mark() {
  if ((addresses_.flags & RingAddresses::kFlagLog) == 0) return clear_log_mark(memory_, record_);
  // At a reconnection QEMU also starts a paused guest's rings, and migrates them without a stop.
  if (load_shared(record_.may_be_paused) == 0) set_log_mark();
}

void SplitRing::set_log_mark() {
  store_shared(record_.log_mark_address, get_log_address(&used_header_->flags));
  set_used_flag(kLogMark, true);
}

void SplitRing::clear_log_mark(GuestMemory& memory, InflightRecord& record) {
  const uint64_t guest_address = load_shared(record.log_mark_address);
  uint16_t marks = 0;
  if (guest_address == 0 || !memory.read(guest_address, view_mutable_struct(marks))) return;
  marks &= ~kLogMark;
  if (memory.write(guest_address, view_struct(marks))) store_shared(record.log_mark_address, 0);
}

// A reset is a stop too, and a new kernel may have reused the ring's memory before it.
bool SplitRing::is_intact() const {
  const uint16_t untaken_count = load_shared(available_header_->index) - available_index_;
  return load_shared(used_header_->index) == used_index_ && untaken_count <= size_;
}

uint32_t& SplitRing::get_sector_mark() const {
  return used_elements_[get_slot(used_index_)].written_bytes;
}

void SplitRing::set_sector_mark(uint32_t value) {
  store_shared(get_sector_mark(), value);
  log_used_write(&get_sector_mark(), sizeof value);
}

void SplitRing::set_size_mark(uint64_t device_bytes) {
  if (!has_completions_ || !is_intact() || (load_shared(used_header_->flags) & kSizeMarkMask) != 0)
    return;
  set_sector_mark(make_sector_mark(device_bytes));
  set_used_flag(make_size_mark(device_bytes), true);
}

std::optional<bool> SplitRing::take_size_mark(uint64_t device_bytes) {
  if (!has_completions_) return std::nullopt;
  const uint16_t mark = load_shared(used_header_->flags) & kSizeMarkMask;
  if (mark == 0) return false;
  set_used_flag(kSizeMarkMask, false);
  const uint32_t sector_mark = load_shared(get_sector_mark());
  const bool has_sector_mark = (sector_mark & kSectorMarkFlag) != 0;  // Version 0.5.0 sets none.
  if (has_sector_mark) set_sector_mark(1);
  return mark != make_size_mark(device_bytes) ||
         (has_sector_mark && sector_mark != make_sector_mark(device_bytes));
}

void SplitRing::mark_served() {
  if (was_served()) return;
  used_elements_[0].written_bytes = 1;
  log_used_write(&used_elements_[0], sizeof(UsedElement));
}

bool SplitRing::has_chains() const {
  return has_recovered_chains() || load_shared(available_header_->index) != available_index_;
}

absl::Status SplitRing::take_chain(DescriptorChain& chain) {
  if (has_recovered_chains()) {
    const uint16_t head_index = recovered_heads_.back();
    absl::Status status = parse_chain(memory_, descriptor_table_, head_index, chain);
    if (status.ok()) {
      recovered_heads_.pop_back();
      chain.is_recovered = true;
      chain.completed_part_count = load_shared(record_.is_in_flight[head_index]) - 1;
    } else {
      // The marks must not outlive the guest's reset.
      for (const uint16_t index : std::exchange(recovered_heads_, {})) {
        store_shared(record_.is_in_flight[index], 0);
      }
    }
    return status;
  }
  // Also bounds the completions that a guest can have in flight or unpublished.
  const uint16_t unfinished_count = load_shared(available_header_->index) - used_index_;
  if (unfinished_count > size_ || static_cast<uint16_t>(available_index_ - used_index_) >= size_) {
    return absl::InvalidArgumentError(fmt::format(
        "available index is {} past the used index, with ring_size={}", unfinished_count, size_));
  }
  const uint16_t head_index = load_shared(available_heads_[get_slot(available_index_)]);
  REMORA_RETURN_IF_ERROR(parse_chain(memory_, descriptor_table_, head_index, chain));
  if (load_shared(record_.may_be_paused) != 0 &&
      available_index_ == load_shared(record_.reconnection_available_index)) {
    store_shared(record_.may_be_paused, 0);
    update_log_mark();
  }
  store_shared(record_.is_in_flight[head_index], 1);
  positions_[head_index] = next_position_++;
  ++available_index_;
  return absl::OkStatus();
}

// A driver does not read these elements, nor reuse them before the used index has passed them.
uint16_t SplitRing::requeue_recovered_chains() {
  const uint16_t reorder_mark = get_reorder_mark(has_event_index_);
  if (!is_intact() || (load_shared(used_header_->flags) & reorder_mark) == 0) return used_index_;
  for (uint16_t index = used_index_; const uint16_t head_index : recovered_heads_)
    store_shared(available_heads_[get_slot(index++)], head_index);
  memory_.log_user_write(addresses_.available_user_address,
                         sizeof(RingHeader) + (size_ * sizeof(uint16_t)));
  set_used_flag(reorder_mark, false);
  return used_index_;
}

void SplitRing::log_used_ring() {
  log_used_write(used_header_, sizeof(RingHeader) + (size_ * sizeof(UsedElement)) +
                                   (has_event_index_ ? sizeof(uint16_t) : 0));
}

void SplitRing::record_progress(uint16_t head_index, uint8_t completed_part_count) {
  store_shared(record_.is_in_flight[head_index], completed_part_count + 1);
}

void SplitRing::complete_chain(uint16_t head_index, uint32_t written_bytes) {
  UsedElement& element = used_elements_[get_slot(used_index_ + unpublished_heads_.size())];
  element = {head_index, written_bytes};
  log_used_write(&element, sizeof element);
  unpublished_heads_.push_back(head_index);
  completed_end_position_ = std::max(completed_end_position_, positions_[head_index] + 1);
}

bool SplitRing::publish_chains() {
  const uint16_t count = unpublished_heads_.size();
  if (count == 0) return false;
  has_completions_ = true;
  const uint16_t old_index = std::exchange(used_index_, used_index_ + count);
  const uint16_t unfinished_count = available_index_ - used_index_;
  const bool is_reordered = unfinished_count > next_position_ - completed_end_position_;
  // The guest now relies on the chains' pages, even if it has added none since a reconnection.
  if ((addresses_.flags & RingAddresses::kFlagLog) != 0) set_log_mark();
  if (is_reordered) set_used_flag(get_reorder_mark(has_event_index_), true);
  store_used_field(used_header_->index, used_index_);
  if (!is_reordered) set_used_flag(get_reorder_mark(has_event_index_), false);
  for (const uint16_t head_index : unpublished_heads_) {
    store_shared(record_.is_in_flight[head_index], 0);
  }
  store_shared(record_.cleared_used_index, used_index_);
  unpublished_heads_.clear();

  // The guest asks for an interrupt and then reads the index, so one side sees the other's store.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (has_event_index_) {
    return static_cast<uint16_t>(load_shared(available_heads_[size_]) - old_index) < count;
  }
  return (load_shared(available_header_->flags) & RingHeader::kFlagNoNotification) == 0;
}

void SplitRing::enable_notifications() {
  if (has_event_index_) {
    store_used_field(get_available_event(), available_index_);
  } else {
    set_used_flag(RingHeader::kFlagNoNotification, false);
  }
  // The guest stores the index and then reads this request, so one side sees the other's store.
  std::atomic_thread_fence(std::memory_order_seq_cst);
}

// An event index that is not advanced requests no further notification.
void SplitRing::disable_notifications() {
  if (!has_event_index_) set_used_flag(RingHeader::kFlagNoNotification, true);
}

uint16_t& SplitRing::get_available_event() const {
  return *reinterpret_cast<uint16_t*>(used_elements_ + size_);
}

void SplitRing::set_used_flag(uint16_t flag, bool is_set) {
  const uint16_t flags = load_shared(used_header_->flags);
  store_used_field(used_header_->flags, is_set ? flags | flag : flags & ~flag);
}

void SplitRing::store_used_field(uint16_t& field, uint16_t value) {
  store_shared(field, value);
  log_used_write(&field, sizeof field);
}

void SplitRing::log_used_write(const void* field, size_t size_bytes) {
  if ((addresses_.flags & RingAddresses::kFlagLog) == 0) return;
  memory_.log_write(get_log_address(field), size_bytes);
}

uint64_t SplitRing::get_log_address(const void* used_field) const {
  const size_t offset_bytes =
      static_cast<const std::byte*>(used_field) - reinterpret_cast<const std::byte*>(used_header_);
  return addresses_.used_log_address + offset_bytes;
}

}  // namespace remora::vhost
