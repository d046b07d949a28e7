// Writes to an attachment's NBD socket. libnbd is not used, because loading it and its dependencies
// would lengthen the start of every command.
#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "base/bytes.h"
#include "frontend/nbd/protocol.h"
#include "os/file_descriptor.h"

namespace remora {

// `uri` is nbd+unix:///NAME?socket=PATH, with PATH percent-encoded.
std::string get_nbd_socket(std::string_view uri);

// Every call blocks, and fails with kCancelled once is_interrupted().
class NbdWriter {
 public:
  static absl::StatusOr<NbdWriter> open_export(const std::string& uri, const std::string& name);

  // These two may return before the write completes, so the ranges must be disjoint.
  absl::Status start_write(uint64_t offset_bytes, std::string_view data);
  absl::Status start_zeroing(uint64_t offset_bytes, uint64_t size_bytes);
  uint64_t get_size_bytes() const { return size_bytes_; }
  // Completed writes are durable.
  absl::Status wait_for_writes(int max_pending_count = 0);

 private:
  explicit NbdWriter(FileDescriptor socket) : socket_(std::move(socket)) {}

  absl::Status start_request(nbd::Command command, uint64_t offset_bytes, uint64_t length_bytes,
                             Bytes data);
  absl::Status wait_for_socket(short events);
  absl::Status send_bytes(Bytes bytes);
  absl::Status receive_bytes(MutableBytes bytes);

  FileDescriptor socket_;
  uint64_t size_bytes_ = 0;
  int pending_count_ = 0;
};

}  // namespace remora
