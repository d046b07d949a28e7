#include "replication/member/member.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "metadata/snapshots.h"
#include "proto/conversions.h"
#include "replication/member/store_load.h"
#include "replication/record/stored_record.h"
#include "rpc/peer_errors.h"

namespace remora {
namespace {

// One such heartbeat is normal: a booting store reads the record while a seal is in flight.
constexpr int kOutdatedHeartbeatWarningCount = 10;
// A call's timeout cancels nothing here, so a hung device would otherwise collect them without end.
constexpr int kMaxPendingReplyCount = 256;

// See ReadQuery::marks_unwritten.
Buffer append_unwritten_mask(const BlockData& blocks) {
  uint64_t mask = 0;
  for (size_t index = 0; index < blocks.versions.size(); ++index) {
    if (blocks.versions[index] == Sequence()) mask |= uint64_t{1} << index;
  }
  Buffer result(blocks.data.size() + sizeof mask);
  copy_bytes(blocks.data, result.data());
  copy_bytes(view_struct(mask), result.data() + blocks.data.size());
  return result;
}

void append_extent(std::vector<BlockExtent>& extents, uint64_t block_count, uint64_t is_hole) {
  if (block_count == 0) return;
  if (extents.empty() || extents.back().is_hole != is_hole) extents.push_back({0, is_hole});
  extents.back().block_count += block_count;
}

bool has_valid_sequences(const proto::HeartbeatRequest& request) {
  uint64_t highest = std::max({request.commit_point(), request.trim_through(),
                               request.confirm_through(), request.fill().through_sequence()});
  for (const proto::EpochEnd& end : request.ends()) highest = std::max(highest, end.sequence());
  return Sequence(highest) <= kMaxSequence;
}

absl::Status make_lost_writes_error() {
  return absl::FailedPreconditionError("the replica has acknowledged writes that the volume lacks");
}

}  // namespace

Member::Member(MemberContext& context, Replica& replica, bool is_unconfirmed)
    : context_(context),
      replica_(replica),
      is_intact_(load_record(replica).confirmed_boot_count() >=
                 context.continuity.intact_since_boot_count),
      direct_successor_(load_record(replica).direct_successor()),
      snapshots_version_(load_record(replica).record().snapshots_version()),
      fill_source_(replica, context.send_throttle),
      fill_target_(context.host, context.store, replica, context.receive_throttle) {
  if (!is_unconfirmed) confirm_replica();
}

void Member::confirm_replica() {
  is_unconfirmed_ = false;
  if (!std::exchange(is_intact_, true))
    store_confirmation(replica_, context_.store.get_watermark().boot_count);
}

absl::Status Member::admit_sender(Epoch sender_epoch) {
  if (sender_epoch < replica_.get_promised_epoch()) {
    return rpc::make_aborted_error(rpc::kEpochFenced,
                                   fmt::format("epoch={} is below promised_epoch={}", sender_epoch,
                                               replica_.get_promised_epoch()));
  }
  replica_.raise_promised_epoch(sender_epoch);
  return has_lost_writes_ ? make_lost_writes_error() : absl::OkStatus();
}

void Member::note_commit_epoch(Epoch epoch) {
  if (std::exchange(commit_epoch_, epoch) != epoch) store_commit_epoch(replica_, epoch);
}

void Member::handle_append(const RequestHeader& header, rpc::Payload payload,
                           rpc::Responder responder) {
  // The commit point becomes durable with the records, which bounds the tail that a takeover reads.
  note_commit_epoch(header.sender_epoch);
  replica_.commit(header.sender_epoch, header.commit_point);
  const auto slot = pending_appends_.insert(std::move(responder));
  const Instant start_time = context_.host.loop.get_time();
  if (!payload.data_buffers.empty()) payload.data = {};
  for (bool is_last = false; !is_last;) {
    // An owner in this process passes one buffer for each record with data.
    if (payload.data.empty() && !payload.data_buffers.empty()) {
      payload.data = payload.data_buffers.front().bytes();
      payload.data_buffers = payload.data_buffers.subspan(1);
    }
    const Bytes data = payload.data;
    const auto record =
        RecordDescriptor::consume(payload.body, payload.data, get_info().chunk_count);
    if (!record.ok()) return pending_appends_.remove(slot).fail(record.status());
    if (record->header.epoch > header.sender_epoch) {
      return pending_appends_.remove(slot).fail(absl::InvalidArgumentError(fmt::format(
          "record epoch={} is above sender_epoch={}", record->header.epoch, header.sender_epoch)));
    }
    request_rate_.record_request(record->header.get_data_block_count(), start_time);
    is_last = payload.body.empty();
    // A replica's appends become durable in order.
    Replica::Completion done = [](IoError) {};
    if (is_last) {
      done = lifetime_.guard([this, slot, start_time](IoError error) {
        context_.copy_rate.record_guest_append(start_time);
        const Instant now = context_.host.loop.get_time();
        context_.write_latency.record_request(start_time, now);
        finish_append(slot, error, now);
      });
    }
    const IoError error = replica_.append(
        record->make_view(data.first(data.size() - payload.data.size())), std::move(done));
    if (error != IoError::kNone) return finish_append(slot, error, context_.host.loop.get_time());
    // A slow member receives records that the others have already committed.
    if (record->header.sequence <= header.commit_point) {
      replica_.commit(header.sender_epoch, header.commit_point);
    }
  }
}

void Member::finish_append(SlotPool<rpc::Responder>::Slot slot, IoError error, Instant now) {
  rpc::Responder responder = pending_appends_.remove(slot);
  if (error == IoError::kDamaged) {
    return responder.fail(absl::InvalidArgumentError("record data does not match its checksums"));
  }
  if (error != IoError::kNone) return responder.fail(convert_to_status(error));
  context_.record_acknowledgement();
  responder.reply({view_struct(AppendReply{lacks_space(), record_activity(now)})});
}

// A spare leaves the same margin as a fill, so that it never stops the store's other volumes.
bool Member::lacks_space() const {
  const StoreUsage usage = context_.store.get_usage();
  if (!replica_.is_promoted()) return !usage.has_space_for_copies();
  return replica_.exceeds_allowance(usage);
}

bool Member::record_activity(Instant now) {
  return context_.sharing.record_request(get_info().id, now);
}

void Member::handle_read(const RequestHeader& header, Bytes encoded_query,
                         rpc::Responder responder) {
  const auto query = ReadQuery::decode(encoded_query, get_info().chunk_count);
  if (!query.ok()) return responder.fail(query.status());
  note_commit_epoch(header.sender_epoch);
  replica_.commit(header.sender_epoch, header.commit_point);
  if (query->kind == ReadKind::kData) {
    read_data(*query, header.commit_point, std::move(responder));
  } else {
    read_extents(*query, header.commit_point, std::move(responder));
  }
}

void Member::read_data(const ReadQuery& query, Sequence commit_point, rpc::Responder responder) {
  std::array<BlockIndex, kMaxTransferBlocks> storage;
  const std::span blocks = std::span(storage).first(query.block_count);
  std::iota(blocks.begin(), blocks.end(), query.first_block);
  // A block is current if the chunk covers every sequence between its version and the commit point.
  const ChunkIndex chunk = get_chunk(query.first_block);
  const Sequence min_version = replica_.get_coverage().find_last_gap(chunk, commit_point);
  if (min_version != Sequence()) fill_target_.prioritize_chunk(chunk);
  const Instant start_time = context_.host.loop.get_time();
  request_rate_.record_request(query.block_count, start_time);
  // A block index has 32 bits, which keeps the captures within the size that needs no allocation.
  replica_.read_blocks(
      blocks, min_version, ReadPriority::kGuest,
      lifetime_.guard(
          [this, start_time, block = static_cast<uint32_t>(query.first_block.value()),
           is_one_block = query.block_count == 1, marks_unwritten = query.marks_unwritten != 0,
           is_shared = record_activity(start_time),
           responder = std::move(responder)](IoError error, const BlockData& result) mutable {
            if (error == IoError::kDamaged && is_one_block)
              return report_damaged_version(BlockIndex(block), std::move(responder));
            if (error != IoError::kNone) return responder.fail(convert_to_status(error));
            if (result.stored_mask != 0) {
              context_.copy_rate.record_guest_read(start_time);
              context_.read_latency.record_request(start_time, context_.host.loop.get_time());
            }
            const ReadReply reply{std::ranges::max(result.versions), is_shared};
            if (marks_unwritten)
              return responder.reply(
                  {.body = view_struct(reply), .data = append_unwritten_mask(result).bytes()});
            responder.reply(
                {.body = view_struct(reply), .data = result.data, .data_buffers = result.buffers});
          }));
}

// Replies with the block's current version and without data.
void Member::report_damaged_version(BlockIndex block, rpc::Responder responder) {
  const Sequence min_version =
      replica_.get_coverage().find_last_gap(get_chunk(block), replica_.get_commit_point());
  replica_.list_blocks(
      {block, block + 1}, std::max(min_version, Sequence(1)),
      [responder = std::move(responder)](IoError error, const BlockListing& listing) mutable {
        if (error != IoError::kNone) return responder.fail(convert_to_status(error));
        if (listing.runs.empty()) return responder.fail(convert_to_status(IoError::kDamaged));
        responder.reply({view_struct(ReadReply{listing.runs.front().version}), Bytes()});
      });
}

void Member::read_extents(const ReadQuery& query, Sequence commit_point, rpc::Responder responder) {
  const Coverage::Run covered = replica_.get_coverage().get_run(get_chunk(query.first_block));
  if (!covered.sequences.contains(Sequence(1), commit_point + 1)) {
    return responder.fail(convert_to_status(IoError::kOutdated));
  }
  replica_.list_blocks({query.first_block, std::min(query.first_block + query.block_count,
                                                    get_first_block(covered.end_chunk))},
                       Sequence(1),
                       [responder = std::move(responder), next_block = query.first_block,
                        unwritten_state = query.marks_unwritten != 0 ? BlockExtent::kUnwritten : 1](
                           IoError error, const BlockListing& listing) mutable {
                         if (error != IoError::kNone)
                           return responder.fail(convert_to_status(error));
                         ReadReply reply;
                         std::vector<BlockExtent> extents;
                         for (const BlockRun& run : listing.runs) {
                           append_extent(extents, run.first_block - next_block, unwritten_state);
                           append_extent(extents, run.block_count, run.is_zero);
                           next_block = run.first_block + run.block_count;
                           reply.max_version = std::max(reply.max_version, run.version);
                         }
                         append_extent(extents, listing.end_block - next_block, unwritten_state);
                         responder.reply({view_struct(reply), std::as_bytes(std::span(extents))});
                       });
}

void Member::cache_stored_record() {
  const proto::VersionedRecord stored = load_record(replica_);
  direct_successor_ = stored.direct_successor();
  snapshots_version_ = stored.record().snapshots_version();
}

// The last records of a detached volume may stay in the tail, where no snapshot read sees them.
void Member::commit_snapshot_records(const proto::VolumeRecord& record) {
  if (replica_.get_commit_point() >= Sequence(record.snapshot_stamp()) ||
      remora::has_lost_writes(load_record(replica_), replica_.get_commit_point(), record)) {
    return;
  }
  for (const EpochTail& tail : replica_.get_tails()) {
    const auto end = std::ranges::find(record.ends(), tail.epoch.value(), &proto::EpochEnd::epoch);
    if (end == record.ends().end()) continue;
    store_commit_epoch(replica_, tail.epoch);
    replica_.commit(tail.epoch, Sequence(end->sequence()));
  }
}

bool Member::claim_record_refresh(Sequence snapshot) {
  const Instant now = context_.host.loop.get_time();
  if (now < next_refresh_time_ ||
      (replica_.get_snapshots().contains(snapshot) && replica_.get_commit_point() >= snapshot)) {
    return false;
  }
  next_refresh_time_ = now + 1s;
  return true;
}

// Stores the record as a boot does.
void Member::store_settings(const proto::VolumeRecord& record, Revision revision,
                            StatusCallback done) {
  const auto has_settings = [&] {
    const proto::VolumeRecord stored = load_record(replica_).record();
    return stored.size_bytes() >= record.size_bytes() &&
           stored.limits_version() >= record.limits_version() &&
           stored.limits().SerializeAsString() == record.limits().SerializeAsString() &&
           metadata::has_same_snapshots(stored, record) &&
           stored.is_importing() == record.is_importing();
  };
  if (const proto::VersionedRecord stored = load_record(replica_);
      stored.record().opened_epoch() > record.epoch() && is_outdated_record(record, stored)) {
    const std::string cause =
        fmt::format("volume '{}' has lost a change of its owner", record.name());
    context_.host.report_metadata_loss(VolumeId(record.id()), revision, cause);
    return done(rpc::make_aborted_error(rpc::kConfirmationPending, cause));
  }
  if (has_newer_snapshots(load_record(replica_).record(), record)) {
    context_.host.report_metadata_loss(
        VolumeId(record.id()), revision,
        fmt::format("volume '{}' has lost a change to its snapshots", record.name()));
  } else if (!has_settings()) {
    replica_.raise_promised_epoch(Epoch(record.epoch()));
    store_record(replica_, record, revision);
    cache_stored_record();
  }
  if (!has_settings()) {
    return done(rpc::make_aborted_error(
        rpc::kConfirmationPending,
        fmt::format("the replica's stored record outranks revision {}", revision)));
  }
  commit_snapshot_records(record);
  replica_.flush([done = std::move(done)](IoError error) mutable {
    done(error == IoError::kNone ? absl::OkStatus() : convert_to_status(error));
  });
}

void Member::handle_heartbeat(const proto::HeartbeatRequest& request, rpc::Responder responder) {
  if (!has_valid_sequences(request)) {
    return responder.fail(absl::InvalidArgumentError(
        fmt::format("heartbeat names a sequence above {}", kMaxSequence)));
  }
  if (request.has_record()) {
    const proto::VolumeRecord& record = request.record().record();
    if (is_outdated_record(record, load_record(replica_))) {
      if (++outdated_heartbeat_count_ == kOutdatedHeartbeatWarningCount) {
        spdlog::warn(
            "volume {}: its owner keeps sending an outdated record; if etcd has lost data, run "
            "`remora metadata recover`",
            record.name());
      }
      return responder.fail(
          absl::UnavailableError("the sender's record is older than an opened epoch"));
    }
    outdated_heartbeat_count_ = 0;
    has_lost_writes_ =
        remora::has_lost_writes(load_record(replica_), replica_.get_commit_point(), record);
    if (has_lost_writes_) {
      fill_target_.set_order({}, request.role());
      return responder.fail(make_lost_writes_error());
    }
    store_record(replica_, request.record());
    cache_stored_record();
  }
  last_heartbeat_time_ = context_.host.loop.get_time();
  if (request.commit_point() != 0) note_commit_epoch(Epoch(request.sender_epoch()));
  close_epochs(request);
  replica_.commit(Epoch(request.sender_epoch()), Sequence(request.commit_point()));
  // Once promoted, the replica's reports count toward removals, so a delayed trim must not apply.
  if (request.role() != proto::ROLE_SPARE) replica_.mark_promoted();
  fill_target_.set_order(request.fill(), request.role());
  if (!replica_.is_promoted()) trim_spare(Sequence(request.trim_through()));
  const Sequence confirm_through(request.confirm_through());
  if (request.confirm_boot_count() == context_.host.boot_count &&
      (replica_.get_coverage().get_complete_through() >= confirm_through ||
       trimmed_through_ >= confirm_through)) {
    confirm_replica();
  }
  reply_when_durable(make_report().encode(), std::move(responder));
}

void Member::close_epochs(const proto::HeartbeatRequest& request) {
  for (const EpochTail& tail : replica_.get_tails()) {
    if (tail.epoch >= Epoch(request.opened_epoch())) continue;
    // An end is pruned after every member applied it. What such an epoch still has in a tail is a
    // delayed duplicate or the effect of a rollback, and a fill restores it if it was committed.
    const auto end = std::ranges::find(request.ends(), tail.epoch.value(), &proto::EpochEnd::epoch);
    replica_.end_epoch(tail.epoch, Sequence(end == request.ends().end() ? 0 : end->sequence()));
  }
}

void Member::trim_spare(Sequence through) {
  trimmed_through_ = std::max(trimmed_through_, through);
  if (through == Sequence() || make_report().is_empty()) return;
  fill_source_.cancel_slices();
  snapshot_source_.cancel_reads();
  replica_.trim(through);
}

void Member::handle_read_tail(const proto::ReadTailRequest& request, rpc::Responder responder) {
  replica_.read_tail(
      Epoch(request.epoch()), Sequence(request.sequence()),
      [responder = std::move(responder)](IoError error, const RecordView& record) mutable {
        if (error != IoError::kNone) return responder.fail(convert_to_status(error));
        const RecordDescriptor descriptor = RecordDescriptor::copy_from(record);
        proto::ReadTailResponse response;
        response.set_record(descriptor.encode().data(), descriptor.encode().size());
        responder.reply(response, record.data);
      });
}

void Member::handle_fill(const proto::FillRequest& request, rpc::Responder responder) {
  fill_source_.serve_slice(request, std::move(responder));
}

void Member::handle_snapshot_read(const proto::ReadSnapshotRequest& request,
                                  rpc::Responder responder) {
  if (has_lost_writes_) return responder.fail(make_lost_writes_error());
  snapshot_source_.serve_read(request, std::move(responder));
}

void Member::handle_inspect(rpc::Responder responder) {
  proto::InspectReplicaResponse response;
  proto::ReplicaReport& report = *response.mutable_report() = make_report().encode();
  *report.mutable_coverage() = replica_.get_coverage().encode();
  *report.mutable_damaged_chunks() = encode_intervals(get_chunks(replica_.get_damaged_blocks()));
  response.set_data_chunks(replica_.get_data_chunks().encode());
  response.set_has_live_owner(context_.host.loop.get_time() < last_heartbeat_time_ + kOwnerSilence);
  response.set_live_bytes(replica_.estimate_live_bytes());
  response.set_retained_bytes(replica_.estimate_retained_bytes());
  for (const auto& [snapshot, size_bytes] : replica_.estimate_snapshot_bytes()) {
    proto::InspectReplicaResponse::RetainedPart& part = *response.add_retained_parts();
    part.set_snapshot(snapshot.value());
    part.set_size_bytes(size_bytes);
  }
  response.set_filled_bytes(fill_target_.get_totals().byte_count);
  response.set_filled_chunk_count(fill_target_.get_totals().chunk_count);
  const proto::VersionedRecord stored = load_record(replica_);
  for (const proto::Member& member : stored.record().members()) {
    if (member.is_excluded()) response.add_excluded_replica_ids(member.replica_id());
  }
  response.set_opened_epoch(stored.record().opened_epoch());
  *response.mutable_store_load() = describe_store_load(context_);
  reply_when_durable(std::move(response), std::move(responder));
}

ReplicaReport Member::make_report() const {
  return {.covered_through = replica_.get_coverage().get_complete_through(),
          .highest_sequence = replica_.get_coverage().get_highest_sequence(),
          .commit_point = replica_.get_commit_point(),
          .tails = replica_.get_tails(),
          .release = replica_.get_release(),
          .is_damaged = !replica_.get_damaged_blocks().empty(),
          .is_unconfirmed = is_unconfirmed_,
          .is_intact = is_intact_,
          .is_nearly_full = lacks_space(),
          .needs_hot_chunks = fill_target_.needs_hot_chunks(),
          .boot_count = context_.host.boot_count,
          .direct_successor = direct_successor_,
          .append_window_bytes = context_.store.get_usage().append_window_bytes,
          .last_snapshot = replica_.get_snapshots().get_last_snapshot(),
          .snapshots_version = snapshots_version_};
}

template <class Message>
void Member::reply_when_durable(Message message, rpc::Responder responder) {
  if (pending_reply_count_ == kMaxPendingReplyCount) {
    return responder.fail(absl::UnavailableError(
        fmt::format("{} earlier replies still wait for the store's device", pending_reply_count_)));
  }
  ++pending_reply_count_;
  replica_.flush(lifetime_.guard([this, message = std::move(message),
                                  responder = std::move(responder)](IoError error) mutable {
    --pending_reply_count_;
    if (error != IoError::kNone) return responder.fail(convert_to_status(error));
    context_.record_acknowledgement();
    responder.reply(message);
  }));
}

}  // namespace remora
