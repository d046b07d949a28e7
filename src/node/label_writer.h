#pragma once

#include <array>
#include <optional>

#include "node/boot_context.h"
#include "node/store_handle.h"

namespace remora {

// Returns DirectoryLabel::generation_ids, with the one id that version 0.4.1 recorded.
GenerationIds list_generation_ids(const DirectoryLabel& label);
// Records that the recovery which is to open `generation` has sealed the directory's store.
void record_seal(DirectoryLabel& label, const proto::Generation& generation);

// Keeps the label of one data directory current. Thread ownership: the control thread.
class LabelWriter {
 public:
  // The arguments outlive this object.
  LabelWriter(const BootContext& context, StoreHandle& directory)
      : context_(context), directory_(directory) {}

  // `label` is what the directory holds.
  void load_label(const DirectoryLabel& label);
  // No callback of an earlier write runs afterwards.
  void cancel_writes() { lifetime_.reset(); }

  // The next three need a store in service. True if its replicas, the generation or `cluster_id`
  // are new since the last write.
  bool is_label_outdated(uint64_t cluster_id) const;
  // Writes the label if it is outdated, or if the last attempt has failed.
  void save_label(Revision watermark_revision, uint64_t cluster_id);
  // Writes the label. A full file system is no error, and the next save_label() tries again.
  void renew_label(Revision watermark_revision, uint64_t cluster_id, StatusCallback done);
  // Precedes a format, so that the empty store still reveals a rollback of etcd. `done` also runs
  // after a failure, because the format may free the space for the next attempt.
  void record_format(Revision watermark_revision, Callback<void()> done);
  // A loss of etcd would erase the only other evidence that store `id` is behind its watermark.
  void record_rollback(StoreId id);

  // The last one that is known to be durable.
  const DirectoryLabel& get_durable_label() const { return durable_label_; }
  // True if the label's watermark_revision is from this boot.
  bool has_saved_revision() const { return has_saved_revision_; }

 private:
  // The generation, the cluster's id, and the numbers of replicas, deleted ones and removed hosts.
  using Inputs = std::array<uint64_t, 5>;

  Inputs get_inputs(uint64_t cluster_id) const;
  void set_revision(DirectoryLabel& label, Revision watermark_revision);

  const BootContext& context_;
  StoreHandle& directory_;
  DirectoryLabel durable_label_;
  std::optional<Inputs> saved_inputs_;
  bool has_saved_revision_ = false;
  bool needs_another_save_ = false;
  Lifetime lifetime_;
};

}  // namespace remora
