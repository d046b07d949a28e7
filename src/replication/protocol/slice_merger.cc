#include "replication/protocol/slice_merger.h"

#include <algorithm>

#include "base/status_macros.h"
#include "proto/conversions.h"
#include "replication/protocol/block_runs.h"

namespace remora {
namespace {

// A slice omits the records whose commit its member has not learned yet, which takes a heartbeat.
constexpr Duration kRequestInterval = 250ms;

}  // namespace

SliceMerger::SliceMerger(EventLoop& loop, proto::FillRequest request, Callback<void()> on_slice)
    : loop_(loop),
      request_(std::move(request)),
      on_slice_(std::move(on_slice)),
      first_block_(request_.first_block()),
      end_block_(request_.end_block()) {}

// A slice may wait in its member's copy throttle, where a timeout would only add a second one.
void SliceMerger::request_slice(rpc::Channel& channel, const proto::ReplicaAddress& source) {
  const Instant now = loop_.get_time();
  Instant& next_time = next_request_times_.try_emplace(source.replica_id(), now).first->second;
  if (now < next_time) return;
  next_time = Instant::max();
  *request_.mutable_source() = source;
  auto handle_reply = [this, &channel, source, &next_time, now, end_block = request_.end_block()](
                          const absl::StatusOr<proto::FillResponse>& slice, Bytes data) {
    next_time = now + kRequestInterval;
    const bool is_damaged = absl::IsDataLoss(slice.status());
    has_damaged_slice_ |= is_damaged;
    // Any prefix answers a request with omit_data. Every member may be damaged in another block.
    const uint64_t half_count = (end_block - request_.first_block()) / 2;
    if (is_damaged && request_.omit_data() && half_count != 0) {
      request_.set_end_block(std::min(request_.end_block(), request_.first_block() + half_count));
      next_time = now;
      return request_slice(channel, source);
    }
    if (slice.ok() && slice->end_block() <= end_block && merge_slice(*slice, data).ok())
      on_slice_();
  };
  channel.call_with_data(rpc::kFill, request_, rpc::kNoTimeout, lifetime_.guard(handle_reply));
}

absl::StatusOr<std::vector<SliceMerger::Part>> SliceMerger::decode_parts(
    const proto::FillResponse& slice, Bytes data) const {
  const size_t block_bytes = request_.omit_data() ? 0 : kBlockBytes;
  std::vector<Part> parts;
  int checksum_index = 0;
  for (const proto::BlockRun& message : slice.runs()) {
    REMORA_ASSIGN_OR_RETURN(const BlockRun run,
                            decode_run(message, first_block_, BlockIndex(slice.end_block())));
    if (run.is_zero) {
      parts.push_back({run});
      continue;
    }
    for (uint64_t index = 0; index < run.block_count; ++index) {
      if (checksum_index == slice.checksums_size() || data.size() < block_bytes)
        return absl::InvalidArgumentError("the slice's data or checksums do not match its runs");
      parts.push_back(
          {{run.first_block + index, 1, run.version}, slice.checksums(checksum_index++)});
      append_bytes(data.first(block_bytes), parts.back().data);
      data = data.subspan(block_bytes);
    }
  }
  return parts;
}

absl::Status SliceMerger::merge_slice(const proto::FillResponse& slice, Bytes data) {
  if (slice.end_block() <= request_.first_block() || slice.has_damaged_block()) {
    return absl::InvalidArgumentError("the slice is not a prefix of the requested blocks");
  }
  REMORA_ASSIGN_OR_RETURN(const auto coverage, decode_intervals<Sequence>(slice.coverage()));
  REMORA_ASSIGN_OR_RETURN(std::vector<Part> parts, decode_parts(slice, data));
  end_block_ = std::min(end_block_, BlockIndex(slice.end_block()));
  std::ranges::move(std::exchange(parts_, {}), std::back_inserter(parts));
  std::ranges::sort(parts, std::greater(), [](const Part& part) { return part.run.version; });
  BlockSet unassigned_blocks(first_block_, end_block_);
  for (const Part& part : parts) {
    BlockSet blocks(part.run.first_block, part.run.first_block + part.run.block_count);
    blocks.intersect(unassigned_blocks);
    unassigned_blocks.remove(blocks);
    for (const auto& [begin, end] : blocks.intervals()) {
      BlockRun& run = parts_.emplace_back(part).run;
      run.first_block = begin;
      run.block_count = end - begin;
    }
  }
  std::ranges::sort(parts_, {}, [](const Part& part) { return part.run.first_block; });
  coverage_.add(coverage);
  return absl::OkStatus();
}

BlockListing SliceMerger::build_listing() const {
  BlockListing listing{.end_block = end_block_};
  for (const Part& part : parts_) listing.runs.push_back(part.run);
  return listing;
}

bool SliceMerger::is_current_at(Sequence sequence) const {
  Sequence min_version = kMaxSequence;
  uint64_t listed_count = 0;
  for (const Part& part : parts_) {
    min_version = std::min(min_version, part.run.version);
    listed_count += part.run.block_count;
  }
  if (listed_count < end_block_ - first_block_) min_version = Sequence();
  return coverage_.find_first_missing(min_version + 1) > sequence;
}

void SliceMerger::copy_blocks(MutableBytes destination) const {
  std::ranges::fill(destination, std::byte{});
  for (const Part& part : parts_) {
    if (part.data.empty()) continue;
    copy_bytes(view_text(part.data),
               &destination[(part.run.first_block - first_block_) * kBlockBytes]);
  }
}

proto::FillResponse SliceMerger::encode_slice(std::string& data) const {
  proto::FillResponse slice;
  slice.set_end_block(end_block_.value());
  *slice.mutable_coverage() = encode_intervals(coverage_);
  for (const Part& part : parts_) {
    append_run(*slice.mutable_runs(), part.run);
    if (!part.run.is_zero) slice.add_checksums(part.checksum);
    data += part.data;
  }
  return slice;
}

}  // namespace remora
