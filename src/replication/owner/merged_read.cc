#include "replication/owner/merged_read.h"

#include "base/status_macros.h"
#include "proto/conversions.h"
#include "replication/protocol/block_runs.h"

namespace remora {
namespace {

// A slice omits the records whose commit its member has not learned yet, which takes a heartbeat.
constexpr Duration kRequestInterval = 250ms;
// A slice waits in its member's copy throttle.
constexpr Duration kSliceTimeout = 30s;

}  // namespace

MergedRead::MergedRead(EventLoop& loop, const ReadQuery& query, Sequence commit_point,
                       Callback<void()> on_slice)
    : loop_(loop),
      query_(query),
      commit_point_(commit_point),
      on_slice_(std::move(on_slice)),
      blocks_(std::min({query.block_count, kMaxTransferBlocks,
                        get_first_block(get_chunk(query.first_block) + 1) - query.first_block})),
      data_(query.kind == ReadKind::kData ? blocks_.size() * kBlockBytes : 0) {}

void MergedRead::request_slices(const MemberLinks& links) {
  if (loop_.get_time() < next_request_time_) return;
  next_request_time_ = loop_.get_time() + kRequestInterval;
  proto::FillRequest request;
  request.set_first_block(query_.first_block.value());
  request.set_end_block(query_.first_block.value() + blocks_.size());
  request.set_omit_data(data_.empty());
  request.set_purpose(proto::FILL_PURPOSE_REPAIR);
  for (const auto& link : links) {
    const ReplicaId id = link->address.replica_id;
    if (!link->is_streaming() || !pending_members_.insert(id).second) continue;
    *request.mutable_source() =
        metadata::make_replica_address(link->address.volume_id, link->member);
    link->channel->call_with_data(
        rpc::kFill, request, kSliceTimeout,
        lifetime_.guard([this, id](const absl::StatusOr<proto::FillResponse>& slice, Bytes data) {
          pending_members_.erase(id);
          if (slice.ok() && merge_slice(*slice, data).ok()) on_slice_();
        }));
  }
}

absl::Status MergedRead::merge_slice(const proto::FillResponse& slice, Bytes data) {
  const BlockIndex end_block = query_.first_block + blocks_.size();
  if (BlockIndex(slice.end_block()) != end_block || slice.has_damaged_block())
    return absl::InvalidArgumentError("the slice lacks some of the requested blocks");
  REMORA_ASSIGN_OR_RETURN(const auto coverage, decode_intervals<Sequence>(slice.coverage()));
  for (const proto::BlockRun& message : slice.runs()) {
    REMORA_ASSIGN_OR_RETURN(const BlockRun run, decode_run(message, query_.first_block, end_block));
    const size_t block_bytes = run.is_zero || data_.empty() ? 0 : kBlockBytes;
    if (data.size() < run.block_count * block_bytes)
      return absl::InvalidArgumentError("the slice's data does not match its runs");
    const size_t first_index = run.first_block - query_.first_block;
    for (size_t index = first_index; index < first_index + run.block_count; ++index) {
      if (run.version > blocks_[index].version) {
        blocks_[index] = {run.version, run.is_zero};
        if (block_bytes != 0) copy_bytes(data.first(block_bytes), &data_[index * kBlockBytes]);
      }
      data = data.subspan(block_bytes);
    }
  }
  coverage_.add(coverage);
  return absl::OkStatus();
}

Sequence MergedRead::get_max_version() const {
  return std::ranges::max(blocks_, {}, &Block::version).version;
}

std::optional<Buffer> MergedRead::build_result() const {
  const Sequence min_version = std::ranges::min(blocks_, {}, &Block::version).version;
  if (coverage_.find_first_missing(min_version + 1) <= commit_point_) return std::nullopt;
  if (data_.empty()) return build_extents();
  uint64_t unwritten_mask = 0;
  Buffer result(data_.size() + (query_.marks_unwritten != 0 ? sizeof unwritten_mask : 0));
  copy_bytes(data_, result.data());
  for (size_t index = 0; index < blocks_.size(); ++index) {
    if (blocks_[index].is_zero)
      std::ranges::fill(result.bytes().subspan(index * kBlockBytes, kBlockBytes), std::byte{});
    if (blocks_[index].version == Sequence()) unwritten_mask |= uint64_t{1} << index;
  }
  if (query_.marks_unwritten != 0)
    copy_bytes(view_struct(unwritten_mask), result.data() + data_.size());
  return result;
}

Buffer MergedRead::build_extents() const {
  std::vector<BlockExtent> extents;
  for (const Block& block : blocks_) {
    const bool is_marked = query_.marks_unwritten != 0 && block.version == Sequence();
    const uint64_t state = is_marked ? BlockExtent::kUnwritten : uint64_t{block.is_zero};
    if (extents.empty() || extents.back().is_hole != state) extents.push_back({0, state});
    ++extents.back().block_count;
  }
  return Buffer::copy_from(std::as_bytes(std::span(extents)));
}

}  // namespace remora
