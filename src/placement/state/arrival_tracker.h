#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "metadata/volume_records.h"
#include "placement/state/command_deadline.h"

namespace remora::placement {

// The volumes that a command may be moving to a host, although no record shows that yet.
class ArrivalTracker {
 public:
  // Brings the cached record of a volume up to date, once no failed command can change it.
  using VolumeReader =
      Callback<void(const std::string&, ResultCallback<metadata::VersionedVolume>)>;

  ArrivalTracker(EventLoop& loop, VolumeReader read_volume)
      : loop_(loop), read_volume_(std::move(read_volume)) {}

  // Lists `volume` until the returned callback, which calls `done`, runs. After a failure it stays
  // listed until `deadline`, because the host may still receive the request, and then until the
  // record shows the outcome.
  template <class Response>
  ResultCallback<Response> track_until_done(const std::string& host, const std::string& volume,
                                            CommandDeadline deadline,
                                            ResultCallback<Response> done) {
    auto& volumes = volumes_by_host_[host];
    const auto erase_volume = [&volumes, position = volumes.insert(volume)] {
      volumes.erase(position);
    };
    return [this, deadline, volume, erase_volume,
            done = std::move(done)](absl::StatusOr<Response> result) mutable {
      if (result.ok()) {
        erase_volume();
      } else {
        loop_.start_timer(deadline.get_time(), lifetime_.guard([this, volume, erase_volume] {
          await_outcome(volume, erase_volume);
        }));
      }
      done(std::move(result));
    };
  }

  std::set<std::string> list_volumes(const std::string& host) const {
    const auto found = volumes_by_host_.find(host);
    if (found == volumes_by_host_.end()) return {};
    return {found->second.begin(), found->second.end()};
  }

 private:
  static constexpr Duration kRetryDelay = 500ms;

  void await_outcome(const std::string& volume, const std::function<void()>& done) {
    read_volume_(volume, lifetime_.guard([=, this](const auto& result) {
      if (result.ok() || absl::IsNotFound(result.status())) return done();
      loop_.start_timer(loop_.get_time() + kRetryDelay,
                        lifetime_.guard([=, this] { await_outcome(volume, done); }));
    }));
  }

  EventLoop& loop_;
  VolumeReader read_volume_;
  std::map<std::string, std::multiset<std::string>> volumes_by_host_;
  Lifetime lifetime_;
};

}  // namespace remora::placement
