#pragma once

#include <map>
#include <optional>
#include <string>

#include "simulation/hosts/data_model.h"
#include "simulation/hosts/simulated_host.h"

namespace remora::fleet {

// Simulated hosts that share a DataModel, with a check of every change of a volume record.
// Thread ownership: the event loop's thread.
class SimulatedFleet {
 public:
  SimulatedFleet(EventLoop& loop, KeyValueStore& key_values, DataRates rates);

  DataModel& get_data() { return data_; }
  // The first violation of check_record_change().
  const absl::Status& get_violation() const { return violation_; }

  // Boots a stopped host of the DataModel. `io` must be valid until the host stops.
  void start_host(const std::string& name, const std::string& listen_address, HostIo io);
  void stop_host(const std::string& name) { hosts_.at(name).process.reset(); }
  uint64_t get_boot_count(const std::string& name) const { return hosts_.at(name).boot_count; }
  // The host is running.
  void set_report_filter(const std::string& name, ReportFilter filter) {
    running_hosts_.at(name)->set_report_filter(std::move(filter));
  }
  void ignore_leader_revisions() {
    for (const auto& [name, host] : running_hosts_) host->ignore_leader_revisions();
  }
  // Returns the names of the volumes whose guests are on a running host.
  std::vector<std::string> list_guests(const std::string& name) const;

 private:
  struct Host {
    uint64_t boot_count = 0;
    std::optional<SimulatedHost> process;
  };

  SimulatedOwner* find_owner(const proto::VolumeRecord& record) const;
  void advance_owner(const proto::VolumeRecord& record);

  absl::Status violation_;
  RunningHosts running_hosts_;
  DataModel data_;
  metadata::HostDirectory directory_;  // One for each host would take gigabytes.
  std::map<std::string, Host> hosts_;
};

}  // namespace remora::fleet
