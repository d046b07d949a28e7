#include "node/absent_volume.h"

#include <algorithm>

#include "metadata/generation_guard.h"
#include "metadata/keys.h"
#include "metadata/read_transaction.h"

namespace remora {
namespace {

bool is_deleted(const proto::AttachedVolume& volume, const proto::Generation& generation,
                const KeyValue& deletion_entry, Revision last_deletion_revision) {
  const auto deletion = metadata::decode_value<proto::VolumeDeletion>(deletion_entry);
  const bool has_deletion_key = deletion.ok() && deletion->volume_id() == volume.id() &&
                                deletion->revision() > volume.revision();
  // Another volume may have reused the key. Within one generation, only a deletion removes a
  // record.
  const bool has_existed_in_generation =
      metadata::get_generation(volume.revision()) == generation.number() &&
      last_deletion_revision > volume.revision();
  return has_deletion_key || has_existed_in_generation ||
         std::ranges::count(generation.ended_volume_ids(), volume.id()) != 0;
}

}  // namespace

proto::AttachedVolume describe_attached_volume(const proto::VolumeRecord& record,
                                               Revision revision) {
  proto::AttachedVolume volume;
  volume.set_id(record.id());
  volume.set_revision(revision);
  for (const proto::Member& member : record.members()) volume.add_member_hosts(member.host());
  return volume;
}

void explain_absence(KeyValueStore& store, const proto::AttachedVolume& volume,
                     ResultCallback<Absence> done) {
  const VolumeId id(volume.id());
  store.execute(
      metadata::make_read_transaction({metadata::get_volume_key(id), metadata::kGenerationKey,
                                       metadata::get_deletion_key(id), metadata::kLastDeletionKey}),
      [volume, done = std::move(done)](const absl::StatusOr<TransactionResult>& result) mutable {
        if (!result.ok()) return done(result.status());
        const std::vector<KeyValue>& entries = result->current;
        if (entries.at(0).revision != 0) return done(Absence::kRestored);
        done(is_deleted(volume, metadata::decode_generation(entries.at(1)).record, entries.at(2),
                        entries.at(3).revision)
                 ? Absence::kDeleted
                 : Absence::kOmitted);
      });
}

}  // namespace remora
