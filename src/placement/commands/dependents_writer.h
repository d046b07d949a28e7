#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "placement/control/context.h"

namespace remora::placement {

// Keeps each snapshot's `dependents_digest` equal to that of the catalog, and stored on its
// volume's members. See metadata/dependents.h.
//
// A volume has one update at a time, which serves all requests that have preceded it. A failed
// update is repeated in the background.
class DependentsWriter {
 public:
  explicit DependentsWriter(Context context) : context_(context) {}

  // Updates every volume with dependents: an earlier leader may have left its update unconfirmed,
  // and version 0.5.0 stored no digests.
  void start();
  // Updates `volume` soon, unless its digests are current by then.
  void schedule_check(VolumeId volume);
  // Succeeds once three hosts have stored digests that include every dependent as of `revision`.
  void store_dependents(VolumeId volume, Revision revision, StatusCallback done);

 private:
  struct Requests {
    Revision revision = 0;
    std::vector<StatusCallback> waiters;
  };

  bool has_outdated_digests(VolumeId volume) const;
  void enqueue_update(VolumeId volume);
  void start_queued_updates();
  void start_update(VolumeId volume);
  void read_record(VolumeId volume, Revision revision, CommandDeadline deadline,
                   StatusCallback done);
  void write_digests(const VersionedVolume& volume, Revision revision, CommandDeadline deadline,
                     StatusCallback done);

  Context context_;
  // Has an entry while an update runs, with the requests for the next one.
  std::map<VolumeId, Requests> next_requests_;
  std::set<VolumeId> changed_ids_;
  std::deque<VolumeId> queue_;
  std::set<VolumeId> queued_ids_;
  std::set<VolumeId> failed_ids_;
  int background_update_count_ = 0;
  Timer check_timer_{context_.loop};
  Timer retry_timer_{context_.loop};
  Lifetime lifetime_;
};

}  // namespace remora::placement
