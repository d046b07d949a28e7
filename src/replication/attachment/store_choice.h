#pragma once

#include "proto/records.pb.h"
#include "replication/protocol/host_context.h"

namespace remora {

// Returns the store for the local copy of a volume that migrates to this host: the one that has a
// member already, or else `admitting_store` if it is in service, or else the one with the most
// space. Returns zero if there is none, or if a member's store is missing and may return.
StoreId choose_store(const StoreConditions& stores, const proto::VolumeRecord& record,
                     StoreId admitting_store);

}  // namespace remora
