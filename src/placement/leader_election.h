#pragma once

#include <memory>
#include <optional>
#include <string>

#include "io/key_value_store.h"
#include "proto/records.pb.h"

namespace remora::placement {

// Campaigns for the leader key, which is held under a lease.
//
// An instance stops leading only when it sees that another holds the key. While etcd is
// unreachable it continues to lead, so that prepared migrations can still switch over.
class LeaderElection {
 public:
  // `on_change` runs when this instance starts (true) or stops (false) leading. If the key names
  // `address` at start-up, it was left by this instance's predecessor, and is replaced at once.
  LeaderElection(EventLoop& loop, KeyValueStore& store, const std::string& address,
                 Callback<void(bool)> on_change);

 private:
  void handle_update(const WatchUpdate& update);
  void maintain_lease();
  void handle_lease_result(const absl::StatusOr<LeaseId>& lease);
  void claim_key();
  void set_leading(bool is_leading);

  KeyValueStore& store_;
  Callback<void(bool)> on_change_;
  proto::Leader identity_;
  LeaseId lease_ = 0;
  bool is_leading_ = false;
  bool has_seen_key_ = false;
  // The revision at which the key may be replaced (zero if it is absent), if there is one.
  std::optional<Revision> vacant_revision_;
  Timer lease_timer_;
  Lifetime lifetime_;
  std::unique_ptr<KeyValueStore::Watch> watch_;
};

}  // namespace remora::placement
