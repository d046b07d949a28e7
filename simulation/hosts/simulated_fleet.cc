#include "simulation/hosts/simulated_fleet.h"

#include "simulation/hosts/invariants.h"

namespace remora::fleet {

SimulatedFleet::SimulatedFleet(EventLoop& loop, KeyValueStore& key_values, DataRates rates)
    : data_(loop, key_values, rates,
            {.on_record_change =
                 [this](const proto::VolumeRecord* previous, const proto::VolumeRecord& current) {
                   if (previous == nullptr) return;
                   violation_.Update(check_record_change(data_, *previous, current));
                 },
             .on_member_progress = std::bind_front(&SimulatedFleet::advance_owner, this),
             .on_member_change =
                 [this](const proto::VolumeRecord& record) {
                   if (SimulatedOwner* owner = find_owner(record)) owner->invalidate_report();
                 }}),
      directory_(key_values, [] {}) {}

void SimulatedFleet::start_host(const std::string& name, const std::string& listen_address,
                                HostIo io) {
  Host& host = hosts_[name];
  proto::HostRecord record;
  record.set_name(name);
  record.set_address(listen_address);
  record.set_boot_count(++host.boot_count);
  host.process.emplace(io, data_, directory_, running_hosts_, std::move(record));
}

std::vector<std::string> SimulatedFleet::list_guests(const std::string& name) const {
  return running_hosts_.at(name)->list_guests();
}

SimulatedOwner* SimulatedFleet::find_owner(const proto::VolumeRecord& record) const {
  const auto host = running_hosts_.find(record.attachment().host());
  return host != running_hosts_.end() ? host->second->find_owner(VolumeId(record.id())) : nullptr;
}

void SimulatedFleet::advance_owner(const proto::VolumeRecord& record) {
  if (SimulatedOwner* owner = find_owner(record)) owner->advance_record();
}

}  // namespace remora::fleet
