#pragma once

#include "placement/leader_election.h"

namespace remora::placement {

// Passes the leadership from an instance that reaches etcd but few hosts to one that reaches more
// than twice as many. Hosts that are down are unreachable for both, so they cause no change.
//
// The leader writes a request to kSuccessionKey: its number of reachable hosts. A standby replaces
// that with an offer, and the leader resigns. Only the expiry of its lease frees the leader key.
class Succession {
 public:
  struct HostCounts {
    size_t registered_count = 0;
    size_t reachable_count = 0;
  };

  // `count_hosts` returns zeros until the hosts are known.
  Succession(EventLoop& loop, KeyValueStore& store, LeaderElection& election,
             const std::string& address, Callback<HostCounts()> count_hosts);

 private:
  void handle_update(const WatchUpdate& update);
  void check_reachability();
  void check_as_leader(HostCounts counts);
  void check_as_standby(HostCounts counts);
  void replace_entry(std::string value, ResultCallback<TransactionResult> done);
  bool has_offer() const;

  KeyValueStore& store_;
  LeaderElection& election_;
  const std::string own_offer_;
  Callback<HostCounts()> count_hosts_;
  KeyValue entry_;
  // Of the leader: for how many checks it has reached `reachable_count_` hosts, a minority.
  int isolated_check_count_ = 0;
  size_t reachable_count_ = 0;
  Revision request_revision_ = 0;  // Of its request with that count, or zero.
  Lifetime request_lifetime_;
  // Of a standby: for how many checks it has qualified for the request in `entry_`.
  int qualified_check_count_ = 0;
  Timer check_timer_;
  std::unique_ptr<KeyValueStore::Watch> watch_;
};

}  // namespace remora::placement
