#pragma once

#include "monitoring/monitoring_server.h"

namespace remora::monitoring {

// A host serves only its metrics. `get_statistics` runs on the reactor, once for each scrape.
std::unique_ptr<Content> create_host_content(
    Callback<void(ResultCallback<proto::HostStatistics>)> get_statistics);

}  // namespace remora::monitoring
