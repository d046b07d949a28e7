#pragma once

#include <optional>

#include "node/store_boot.h"

namespace remora {

// A store that is out of service. docs/devices.md describes each kind.
struct DefectiveStore {
  enum class Kind : uint8_t {
    kMissing,
    kFailed,
    kCorrupt,
    kDamaged,
    kRolledBack,
    kLost,
    kUnverified
  };

  Kind kind = Kind::kMissing;
  StoreId id;  // Zero for a damaged store, whose id is also listed as missing if it is known.
  std::string path;
  std::optional<std::vector<ReplicaInfo>> replicas;  // Unknown if it is missing or damaged.
  std::map<ReplicaId, Sequence> commit_points;       // Of `replicas`.
  // Not OK if etcd may not list all of its volumes, or `replicas` may be those of an old copy.
  absl::Status listing_status;
};

// Runs the state machine of node/directory_state.h for one data directory. Thread ownership: the
// control thread.
class StoreSlot {
 public:
  class Listener {
   public:
    // Of the last watermark that etcd has stored.
    virtual Revision get_watermark_revision() const = 0;
    // Opening has ended, with or without a store, or formatting has begun.
    virtual void handle_slot_change(const StoreSlot& slot) = 0;

   protected:
    ~Listener() = default;
  };

  // The arguments outlive this object.
  StoreSlot(BootContext& context, DataDirectory& directory, Listener& listener);

  // The only method that changes the state, to which `event` must apply.
  void apply_event(DirectoryEvent event, absl::Status failure = {});
  // Ends kDiscarding without a format.
  void cancel_format();
  // These five are those of StoreBoot and LabelWriter. Only a store in service gets a label.
  void check_directory(StatusCallback done) {
    boot_.check_directory(state_ == DirectoryState::kDamaged, std::move(done));
  }
  bool is_label_outdated(uint64_t cluster_id) const {
    return is_open() && boot_.get_label_writer().is_label_outdated(cluster_id);
  }
  void save_label(Revision watermark_revision, uint64_t cluster_id);
  void renew_label(Revision watermark_revision, uint64_t cluster_id, StatusCallback done);
  const DirectoryLabel& get_label() const { return boot_.get_label(); }
  // Adds to describe_failure(), until the next event, why the store is not formatted.
  void set_retention_reason(std::string reason) { retention_reason_ = std::move(reason); }

  DirectoryState get_state() const { return state_; }
  bool is_open() const { return state_ == DirectoryState::kOpen; }
  // True in the states that end without an operator or a decision: opening, discarding, formatting.
  bool is_in_transition() const;
  // The directory has served before, and shows its store's id only once the file system has space.
  bool is_waiting_for_space() const {
    return get_state() == DirectoryState::kUnmounted && absl::IsResourceExhausted(get_failure()) &&
           get_label().watermark_revision != 0 && get_label().store_id == StoreId();
  }
  // False if the directory is known to hold no store other than an open one.
  bool may_hold_missing_store() const;
  bool may_hold_store(StoreId id) const {
    return may_hold_missing_store() && boot_.may_hold_store(id);
  }
  // The store is open.
  bool are_volumes_listed() const { return boot_.check_volumes_are_listed().ok(); }
  const std::string& get_path() const { return path_; }
  const std::string& get_mount_point() const { return boot_.get_mount_point(); }
  // Null unless the store has opened. It may not have passed its check.
  StoreHandle* get_store() const { return boot_.get_store(); }
  // get_store() is not null.
  StoreWatermark get_watermark() const { return get_store()->get_summary().watermark; }
  const absl::Status& get_failure() const { return failure_; }
  std::string describe_failure() const;
  // A sentence to append to a failure, or nothing.
  std::string describe_retention() const;
  // Returns nothing if the directory has a healthy store, or its content is unknown.
  std::optional<DefectiveStore> find_defect() const;

 private:
  void report_failure();

  Listener& listener_;
  const std::string path_;
  StoreBoot boot_;
  DirectoryState state_ = DirectoryState::kOpening;
  absl::Status failure_;
  std::string retention_reason_;
  Timer retry_timer_;
};

}  // namespace remora
