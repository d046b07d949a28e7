#pragma once

#include "backup/volume_follower.h"

namespace remora::backup {

// Exports volumes as of one instant between its start and its end.
//
// A tap notes a record's commit time before the write completes. So the records that committed
// before one reading of a host's clock include every write on which one of them can depend,
// whichever of that host's volumes it went to.
class ExportJob {
 public:
  // The job fails after this long without a slice,
  static constexpr Duration kProgressTimeout = 60s;
  // or with guests on several hosts, which is normal only within a migration.
  static constexpr Duration kCommonHostTimeout = 30s;

  // `done` receives one result for each target, once all images are finished. The images
  // outlive the job.
  ExportJob(EventLoop& loop, Network& network, SourceFinder find_sources,
            const std::vector<ExportTarget>& targets,
            ResultCallback<std::vector<ExportResult>> done);

  double get_completed_fraction() const;
  // Counts `duration`, for which a failed SourceFinder blocked the loop, toward kProgressTimeout.
  void add_stall_duration(Duration duration);

 private:
  void poll_followers();
  absl::Status stop_followers_if_ready();
  absl::StatusOr<std::vector<ExportResult>> finish_images();

  ExportContext context_;
  std::deque<VolumeFollower> followers_;
  ResultCallback<std::vector<ExportResult>> done_;
  Duration several_hosts_duration_{};
  Timer timer_;
};

}  // namespace remora::backup
