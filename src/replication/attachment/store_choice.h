#pragma once

#include "proto/records.pb.h"
#include "replication/protocol/host_context.h"

namespace remora {

// Returns the store for the local copy of a volume that migrates to this host: the one that has a
// member already, or else the one in service with the most space. Returns zero if there is none, or
// if a member's store is missing and may return.
StoreId choose_store(const HostStores& stores, const proto::VolumeRecord& record);

}  // namespace remora
