#include "replication/member/snapshot_source.h"

#include <numeric>

#include "replication/protocol/block_runs.h"

namespace remora {

void SnapshotSource::read_data(Sequence snapshot, const ReadQuery& query, ReadPriority priority,
                               rpc::Responder responder) {
  std::array<BlockIndex, kMaxTransferBlocks> storage;
  const std::span blocks = std::span(storage).first(query.block_count);
  std::iota(blocks.begin(), blocks.end(), query.first_block);
  const Sequence min_version =
      replica_.get_coverage().find_last_gap(get_chunk(query.first_block), snapshot);
  auto reply = lifetime_.guard([this, query, priority, responder = std::move(responder)](
                                   IoError error, const BlockData& result) mutable {
    if (priority == ReadPriority::kBackground)
      throttle_.refund((query.block_count - result.stored_mask.count()) * kBlockBytes);
    if (error != IoError::kNone) return responder.fail(convert_to_status(error));
    proto::ReadSnapshotResponse response;
    response.set_end_block(query.first_block.value() + result.versions.size());
    response.set_is_trim_checked(true);
    for (size_t index = 0; index < result.versions.size(); ++index) {
      if (result.versions[index] == Sequence()) continue;
      append_run(*response.mutable_runs(), {query.first_block + index, 1, result.versions[index],
                                            !result.stored_mask[index]});
    }
    responder.reply(response, result.data);
  });
  if (priority == ReadPriority::kGuest)
    return replica_.read_snapshot_blocks(snapshot, blocks, min_version, priority, std::move(reply));
  replica_.read_snapshot_blocks(snapshot, blocks, min_version, priority,
                                throttle_.track_store_request(std::move(reply)));
}

void SnapshotSource::list_blocks(const proto::ReadSnapshotRequest& request, const ReadQuery& query,
                                 rpc::Responder responder) {
  const Sequence sequence(request.sequence());
  const Coverage::Run covered = replica_.get_coverage().get_run(get_chunk(query.first_block));
  if (!covered.sequences.contains(Sequence(1), sequence + 1))
    return responder.fail(convert_to_status(IoError::kOutdated));
  const BlockSet blocks(query.first_block, std::min(query.first_block + query.block_count,
                                                    get_first_block(covered.end_chunk)));
  const Sequence min_version(request.since_sequence() + 1);
  auto reply = lifetime_.guard(
      [responder = std::move(responder)](IoError error, const BlockListing& listing) mutable {
        if (error != IoError::kNone) return responder.fail(convert_to_status(error));
        proto::ReadSnapshotResponse response = encode_listing(listing);
        response.set_is_trim_checked(true);
        responder.reply(response);
      });
  if (request.kind() == proto::ReadSnapshotRequest::KIND_CURRENT_LISTING)
    return replica_.list_blocks(blocks, min_version, std::move(reply));
  replica_.list_snapshot_blocks(sequence, blocks, min_version, std::move(reply));
}

void SnapshotSource::serve_read(const proto::ReadSnapshotRequest& request,
                                rpc::Responder responder) {
  const Sequence sequence(request.sequence());
  if (request.since_sequence() >= request.sequence() || sequence > kMaxSequence) {
    return responder.fail(absl::InvalidArgumentError(
        fmt::format("since_sequence={} and sequence={} are not a range of sequences",
                    request.since_sequence(), sequence)));
  }
  const bool has_data = request.kind() == proto::ReadSnapshotRequest::KIND_DATA;
  const ReadQuery unchecked{BlockIndex(request.first_block()), request.block_count(),
                            has_data ? ReadKind::kData : ReadKind::kExtents};
  const auto query = ReadQuery::decode(view_struct(unchecked), replica_.get_info().chunk_count);
  if (!query.ok()) return responder.fail(query.status());
  if (!has_data) return list_blocks(request, *query, std::move(responder));
  if (!request.has_copy_purpose())
    return read_data(sequence, *query, ReadPriority::kGuest, std::move(responder));
  throttle_.acquire(
      query->block_count * kBlockBytes, {.purpose = request.copy_purpose()},
      lifetime_.guard([this, sequence, query = *query, responder = std::move(responder)]() mutable {
        read_data(sequence, query, ReadPriority::kBackground, std::move(responder));
      }));
}

}  // namespace remora
