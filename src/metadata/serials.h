// The serial that a guest reads from a volume's virtio-blk disk.
#pragma once

#include <string>

#include "proto/records.pb.h"

namespace remora::metadata {

inline constexpr size_t kMaxSerialBytes = 20;

// A record without a stored serial has the first kMaxSerialBytes of its name.
std::string get_serial(const proto::VolumeRecord& record);

// Returns a new volume's serial: its name, unless that is too long or `is_name_a_serial` of another
// volume. Otherwise it has the whole id and a character that no name has, so it is unique too.
std::string make_serial(const proto::VolumeRecord& record, bool is_name_a_serial);

}  // namespace remora::metadata
