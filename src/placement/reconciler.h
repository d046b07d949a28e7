#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "placement/context.h"
#include "placement/volume_controller.h"

namespace remora::placement {

// Decides which volumes' controllers run, and in which order copies start. An event runs only the
// volumes that it concerns; a cluster in which nothing changes runs none.
class Reconciler {
 public:
  Reconciler(Context context, Duration replacement_delay);

  // Events before this call are remembered, and cause no action yet.
  void start();
  void handle_record_change(VolumeId volume);
  void handle_volume_report(VolumeId volume, bool is_newly_unsettled);
  void handle_host_change(const HostView& host);

  // Keeps internal attachments of `volume` from competing with a command, until the returned
  // callback runs. That callback calls `done`.
  template <class Response>
  ResultCallback<Response> suspend_until_done(VolumeId volume, ResultCallback<Response> done) {
    get_entry(volume).controller.suspend();
    return [this, volume, done = std::move(done)](absl::StatusOr<Response> result) mutable {
      if (entries_.contains(volume)) entries_.at(volume).controller.resume();
      request_run(volume);
      done(std::move(result));
    };
  }

  // Returns why the volume's writes, repair or drain cannot progress, or an empty string.
  std::string get_wait_reason(VolumeId volume) const;

 private:
  struct Entry {
    Entry(Reconciler& reconciler, VolumeId volume);

    VolumeController controller;
    std::optional<CopyRank> queued_rank;
  };

  Entry& get_entry(VolumeId volume);
  void request_run(VolumeId volume);
  void schedule_batch();
  void run_batch();
  void run_volume(VolumeId volume, bool may_start_copy);
  void admit_copies();

  Context context_;
  Duration replacement_delay_;
  std::map<VolumeId, Entry> entries_;
  std::set<VolumeId> runnable_volumes_;
  std::set<VolumeId> volumes_needing_host_;
  std::set<std::pair<CopyRank, VolumeId>> copy_queue_;
  bool needs_admission_ = false;  // An entry of `copy_queue_` may be able to start.
  bool is_started_ = false;
  Timer batch_timer_;
};

}  // namespace remora::placement
