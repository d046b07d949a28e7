// A snapshot stream in memory, for tests.
#pragma once

#include "backup/snapshot_stream.h"
#include "base/status_macros.h"

namespace remora::backup {

inline StreamWriter make_string_writer(std::string& stream) {
  return StreamWriter([&stream](Bytes bytes) {
    append_bytes(bytes, stream);
    return absl::OkStatus();
  });
}

// Decodes `stream`, and encodes its content again.
inline absl::StatusOr<std::string> reencode_stream(std::string_view stream) {
  StreamReader reader([&stream](MutableBytes bytes) -> absl::StatusOr<size_t> {
    const std::string_view part = stream.substr(0, bytes.size());
    copy_bytes(view_text(part), bytes.data());
    stream.remove_prefix(part.size());
    return part.size();
  });
  std::string result;
  StreamWriter writer = make_string_writer(result);
  REMORA_ASSIGN_OR_RETURN(const StreamHeader header, reader.read_header());
  REMORA_RETURN_IF_ERROR(writer.write_header(header));
  REMORA_RETURN_IF_ERROR(reader.copy_blocks(writer));
  REMORA_RETURN_IF_ERROR(writer.finish_image({}));
  return result;
}

}  // namespace remora::backup
