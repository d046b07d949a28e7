#pragma once

#include <optional>
#include <string>

#include "node/boot_context.h"
#include "node/directory_state.h"
#include "node/label_writer.h"
#include "node/metadata_check.h"
#include "node/store_admission.h"

namespace remora {

// Opens the store of one data directory and decides whether it can be trusted. Erases data only in
// format_store().
//
// A store records (boot count, log position) on its device and afterwards in the host's watermark
// in etcd. One that is behind etcd's copy was rolled back, also if it has been declared lost.
// Conversely, the directory's label has the watermark's revision, which reveals a rollback of etcd
// even if the store is damaged or has been formatted. A store that no watermark lists belongs to
// this cluster only if its label or a volume's record says so.
class StoreBoot {
 public:
  // Receives the result of each of the next four methods, and kFilesRestored. `failure` is for the
  // operator.
  using EventCallback = Callback<void(DirectoryEvent event, absl::Status failure)>;

  // Why a store that opens does not serve.
  enum class Outdated : uint8_t {
    kLost,        // It has reached its last watermark.
    kRolledBack,  // It may lack writes that it has acknowledged.
    kUnverified,  // etcd has no watermark to compare it with.
  };

  // `context` and `directory` outlive this object.
  StoreBoot(const BootContext& context, DataDirectory& directory, EventCallback on_event)
      : context_(context),
        directory_(context.loop, directory),
        on_event_(std::move(on_event)),
        timer_(context.loop) {}

  // Checks that etcd is not older than what the directory knows, and waits for a recovery if it is.
  // Checks the store, counts the boot, and raises each replica's promised epoch to the recorded
  // one. Retries for as long as etcd is unavailable. A store with a corrupt map passes the check.
  void open_store();
  // Replaces the store by an empty one. `watermark_revision` is the latest.
  void format_store(Revision watermark_revision);
  // Continues after kFoundOutdated, as if the store matched its watermark.
  void readmit_store() { count_boot(); }
  // Reports kFoundOutdated for the open store.
  void report_outdated_store(Outdated cause);
  // Ends the opening and the checks for ever, so that the directory can close the store.
  void cancel_boot();
  // Precedes a format. Until the next event, no other directory takes the store for its copy.
  void release_store_id() { opened_watermark_ = {}; }
  // Fails if the path no longer leads to the directory that was opened, as after an unmount. With
  // `refuses_restored_files`, it also fails if a file that was absent at that opening has returned.
  void check_directory(bool refuses_restored_files, StatusCallback done);

  LabelWriter& get_label_writer() { return label_writer_; }
  const LabelWriter& get_label_writer() const { return label_writer_; }
  // Null unless the store is open. It may not have passed its check.
  StoreHandle* get_store() const { return store_; }
  const std::string& get_mount_point() const { return state_.mount_point; }
  const DirectoryLabel& get_label() const { return directory_.get_label(); }
  // False if the directory's store, or else its label, has another id.
  bool may_hold_store(StoreId id) const;
  // Set from kFoundOutdated until the store is readmitted or formatted.
  std::optional<Outdated> get_outdated_cause() const { return outdated_cause_; }
  // The store is open or damaged. Fails if etcd may not list all of its volumes.
  absl::Status check_volumes_are_listed() const;

 private:
  absl::Status check_mount_point() const;
  void cancel_steps();
  void check_cluster_id(Callback<void()> on_passed);
  void start_opening(DataDirectory::OpenMode mode);
  void check_copies(DataDirectory::OpenMode mode);
  bool may_open_original(const StoreBoot& other) const;
  void refuse_copy(const StoreBoot& original);
  void report_damage(const absl::Status& cause);
  void poll_absent_files();
  void check_metadata();
  void collect_admission_facts();
  void admit_store(bool has_listed_replica);
  void count_boot();
  void raise_promise(const ReplicaInfo& replica, Callback<void()> done);
  void finish_boot();
  void fail_boot(const absl::Status& failure);

  const BootContext& context_;
  StoreHandle directory_;
  LabelWriter label_writer_{context_, directory_};
  MetadataCheck metadata_check_{context_, directory_, label_writer_};
  EventCallback on_event_;
  DataDirectory::State state_;
  std::string used_mount_point_;  // Of the store that format_store() has replaced.
  StoreHandle* store_ = nullptr;
  bool is_opening_ = true;           // The directory may hold a store whose id is not known yet.
  StoreWatermark opened_watermark_;  // Until the store is refused or discarded.
  bool has_counted_boot_ = false;
  std::optional<Outdated> outdated_cause_;
  bool has_cluster_id_ = false;  // etcd has the label's.
  bool was_frozen_ = false;      // The metadata was, so the previous watermark may be outdated.
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace remora
