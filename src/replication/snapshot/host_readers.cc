#include "replication/snapshot/host_readers.h"

#include "metadata/volume_records.h"
#include "replication/snapshot/ancestor_cache.h"

namespace remora {

std::unique_ptr<MemberSnapshotReader> open_member_reader(const HostContext& host,
                                                         const proto::VolumeRecord& record,
                                                         const proto::Snapshot& snapshot) {
  const auto load_record = [&host,
                            id = VolumeId(record.id())](ResultCallback<proto::VolumeRecord> done) {
    metadata::read_volume(host.key_values, id, [done = std::move(done)](auto volume) mutable {
      volume.ok() ? done(std::move(volume->record)) : done(volume.status());
    });
  };
  auto reader = std::make_unique<MemberSnapshotReader>(host.loop, host.channels, host.host_name,
                                                       snapshot, load_record);
  reader->set_record(record);
  reader->monitor_members();
  return reader;
}

std::unique_ptr<SnapshotReader> open_content_reader(
    const HostContext& host, const proto::VolumeRecord& record, const proto::Snapshot& snapshot,
    std::optional<proto::FillPurpose> copy_purpose) {
  std::unique_ptr<MemberSnapshotReader> reader = open_member_reader(host, record, snapshot);
  if (copy_purpose) reader->set_copy_purpose(*copy_purpose);
  return add_ancestors(std::move(reader), metadata::get_ancestors(record, snapshot),
                       make_cache_opener(host));
}

}  // namespace remora
