#pragma once

#include <optional>

#include "node/store_boot.h"

namespace remora {

// A store that is out of service. docs/devices.md describes each kind.
struct DefectiveStore {
  enum class Kind : uint8_t { kMissing, kFailed, kCorrupt, kDamaged, kRolledBack, kLost };

  Kind kind = Kind::kMissing;
  StoreId id;  // Zero for a damaged store, whose id is also listed as missing if it is known.
  std::string path;
  std::optional<std::vector<ReplicaInfo>> replicas;  // Unknown if it is missing or damaged.
  absl::Status listing_status;  // Not OK if etcd may not list all of its volumes.
};

// Runs the state machine of node/directory_state.h for one data directory. Thread ownership: the
// control thread.
class StoreSlot {
 public:
  class Listener {
   public:
    // Returns null unless that store is in a slot in state kOpen.
    virtual const StoreSlot* find_open_slot(StoreId id) const = 0;
    // Of the last watermark that etcd has stored.
    virtual Revision get_watermark_revision() const = 0;
    // Opening has ended, with or without a store, or formatting has begun.
    virtual void handle_slot_change(const StoreSlot& slot) = 0;

   protected:
    ~Listener() = default;
  };

  // The arguments outlive this object.
  StoreSlot(const BootContext& context, DataDirectory& directory, Listener& listener);

  // The only method that changes the state, to which `event` must apply.
  void apply_event(DirectoryEvent event, absl::Status failure = {});
  // Ends kDiscarding without a format. `is_intact` lets the store be readmitted without --force.
  void cancel_format(bool is_intact) { boot_.report_outdated_store(!is_intact); }
  void save_watermark_revision(Revision revision);
  // Adds to describe_failure(), until the next event, why the store is not formatted.
  void set_retention_reason(std::string reason) { retention_reason_ = std::move(reason); }

  DirectoryState get_state() const { return state_; }
  bool is_open() const { return state_ == DirectoryState::kOpen; }
  // True in the states that end without an operator or a decision: opening, discarding, formatting.
  bool is_in_transition() const;
  // The directory has served before, and its store opens once the file system has space.
  bool is_waiting_for_space() const {
    return get_state() == DirectoryState::kUnmounted && absl::IsResourceExhausted(get_failure()) &&
           boot_.has_served();
  }
  // False if the directory is known to hold no store other than an open one.
  bool may_hold_missing_store() const;
  const std::string& get_path() const { return path_; }
  const std::string& get_mount_point() const { return boot_.get_mount_point(); }
  // Null unless the store has opened. It may not have passed its check.
  StoreHandle* get_store() const { return boot_.get_store(); }
  // get_store() is not null.
  StoreWatermark get_watermark() const { return get_store()->get_summary().watermark; }
  const absl::Status& get_failure() const { return failure_; }
  std::string describe_failure() const;
  // Returns nothing if the directory has a healthy store, or its content is unknown.
  std::optional<DefectiveStore> find_defect() const;

 private:
  void handle_boot_event(DirectoryEvent event, absl::Status failure);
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
