#include "metadata/serials.h"

#include <string_view>

namespace remora::metadata {

std::string get_serial(const proto::VolumeRecord& record) {
  return record.serial().empty() ? record.name().substr(0, kMaxSerialBytes) : record.serial();
}

std::string make_serial(const proto::VolumeRecord& record, bool is_name_a_serial) {
  if (record.name().size() <= kMaxSerialBytes && !is_name_a_serial) return record.name();
  constexpr std::string_view kBase32Digits = "0123456789abcdefghijklmnopqrstuv";
  std::string suffix = "+";  // udev keeps it in /dev/disk/by-id.
  for (int shift = 60; shift >= 0; shift -= 5) suffix += kBase32Digits[(record.id() >> shift) % 32];
  return record.name().substr(0, kMaxSerialBytes - suffix.size()) + suffix;
}

}  // namespace remora::metadata
