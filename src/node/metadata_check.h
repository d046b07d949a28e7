#pragma once

#include <set>

#include "node/boot_context.h"
#include "node/label_writer.h"

namespace remora {

// Checks that etcd is not older than what one data directory knows, and freezes the metadata if it
// is. Thread ownership: the control thread.
class MetadataCheck {
 public:
  // The arguments outlive this object.
  MetadataCheck(const BootContext& context, const StoreHandle& directory,
                const LabelWriter& label_writer)
      : context_(context), directory_(directory), label_writer_(label_writer) {}

  // True if the label has a newer revision than the host's watermark, or another generation's.
  bool is_watermark_outdated() const;
  // For is_watermark_outdated(). Succeeds only in a later generation.
  void require_recovery(StatusCallback done);

  // These two need an open store. False if the directory knows nothing that etcd could lack.
  bool is_check_needed() const;
  // Makes one attempt, which skips the replicas that have passed since clear_results().
  void check_store(StatusCallback done);
  void clear_results() { checked_replicas_.clear(); }

 private:
  bool is_from_other_generation() const;
  void check_replica(const StoreSummary::ReplicaEntry& replica, StatusCallback done);
  void check_deletion(const DeletedReplica& marker, StatusCallback done);

  const BootContext& context_;
  const StoreHandle& directory_;
  const LabelWriter& label_writer_;
  std::set<ReplicaId> checked_replicas_;
  Lifetime lifetime_;
};

}  // namespace remora
