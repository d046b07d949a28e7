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

bool is_outdated_record(const proto::VolumeRecord& record, const proto::VersionedRecord& stored) {
  const uint64_t opened_epoch = stored.record().opened_epoch();
  // A takeover learns of a direct handover from the members' reports.
  const bool is_unrecorded_handover = opened_epoch == record.opened_epoch() + 1 &&
                                      opened_epoch == stored.direct_successor().reserved_epoch();
  return get_last_writable_epoch(record) < Epoch(opened_epoch) && !is_unrecorded_handover;
}

proto::VersionedRecord decode_label(const std::string& label) {
  proto::VersionedRecord copy;
  if (!copy.ParseFromString(label)) copy.Clear();
  return copy;
}

void store_record(Replica& replica, const proto::VersionedRecord& copy) {
  replica.grow(get_chunk_count(copy.record().size_bytes()));
  const proto::VersionedRecord stored = load_record(replica);
  const bool is_newer = is_newer_record(copy, stored);
  proto::VersionedRecord merged = is_newer ? copy : stored;
  const proto::Successor& other_successor = (is_newer ? stored : copy).direct_successor();
  if (other_successor.reserved_epoch() > merged.record().opened_epoch()) {
    *merged.mutable_direct_successor() = other_successor;
  }
  const std::string label = merged.SerializeAsString();
  if (!label.empty() && label != replica.get_label()) replica.set_label(label);
}

void store_record(Replica& replica, const proto::VolumeRecord& record, int64_t revision) {
  proto::VersionedRecord copy;
  *copy.mutable_record() = record;
  copy.set_revision(revision);
  store_record(replica, copy);
}

}  // namespace remora
