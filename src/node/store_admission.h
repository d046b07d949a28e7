// Decides whether a store that has opened may serve, and whether etcd lists its volumes. Performs
// no I/O: StoreBoot collects the facts.
#pragma once

#include "node/store_handle.h"
#include "proto/records.pb.h"
#include "proto/recovery.pb.h"

namespace remora {

struct AdmissionFacts {
  StoreWatermark stored;  // When the store was opened.
  DirectoryLabel label;
  proto::HostWatermark previous;  // As the previous boot left it in etcd.
  bool is_new = false;            // The directory was empty.
  bool has_replicas = false;
  bool has_missed_recovery = false;
  bool is_mount_present = true;
  bool was_frozen = false;  // The metadata was, so `previous` may be outdated.
  // These two matter only without find_last_watermark().
  bool has_cluster_id = false;      // etcd has the label's.
  bool has_listed_replica = false;  // A volume's record lists one of its replicas.
};

enum class Admission : uint8_t {
  kAdmitted,
  kUnderAbsentMount,  // It would not serve, and the mount may hide the directory's real store.
  kLost,              // It was declared lost, but has reached its last watermark.
  kBehindWatermark,
  kRolledBack,  // An earlier boot has found it behind its watermark, or corrupt.
  kUnverified,  // etcd has no watermark to compare it with.
};

Admission decide_store_admission(const AdmissionFacts& facts);

// Store ids are random, so a result proves that the store has served in this cluster.
const proto::StoreWatermark* find_last_watermark(const proto::HostWatermark& previous, StoreId id);
// True if a crash has preceded the format of a store that was corrupt, for example.
bool is_discarded(const proto::HostWatermark& previous, StoreId id);
// A recovery raises the promise of each replica that it sees, and a boot that of each listed one.
bool has_missed_recovery(const StoreSummary& store, uint64_t generation);

struct ListingFacts {
  const StoreSummary* store = nullptr;  // Null if it is damaged.
  const DirectoryLabel& label;
  const proto::HostWatermark& previous;
  const proto::Generation& generation;
  bool has_cluster_id = false;
  bool is_outdated = false;  // It was not admitted, or has been declared lost since.
  bool has_counted_boot = false;
  absl::Status metadata_status;  // An error while the metadata is frozen.
};

// A format takes a volume that etcd lacks for deleted. That holds only for a store of this cluster
// whose volumes this generation has listed. Otherwise fails with kFailedPrecondition.
absl::Status check_volumes_are_listed(const ListingFacts& facts);

}  // namespace remora
