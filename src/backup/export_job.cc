#include "backup/export_job.h"

#include <absl/strings/str_join.h>

#include "base/status_macros.h"

namespace remora::backup {
namespace {

constexpr Duration kPollInterval = 10ms;

}  // namespace

ExportJob::ExportJob(EventLoop& loop, Network& network, SourceFinder find_sources,
                     const std::vector<ExportTarget>& targets,
                     ResultCallback<std::vector<ExportResult>> done)
    : context_(loop, network, std::move(find_sources)), done_(std::move(done)), timer_(loop) {
  for (const ExportTarget& target : targets) followers_.emplace_back(context_, target);
  timer_.start(kPollInterval, [this] { poll_followers(); });
}

double ExportJob::get_completed_fraction() const {
  uint64_t scanned_bytes = 0;
  uint64_t size_bytes = 1;  // Keeps the result below 1.
  for (const VolumeFollower& follower : followers_) {
    scanned_bytes += follower.get_scanned_bytes();
    size_bytes += follower.get_size_bytes();
  }
  return static_cast<double>(scanned_bytes) / static_cast<double>(size_bytes);
}

// `duration` may include a suspension of the process, which alone must not cause a timeout.
void ExportJob::add_stall_duration(Duration duration) {
  context_.stall_duration += std::min(duration, kProgressTimeout / 2);
}

// Durations are counted in polls, so a process that was suspended does not time out.
void ExportJob::poll_followers() {
  if (!context_.fatal_error.ok()) return done_(context_.fatal_error);
  if (std::ranges::all_of(followers_, &VolumeFollower::is_stopped)) return done_(finish_images());
  context_.stall_duration += kPollInterval;
  if (context_.stall_duration >= kProgressTimeout) {
    return done_(absl::UnavailableError(fmt::format("the export made no progress for {} s: {}",
                                                    kProgressTimeout / 1s, context_.stall_cause)));
  }
  if (const absl::Status status = stop_followers_if_ready(); !status.ok()) return done_(status);
  timer_.start(kPollInterval, [this] { poll_followers(); });
}

absl::Status ExportJob::stop_followers_if_ready() {
  if (std::ranges::all_of(followers_, [](const VolumeFollower& follower) {
        return follower.is_stopping() || follower.is_stopped();
      })) {
    return absl::OkStatus();
  }
  std::set<std::string> hosts;
  int64_t time_ns = 0;
  for (VolumeFollower& follower : followers_) {
    follower.cancel_stop();  // Another one has failed to stop.
    if (follower.get_guest_host().empty()) continue;
    hosts.insert(follower.get_guest_host());
    time_ns = std::max(time_ns, follower.get_host_time_ns());
  }
  if (hosts.size() > 1) {
    several_hosts_duration_ += kPollInterval;
    if (several_hosts_duration_ < kCommonHostTimeout) return absl::OkStatus();
    return absl::FailedPreconditionError(
        fmt::format("the volumes are attached to different hosts ({}), so they have no common "
                    "point in time; export them separately",
                    absl::StrJoin(hosts, ", ")));
  }
  several_hosts_duration_ = {};
  if (std::ranges::all_of(followers_, &VolumeFollower::can_stop)) {
    for (VolumeFollower& follower : followers_) follower.stop_before(time_ns + 1);
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<ExportResult>> ExportJob::finish_images() {
  std::vector<ExportResult> results;
  for (VolumeFollower& follower : followers_) {
    REMORA_ASSIGN_OR_RETURN(results.emplace_back(), follower.finish_image());
  }
  return results;
}

}  // namespace remora::backup
