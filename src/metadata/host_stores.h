// The stores in a host's record and report.
#pragma once

#include <vector>

#include "proto/host_control.pb.h"
#include "proto/records.pb.h"

namespace remora::metadata {

// False if the members on that store are lost.
bool has_store(const proto::HostRecord& host, uint64_t store_id);

void set_store_reports(proto::HostReport& report, const std::vector<proto::StoreReport>& stores);

}  // namespace remora::metadata
