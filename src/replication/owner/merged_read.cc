#include "replication/owner/merged_read.h"

#include "replication/protocol/block_runs.h"

namespace remora {
namespace {

// A query of extents is answered for a prefix.
proto::FillRequest make_request(const ReadQuery& query) {
  const BlockIndex end_block =
      std::min(query.first_block + std::min(query.block_count, kMaxTransferBlocks),
               get_first_block(get_chunk(query.first_block) + 1));
  proto::FillRequest request;
  request.set_first_block(query.first_block.value());
  request.set_end_block(end_block.value());
  request.set_omit_data(query.kind != ReadKind::kData);
  request.set_purpose(proto::FILL_PURPOSE_REPAIR);
  request.set_is_guest_read(true);
  return request;
}

}  // namespace

MergedRead::MergedRead(EventLoop& loop, const ReadQuery& query, Sequence commit_point,
                       Callback<void()> on_slice)
    : query_(query),
      commit_point_(commit_point),
      merger_(loop, make_request(query), std::move(on_slice)) {}

void MergedRead::request_slices(const MemberLinks& links) {
  for (const auto& link : links) {
    if (!link->is_streaming()) continue;
    merger_.request_slice(*link->channel,
                          metadata::make_replica_address(link->address.volume_id, link->member));
  }
}

Sequence MergedRead::get_max_version() const {
  Sequence max_version;
  for (const BlockRun& run : merger_.build_listing().runs)
    max_version = std::max(max_version, run.version);
  return max_version;
}

std::optional<Buffer> MergedRead::build_result() const {
  if (!merger_.is_current_at(commit_point_)) return std::nullopt;
  const BlockListing listing = merger_.build_listing();
  if (query_.kind != ReadKind::kData) {
    const std::vector<BlockExtent> extents =
        make_extents(query_.first_block, listing, query_.marks_unwritten != 0);
    return Buffer::copy_from(std::as_bytes(std::span(extents)));
  }
  if (listing.end_block != query_.first_block + query_.block_count) return std::nullopt;
  const size_t data_bytes = query_.block_count * kBlockBytes;
  uint64_t unwritten_mask = (uint64_t{1} << query_.block_count) - 1;
  for (const BlockRun& run : listing.runs)
    unwritten_mask ^= ((uint64_t{1} << run.block_count) - 1)
                      << (run.first_block - query_.first_block);
  Buffer result(data_bytes + (query_.marks_unwritten != 0 ? sizeof unwritten_mask : 0));
  merger_.copy_blocks(result.bytes().first(data_bytes));
  if (query_.marks_unwritten != 0)
    copy_bytes(view_struct(unwritten_mask), result.data() + data_bytes);
  return result;
}

}  // namespace remora
