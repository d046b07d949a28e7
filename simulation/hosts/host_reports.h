// What a host would say about its stores and replicas, derived from the DataModel.
#pragma once

#include "proto/host_control.pb.h"
#include "proto/peer.pb.h"
#include "proto/recovery.pb.h"
#include "simulation/hosts/data_model.h"

namespace remora::fleet {

// Omits the owned volumes.
proto::HostReport make_host_report(const DataModel& data, const std::string& host);

// The missing bytes are the volume's last chunks. Fails with kNotFound for an unknown replica.
absl::StatusOr<proto::InspectReplicaResponse> inspect_replica(const DataModel& data, ReplicaId id);

// Each replica has stored the current record of its volume.
proto::Inventory make_inventory(const DataModel& data, const proto::HostRecord& record);

}  // namespace remora::fleet
