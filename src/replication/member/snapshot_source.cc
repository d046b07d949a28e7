#include "replication/member/snapshot_source.h"

#include <numeric>

#include "replication/protocol/block_runs.h"
#include "replication/protocol/wire.h"

namespace remora {
namespace {

void read_data(Replica& replica, Sequence snapshot, const ReadQuery& query,
               rpc::Responder responder) {
  std::array<BlockIndex, kMaxTransferBlocks> storage;
  const std::span blocks = std::span(storage).first(query.block_count);
  std::iota(blocks.begin(), blocks.end(), query.first_block);
  const Sequence min_version =
      replica.get_coverage().find_last_gap(get_chunk(query.first_block), snapshot);
  replica.read_snapshot_blocks(
      snapshot, blocks, min_version, ReadPriority::kGuest,
      [first_block = query.first_block, responder = std::move(responder)](
          IoError error, const BlockData& result) mutable {
        if (error != IoError::kNone) return responder.fail(convert_to_status(error));
        proto::ReadSnapshotResponse response;
        response.set_end_block(first_block.value() + result.versions.size());
        for (size_t index = 0; index < result.versions.size(); ++index) {
          if (result.versions[index] == Sequence()) continue;
          append_run(*response.mutable_runs(),
                     {first_block + index, 1, result.versions[index], !result.stored_mask[index]});
        }
        responder.reply(response, result.data);
      });
}

void list_blocks(Replica& replica, const proto::ReadSnapshotRequest& request,
                 const ReadQuery& query, rpc::Responder responder) {
  const Sequence sequence(request.sequence());
  const Coverage::Run covered = replica.get_coverage().get_run(get_chunk(query.first_block));
  if (!covered.sequences.contains(Sequence(1), sequence + 1))
    return responder.fail(convert_to_status(IoError::kOutdated));
  const BlockSet blocks(query.first_block, std::min(query.first_block + query.block_count,
                                                    get_first_block(covered.end_chunk)));
  const Sequence min_version(request.since_sequence() + 1);
  auto reply = [responder = std::move(responder)](IoError error,
                                                  const BlockListing& listing) mutable {
    if (error != IoError::kNone) return responder.fail(convert_to_status(error));
    responder.reply(encode_listing(listing));
  };
  if (request.kind() == proto::ReadSnapshotRequest::KIND_CURRENT_LISTING)
    return replica.list_blocks(blocks, min_version, std::move(reply));
  replica.list_snapshot_blocks(sequence, blocks, min_version, std::move(reply));
}

}  // namespace

void serve_snapshot_read(Replica& replica, const proto::ReadSnapshotRequest& request,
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
  const auto query = ReadQuery::decode(view_struct(unchecked), replica.get_info().chunk_count);
  if (!query.ok()) return responder.fail(query.status());
  if (has_data) return read_data(replica, sequence, *query, std::move(responder));
  list_blocks(replica, request, *query, std::move(responder));
}

}  // namespace remora
