#include "transfer/volume_growth.h"

#include "client/cluster_access.h"
#include "metadata/clones.h"
#include "metadata/snapshots.h"
#include "transfer/volume_transfer.h"

namespace remora {
namespace {

struct VolumeState {
  std::unique_ptr<ClusterAccess> access;
  proto::VolumeRecord record;
  Sequence commit_point;
};

absl::StatusOr<VolumeState> read_volume_state(PlacementClient& client, const std::string& name) {
  REMORA_ASSIGN_OR_RETURN(auto access, ClusterAccess::create(client, /*command=*/std::nullopt));
  REMORA_ASSIGN_OR_RETURN(const auto volume, get_volume_status(client, name));
  REMORA_ASSIGN_OR_RETURN(const auto sources, access->find_sources(name, VolumeId()));
  return VolumeState{std::move(access), sources.record(), Sequence(volume.commit_point())};
}

// Returns the current data that was written after `since` and after the last snapshot, which
// exists.
absl::StatusOr<uint64_t> count_later_bytes(const VolumeState& volume, uint64_t since) {
  metadata::Ancestors layers;
  proto::Ancestor& base = *layers.Add() =
      metadata::make_ancestor(volume.record, *volume.record.snapshots().rbegin());
  base.set_size_bytes(volume.record.size_bytes());
  base.set_sequence(std::max(base.sequence(), since));
  uint64_t block_count = 0;
  const auto count_blocks = [&](BlockIndex, const BlockListing& listing) {
    for (const BlockRun& run : listing.runs) block_count += run.is_zero ? 0 : run.block_count;
    return absl::OkStatus();
  };
  REMORA_RETURN_IF_ERROR(backup::SnapshotImage(*volume.access, layers)
                             .list_later_blocks(base, volume.commit_point, count_blocks));
  return block_count * kBlockBytes;
}

}  // namespace

absl::StatusOr<uint64_t> count_unshared_bytes(PlacementClient& client,
                                              const std::string& volume_name) {
  REMORA_ASSIGN_OR_RETURN(const auto volume, read_volume_state(client, volume_name));
  if (volume.record.snapshots().empty()) return 0;
  return count_later_bytes(volume, /*since=*/0);
}

absl::StatusOr<RollbackBytes> count_rollback_bytes(PlacementClient& client,
                                                   const proto::SnapshotName& snapshot) {
  REMORA_ASSIGN_OR_RETURN(const auto volume, read_volume_state(client, snapshot.volume()));
  REMORA_ASSIGN_OR_RETURN(const auto layers, metadata::list_layers(volume.record, snapshot.name()));
  backup::SnapshotImage image(*volume.access, layers);
  RollbackBytes bytes;
  const auto count_blocks = [&](BlockIndex, const BlockListing& listing) -> absl::Status {
    BlockSet blocks;
    for (const BlockRun& run : listing.runs)
      blocks.add(run.first_block, run.first_block + run.block_count);
    REMORA_ASSIGN_OR_RETURN(const uint64_t block_count, image.count_data_blocks(blocks, {}));
    bytes.data_bytes += block_count * kBlockBytes;
    return absl::OkStatus();
  };
  proto::Ancestor base = layers[0];
  base.set_sequence(metadata::get_last_matching_sequence(
      volume.record, *metadata::find_snapshot(volume.record, base.snapshot_id())));
  REMORA_RETURN_IF_ERROR(image.list_later_blocks(base, volume.commit_point, count_blocks));
  REMORA_ASSIGN_OR_RETURN(bytes.freed_bytes, count_later_bytes(volume, base.sequence()));
  return bytes;
}

absl::StatusOr<uint64_t> count_flatten_bytes(PlacementClient& client,
                                             const std::string& volume_name) {
  REMORA_ASSIGN_OR_RETURN(const auto volume, read_volume_state(client, volume_name));
  const metadata::Ancestors& ancestors = metadata::get_ancestors(volume.record);
  if (ancestors.empty()) return 0;
  backup::SnapshotImage parent(*volume.access, ancestors);
  uint64_t block_count = 0;
  const auto count_blocks = [&](BlockIndex first_block,
                                const BlockListing& listing) -> absl::Status {
    REMORA_ASSIGN_OR_RETURN(
        const uint64_t inherited_count,
        parent.count_data_blocks(find_unwritten_blocks(first_block, listing), {}));
    block_count += inherited_count;
    return absl::OkStatus();
  };
  REMORA_RETURN_IF_ERROR(parent.list_later_blocks(metadata::make_ancestor(volume.record, {}),
                                                  volume.commit_point, count_blocks));
  return block_count * kBlockBytes;
}

}  // namespace remora
