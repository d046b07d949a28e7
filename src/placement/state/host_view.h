// What placement decisions know about a host and its stores. Performs no I/O.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"
#include "io/event_loop.h"
#include "io/key_value_store.h"
#include "proto/host_control.pb.h"

namespace remora::placement {

// A store receives a replica only if it then is at most this full.
inline constexpr uint64_t kAdmissionPercent = 80;
// A copy for a volume that has live copies in fewer than three domains may fill a store that is
// below kAdmissionPercent up to this.
inline constexpr uint64_t kRepairAdmissionPercent = 90;

inline constexpr uint64_t kNearlyFullPercent = 5;

// Request rates are per second. A store above this one is hot: one database is below it, and two
// are above.
inline constexpr uint64_t kHotRequestRate = 36'000;

// True if less than kNearlyFullPercent of the capacity can be written before writes are refused.
inline bool is_store_nearly_full(const proto::StoreReport& store) {
  return store.available_bytes() * 100 < store.capacity_bytes() * kNearlyFullPercent;
}

struct StoreView {
  StoreId id;
  bool is_failed = false;
  std::optional<Instant> missing_since;  // Not opened at the host's boot. It may return intact.
  bool is_absent = false;                // Missing for the host's replacement delay.
  bool is_copy_blocked = false;          // Its incoming members are not filled, for lack of space.
  uint64_t capacity_bytes = 0;
  uint64_t live_bytes = 0;
  // The live bytes at which copies are blocked. In a small store, that precedes the percentages.
  uint64_t copy_limit_bytes = UINT64_MAX;
  bool is_nearly_full = false;       // See is_store_nearly_full().
  bool is_file_system_full = false;  // An owner learns that only once it writes to the store.
  bool is_unresponsive = false;      // Also counts as missing, because it may return intact.
  std::optional<Instant> hot_since;  // See kHotRequestRate.

  bool is_in_service() const { return !is_failed && !missing_since; }
  // True if it is above kAdmissionPercent even without `leaving_bytes`.
  bool is_overfull(uint64_t leaving_bytes = 0) const {
    return live_bytes * 100 > capacity_bytes * kAdmissionPercent + leaving_bytes * 100;
  }
};

struct ReplicaView {
  ReplicaId id;
  VolumeId volume;
  uint64_t live_bytes = 0;
  uint64_t filled_bytes = 0;  // Written by fills in the host's current boot.
};

// A removed replica whose data a new member of its volume in `store` would take over.
struct ReusableReplica {
  StoreId store;
  uint64_t live_bytes = 0;
};

struct BusyReplica {
  StoreId store;
  uint64_t request_rate = 0;
};

// What the volume records place on one store.
struct StoreAllocation {
  uint64_t provisioned_bytes = 0;  // Sum of the volume sizes of its full and incoming members.
  int member_count = 0;
  uint64_t spare_count = 0;
};

// Space for a copy that is requested or running.
struct Reservation {
  StoreId store;
  ReplicaId replica;  // Zero until the volume record lists the member.
  uint64_t total_bytes = 0;
  uint64_t request_rate = 0;
};

// Of a host that receives its copies far more slowly than most others. See FillRateTracker.
struct Slowness {
  double factor = 1;           // The median rate over the host's.
  uint64_t deficit_bytes = 0;  // What it would have received in addition at the median rate.
};

// The group of each domain that has one. Both names are in their normal form.
using DomainGroups = std::map<std::string, std::string>;

struct HostView {
  std::string name;
  // No two copies of a volume should share it: the host's own domain, or the group that contains
  // that. Empty if the host has never had a record.
  std::string domain;
  std::string grouped_domain;  // The host's own domain, if `domain` is a group.
  std::string zone;
  uint64_t boot_count = 0;
  bool is_up = false;      // It answered the last poll.
  bool is_absent = false;  // It has been down for its replacement delay.
  // It was up, and has rewritten its record in the same boot. `is_up` is false until the next poll.
  bool is_awaiting_poll = false;
  bool is_incompatible = false;  // It answered the last poll in another wire format.
  bool is_draining = false;
  Revision policy_revision = 0;  // Of the last change to its policy, such as the start of a drain.
  bool is_retiring = false;
  bool is_lost_in_recovery = false;  // See HostRecord.
  bool is_declared_lost = false;     // It has been down ever since the operator made it retire.
  proto::MaintenanceState maintenance = proto::MAINTENANCE_STATE_NONE;
  Duration max_downtime{};                        // Zero unless maintenance is granted.
  Instant maintenance_end_time = Instant::min();  // The replacement delay starts anew there.
  Instant report_time = Instant::min();           // When the last answered poll was sent.
  Instant fill_time = Instant::min();  // Of the last report that showed a fill's progress.
  uint64_t filled_bytes = 0;           // The progress that all reports have shown.
  std::optional<Slowness> slowness;
  // These three keep the last report's values while the host is down.
  std::vector<StoreView> stores;
  std::vector<ReplicaView> replicas;  // By ascending id.
  std::map<VolumeId, ReusableReplica> reusable_replicas;
  std::map<VolumeId, BusyReplica> busy_replicas;
  std::map<StoreId, StoreAllocation> allocations;
  int spare_count = 0;
  std::map<VolumeId, Reservation> reservations;
  // Kept until the next report, because the last one lacks the final bytes of their copies.
  std::vector<Reservation> ended_reservations;
  // For the replicas of running preparations, which no record lists yet.
  std::map<StoreId, uint64_t> preparing_bytes;
  // Orders hosts for new members: the lowest receives the next. HostTable keeps it current.
  double load = 0;

  // The host is down until its next report.
  void apply_record(const proto::HostRecord& record, const DomainGroups& groups);
  // True if `report` lists the stores of the host's record.
  bool matches_report(const proto::HostReport& report) const;
  // `report` must match, and be complete or based on the last one. `time` is when it was requested.
  void apply_report(const proto::HostReport& report, Instant time, Duration replacement_delay);
  // True if the host, or a store of it, that has been away since `since` must be replaced.
  // Only a grant withdraws that, so the end of a maintenance suspends no repair.
  bool is_overdue(bool was_overdue, Instant since, Instant now, Duration replacement_delay) const {
    if (was_overdue && !has_grant()) return true;
    return now - std::max(since, maintenance_end_time) >=
           (max_downtime > 0s ? max_downtime : replacement_delay);
  }
  // Returns the properties whose change requires new plans for the host's volumes.
  std::vector<uint64_t> encode_planning_state() const;

  // The domain whose network link the host's copies use, and that the operator sees.
  const std::string& get_own_domain() const {
    return grouped_domain.empty() ? domain : grouped_domain;
  }
  bool has_grant() const { return maintenance == proto::MAINTENANCE_STATE_GRANTED; }
  bool is_healthy() const;  // Up, with a store in service.
  bool is_in_service() const { return is_healthy() && !is_draining && !has_grant(); }
  bool has_space() const { return choose_store(0) != nullptr; }
  bool is_eligible() const { return is_in_service() && has_space(); }
  // Returns why the host is not eligible, such as "is draining", or an empty string.
  std::string describe_ineligibility() const;

  // These take a member that is listed on this host.
  const StoreView* find_store(const proto::Member& member) const;
  bool has_lost(const proto::Member& member) const {
    return !domain.empty() && find_store(member) == nullptr;
  }
  bool can_serve(const proto::Member& member) const;
  bool is_copy_blocked(const proto::Member& member) const;
  // True if the host has restarted and lacks the replica, as after an undetected rollback.
  bool is_replica_missing(const proto::Member& member) const;
  // Returns a default view for a replica that the host has not reported.
  ReplicaView get_replica(ReplicaId replica) const;
  uint64_t get_replica_bytes(ReplicaId replica) const { return get_replica(replica).live_bytes; }
  StoreAllocation get_allocation(StoreId store) const;

  // Zero unless the volume has a busy replica on this host.
  uint64_t get_request_rate(VolumeId volume) const;
  // Of its busy replicas, and of the copies in flight to it.
  uint64_t get_request_rate(const StoreView& store) const;

  uint64_t get_unfilled_bytes(const Reservation& reservation) const;
  // Returns the live bytes of `store` once its copies have finished.
  uint64_t get_bytes_after_copies(const StoreView& store) const;
  // True if `store` is in service, below kAdmissionPercent, and at most `max_percent` full with
  // `added_bytes`. Copies in flight count.
  bool admits_bytes(const StoreView& store, uint64_t added_bytes, uint64_t max_percent) const;
  // The same for a copy of `copy_bytes`, of which the store already holds `present_bytes`.
  bool admits_copy(const StoreView& store, uint64_t copy_bytes, uint64_t present_bytes,
                   uint64_t max_percent) const;
  // Returns the store with a reusable replica of `volume` if it admits the copy, or null.
  const StoreView* find_reusing_store(VolumeId volume, uint64_t copy_bytes,
                                      uint64_t max_percent) const;
  // Returns the least loaded store that admits `added_bytes`, or null.
  const StoreView* choose_store(uint64_t added_bytes, uint64_t max_percent = kAdmissionPercent,
                                const std::vector<StoreId>& excluded_stores = {}) const;
  // Returns the least loaded store in service that has space beyond the margin which it keeps for
  // its full members, or null.
  const StoreView* choose_emergency_store() const;

  // These five are totals of the stores in service.
  uint64_t get_capacity_bytes() const;
  uint64_t get_live_bytes() const;
  uint64_t get_bytes_after_copies() const;
  uint64_t get_provisioned_bytes() const;
  double compute_load() const;
  double compute_load_without_spares() const;
};

}  // namespace remora::placement
