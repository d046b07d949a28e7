#pragma once

#include <map>
#include <memory>

#include "io/block_device.h"
#include "metadata/volume_records.h"
#include "replication/attachment/snapshot_device.h"
#include "replication/protocol/host_context.h"

namespace remora {

// One thread's read-only exports: those of the snapshots whose records name this host.
// A closed export fails the requests of its remaining clients, which would otherwise wait to
// reconnect.
class SnapshotExports {
 public:
  SnapshotExports(HostContext& host, Exporter& exporter) : host_(host), exporter_(exporter) {}

  // Returns true if it has opened an export. The caller must then read the record again, because
  // `volume` may be older than a detach.
  absl::StatusOr<bool> reconcile_volume(const metadata::VersionedVolume& volume);
  void close_exports(VolumeId id);
  // Destroys the closed exports that have no client.
  void erase_unused_exports();
  // Empty unless the snapshot is exported.
  ExportAddresses get_addresses(uint64_t snapshot_id) const;
  std::vector<VolumeId> list_volumes() const;

 private:
  struct Entry {
    VolumeId volume_id;
    Revision revision = 0;  // Of the newest record that names this host.
    std::unique_ptr<SnapshotDevice> device;
    std::unique_ptr<Export> sockets;
  };

  HostContext& host_;
  Exporter& exporter_;
  std::map<uint64_t, Entry> entries_;  // By snapshot id.
};

}  // namespace remora
