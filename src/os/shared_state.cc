#include "os/shared_state.h"

#include <sys/mman.h>
#include <sys/socket.h>

#include "base/status_macros.h"
#include "os/system_error.h"

namespace remora {
namespace {

// A handle's receive queue has one datagram with these descriptors, which is never consumed.
enum PartIndex : uint8_t { kMemoryFile, kMapReader, kMapWriter, kPartCount };

absl::StatusOr<std::array<SharedDescriptor, 2>> open_datagram_pair() {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0)
    return make_errno_status("socketpair");
  return std::array{share_descriptor(FileDescriptor(sockets[0])),
                    share_descriptor(FileDescriptor(sockets[1]))};
}

absl::StatusOr<SharedDescriptor> create_handle(const char* name, size_t size_bytes) {
  FileDescriptor file(memfd_create(name, MFD_CLOEXEC));
  if (!file.is_open() || ftruncate(file.get(), size_bytes) != 0)
    return make_errno_status("cannot create the memory file {}", name);
  REMORA_ASSIGN_OR_RETURN(const auto map_sockets, open_datagram_pair());
  REMORA_ASSIGN_OR_RETURN(const auto handle_sockets, open_datagram_pair());
  const std::array parts{share_descriptor(std::move(file)), map_sockets[0], map_sockets[1]};
  REMORA_RETURN_IF_ERROR(
      send_with_descriptors(handle_sockets[1]->get(), view_struct(std::byte{}), parts));
  return handle_sockets[0];
}

}  // namespace

absl::StatusOr<SharedState> SharedState::create(Format format) {
  REMORA_ASSIGN_OR_RETURN(SharedDescriptor handle,
                          create_handle(format.name, sizeof(Header) + format.size_bytes));
  REMORA_ASSIGN_OR_RETURN(SharedState state, map_state(format, std::move(handle)));
  state.header_->version = format.version;
  state.header_->mutex.initialize();
  return state;
}

absl::StatusOr<SharedState> SharedState::open(Format format, SharedDescriptor handle) {
  REMORA_ASSIGN_OR_RETURN(SharedState state, map_state(format, std::move(handle)));
  if (state.header_->version == format.version) return state;
  return absl::FailedPreconditionError(fmt::format("{} has format_version={}, expected {}",
                                                   format.name, state.header_->version,
                                                   format.version));
}

bool SharedState::is_handle(const FileDescriptor& descriptor) {
  int type = 0;
  socklen_t size_bytes = sizeof type;
  getsockopt(descriptor.get(), SOL_SOCKET, SO_TYPE, &type, &size_bytes);
  return type == SOCK_SEQPACKET;
}

absl::StatusOr<SharedState> SharedState::map_state(Format format, SharedDescriptor handle) {
  std::vector<SharedDescriptor> parts;
  std::byte unused{};
  REMORA_RETURN_IF_ERROR(
      peek_with_descriptors(handle->get(), view_mutable_struct(unused), parts).status());
  if (parts.size() != kPartCount) {
    return absl::DataLossError(fmt::format("{} has descriptor_count={}, expected {}", format.name,
                                           parts.size(), int{kPartCount}));
  }
  const size_t size_bytes = sizeof(Header) + format.size_bytes;
  void* address =
      mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, parts[kMemoryFile]->get(), 0);
  if (address == MAP_FAILED) return make_errno_status("cannot map {}", format.name);
  std::shared_ptr<Header> header(static_cast<Header*>(address),
                                 [size_bytes](Header* mapping) { munmap(mapping, size_bytes); });
  return SharedState(std::move(handle), std::move(header), {parts[kMapReader], parts[kMapWriter]});
}

}  // namespace remora
