#include "replication/member/fill_target.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"
#include "base/status_macros.h"
#include "metadata/volume_records.h"
#include "proto/conversions.h"
#include "replication/protocol/block_runs.h"
#include "replication/protocol/wire.h"
#include "replication/record/replica_report.h"

namespace remora {
namespace {

constexpr size_t kMaxPassCount = 32;
constexpr int kMaxSliceRetryCount = 8;
constexpr uint64_t kListedSpanFactor = 2;
constexpr size_t kMaxCoverageSetCount = 8;
constexpr Duration kHotChunksLifetime = 2s;
// Generous, because a slice waits in the source's throttle. A dead source fails its channel sooner.
constexpr Duration kSliceTimeout = 60s;
// A slice moves to another source if its own has answered no slice of this fill for this long.
constexpr Duration kMinSilenceTimeout = 5s;
constexpr Duration kMaxFastSliceDuration = 2s;
constexpr Duration kMinSlowSliceDuration = 50ms;
constexpr int kSlowSourceFactor = 4;
constexpr Duration kNoSpaceRetryDelay = 10s;
// A pass costs one slice for each block and source that has no intact copy.
constexpr Duration kDamageRetryDelay = 3s;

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
  runs.reserve(response.runs_size());
  uint64_t data_block_count = 0;
  for (const proto::BlockRun& message : response.runs()) {
    REMORA_ASSIGN_OR_RETURN(const BlockRun run, decode_run(message, first_block, end_block));
    data_block_count += run.is_zero ? 0 : run.block_count;
    runs.push_back(run);
  }
  if (data_block_count > kMaxSliceBlocks || data.size() != data_block_count * kBlockBytes ||
      get_checksums(response).size() != data_block_count) {
    return absl::InvalidArgumentError("the slice's data does not match its runs and checksums");
  }
  return runs;
}

uint64_t count_data_chunks(std::span<const BlockRun> runs) {
  ChunkSet chunks;
  for (const BlockRun& run : runs) {
    if (!run.is_zero) chunks.add(get_chunk(run.first_block), get_chunk(run.first_block) + 1);
  }
  return chunks.count_values();
}

}  // namespace

void FillTarget::set_order(const proto::FillOrder& order, proto::Role role) {
  if (order.purpose() != order_.purpose() || order.is_critical() != order_.is_critical())
    throttle_.change_purpose(this, order.purpose(), order.is_critical());
  order_ = order;
  role_ = role;
  cancel_requests_to_hung_sources();
  const Instant now = host_.loop.get_time();
  if (!order.hot_chunks().empty()) {
    queue_.set_hot_chunks(
        {order.hot_chunks().data(), static_cast<size_t>(order.hot_chunks_size())});
    hot_chunks_expiry_time_ = now + kHotChunksLifetime;
  }
  queue_.require_sequences(Sequence(order.through_sequence()));
  // Without space only discards can be copied, and looking for them costs a slice per chunk.
  if (!has_space() && now < last_retry_time_ + kNoSpaceRetryDelay) return;
  last_retry_time_ = now;
  if (now >= damage_retry_time_) queue_.resume_postponed_chunks();
  schedule_pass();
}

// The daemon of a hung device still answers keepalives, and without writes also the owner's
// heartbeats. So its requests would last until kSliceTimeout.
//
// A source that is only busy still serves a cancelled request. So silence cancels one only while
// another source is known to be fast, which that source's own silence disproves. A source that is
// not preferred gets no request otherwise, so it counts as fast until its first.
void FillTarget::cancel_requests_to_hung_sources() {
  const Instant now = host_.loop.get_time();
  const auto& sources = order_.sources();
  for (const Pass& pass : passes_) {
    if (pass.request != nullptr && now - pass.silence_start_time >= kMaxFastSliceDuration)
      slice_durations_.erase(pass.source.replica_id());
  }
  const bool has_fast_source = std::ranges::any_of(sources, [this](const proto::Member& source) {
    const auto duration = slice_durations_.find(source.replica_id());
    return duration != slice_durations_.end() && duration->second < kMaxFastSliceDuration;
  });
  const bool has_untried_source = std::any_of(
      sources.begin() + count_preferred_sources(), sources.end(),
      [this](const auto& source) { return !requested_source_ids_.contains(source.replica_id()); });
  for (auto next = passes_.begin(); next != passes_.end() && !sources.empty();) {
    const auto pass = next++;
    if (pass->request == nullptr) continue;
    const bool is_listed =
        std::ranges::count(sources, pass->source.replica_id(), &proto::Member::replica_id) != 0;
    const bool is_hung =
        (has_fast_source || has_untried_source) &&
        now - pass->silence_start_time >= kMinSilenceTimeout * (1 << pass->cancellation_count);
    if (is_listed && !is_hung) continue;
    if (is_hung) ++pass->cancellation_count;
    handle_reply(pass, {}, absl::UnavailableError("the source is silent or was removed"), {});
  }
}

bool FillTarget::has_space() const {
  const StoreUsage usage = store_.get_usage();
  if (role_ == proto::ROLE_INCOMING) return usage.has_space_for_copies();
  return !usage.is_nearly_full() || (usage.has_space_for_catch_up &&
                                     replica_.get_coverage().get_complete_through() != Sequence());
}

BlockSet FillTarget::find_damaged_blocks(const Pass& pass) const {
  BlockSet blocks = get_blocks(pass.claim.chunks);
  blocks.intersect(replica_.get_damaged_blocks());
  return blocks;
}

uint64_t FillTarget::choose_slice_bytes() {
  const Instant now = host_.loop.get_time();
  if (sizer_.needs_sample(now)) sizer_.record_sample(now, store_.get_activity().filled_bytes);
  return sizer_.get_block_count() * kBlockBytes;
}

CopyThrottle::Priority FillTarget::get_priority(bool is_chunk_started) const {
  return {order_.purpose(), is_chunk_started, this, order_.is_critical()};
}

void FillTarget::schedule_pass() {
  if (is_pass_scheduled_ || passes_.size() == kMaxPassCount || order_.sources().empty() ||
      !queue_.may_have_pending_chunks()) {
    return;
  }
  is_pass_scheduled_ = true;
  // The chunk is chosen after the wait, when the latest reads are known.
  const uint64_t slice_bytes = choose_slice_bytes();
  throttle_.acquire(slice_bytes, get_priority(/*is_chunk_started=*/false),
                    lifetime_.guard([this, slice_bytes] {
                      is_pass_scheduled_ = false;
                      start_pass(slice_bytes);
                      schedule_pass();
                    }));
}

void FillTarget::start_pass(uint64_t slice_bytes) {
  FillQueue::Claim claim = order_.sources().empty() ? FillQueue::Claim() : queue_.claim_chunks();
  if (claim.chunks.empty()) return throttle_.refund(slice_bytes);
  const auto pass = passes_.insert(passes_.end(), {.claim = std::move(claim),
                                                   .through = Sequence(order_.through_sequence()),
                                                   .first_source_index = choose_source_index(),
                                                   .slice_bytes = slice_bytes});
  start_attempt(pass);
  request_slice(pass);
}

// The preferred source with the fewest passes, so that each serves in proportion to its speed.
uint64_t FillTarget::choose_source_index() {
  const uint64_t source_count = count_preferred_sources();
  const auto count_passes = [this](uint64_t index) {
    return std::ranges::count(passes_, order_.sources(static_cast<int>(index)).replica_id(),
                              [](const Pass& pass) { return pass.source.replica_id(); });
  };
  uint64_t best_index = started_pass_count_++ % source_count;
  for (uint64_t index = 0; index < source_count; ++index) {
    if (count_passes(index) < count_passes(best_index)) best_index = index;
  }
  return best_index;
}

int FillTarget::count_preferred_sources() const {
  return std::min<int64_t>(std::max(order_.preferred_source_count(), 1U), order_.sources_size());
}

// Otherwise a copy would last as long as its slowest source needs for a whole chunk.
void FillTarget::leave_source_if_slow(Pass& pass) {
  const auto own = slice_durations_.find(pass.source.replica_id());
  if (pass.attempt_count != 1 || pass.has_left_slow_source || own == slice_durations_.end() ||
      own->second < kMinSlowSliceDuration) {
    return;
  }
  Duration max_duration = own->second / kSlowSourceFactor;
  for (int index = 0; index < count_preferred_sources(); ++index) {
    const auto other = slice_durations_.find(order_.sources(index).replica_id());
    if (other == slice_durations_.end() || other->second >= max_duration) continue;
    max_duration = other->second;
    pass.source = order_.sources(index);
    pass.first_source_index = index;
    pass.has_left_slow_source = true;
    // It adds only what both sources cover, so each still gets an attempt of its own.
    pass.attempt_count = 0;
  }
}

void FillTarget::start_attempt(PassIterator pass) {
  pass->source =
      order_.sources((pass->first_source_index + pass->attempt_count++) % order_.sources_size());
  pass->next_block = get_first_block(pass->claim.chunks.get_begin());
  pass->slice_span = 0;
  pass->next_version = Sequence();
  // A spare only replaces its damaged blocks. A trim may drop blocks, so it gains no coverage.
  pass->is_repair_only = role_ == proto::ROLE_SPARE;
  pass->source_coverage =
      pass->is_repair_only ? SequenceSet() : SequenceSet(Sequence(1), kMaxSequence);
  pass->data_chunk_count = 0;
  pass->slice_retry_count = 0;
}

// A new attempt would copy the chunk's earlier slices again. Any source can continue, because the
// pass adds only the coverage that every slice has noted.
bool FillTarget::retry_slice(PassIterator pass) {
  if (pass->slice_retry_count == 0 || order_.sources().empty()) return false;
  --pass->slice_retry_count;
  const auto& sources = order_.sources();
  const auto failed =
      std::ranges::find(sources, pass->source.replica_id(), &proto::Member::replica_id);
  pass->source = sources[static_cast<int>(failed - sources.begin() + 1) % sources.size()];
  acquire_slice(pass);
  return true;
}

void FillTarget::acquire_slice(PassIterator pass) {
  pass->slice_bytes = choose_slice_bytes();
  throttle_.acquire(pass->slice_bytes, get_priority(/*is_chunk_started=*/true),
                    lifetime_.guard([this, pass] { request_slice(pass); }));
}

void FillTarget::request_slice(PassIterator pass) {
  proto::FillRequest request;
  *request.mutable_source() =
      metadata::make_replica_address(replica_.get_info().volume_id, pass->source);
  request.set_purpose(order_.purpose());
  request.set_is_critical(order_.is_critical());
  request.set_accepts_damage(pass->attempt_count > order_.sources_size());
  request.set_first_block(pass->next_block.value());
  request.set_includes_history(true);
  request.set_first_version(pass->next_version.value());
  const uint64_t max_block_count = pass->slice_bytes / kBlockBytes;
  request.set_max_data_block_count(max_block_count);
  const ChunkSet& chunks = pass->claim.chunks;
  BlockIndex end_block = get_first_block(chunks.get_end());
  // The source lists the whole range, although the slice ends after `max_block_count` with data.
  if (pass->slice_span != 0) {
    end_block =
        std::min(end_block, pass->next_block +
                                kListedSpanFactor * std::max(pass->slice_span, max_block_count));
  }
  request.set_end_block(end_block.value());
  ChunkSet skipped_chunks(chunks.get_begin(), chunks.get_end());
  skipped_chunks.remove(chunks);
  *request.mutable_skipped_blocks() = encode_intervals(get_blocks(skipped_chunks));
  request.set_chunk_count(replica_.get_info().chunk_count);
  *request.mutable_known_versions() = encode_intervals(
      pass->is_repair_only ? SequenceSet(Sequence(1), kMaxSequence)
                           : replica_.get_coverage().get_run(chunks.get_begin()).sequences);
  *request.mutable_damaged_blocks() = encode_intervals(find_damaged_blocks(*pass));
  requested_source_ids_.insert(pass->source.replica_id());
  pass->silence_start_time = host_.loop.get_time();
  pass->request = std::make_unique<Lifetime>();
  host_.share_channel(pass->source, rpc::TrafficClass::kCopy)
      ->call_raw(rpc::kFill, {view_text(request.SerializeAsString())}, kSliceTimeout,
                 pass->request->guard([this, pass, request_time = host_.loop.get_time()](
                                          const absl::Status& status, rpc::Payload reply) {
                   handle_reply(pass, request_time, status, reply);
                 }));
}

void FillTarget::handle_reply(PassIterator pass, Instant request_time, absl::Status status,
                              rpc::Payload reply) {
  pass->request.reset();
  if (reply.data.size() < pass->slice_bytes)
    throttle_.refund(pass->slice_bytes - reply.data.size());
  google::protobuf::Arena arena;
  auto& response = *google::protobuf::Arena::CreateMessage<proto::FillResponse>(&arena);
  if (status.ok() &&
      !response.ParseFromArray(reply.body.data(), static_cast<int>(reply.body.size())))
    status = absl::InternalError("the reply is not a valid FillResponse");
  if (status.ok()) {
    const Instant now = host_.loop.get_time();
    if (!reply.data.empty()) slice_durations_[pass->source.replica_id()] = now - request_time;
    for (Pass& other : passes_) {
      if (other.source.replica_id() == pass->source.replica_id()) other.silence_start_time = now;
    }
    throttle_.record_slice(pass->source.host(),
                           {request_time, response.source_duration_us() * 1us, reply.data.size()});
    status = store_slice(pass, response, reply.data.empty() ? Buffer() : reply.share_data());
  }
  if (status.ok()) return;
  spdlog::debug("replica {:016x}: fill of chunk {} from {} failed: {}", replica_.get_info().id,
                get_chunk(pass->next_block), pass->source.host(), format_status(status));
  if (absl::IsUnavailable(status) && retry_slice(pass)) return;
  // Each source may be damaged in another of the chunks.
  if (absl::IsDataLoss(status)) {
    queue_.truncate_claim(pass->claim, get_chunk(pass->next_block) + 1);
    pass->round_count = 2;
  }
  finish_attempt(pass);
}

absl::Status FillTarget::store_slice(PassIterator pass, const proto::FillResponse& response,
                                     const Buffer& data) {
  const BlockIndex max_end_block = get_first_block(pass->claim.chunks.get_end());
  const auto runs = decode_runs(response, data.bytes(), pass->next_block, max_end_block);
  if (!runs.ok()) return runs.status();
  const auto coverage = decode_intervals<Sequence>(response.coverage());
  if (!coverage.ok()) return coverage.status();
  if (data.size() != 0 && !has_space()) return convert_to_status(IoError::kNoSpace);
  const BlockIndex end_block(response.end_block());
  pass->slice_next_version = Sequence(response.next_version());
  if (response.next_version() != 0 &&
      (end_block != pass->next_block + 1 || pass->slice_next_version <= pass->next_version)) {
    return absl::InvalidArgumentError(
        fmt::format("next_version={} does not continue the slice", response.next_version()));
  }
  pass->unreadable_block.reset();
  if (response.has_damaged_block()) {
    REMORA_ASSIGN_OR_RETURN(pass->unreadable_block,
                            decode_run(response.damaged_block(), pass->next_block, end_block));
  }

  // The source's coverage may include writes to chunks that a resize has added. A sequence that all
  // chunks cover also counts for those added later, so the replica must have them first.
  replica_.grow(response.chunk_count());
  // A takeover that finds this replica's coverage must also find the release that it includes.
  replica_.merge_release(decode_release(response.release()));
  if (response.has_snapshots()) replica_.merge_snapshots(decode_snapshot_set(response.snapshots()));
  pass->source_coverage.intersect(*coverage);
  const bool is_whole_claim = pass->next_block == get_first_block(pass->claim.chunks.get_begin()) &&
                              end_block == max_end_block;
  if (is_whole_claim && data.size() < pass->slice_bytes) queue_.enlarge_claims(pass->claim);
  queue_.truncate_claim(pass->claim, get_chunk(end_block - 1) + 1);
  schedule_pass();
  pass->data_chunk_count = std::max(pass->data_chunk_count, count_data_chunks(*runs));
  totals_.byte_count += data.size();
  totals_.zero_run_bytes += std::ranges::count_if(*runs, &BlockRun::is_zero) * sizeof(BlockRun);
  if (runs->empty()) {
    advance_pass(pass, end_block);
  } else {
    auto done = lifetime_.guard(
        [this, pass, end_block](IoError error) { handle_write(pass, end_block, error); });
    replica_.write_blocks(*runs, get_checksums(response), data,
                          throttle_.track_store_request(std::move(done)));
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

// The block's version is known, so the rest of its chunk can be covered. Its data is then requested
// from the other sources, like that of any damaged block.
void FillTarget::record_unreadable_block(PassIterator pass, BlockIndex end_block) {
  const BlockRun run = *std::exchange(pass->unreadable_block, std::nullopt);
  pass->needs_checkpoint |=
      !replica_.get_coverage().get_run(get_chunk(run.first_block)).sequences.contains(run.version);
  // The read also restores a damage mark that a crash has erased.
  replica_.read_versions(
      std::array{BlockVersion{run.first_block, run.version}}, ReadPriority::kBackground,
      lifetime_.guard([=, this](IoError error, const BlockData& /*blocks*/) {
        if (error == IoError::kDamaged) return advance_pass(pass, end_block);
        if (error != IoError::kOutdated) return handle_write(pass, end_block, error);
        replica_.write_damaged_block(
            run.first_block, run.version,
            lifetime_.guard([=, this](IoError result) { handle_write(pass, end_block, result); }));
      }));
}

void FillTarget::advance_pass(PassIterator pass, BlockIndex end_block) {
  if (pass->unreadable_block) return record_unreadable_block(pass, end_block);
  pass->next_version = pass->slice_next_version;
  if (pass->next_version == Sequence()) {
    pass->slice_span = end_block - pass->next_block;
    pass->next_block = end_block;
  }
  pass->slice_retry_count = kMaxSliceRetryCount;
  if (pass->next_block < get_first_block(pass->claim.chunks.get_end())) {
    leave_source_if_slow(*pass);
    return acquire_slice(pass);
  }
  // Coverage without the damage mark would count as a copy of the block.
  if (std::exchange(pass->needs_checkpoint, false)) {
    return store_.write_checkpoint(lifetime_.guard([=, this](const absl::Status& status) {
      status.ok() ? advance_pass(pass, end_block) : finish_attempt(pass);
    }));
  }
  // Under load each pass notes another end of the stream. Sequences above the order matter only if
  // the stream fails to deliver them, and the next order then requires them.
  if (replica_.get_coverage().get_set_count() >= kMaxCoverageSetCount - 1) {
    const Sequence through = std::max(pass->through, Sequence(order_.through_sequence()));
    pass->source_coverage.remove(through + 1, kMaxSequence);
  }
  for (const auto& [begin, end] : pass->claim.chunks.intervals()) {
    replica_.add_coverage(begin, end, pass->source_coverage);
  }
  totals_.chunk_count += pass->data_chunk_count;
  finish_attempt(pass);
}

void FillTarget::finish_attempt(PassIterator pass) {
  const ChunkIndex chunk = pass->claim.chunks.get_begin();
  if (find_damaged_blocks(*pass).empty() &&
      replica_.get_coverage().find_last_gap(chunk, pass->through) == Sequence()) {
    queue_.finish_claim(pass->claim);
  } else if (pass->attempt_count < pass->round_count * order_.sources_size() && has_space()) {
    start_attempt(pass);
    return acquire_slice(pass);
  } else {
    queue_.postpone_claim(pass->claim);
    if (pass->round_count > 1) damage_retry_time_ = host_.loop.get_time() + kDamageRetryDelay;
  }
  passes_.erase(pass);
  schedule_pass();
}

}  // namespace remora
