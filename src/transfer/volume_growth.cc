#include "transfer/volume_growth.h"

#include "client/cluster_access.h"
#include "metadata/clones.h"
#include "transfer/volume_transfer.h"

namespace remora {

absl::StatusOr<uint64_t> count_flatten_bytes(PlacementClient& client,
                                             const std::string& volume_name) {
  REMORA_ASSIGN_OR_RETURN(const auto access,
                          ClusterAccess::create(client, /*command=*/std::nullopt));
  REMORA_ASSIGN_OR_RETURN(const auto volume, get_volume_status(client, volume_name));
  REMORA_ASSIGN_OR_RETURN(const auto sources, access->find_sources(volume_name, VolumeId()));
  const metadata::Ancestors& ancestors = metadata::get_ancestors(sources.record());
  if (ancestors.empty()) return 0;
  backup::SnapshotImage parent(*access, ancestors);
  uint64_t block_count = 0;
  const auto count_blocks = [&](BlockIndex first_block,
                                const BlockListing& listing) -> absl::Status {
    REMORA_ASSIGN_OR_RETURN(
        const uint64_t inherited_count,
        parent.count_data_blocks(find_unwritten_blocks(first_block, listing), {}));
    block_count += inherited_count;
    return absl::OkStatus();
  };
  REMORA_RETURN_IF_ERROR(parent.list_later_blocks(metadata::make_ancestor(sources.record(), {}),
                                                  Sequence(volume.commit_point()), count_blocks));
  return block_count * kBlockBytes;
}

}  // namespace remora
