#include "bench/load/request_memory.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "base/check.h"

namespace remora::bench {
namespace {

constexpr char kFree = 0;
constexpr char kAllocated = 1;

}  // namespace

ResidentFile::ResidentFile(uint64_t size_bytes)
    : descriptor(share_descriptor(FileDescriptor(memfd_create("guest", MFD_CLOEXEC)))) {
  REMORA_CHECK_EQ(ftruncate(descriptor->get(), static_cast<off_t>(size_bytes)), 0);
  void* address =
      mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor->get(), 0);
  REMORA_CHECK(address != MAP_FAILED);
  bytes = {static_cast<std::byte*>(address), size_bytes};
  std::ranges::fill(bytes, std::byte{0});
}

ResidentFile::~ResidentFile() { munmap(bytes.data(), bytes.size()); }

RequestMemory::RequestMemory(uint64_t size_bytes)
    : file_(size_bytes), block_states_(size_bytes / kBlockBytes, kFree) {}

std::optional<MutableBytes> RequestMemory::allocate_buffer(uint64_t size_bytes) {
  const uint64_t block_count = divide_rounding_up(size_bytes, kBlockBytes);
  const std::string_view states = block_states_;
  for (size_t start = states.find(kFree);
       start != std::string_view::npos && start + block_count <= states.size();) {
    const size_t conflict = states.substr(start, block_count).rfind(kAllocated);
    if (conflict == std::string_view::npos) {
      const MutableBytes buffer = file_.bytes.subspan(start * kBlockBytes, size_bytes);
      set_state(buffer, kAllocated);
      return buffer;
    }
    start = states.find(kFree, start + conflict);
  }
  return std::nullopt;
}

void RequestMemory::release_buffer(MutableBytes buffer) { set_state(buffer, kFree); }

void RequestMemory::set_state(MutableBytes buffer, char state) {
  std::fill_n(&block_states_[get_offset(buffer) / kBlockBytes],
              divide_rounding_up(buffer.size(), kBlockBytes), state);
}

}  // namespace remora::bench
