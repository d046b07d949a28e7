// The buffers of a guest's requests. The memory is resident from the start, so that a request never
// waits for a page fault, and a vhost-user server can map it. Not thread-safe.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/types.h"
#include "os/descriptor_passing.h"

namespace remora::bench {

// As much as remora accepts in flight on one connection.
inline constexpr uint64_t kDefaultRequestMemoryBytes = 32 * kMiB;

// A zeroed memory file and its mapping. Unlike vhost::SharedMemory, it may move between threads.
struct ResidentFile {
  explicit ResidentFile(uint64_t size_bytes);
  ~ResidentFile();
  ResidentFile(const ResidentFile&) = delete;
  ResidentFile& operator=(const ResidentFile&) = delete;

  SharedDescriptor descriptor;
  MutableBytes bytes;
};

class RequestMemory {
 public:
  // `size_bytes` is a multiple of kBlockBytes.
  explicit RequestMemory(uint64_t size_bytes);

  // Returns nothing if no free range is large enough.
  std::optional<MutableBytes> allocate_buffer(uint64_t size_bytes);
  void release_buffer(MutableBytes buffer);

  const ResidentFile& get_file() const { return file_; }
  uint64_t get_offset(MutableBytes buffer) const { return buffer.data() - file_.bytes.data(); }

 private:
  void set_state(MutableBytes buffer, char state);

  ResidentFile file_;
  std::string block_states_;
};

}  // namespace remora::bench
