// The production DataDirectory: a data file, or a link to a block device, and a RocksDB map.
#pragma once

#include <memory>

#include "config/daemon_config.h"
#include "node/data_directory.h"
#include "reactor/reactor.h"

namespace remora {

// Its blocking calls, which take an hour to write out a large file and never return on a hung
// device, run on a thread of its own. Opening creates the directory if it does not exist.
std::unique_ptr<DataDirectory> create_file_data_directory(Reactor& reactor,
                                                          const DeviceConfig& device,
                                                          StoreOptions options);

// Fails if `capacity` does not fit an existing data file or device. The daemon may be running.
absl::Status check_capacities(const NodeConfig& config);

}  // namespace remora
