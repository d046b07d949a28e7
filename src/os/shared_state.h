// State that outlives the crash of a process, because another one has a descriptor for it.
#pragma once

#include <array>
#include <atomic>

#include "os/descriptor_map.h"
#include "os/robust_mutex.h"

namespace remora {

// Makes the stores before it precede those after it, for a process that continues after a crash.
inline void order_stores() { std::atomic_signal_fence(std::memory_order_seq_cst); }

// Stores `value` in one instruction, after all earlier stores and before all later ones.
template <class T>
void store_in_order(T& destination, std::type_identity_t<T> value) {
  order_stores();
  std::atomic_ref(destination).store(value, std::memory_order_release);
  order_stores();
}

// A value that a crash leaves either unchanged or wholly replaced.
template <class T>
class DoubleBuffered {
 public:
  T& get_current() { return values_[current_index_ % 2]; }
  T& get_next() { return values_[(current_index_ + 1) % 2]; }
  void publish_next() { store_in_order(current_index_, current_index_ + 1); }

 private:
  uint64_t current_index_;
  std::array<T, 2> values_;
};

// Zero-initialized memory, a mutex and a DescriptorMap, all reachable from one descriptor, the
// handle. It can be opened any number of times.
class SharedState {
 public:
  struct Format {
    const char* name;
    uint64_t version;
    size_t size_bytes;
  };

  static absl::StatusOr<SharedState> create(Format format);
  // Does not load the descriptors, because that requires the mutex.
  static absl::StatusOr<SharedState> open(Format format, SharedDescriptor handle);
  // Distinguishes a handle from a stream socket.
  static bool is_handle(const FileDescriptor& descriptor);

  const SharedDescriptor& get_handle() const { return handle_; }
  RobustMutex& get_mutex() const { return header_->mutex; }
  DescriptorMap& get_descriptors() { return descriptors_; }
  const DescriptorMap& get_descriptors() const { return descriptors_; }
  template <class Layout>
  Layout& get_layout() const {
    return *reinterpret_cast<Layout*>(header_.get() + 1);
  }

 private:
  struct alignas(64) Header {
    uint64_t version;
    RobustMutex mutex;
  };

  SharedState(SharedDescriptor handle, std::shared_ptr<Header> header, DescriptorMap descriptors)
      : handle_(std::move(handle)),
        header_(std::move(header)),
        descriptors_(std::move(descriptors)) {}
  static absl::StatusOr<SharedState> map_state(Format format, SharedDescriptor handle);

  SharedDescriptor handle_;
  std::shared_ptr<Header> header_;  // Owns the mapping.
  DescriptorMap descriptors_;
};

}  // namespace remora
