// The metadata at one revision, as read from etcd or from a backup.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "io/key_value_store.h"
#include "proto/recovery.pb.h"

namespace remora::recovery {

// The value of metadata::kLastDeletionKey when a recovery has rewritten it. A deletion's is empty.
inline constexpr const char* kNoDeletionValue = "recovery";

// By key. Revisions include the generation, except that of the generation key. Omits the leader,
// the maintenance grants, the watermarks and the events, which a recovery never reads.
using Snapshot = std::map<std::string, KeyValue>;

// Reads one snapshot at a time from a store without a GenerationGuard.
class SnapshotReader {
 public:
  SnapshotReader(EventLoop& loop, KeyValueStore& store) : store_(store), timer_(loop) {}

  // Linearizable. Fails if etcd does not answer.
  void read_snapshot(ResultCallback<Snapshot> done);

 private:
  void finish_read(absl::StatusOr<Snapshot> result);

  KeyValueStore& store_;
  ResultCallback<Snapshot> done_;
  Timer timer_;
  Lifetime lifetime_;
  std::unique_ptr<KeyValueStore::Watch> watch_;
};

// Refuses a snapshot that is frozen or has no host, so that it never replaces a good backup.
absl::StatusOr<std::string> encode_backup(const Snapshot& snapshot);
// Returns nothing if `content` is truncated, damaged or no backup.
std::optional<Snapshot> decode_backup(std::string content);

// Returns the revision of the last change or deletion of a volume, which only a loss lowers.
Revision find_last_volume_revision(const Snapshot& snapshot);
proto::Generation find_generation(const Snapshot& snapshot);
size_t count_keys(const Snapshot& snapshot, std::string_view prefix);
// Returns revision zero if the key is absent.
KeyValue find_entry(const Snapshot& snapshot, const std::string& key);

}  // namespace remora::recovery
