// The zones in which a volume's members should be. It is a preference: domains and space outrank
// it.
#pragma once

#include <vector>

#include "placement/state/clone_index.h"
#include "placement/state/host_table.h"

namespace remora::placement {

using HostList = std::vector<const HostView*>;

class ZoneGoal {
 public:
  // `home_host` is the guest's host, or one that stands for it. Null permits any zone.
  ZoneGoal(const HostTable& hosts, bool spreads_over_zones, const HostView* home_host);
  // The home of a detached `follow` volume is the zone with most of its copies. It also spreads if
  // one of its `clones`, which may be null, must survive the loss of that zone.
  static ZoneGoal make_for_volume(const HostTable& hosts, const proto::VolumeRecord& record,
                                  const CloneSet* clones);

  // Returns zero if a member on `host` meets the goal beside `other_members`. Otherwise it is one
  // outside the home zone, or for a spread volume the number of others in the same zone, plus one
  // from the third member of another zone than the home zone.
  int get_cost(const HostView& host, const HostList& other_members) const;
  int get_max_cost() const;
  bool is_spread() const { return is_spread_; }

  // Calls find_host(has_cost) for each cost from zero to `max_cost`, until it returns a host.
  template <class Function>
  const HostView* find_cheapest_host(const HostList& other_members, int max_cost,
                                     Function find_host) const {
    for (int cost = 0; cost <= max_cost; ++cost) {
      const auto has_cost = [&](const HostView& host) {
        return get_cost(host, other_members) == cost;
      };
      if (const HostView* host = find_host(HostPredicate(has_cost))) return host;
    }
    return nullptr;
  }
  template <class Function>
  const HostView* find_cheapest_host(const HostList& other_members, Function find_host) const {
    return find_cheapest_host(other_members, get_max_cost(), find_host);
  }

 private:
  bool is_spread_;
  const HostView* home_host_;
};

}  // namespace remora::placement
