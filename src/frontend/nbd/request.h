// Validation of transmission requests, and the errors that they can get.
#pragma once

#include <optional>
#include <string>

#include "frontend/nbd/handshake.h"
#include "frontend/nbd/protocol.h"
#include "io/io_error.h"

namespace remora::nbd {

struct RequestError {
  ErrorCode code = ErrorCode::kNone;
  std::string message;  // Short: QEMU disconnects if an error chunk exceeds 1,000 bytes.
};

// Returns nothing for a valid FLUSH, and for a request whose range meets BlockDevice's contract.
std::optional<RequestError> validate_request(const RequestHeader& request, const Features& features,
                                             uint64_t export_bytes);

RequestError describe_device_error(IoError error);

// Whether the command changes data.
inline bool is_mutation(Command command) {
  return command == Command::kWrite || command == Command::kTrim ||
         command == Command::kWriteZeroes;
}

// Whether the request or its reply carries `length_bytes` of data.
inline bool transfers_data(Command command) {
  return command == Command::kRead || command == Command::kWrite;
}

}  // namespace remora::nbd
