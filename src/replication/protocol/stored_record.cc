#include "replication/protocol/stored_record.h"

#include <algorithm>
#include <tuple>

namespace remora {

bool is_newer_record(const proto::VersionedRecord& first, const proto::VersionedRecord& second) {
  const auto get_rank = [](const proto::VersionedRecord& copy) {
    const proto::VolumeRecord& record = copy.record();
    const bool is_open = record.opened_epoch() != 0 && record.opened_epoch() == record.epoch();
    return std::tuple(record.opened_epoch(), is_open, copy.revision());
  };
  return get_rank(first) > get_rank(second);
}

Epoch get_last_writable_epoch(const proto::VolumeRecord& record) {
  return Epoch(std::max(record.opened_epoch(), record.successor().reserved_epoch()));
}

proto::VersionedRecord decode_label(const std::string& label) {
  proto::VersionedRecord copy;
  if (!copy.ParseFromString(label)) copy.Clear();
  return copy;
}

void store_record(Replica& replica, const proto::VolumeRecord& record, int64_t revision) {
  replica.grow(get_chunk_count(record.size_bytes()));
  proto::VersionedRecord copy;
  *copy.mutable_record() = record;
  copy.set_revision(revision);
  if (is_newer_record(copy, load_record(replica))) replica.set_label(copy.SerializeAsString());
}

}  // namespace remora
