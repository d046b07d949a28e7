#pragma once

#include <memory>
#include <set>

#include "simulation/hosts/data_model.h"

namespace remora::fleet {

// What a Node does in etcd, for one boot of a simulated host: writes its record and watermarks,
// and deletes its tombstones with their replicas. The host is online from the first write until
// this object's destruction. Thread ownership: the event loop's thread.
class SimulatedRegistration {
 public:
  SimulatedRegistration(EventLoop& loop, KeyValueStore& key_values, DataModel& data,
                        proto::HostRecord record);
  ~SimulatedRegistration() { data_.set_host_online(record_.name(), false); }

 private:
  void handle_tombstones(const WatchUpdate& update);
  void write_watermark();

  KeyValueStore& key_values_;
  DataModel& data_;
  proto::HostRecord record_;
  std::set<ReplicaId> obsolete_tombstones_;
  bool is_registered_ = false;
  Timer watermark_timer_;  // Not running during a write.
  Lifetime lifetime_;
  std::unique_ptr<KeyValueStore::Watch> tombstone_watch_;
};

}  // namespace remora::fleet
