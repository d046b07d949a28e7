#include "transfer/volume_growth.h"

#include "client/cluster_access.h"
#include "metadata/clones.h"
#include "transfer/volume_transfer.h"

namespace remora {
namespace {

// Visits the blocks that a clone has not written, in ascending parts.
absl::Status visit_unwritten_blocks(
    PlacementClient& client, const std::string& volume_name,
    absl::FunctionRef<absl::Status(const backup::SnapshotImage& parent, const BlockSet&)> visit) {
  REMORA_ASSIGN_OR_RETURN(const auto access,
                          ClusterAccess::create(client, /*command=*/std::nullopt));
  REMORA_ASSIGN_OR_RETURN(const auto volume, get_volume_status(client, volume_name));
  REMORA_ASSIGN_OR_RETURN(const auto sources, access->find_sources(volume_name, VolumeId()));
  const metadata::Ancestors& ancestors = metadata::get_ancestors(sources.record());
  if (ancestors.empty()) return absl::OkStatus();
  backup::SnapshotImage parent(*access, ancestors, proto::FILL_PURPOSE_REPAIR);
  return parent.list_later_blocks(
      metadata::make_ancestor(sources.record(), {}), Sequence(volume.commit_point()),
      [&](BlockIndex first_block, const BlockListing& listing) {
        return visit(parent, find_unwritten_blocks(first_block, listing));
      });
}

}  // namespace

absl::StatusOr<uint64_t> count_flatten_bytes(PlacementClient& client,
                                             const std::string& volume_name) {
  uint64_t block_count = 0;
  const auto count_blocks = [&](const backup::SnapshotImage& parent,
                                const BlockSet& blocks) -> absl::Status {
    REMORA_ASSIGN_OR_RETURN(const uint64_t inherited_count, parent.count_data_blocks(blocks, {}));
    block_count += inherited_count;
    return absl::OkStatus();
  };
  REMORA_RETURN_IF_ERROR(visit_unwritten_blocks(client, volume_name, count_blocks));
  return block_count * kBlockBytes;
}

absl::Status verify_first_inherited_block(PlacementClient& client, const std::string& volume_name) {
  bool is_verified = false;
  const auto verify_block = [&](const backup::SnapshotImage& parent,
                                const BlockSet& blocks) -> absl::Status {
    REMORA_ASSIGN_OR_RETURN(is_verified, parent.verify_first_data_block(blocks));
    return is_verified ? absl::CancelledError() : absl::OkStatus();  // Ends the listing.
  };
  const absl::Status status = visit_unwritten_blocks(client, volume_name, verify_block);
  return is_verified ? absl::OkStatus() : status;
}

}  // namespace remora
