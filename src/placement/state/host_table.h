#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <tuple>

#include "placement/state/growth_account.h"
#include "placement/state/host_view.h"
#include "proto/copy_limits.pb.h"

namespace remora::placement {

using DomainSet = std::set<std::string>;
using HostPredicate = absl::FunctionRef<bool(const HostView&)>;

// All hosts, indexed by load, so that choosing one does not scan the fleet. Performs no I/O.
// References to views stay valid for this object's lifetime.
class HostTable {
 public:
  // An unknown host has a default view.
  const HostView& get_host(const std::string& name) const;
  // Includes hosts that were removed, or that only a volume record names.
  const std::map<std::string, HostView>& get_hosts() const { return hosts_; }
  // Adds the host if it is unknown.
  void update_host(const std::string& name, absl::FunctionRef<void(HostView&)> update);
  // Adds the record's members to their stores' load if `sign` is 1, and subtracts them if it is -1.
  void count_members(const proto::VolumeRecord& record, int sign);
  GrowthAccount& get_growths() { return growths_; }
  const GrowthAccount& get_growths() const { return growths_; }

  // Returns the least loaded host in service that is outside `excluded_domains` and satisfies
  // `predicate`, or null.
  const HostView* find_least_loaded(const DomainSet& excluded_domains,
                                    HostPredicate predicate) const;
  // The same by HostView::compute_load_without_spares().
  const HostView* find_least_loaded_by_copies(const DomainSet& excluded_domains,
                                              HostPredicate predicate) const;
  // True if `host` has far more spares than the mean. A spare adds almost nothing to the load, so
  // the least loaded host would otherwise receive them all, and later their copies.
  bool has_excess_spares(const HostView& host) const;
  // Counts the domains that have a host in service.
  size_t count_domains() const { return host_count_by_domain_.size(); }
  bool has_other_domain(const DomainSet& excluded_domains) const;
  uint64_t get_capacity_bytes() const { return capacity_bytes_; }  // Of the hosts in service.
  bool has_zones() const { return zoned_host_count_ != 0; }

  // The operator's limits, which apply to all hosts.
  const proto::CopyLimits& get_copy_limits() const { return copy_limits_; }
  void set_copy_limits(const proto::CopyLimits& limits) { copy_limits_ = limits; }

 private:
  // The loads by which an index is ordered, and the host's name.
  using LoadIndex = std::map<std::tuple<double, double, std::string_view>, const HostView*>;

  struct Entry {
    HostView* view = nullptr;
    // Set while the host is in service.
    uint64_t counted_capacity_bytes = 0;
    std::optional<std::string> counted_domain;
    std::optional<LoadIndex::iterator> load_position;
    std::optional<LoadIndex::iterator> copy_load_position;
  };

  void update_indexes(Entry& entry);
  const HostView* find_first_host(const LoadIndex& index, const DomainSet& excluded_domains,
                                  HostPredicate predicate) const;

  std::map<std::string, HostView> hosts_;
  absl::flat_hash_map<std::string, Entry> hosts_by_name_;  // Faster; never iterated.
  GrowthAccount growths_;
  int spare_count_ = 0;
  int zoned_host_count_ = 0;
  // These four cover the hosts in service.
  uint64_t capacity_bytes_ = 0;
  LoadIndex hosts_by_load_;
  LoadIndex hosts_by_copy_load_;
  std::map<std::string, int> host_count_by_domain_;
  proto::CopyLimits copy_limits_;
};

inline absl::Status make_unknown_host_error(const std::string& name) {
  return absl::NotFoundError("unknown host '" + name + "'");
}

}  // namespace remora::placement
