#include "base/bytes.h"

#include <isa-l/crc.h>

namespace remora {

uint32_t compute_checksum(Bytes bytes, uint32_t previous) {
  // ISA-L declares the buffer as mutable but only reads it.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous);
}

}  // namespace remora
