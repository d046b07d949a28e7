#pragma once

#include <map>
#include <set>
#include <string>

#include "placement/state/command_deadline.h"

namespace remora::placement {

// The volumes that a command may be moving to a host, although no record shows that yet.
class ArrivalTracker {
 public:
  explicit ArrivalTracker(EventLoop& loop) : loop_(loop) {}

  // Lists `volume` until the returned callback, which calls `done`, runs. After a failure it stays
  // listed until `deadline`, because the host may still receive the request.
  template <class Response>
  ResultCallback<Response> track_until_done(const std::string& host, const std::string& volume,
                                            CommandDeadline deadline,
                                            ResultCallback<Response> done) {
    auto& volumes = volumes_by_host_[host];
    const auto erase_volume = [&volumes, position = volumes.insert(volume)] {
      volumes.erase(position);
    };
    return [this, deadline, erase_volume,
            done = std::move(done)](absl::StatusOr<Response> result) mutable {
      if (result.ok()) {
        erase_volume();
      } else {
        loop_.start_timer(deadline.get_time(), lifetime_.guard(erase_volume));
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
  EventLoop& loop_;
  std::map<std::string, std::multiset<std::string>> volumes_by_host_;
  Lifetime lifetime_;
};

}  // namespace remora::placement
