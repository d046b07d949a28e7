#include "node/metadata_check.h"

#include "base/parallel.h"
#include "metadata/keys.h"
#include "replication/record/stored_record.h"

namespace remora {

// A recovery that finds no trace of an earlier one repeats its number, but not its id.
bool MetadataCheck::is_from_other_generation() const {
  const DirectoryLabel& label = directory_.get_label();
  const proto::Generation& generation = context_.key_values.get_generation_record();
  return label.store_id != StoreId() &&
         metadata::get_generation(label.watermark_revision) == generation.number() &&
         label.generation_id != generation.id();
}

// A recovery deletes the watermarks, so the revision of an earlier generation shows nothing.
bool MetadataCheck::is_watermark_outdated() const {
  const Revision revision = directory_.get_label().watermark_revision;
  return !label_writer_.has_saved_revision() &&
         (revision > context_.previous.revision || is_from_other_generation()) &&
         metadata::get_generation(revision) >= context_.key_values.get_generation();
}

void MetadataCheck::require_recovery(StatusCallback done) {
  const Revision revision = directory_.get_label().watermark_revision;
  context_.key_values.require_revision(
      {metadata::kGenerationKey},
      is_from_other_generation() ? metadata::tag_revision(metadata::get_generation(revision) + 1, 1)
                                 : revision,
      fmt::format("the host's watermark, which {} has recorded", directory_.get_path()),
      std::move(done));
}

bool MetadataCheck::is_check_needed() const {
  const StoreSummary& store = directory_.get_summary();
  return !store.replicas.empty() || store.newest_deletion || is_watermark_outdated();
}

void MetadataCheck::check_store(StatusCallback done) {
  const StoreSummary& store = directory_.get_summary();
  std::vector<Callback<void(StatusCallback)>> checks;
  checks.reserve(store.replicas.size());
  for (const StoreSummary::ReplicaEntry& replica : store.replicas) {
    checks.emplace_back(std::bind_front(&MetadataCheck::check_replica, this, replica));
  }
  if (const std::optional<DeletedReplica>& marker = store.newest_deletion; marker.has_value())
    checks.emplace_back(std::bind_front(&MetadataCheck::check_deletion, this, *marker));
  if (is_watermark_outdated())
    checks.emplace_back(std::bind_front(&MetadataCheck::require_recovery, this));
  const auto result = std::make_shared<absl::Status>();
  const auto start_check = [result](auto& check, const auto& finish) {
    check([result, finish](const absl::Status& status) {
      result->Update(status);
      finish();
    });
  };
  run_in_parallel(checks, start_check,
                  [result, done = std::move(done)]() mutable { done(*result); });
}

// The record is at least as new as the replica's copy, or else the last deletion is. A replica that
// version 0.1.0 stored has no copy, and proves only that one of the two keys exists.
void MetadataCheck::check_replica(const StoreSummary::ReplicaEntry& replica, StatusCallback done) {
  if (checked_replicas_.contains(replica.info.id)) return done(absl::OkStatus());
  const VolumeId volume = replica.info.volume_id;
  const proto::VersionedRecord copy = decode_label(replica.label);
  const uint64_t generation = metadata::get_generation(replica.promised_epoch);
  context_.key_values.require_revision(
      {metadata::get_volume_key(volume), metadata::kLastDeletionKey},
      std::max(copy.revision(), metadata::tag_revision(generation, 1)),
      fmt::format("volume '{}' ({:016x}), which the store in {} has", copy.record().name(), volume,
                  directory_.get_path()),
      lifetime_.guard(
          [this, id = replica.info.id, done = std::move(done)](const absl::Status& status) mutable {
            if (status.ok()) checked_replicas_.insert(id);
            done(status);
          }));
}

// A tombstone is written together with the record or its deletion, except by a recovery, which
// writes the generation key afterwards.
void MetadataCheck::check_deletion(const DeletedReplica& marker, StatusCallback done) {
  auto check_record = [this, marker,
                       done = std::move(done)](const absl::StatusOr<KeyValue>& generation) mutable {
    if (!generation.ok() || generation->revision >= marker.revision) {
      return done(generation.status());
    }
    context_.key_values.require_revision(
        {metadata::get_volume_key(marker.volume_id), metadata::kLastDeletionKey}, marker.revision,
        fmt::format("volume {:016x}, whose replica the store in {} has deleted", marker.volume_id,
                    directory_.get_path()),
        std::move(done));
  };
  context_.key_values.read(metadata::kGenerationKey, lifetime_.guard(std::move(check_record)));
}

}  // namespace remora
