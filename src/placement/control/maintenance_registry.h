#pragma once

#include <deque>
#include <optional>
#include <string>

#include "metadata/record_cache.h"
#include "placement/control/context.h"

namespace remora::placement {

// Keeps the HostTable's maintenance states current from the MaintenanceRecord, and changes it.
class MaintenanceRegistry {
 public:
  using Entry = std::optional<proto::MaintenanceRecord::Entry>;
  // Modifies one host's entry. An error leaves the record unchanged.
  using Change = Callback<absl::Status(Entry& entry)>;

  MaintenanceRegistry(Context context, Callback<void(const HostView&)> on_host_change,
                      Callback<void()> on_cache_update);

  bool is_loaded() const { return cache_.is_loaded(); }

  // While `change` runs, the HostTable shows the version of the record that the swap is
  // conditional on. So its result is applied only if no leader has changed any entry meanwhile;
  // otherwise it runs again. After kUnavailable the change may still be applied.
  void change_entry(const std::string& host, Change change, StatusCallback done);
  // The same for the first step of a command, which fails after `deadline`. It also writes an
  // unchanged record, so that no delayed swap of an earlier command can be applied afterwards.
  void run_command(const std::string& host, CommandDeadline deadline, Change change,
                   StatusCallback done);
  // With a nonzero `cycle_id`, removes only that holder.
  void release_entry(const std::string& host, uint64_t cycle_id, CommandDeadline deadline,
                     StatusCallback done);
  // From the cache.
  Entry find_entry(const std::string& host) const;

 private:
  struct Operation {
    std::string host;
    Change change;
    StatusCallback done;
    std::optional<CommandDeadline> deadline = {};  // Set by run_command().
  };

  void apply_record(const proto::MaintenanceRecord& record);
  void add_operation(Operation operation);
  void read_record();
  void swap_record();
  void finish_operation(const absl::Status& status);

  Context context_;
  Callback<void(const HostView&)> on_host_change_;
  // The first one is running. Concurrent swaps of one key would only conflict.
  std::deque<Operation> operations_;
  Lifetime lifetime_;
  metadata::RecordCache<proto::MaintenanceRecord> cache_;
};

}  // namespace remora::placement
