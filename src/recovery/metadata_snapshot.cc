#include "recovery/metadata_snapshot.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "metadata/generation_guard.h"
#include "metadata/keys.h"

namespace remora::recovery {
namespace {

constexpr Duration kSnapshotTimeout = 180s;

Snapshot make_snapshot(const std::vector<KeyValue>& entries) {
  Snapshot snapshot;
  for (const KeyValue& entry : entries) {
    if (entry.key != metadata::kLeaderKey && entry.key != metadata::kTermKey &&
        entry.key != metadata::kSuccessionKey && entry.key != metadata::kMaintenanceKey &&
        entry.key != metadata::kRecoveryLeaseKey &&
        !entry.key.starts_with(metadata::kWatermarkPrefix) &&
        !entry.key.starts_with(metadata::kEventPrefix)) {
      snapshot.emplace(entry.key, entry);
    }
  }
  const uint64_t generation = find_generation(snapshot).number();
  for (auto& [key, entry] : snapshot) {
    if (key == metadata::kGenerationKey) continue;
    entry.revision = metadata::tag_revision(generation, entry.revision);
  }
  return snapshot;
}

}  // namespace

// A watch retries in silence, so a read comes first and reports why etcd cannot be used.
void SnapshotReader::read_snapshot(ResultCallback<Snapshot> done) {
  done_ = std::move(done);
  store_.read(metadata::kGenerationKey, lifetime_.guard([this](const auto& entry) {
    if (!entry.ok()) return finish_read(entry.status());
    timer_.start(kSnapshotTimeout, [this] {
      finish_read(absl::DeadlineExceededError("etcd did not return the metadata within 180 s"));
    });
    watch_ = store_.watch(metadata::kRootPrefix, [this](const WatchUpdate& update) {
      if (!update.is_snapshot) return;
      timer_.start(Duration::zero(), [this, snapshot = make_snapshot(update.changes)]() mutable {
        finish_read(std::move(snapshot));
      });
    });
  }));
}

void SnapshotReader::finish_read(absl::StatusOr<Snapshot> result) {
  watch_.reset();
  std::exchange(done_, {})(std::move(result));
}

absl::StatusOr<std::string> encode_backup(const Snapshot& snapshot) {
  if (find_generation(snapshot).is_frozen()) {
    return absl::FailedPreconditionError(
        "the metadata is frozen; run `remora metadata recover` before the next backup");
  }
  if (count_keys(snapshot, metadata::kHostPrefix) == 0) {
    return absl::FailedPreconditionError("etcd lists no host, so there is nothing to back up");
  }
  proto::MetadataBackup backup;
  for (const auto& [key, entry] : snapshot) {
    proto::MetadataBackup::Entry& encoded = *backup.add_entries();
    encoded.set_key(key);
    encoded.set_value(entry.value);
    encoded.set_revision(entry.revision);
  }
  // Protocol Buffers would serialize it as an empty message.
  if (const size_t size = backup.ByteSizeLong();
      std::cmp_greater(size, std::numeric_limits<int>::max())) {
    return absl::ResourceExhaustedError(
        fmt::format("backup_bytes={} exceeds the limit of 2 GiB", size));
  }
  return metadata::encode_value(backup);
}

std::optional<Snapshot> decode_backup(std::string content) {
  const auto backup =
      metadata::decode_value<proto::MetadataBackup>({.value = std::move(content), .revision = 1});
  if (!backup.ok() || backup->entries().empty()) return std::nullopt;
  Snapshot snapshot;
  for (const proto::MetadataBackup::Entry& entry : backup->entries()) {
    snapshot[entry.key()] = {entry.key(), entry.value(), entry.revision()};
  }
  return snapshot;
}

Revision find_last_volume_revision(const Snapshot& snapshot) {
  Revision revision = find_entry(snapshot, metadata::kLastDeletionKey).revision;
  for (const auto& [key, entry] : snapshot) {
    if (key.starts_with(metadata::kVolumePrefix)) revision = std::max(revision, entry.revision);
  }
  return revision;
}

proto::Generation find_generation(const Snapshot& snapshot) {
  return metadata::decode_generation(find_entry(snapshot, metadata::kGenerationKey)).record;
}

size_t count_keys(const Snapshot& snapshot, std::string_view prefix) {
  return std::ranges::count_if(snapshot,
                               [&](const auto& entry) { return entry.first.starts_with(prefix); });
}

KeyValue find_entry(const Snapshot& snapshot, const std::string& key) {
  const auto entry = snapshot.find(key);
  return entry == snapshot.end() ? KeyValue{.key = key} : entry->second;
}

}  // namespace remora::recovery
