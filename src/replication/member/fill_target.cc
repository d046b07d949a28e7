#include "replication/member/fill_target.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/volume_records.h"
#include "proto/conversions.h"
#include "replication/protocol/replica_report.h"
#include "replication/protocol/wire.h"

namespace remora {
namespace {

constexpr size_t kMaxPassCount = 32;
constexpr uint64_t kMaxPassChunkCount = 65536;
constexpr size_t kMaxHotChunkCount = 1024;
constexpr uint64_t kSliceBytes = kMaxTransferBlocks * kBlockBytes;
// Generous, because a slice waits in the source's throttle. A dead source fails its channel sooner.
constexpr Duration kSliceTimeout = 60s;
constexpr Duration kNoSpaceRetryDelay = 10s;

std::span<const uint32_t> get_checksums(const proto::FillResponse& response) {
  return {response.checksums().data(), static_cast<size_t>(response.checksums_size())};
}

// Returns the runs of a slice that starts at `first_block` and may extend to `max_end_block`.
absl::StatusOr<std::vector<BlockRun>> decode_runs(const proto::FillResponse& response, Bytes data,
                                                  BlockIndex first_block,
                                                  BlockIndex max_end_block) {
  const BlockIndex end_block(response.end_block());
  if (end_block <= first_block || end_block > max_end_block) {
    return absl::InvalidArgumentError(fmt::format("end_block={} was not requested", end_block));
  }
  std::vector<BlockRun> runs;
  uint64_t data_block_count = 0;
  for (const proto::BlockRun& message : response.runs()) {
    const BlockRun run{BlockIndex(message.first_block()), message.block_count(),
                       Sequence(message.version()), message.is_zero()};
    if (run.first_block < first_block || run.first_block >= end_block || run.block_count == 0 ||
        run.block_count > end_block - run.first_block || run.version == Sequence() ||
        run.version > kMaxSequence) {
      return absl::InvalidArgumentError(
          fmt::format("the run at first_block={} is malformed", run.first_block));
    }
    first_block = run.first_block + run.block_count;
    data_block_count += run.is_zero ? 0 : run.block_count;
    runs.push_back(run);
  }
  if (data_block_count > kMaxTransferBlocks || data.size() != data_block_count * kBlockBytes ||
      get_checksums(response).size() != data_block_count) {
    return absl::InvalidArgumentError("the slice's data does not match its runs and checksums");
  }
  return runs;
}

}  // namespace

void FillTarget::set_order(const proto::FillOrder& order, proto::Role role) {
  order_ = order;
  role_ = role;
  // Without space only discards can be copied, and looking for them costs a slice per chunk.
  const Instant now = host_.loop.get_time();
  if (!has_space() && now < last_retry_time_ + kNoSpaceRetryDelay) return;
  last_retry_time_ = now;
  // Starting small again keeps a chunk that always fails from postponing those behind it.
  if (!std::exchange(postponed_chunks_, {}).empty()) pass_chunk_count_ = 1;
  for (const uint64_t chunk : order.hot_chunks()) {
    if (hot_chunks_.size() < kMaxHotChunkCount) hot_chunks_.emplace_back(chunk);
  }
  schedule_pass();
}

void FillTarget::prioritize_chunk(ChunkIndex chunk) {
  if (hot_chunks_.size() == kMaxHotChunkCount) hot_chunks_.pop_back();
  hot_chunks_.push_front(chunk);
}

bool FillTarget::has_space() const {
  const StoreUsage usage = store_.get_usage();
  return role_ == proto::ROLE_INCOMING ? usage.has_space_for_copies() : !usage.is_nearly_full();
}

ChunkSet FillTarget::find_pending_chunks() const {
  if (order_.sources().empty()) return {};
  ChunkSet chunks =
      replica_.get_coverage().find_incomplete_chunks(Sequence(order_.through_sequence()));
  chunks.add(get_chunks(replica_.get_damaged_blocks()));
  chunks.remove(postponed_chunks_);
  for (const Pass& pass : passes_) chunks.remove(pass.begin_chunk, pass.end_chunk);
  return chunks;
}

void FillTarget::schedule_pass() {
  if (is_pass_scheduled_ || passes_.size() == kMaxPassCount || find_pending_chunks().empty())
    return;
  is_pass_scheduled_ = true;
  // The chunk is chosen after the wait, when the latest reads are known.
  throttle_.acquire(kSliceBytes, {order_.purpose()}, lifetime_.guard([this] {
    is_pass_scheduled_ = false;
    start_pass();
    schedule_pass();
  }));
}

void FillTarget::start_pass() {
  const ChunkSet pending = find_pending_chunks();
  if (pending.empty()) return throttle_.refund(kSliceBytes);
  while (!hot_chunks_.empty() && !pending.contains(hot_chunks_.front())) hot_chunks_.pop_front();
  Pass pass{.through = Sequence(order_.through_sequence())};
  if (hot_chunks_.empty()) {
    const auto [begin, end] = pending.intervals().front();
    pass.begin_chunk = begin;
    pass.end_chunk = std::min(
        {end, begin + pass_chunk_count_, replica_.get_coverage().get_run(begin).end_chunk});
  } else {
    pass.begin_chunk = hot_chunks_.front();
    pass.end_chunk = pass.begin_chunk + 1;
  }
  const auto iterator = passes_.insert(passes_.end(), std::move(pass));
  start_attempt(iterator);
  request_slice(iterator);
}

void FillTarget::start_attempt(PassIterator pass) {
  const uint64_t first_index =
      pass->begin_chunk.value() % std::max<uint32_t>(order_.preferred_source_count(), 1);
  pass->source = order_.sources((first_index + pass->attempt_count++) % order_.sources_size());
  Coverage::Run known = replica_.get_coverage().get_run(pass->begin_chunk);
  pass->end_chunk = std::min(pass->end_chunk, known.end_chunk);
  pass->known_versions = std::move(known.sequences);
  pass->next_block = get_first_block(pass->begin_chunk);
  pass->source_coverage = SequenceSet(Sequence(1), kMaxSequence);
  pass->has_copied_data = false;
}

void FillTarget::acquire_slice(PassIterator pass) {
  throttle_.acquire(kSliceBytes, {.purpose = order_.purpose(), .is_chunk_started = true},
                    lifetime_.guard([this, pass] { request_slice(pass); }));
}

void FillTarget::request_slice(PassIterator pass) {
  proto::FillRequest request;
  *request.mutable_source() =
      metadata::make_replica_address(replica_.get_info().volume_id, pass->source);
  request.set_purpose(order_.purpose());
  request.set_first_block(pass->next_block.value());
  request.set_end_block(get_first_block(pass->end_chunk).value());
  request.set_chunk_count(replica_.get_info().chunk_count);
  *request.mutable_known_versions() = encode_intervals(pass->known_versions);
  BlockSet damaged_blocks(pass->next_block, get_first_block(pass->end_chunk));
  damaged_blocks.intersect(replica_.get_damaged_blocks());
  *request.mutable_damaged_blocks() = encode_intervals(damaged_blocks);
  host_.channels.get_channel(pass->source.host(), rpc::TrafficClass::kCopy)
      .call_with_data(
          rpc::kFill, request, kSliceTimeout,
          lifetime_.guard([this, pass](absl::StatusOr<proto::FillResponse> response, Bytes data) {
            if (data.size() < kSliceBytes) throttle_.refund(kSliceBytes - data.size());
            const absl::Status status =
                response.ok() ? store_slice(pass, *response, data) : response.status();
            if (status.ok()) return;
            spdlog::debug("replica {:016x}: fill of chunk {} from {} failed: {}",
                          replica_.get_info().id, pass->begin_chunk, pass->source.host(),
                          status.ToString());
            finish_attempt(pass);
          }));
}

absl::Status FillTarget::store_slice(PassIterator pass, const proto::FillResponse& response,
                                     Bytes data) {
  const auto runs = decode_runs(response, data, pass->next_block, get_first_block(pass->end_chunk));
  if (!runs.ok()) return runs.status();
  const auto coverage = decode_intervals<Sequence>(response.coverage());
  if (!coverage.ok()) return coverage.status();
  if (!data.empty() && !has_space()) return convert_to_status(IoError::kNoSpace);

  // The source's coverage may include writes to chunks that a resize has added. A sequence that all
  // chunks cover also counts for those added later, so the replica must have them first.
  replica_.grow(response.chunk_count());
  // A takeover that finds this replica's coverage must also find the release that it includes.
  replica_.merge_release(decode_release(response.release()));
  pass->source_coverage.intersect(*coverage);
  const BlockIndex end_block(response.end_block());
  pass->has_copied_data |= !data.empty();
  totals_.byte_count += data.size();
  if (runs->empty()) {
    advance_pass(pass, end_block);
  } else {
    replica_.write_blocks(*runs, get_checksums(response), data,
                          lifetime_.guard([this, pass, end_block](IoError error) {
                            handle_write(pass, end_block, error);
                          }));
  }
  return absl::OkStatus();
}

void FillTarget::handle_write(PassIterator pass, BlockIndex end_block, IoError error) {
  if (error == IoError::kNone) return advance_pass(pass, end_block);
  if (error != IoError::kNoSpace && error != IoError::kQueueFull) return finish_attempt(pass);
  // Cleaning is behind. Starting the chunk again would only add to its work.
  host_.loop.start_timer(host_.loop.get_time() + kRetryDelay,
                         lifetime_.guard([this, pass] { acquire_slice(pass); }));
}

void FillTarget::advance_pass(PassIterator pass, BlockIndex end_block) {
  pass->next_block = end_block;
  const ChunkIndex chunk = get_chunk(pass->next_block);
  if (pass->next_block != get_first_block(chunk)) {
    pass->end_chunk = chunk + 1;
    return acquire_slice(pass);
  }
  pass->end_chunk = chunk;
  replica_.add_coverage(pass->begin_chunk, pass->end_chunk, pass->source_coverage);
  totals_.chunk_count += pass->has_copied_data ? 1 : 0;
  pass_chunk_count_ =
      pass->has_copied_data ? 1 : std::min(pass_chunk_count_ * 2, kMaxPassChunkCount);
  finish_attempt(pass);
}

void FillTarget::finish_attempt(PassIterator pass) {
  BlockSet damaged_blocks(get_first_block(pass->begin_chunk), get_first_block(pass->end_chunk));
  damaged_blocks.intersect(replica_.get_damaged_blocks());
  if (!damaged_blocks.empty() ||
      replica_.get_coverage().find_last_gap(pass->begin_chunk, pass->through) != Sequence()) {
    if (pass->attempt_count < order_.sources_size() && has_space()) {
      start_attempt(pass);
      return acquire_slice(pass);
    }
    postponed_chunks_.add(pass->begin_chunk, pass->end_chunk);
    // With every source unreachable, skip ahead quickly instead of failing once per chunk.
    pass_chunk_count_ = std::min(pass_chunk_count_ * 2, kMaxPassChunkCount);
  }
  passes_.erase(pass);
  schedule_pass();
}

}  // namespace remora
