#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>
#include <string>
#include <utility>

#include "base/types.h"
#include "proto/records.pb.h"

namespace remora::placement {

// A host receives new replicas only while its live bytes are below this share of its capacity.
inline constexpr uint64_t kAdmissionPercent = 80;

// What placement decisions know about a host.
struct HostView {
  std::string name;
  std::string domain;
  StoreId store_id;  // Zero if the host has no record.
  uint64_t boot_count = 0;
  bool is_up = false;      // It answered the last poll.
  bool is_absent = false;  // It has been down for the replacement delay.
  bool is_draining = false;
  bool is_failed = false;        // Its device is out of service.
  bool is_copy_blocked = false;  // Its incoming members are not filled, for lack of space.
  uint64_t capacity_bytes = 0;
  uint64_t live_bytes = 0;
  uint64_t provisioned_bytes = 0;  // Sum of the volume sizes of its full and incoming members.
  int member_count = 0;
  int copy_count = 0;  // Running copies of which it is the target.

  bool is_healthy() const { return is_up && !is_failed; }
  bool is_in_service() const { return is_healthy() && !is_draining; }
  bool has_space() const {
    return !is_copy_blocked && live_bytes * 100 < capacity_bytes * kAdmissionPercent;
  }
  bool is_eligible() const { return is_in_service() && has_space(); }
  // True if `member`, which is listed on this host, was on a store that the host no longer has.
  bool has_lost(const proto::Member& member) const {
    return store_id != StoreId() && store_id != StoreId(member.store_id());
  }
  bool can_serve(const proto::Member& member) const { return is_healthy() && !has_lost(member); }
  // Orders hosts for balance: the lowest receives the next replica.
  double get_load() const;
  // Returns why the host is not eligible, such as "is draining", or an empty string.
  std::string describe_ineligibility() const;
};

using DomainSet = std::set<std::string>;

// All hosts, indexed by load, so that choosing one does not scan the fleet. Performs no I/O.
// References to views stay valid for this object's lifetime.
class HostTable {
 public:
  // An unknown host has a default view.
  const HostView& get_host(const std::string& name) const;
  // Adds the host if it is unknown.
  void update_host(const std::string& name, absl::FunctionRef<void(HostView&)> update);
  // Adds the record's members to their hosts' load if `sign` is 1, and subtracts them if it is -1.
  void count_members(const proto::VolumeRecord& record, int sign);

  // Returns the least loaded host in service that is outside `excluded_domains` and satisfies
  // `predicate`, or null.
  const HostView* find_least_loaded(const DomainSet& excluded_domains,
                                    absl::FunctionRef<bool(const HostView&)> predicate) const;
  int get_total_copy_count() const { return total_copy_count_; }

 private:
  void add_to_indexes(const HostView& host);
  void remove_from_indexes(const HostView& host);

  std::map<std::string, HostView> hosts_;
  // These two cover the hosts in service.
  std::map<std::pair<double, std::string>, const HostView*> hosts_by_load_;
  std::map<std::string, int> host_count_by_domain_;
  int total_copy_count_ = 0;
};

// Returns a member for a new replica on the current store of `host`.
proto::Member make_member(const HostView& host, proto::Role role, ReplicaId replica);

}  // namespace remora::placement
