#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "placement/control/context.h"
#include "placement/control/volume_controller.h"

namespace remora::placement {

// Decides which volumes' controllers run, and in which order copies start. An event runs only the
// volumes that it concerns; a cluster in which nothing changes runs none.
//
// Volumes run in rounds. A round has those that were runnable at its start, so it ends however fast
// events arrive.
class Reconciler {
 public:
  struct QueueKey {
    proto::CopyPurpose purpose;
    // The largest copies of drains start first, so that they do not run alone at the end.
    int64_t negated_drain_bytes;
    VolumeId volume;
    auto operator<=>(const QueueKey&) const = default;
  };
  using CopyQueue = absl::btree_map<QueueKey, Copy>;

  Reconciler(Context context, Duration replacement_delay, Duration step_interval);

  // Events before this call are remembered, and cause no action yet.
  void start();
  // Calls `done`, possibly inside this call, once every host was polled and every volume planned.
  void call_when_planned(Callback<void()> done);
  // The same, but also waits for the volumes that events have made runnable since. While planning
  // is paused, only their conditions are updated.
  void call_when_current(Callback<void()> done);
  void handle_record_change(VolumeId volume);
  void handle_volume_report(VolumeId volume, bool is_newly_suspect);
  void handle_host_change(const HostView& host);
  // Returns whether the planner and admission accepted the move.
  bool start_move(VolumeId volume, const BalanceMove& move);

  // Keeps internal attachments of `volume` from competing with a command, until the returned
  // callback runs. That callback calls `done`.
  template <class Response>
  ResultCallback<Response> suspend_until_done(VolumeId volume, ResultCallback<Response> done) {
    suspended_volumes_.insert(volume);
    return [this, volume, done = std::move(done)](absl::StatusOr<Response> result) mutable {
      suspended_volumes_.erase(suspended_volumes_.find(volume));
      request_run(volume);
      done(std::move(result));
    };
  }

  // Returns why the volume's writes, repair or drain cannot progress, or an empty string.
  std::string get_wait_reason(VolumeId volume) const;
  // Returns null for a volume that has not been planned yet.
  const VolumeCondition* find_condition(VolumeId volume) const;
  const std::set<VolumeId>& get_volumes_with(const ConditionType& type) const {
    return volumes_by_condition_.at(&type);
  }
  int get_attached_volume_count() const { return attached_volume_count_; }
  StepPacer& get_pacer() { return pacer_; }
  const CopyAdmission& get_admission() const { return admission_; }
  const CopyQueue& get_waiting_copies() const { return copy_queue_; }
  const std::map<VolumeId, SpaceRequest>& get_space_requests() const { return space_requests_; }

 private:
  struct Entry {
    Entry(Reconciler& reconciler, VolumeId volume);

    VolumeController controller;
    std::optional<QueueKey> queue_key;
    bool has_run = false;
    std::optional<LayerHealth> inherited_health;  // As its clones last saw it.
  };

  Entry& get_entry(VolumeId volume);
  void request_run(VolumeId volume);
  void schedule_batch();
  void run_batch();
  // Returns false if the volumes of further hosts must be added first.
  bool start_round();
  void finish_round();
  void postpone_batch();
  // These two update the indexes and counts of the conditions.
  void add_condition(VolumeId volume, Entry& entry);
  void remove_condition(VolumeId volume, const Entry& entry);
  void request_related_runs(const proto::VolumeRecord& record, Entry& entry);
  std::optional<VolumeId> take_runnable_volume();
  void run_volume(VolumeId volume, bool may_start_copy);
  void admit_copies();

  Context context_;
  Duration replacement_delay_;
  CopyAdmission admission_;
  StepPacer pacer_;
  // Destroying an entry has effects, and the order of Abseil's tables differs between processes.
  std::unordered_map<uint64_t, Entry> entries_;  // By volume id.
  // Once for each command. It outlasts an entry, which a lagging watch can erase for a while.
  std::multiset<VolumeId> suspended_volumes_;
  std::set<std::string> changed_hosts_;  // Their volumes are runnable too.
  absl::btree_set<VolumeId> runnable_volumes_;
  absl::btree_set<VolumeId> round_volumes_;      // Those that have not run yet.
  absl::btree_set<VolumeId> postponed_volumes_;  // They run when planning resumes.
  absl::btree_set<VolumeId> volumes_needing_host_;
  absl::btree_set<VolumeId> volumes_needing_domain_;
  std::map<VolumeId, SpaceRequest> space_requests_;
  size_t domain_count_ = 0;  // At the last change of a host.
  std::map<const ConditionType*, std::set<VolumeId>> volumes_by_condition_;  // Never iterated.
  int attached_volume_count_ = 0;
  CopyQueue copy_queue_;
  bool needs_admission_ = false;  // An entry of `copy_queue_` may be able to start.
  std::optional<CopyQueue::key_type> admission_cursor_;  // Set while a pass over the queue runs.
  bool is_started_ = false;
  bool is_planned_ = false;
  std::vector<Callback<void()>> planning_waiters_;  // For the end of the next round.
  std::vector<Callback<void()>> round_waiters_;     // For the end of this one.
  Timer batch_timer_;
  Timer admission_timer_;  // The pass over the queue pauses while it runs.
};

}  // namespace remora::placement
