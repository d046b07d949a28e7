// The host's own copy of the proof of a save (see snapshot_watcher.h). The release cannot record
// the proof in etcd during a shutdown of the whole cluster, or through a daemon of version 0.5.0.
// The copy must outlast a reboot, so it is a file in a data directory. Each volume has at most one.
#pragma once

#include <absl/status/status.h>

#include <filesystem>
#include <string>

namespace remora::libvirt {

// `writer_id` is the metadata::get_writer_id() of the saved state.
absl::Status write_local_save_proof(const std::filesystem::path& cluster_directory,
                                    const std::string& volume, uint64_t writer_id);
bool has_local_save_proof(const std::filesystem::path& cluster_directory, const std::string& volume,
                          uint64_t writer_id);

}  // namespace remora::libvirt
