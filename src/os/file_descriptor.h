#pragma once

#include <unistd.h>

#include <memory>
#include <utility>

namespace remora {

// Closes descriptors that an untrusted process has passed or can write to. See ReleaseQueue.
class DescriptorCloser {
 public:
  virtual ~DescriptorCloser() = default;
  virtual void close_descriptor(int descriptor) = 0;
  // If true, accept nothing further from that process.
  virtual bool is_full() const = 0;
};

// Owns a file descriptor. A negative value, as a failed system call returns, owns nothing.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)), closer_(std::move(other.closer_)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    std::swap(closer_, other.closer_);
    return *this;
  }
  ~FileDescriptor() {
    if (!is_open()) return;
    if (closer_) {
      closer_->close_descriptor(descriptor_);
    } else {
      close(descriptor_);
    }
  }

  int get() const { return descriptor_; }
  bool is_open() const { return descriptor_ >= 0; }
  // Without a closer, the destructor closes the descriptor itself.
  void set_closer(std::shared_ptr<DescriptorCloser> closer) { closer_ = std::move(closer); }
  const std::shared_ptr<DescriptorCloser>& get_closer() const { return closer_; }

 private:
  int descriptor_ = -1;
  std::shared_ptr<DescriptorCloser> closer_;
};

}  // namespace remora
