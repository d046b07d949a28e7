#pragma once

#include <memory>
#include <optional>
#include <string>

#include "io/key_value_store.h"
#include "proto/records.pb.h"

namespace remora::placement {

// Campaigns for the leader key, which is held under a lease. A claim also ends the term of an
// instance of version 0.5.0 or earlier, and excludes those for good: see metadata::kTermKey.
//
// An instance stops leading only when it learns, from etcd or from a host, that another has
// taken the key, or for a Succession. Without a lease it continues to lead, so that migrations can
// still switch over.
class LeaderElection {
 public:
  // `on_change` runs when this instance starts (true) or stops (false) leading. If the key names
  // `address` at start-up, it was left by this instance's predecessor, and is replaced at once.
  LeaderElection(EventLoop& loop, KeyValueStore& store, const std::string& address,
                 Callback<void(bool)> on_change);

  // Returns the leader key's revision while this instance holds it under a current lease, or zero.
  Revision get_leased_revision() const;
  // While leading: the revision at which the key last named this instance.
  Revision get_key_revision() const { return key_revision_; }
  // `revision` is a result of get_leased_revision() that a host has received from any instance.
  void handle_reported_revision(Revision revision);
  // Of the last attempt to obtain or renew a lease.
  const absl::Status& get_lease_status() const { return lease_status_; }
  LeaseId get_lease() const { return lease_; }  // Zero if there is none.
  bool is_leading() const { return is_leading_; }
  // Runs `on_change` inside this call.
  void resign_leadership();
  // Lets another instance claim a vacant key first.
  void postpone_claims(Duration delay) { earliest_claim_time_ = loop_.get_time() + delay; }

 private:
  void handle_update(const WatchUpdate& update);
  void maintain_lease();
  void handle_lease_result(const absl::StatusOr<LeaseId>& lease);
  void claim_key();
  void set_leading(bool is_leading);

  EventLoop& loop_;
  KeyValueStore& store_;
  Callback<void(bool)> on_change_;
  proto::Leader identity_;
  LeaseId lease_ = 0;
  LeaseId claim_lease_ = 0;  // Of the last claim.
  Instant lease_expiry_ = Instant::min();
  Instant earliest_claim_time_ = Instant::min();
  absl::Status lease_status_;
  Revision key_revision_ = 0;
  bool is_leading_ = false;
  bool has_seen_key_ = false;
  // The revision at which the key may be replaced (zero if it is absent), if there is one.
  std::optional<Revision> vacant_revision_;
  Timer lease_timer_;
  Timer resignation_timer_;
  Lifetime lifetime_;
  std::unique_ptr<KeyValueStore::Watch> watch_;
};

}  // namespace remora::placement
