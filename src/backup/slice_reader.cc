#include "backup/slice_reader.h"

#include "backup/export_job.h"
#include "base/error.h"
#include "metadata/volume_records.h"
#include "proto/conversions.h"
#include "replication/record/record_changes.h"

namespace remora::backup {
namespace {

constexpr size_t kCursorCount = 16;
// Bounds the requests for an empty or unchanged volume of any size.
constexpr uint64_t kMaxPartCount = 1024;
// Long, because a host serves repairs and guests first.
constexpr Duration kSliceTimeout = 25s;
static_assert((kCopyCount - 1) * kSliceTimeout < ExportJob::kProgressTimeout);
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kFailedSourceDelay = 10s;
constexpr Duration kBacklogDelay = 2ms;

}  // namespace

SliceReader::SliceReader(ExportContext& context, Listener& listener)
    : context_(context), listener_(listener) {
  while (cursors_.size() < kCursorCount) cursors_.emplace_back(context.loop);
}

absl::Status SliceReader::set_sources(const proto::VolumeSources& sources) {
  record_ = sources.record();
  for (const proto::RetainedReplica& replica : sources.retained_replicas()) {
    if (replica.truncated_epoch() == 0) continue;
    const ReplicaId id(replica.member().replica_id());
    if (accepted_replica_ids_.contains(id.value())) {
      return absl::FailedPreconditionError(fmt::format(
          "host {} has reported lost writes of volume '{}' during the export, so the image may "
          "have blocks that the volume lacks; repeat the export",
          replica.member().host(), record_.name()));
    }
    if (metadata::find_member(record_, id) != nullptr) remove_member(record_, id);
  }
  for (const proto::Member& member : record_.members())
    accepted_replica_ids_.insert(member.replica_id());
  return absl::OkStatus();
}

void SliceReader::read_range(BlockSet::Interval range, Sequence known_through,
                             Callback<void()> done) {
  known_through_ = known_through;
  omits_data_ = false;
  start_cursors(range, std::move(done));
}

void SliceReader::read_checksums(BlockSet::Interval range, Callback<void()> done) {
  known_through_ = {};
  omits_data_ = true;
  start_cursors(range, std::move(done));
}

void SliceReader::start_cursors(BlockSet::Interval range, Callback<void()> done) {
  unassigned_blocks_ = range;
  range_bytes_ = (range.end - range.begin) * kBlockBytes;
  part_block_count_ =
      divide_rounding_up(get_chunk_count(range_bytes_), kMaxPartCount) * kBlocksPerChunk;
  scanned_bytes_ = 0;
  done_ = std::move(done);
  for (Cursor& cursor : cursors_) advance_cursor(cursor);
}

void SliceReader::Cursor::halve_request() {
  const BlockIndex middle = blocks.begin + divide_rounding_up(request_end_block - blocks.begin, 2);
  // A slice holds whole chunks, or a part of one.
  const BlockIndex chunk_start = get_first_block(get_chunk(middle));
  request_end_block = chunk_start > blocks.begin ? chunk_start : middle;
}

void SliceReader::advance_cursor(Cursor& cursor) {
  if (cursor.blocks.begin == cursor.blocks.end) {
    auto& [begin, end] = unassigned_blocks_;
    if (begin == end) return;
    cursor.blocks = {begin, std::min(end, begin + part_block_count_)};
    begin = cursor.blocks.end;
  }
  cursor.request_end_block = cursor.blocks.end;
  cursor.failure_counts.clear();
  request_slice(cursor);
}

proto::FillRequest SliceReader::make_request(const Cursor& cursor) const {
  proto::FillRequest request;
  request.set_first_block(cursor.blocks.begin.value());
  request.set_end_block(cursor.request_end_block.value());
  request.set_omit_data(omits_data_);
  request.set_chunk_count(get_chunk_count(record_.size_bytes()));
  *request.mutable_known_versions() =
      encode_intervals(SequenceSet(Sequence(1), known_through_ + 1));
  return request;
}

std::shared_ptr<rpc::Channel> SliceReader::share_channel(const proto::Member& member) const {
  return context_.channels.share_channel(
      member.host(), rpc::Route::to_store(StoreId(member.store_id()), rpc::TrafficClass::kCopy));
}

void SliceReader::request_slice(Cursor& cursor) {
  if (!context_.lagging_volumes.empty()) {
    return cursor.timer.start(kBacklogDelay, [this, &cursor] { request_slice(cursor); });
  }
  const proto::Member* member = choose_member(cursor);
  if (member == nullptr) return retry_slice(cursor);
  proto::FillRequest request = make_request(cursor);
  *request.mutable_source() = metadata::make_replica_address(VolumeId(record_.id()), *member);
  Source& source = sources_[member->replica_id()];
  ++source.pending_count;
  auto handle_reply = [this, &cursor, &source, replica_id = member->replica_id(),
                       slice_count = cursor.slice_count](
                          const absl::StatusOr<proto::FillResponse>& slice, Bytes data) {
    --source.pending_count;
    if (cursor.slice_count != slice_count) return;  // The merger was faster.
    const BlockIndex end_block(slice.ok() ? slice->end_block() : 0);
    if (end_block <= cursor.blocks.begin || end_block > cursor.request_end_block ||
        !listener_.handle_slice(cursor.blocks.begin, *slice, data)) {
      context_.stall_cause = fmt::format(
          "cannot read block {} of volume '{}': {}", cursor.blocks.begin, record_.name(),
          slice.ok() ? "the member lacks committed writes" : format_status(slice.status()));
      source.retry_time =
          context_.loop.get_time() + (slice.ok() ? kRetryDelay : kFailedSourceDelay);
      if (absl::IsDataLoss(slice.status())) {
        ++cursor.failure_counts[replica_id];
        cursor.halve_request();
      } else {
        cursor.failure_counts.clear();  // Otherwise this member would remain the first choice.
      }
      if (slice.ok() && ++cursor.rejection_count >= kCopyCount) merge_slices(cursor);
      return retry_slice(cursor);
    }
    cursor.rejection_count = 0;
    finish_slice(cursor, end_block);
  };
  share_channel(*member)->call_with_data(rpc::kFill, request, kSliceTimeout,
                                         lifetime_.guard(handle_reply));
}

void SliceReader::merge_slices(Cursor& cursor) {
  // Each member may be damaged in another block. A merger halves only a request without data.
  if (cursor.merger && cursor.merger->has_damaged_slice() && !omits_data_ &&
      cursor.merger_end_block > cursor.blocks.begin + 1) {
    cursor.halve_request();
    cursor.merger.reset();
  }
  if (!cursor.merger) {
    cursor.merger_end_block = cursor.request_end_block;
    cursor.merger.emplace(context_.loop, make_request(cursor), [this, &cursor] {
      std::string data;
      const proto::FillResponse slice = cursor.merger->encode_slice(data);
      if (listener_.handle_slice(cursor.blocks.begin, slice, view_text(data)))
        finish_slice(cursor, BlockIndex(slice.end_block()));
    });
  }
  for (const proto::Member& member : record_.members()) {
    cursor.merger->request_slice(*share_channel(member),
                                 metadata::make_replica_address(VolumeId(record_.id()), member));
  }
}

void SliceReader::finish_slice(Cursor& cursor, BlockIndex end_block) {
  ++cursor.slice_count;
  cursor.merger.reset();
  cursor.timer.cancel();
  context_.stall_duration = {};
  scanned_bytes_ += (end_block - std::exchange(cursor.blocks.begin, end_block)) * kBlockBytes;
  scanned_bytes_ == range_bytes_ ? std::exchange(done_, {})() : advance_cursor(cursor);
}

void SliceReader::retry_slice(Cursor& cursor) {
  cursor.timer.start(kRetryDelay / 2, [this, &cursor] { request_slice(cursor); });
  const proto::Member* member = choose_member(cursor);
  if (member == nullptr || sources_[member->replica_id()].retry_time > context_.loop.get_time()) {
    listener_.handle_missing_sources();
  }
}

const proto::Member* SliceReader::choose_member(Cursor& cursor) {
  const auto get_cost = [this, &cursor,
                         now = context_.loop.get_time()](const proto::Member& member) {
    const Source& source = sources_[member.replica_id()];
    return std::tuple(cursor.failure_counts[member.replica_id()], std::max(source.retry_time, now),
                      source.pending_count, source.retry_time, member.is_excluded());
  };
  const proto::Member* chosen = nullptr;
  for (const proto::Member& member : record_.members()) {
    if (member.role() != proto::ROLE_FULL) continue;
    if (chosen == nullptr || get_cost(member) < get_cost(*chosen)) chosen = &member;
  }
  return chosen;
}

}  // namespace remora::backup
