#include "frontend/nbd/request.h"

#include <fmt/core.h>

namespace remora::nbd {
namespace {

template <class... Arguments>
RequestError make_invalid_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {ErrorCode::kInvalid, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// Returns nothing for an unknown command. Only REQ_ONE changes what the server does: every write
// is durable, reads are never fragmented, zeroing is always fast, and no write depends on earlier
// provisioning (docs/nbd.md).
std::optional<uint16_t> get_allowed_flags(Command command, const Features& features) {
  switch (command) {
    case Command::kRead:
      return kCommandFlagFua | (features.has_structured_replies ? kCommandFlagDf : 0);
    case Command::kWrite:
    case Command::kFlush:
    case Command::kTrim:
      return kCommandFlagFua;
    case Command::kWriteZeroes:
      return kCommandFlagFua | kCommandFlagNoHole | kCommandFlagFastZero;
    case Command::kBlockStatus:
      return kCommandFlagFua | kCommandFlagReqOne;
    default:
      return std::nullopt;
  }
}

}  // namespace

std::optional<RequestError> validate_request(const RequestHeader& request, const Features& features,
                                             uint64_t export_bytes) {
  const Command command = request.command;
  const std::optional<uint16_t> allowed_flags = get_allowed_flags(command, features);
  if (!allowed_flags) {
    return make_invalid_error("command={} is not supported", static_cast<uint16_t>(command));
  }
  if ((request.flags & ~*allowed_flags) != 0) {
    return make_invalid_error("flags={:#x} are not valid for command={}", uint16_t{request.flags},
                              static_cast<uint16_t>(command));
  }
  if (command == Command::kFlush) return std::nullopt;
  if (command == Command::kBlockStatus && !features.has_allocation_context) {
    return make_invalid_error("no metadata context was selected");
  }
  const absl::Status status = validate_range(
      {request.offset_bytes, request.length_bytes, transfers_data(command)}, export_bytes);
  if (status.ok()) return std::nullopt;
  const bool is_write = command == Command::kWrite || command == Command::kWriteZeroes;
  return RequestError{
      is_write && absl::IsOutOfRange(status) ? ErrorCode::kNoSpace : ErrorCode::kInvalid,
      std::string(status.message())};
}

RequestError describe_device_error(IoError error) {
  switch (error) {
    case IoError::kNotOwner:
      // ESHUTDOWN would oblige the client to disconnect, and ENOSPC would make QEMU pause the VM.
      return {ErrorCode::kNotPermitted,
              "this attachment has ended: the volume was migrated, detached or taken over"};
    case IoError::kNoSpace:
      return {ErrorCode::kNoSpace, "the client disconnected while the write waited for space"};
    case IoError::kDamaged:
      return {ErrorCode::kIo, "the stored data does not match its checksum"};
    default:
      return {ErrorCode::kIo, fmt::format("unexpected io_error={}", static_cast<int>(error))};
  }
}

}  // namespace remora::nbd
