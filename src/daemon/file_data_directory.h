// The production DataDirectory: a data file, or a link to a block device, and a RocksDB map.
#pragma once

#include <memory>
#include <optional>

#include "config/daemon_config.h"
#include "node/data_directory.h"
#include "proto/store.pb.h"
#include "reactor/reactor.h"

namespace remora {

inline constexpr const char* kStoreMapName = "map";
inline constexpr const char* kStoreLabelName = "watermark-revision";

class StoppableDataDirectory : public DataDirectory {
 public:
  // Interrupts the creation of a data file, and closes a store that is opening or open. Later calls
  // never complete. Returns false while an earlier call still blocks, for which the destructor
  // would wait. Thread-safe.
  virtual bool try_stop() = 0;
};

// Its blocking calls, which take an hour to write out a large file and never return on a hung
// device, run on a thread of its own. Opening creates the directory if it does not exist.
std::unique_ptr<StoppableDataDirectory> create_file_data_directory(Reactor& reactor,
                                                                   const DeviceConfig& device,
                                                                   StoreOptions options);

// Returns nothing if the data file has no intact superblock. Otherwise sets `are_all_slots_intact`,
// unless that is null.
absl::StatusOr<std::optional<proto::Superblock>> read_superblock(
    const std::string& log_path, bool* are_all_slots_intact = nullptr);

// Fails if `capacity` does not fit an existing data file or device. The daemon may be running.
absl::Status check_capacities(const NodeConfig& config);

}  // namespace remora
