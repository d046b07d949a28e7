#include "replication/snapshot/member_snapshot_reader.h"

#include "base/status_macros.h"
#include "metadata/snapshots.h"
#include "metadata/volume_records.h"
#include "replication/protocol/block_runs.h"
#include "replication/protocol/host_context.h"

namespace remora {
namespace {

using Message = proto::ReadSnapshotRequest;

constexpr Duration kReadTimeout = 3s;
constexpr Duration kFailedMemberAvoidance = 10s;
constexpr Duration kIncompleteMemberAvoidance = 100ms;

uint64_t get_data_bytes(const Message& request) {
  return request.kind() == Message::KIND_DATA ? request.block_count() * kBlockBytes : 0;
}

}  // namespace

absl::StatusOr<BlockListing> decode_listing(const Message& request,
                                            const proto::ReadSnapshotResponse& response,
                                            Bytes data) {
  BlockIndex next_block(request.first_block());
  const BlockIndex max_end_block = next_block + request.block_count();
  BlockListing listing{.end_block = BlockIndex(response.end_block())};
  if (listing.end_block <= next_block || listing.end_block > max_end_block ||
      data.size() != get_data_bytes(request) ||
      (!data.empty() && listing.end_block != max_end_block)) {
    return absl::InvalidArgumentError(fmt::format(
        "end_block={} with {} data bytes was not requested", listing.end_block, data.size()));
  }
  for (const proto::BlockRun& message : response.runs()) {
    REMORA_ASSIGN_OR_RETURN(const BlockRun run, decode_run(message, next_block, listing.end_block));
    next_block = run.first_block + run.block_count;
    listing.runs.push_back(run);
  }
  return listing;
}

MemberSnapshotReader::MemberSnapshotReader(EventLoop& loop, rpc::HostChannels& channels,
                                           std::string local_host, const proto::Snapshot& snapshot,
                                           RecordLoader load_record)
    : loop_(loop),
      channels_(channels),
      local_host_(std::move(local_host)),
      snapshot_id_(snapshot.id()),
      sequence_(snapshot.sequence()),
      load_record_(std::move(load_record)) {}

void MemberSnapshotReader::set_record(const proto::VolumeRecord& record) {
  volume_id_ = VolumeId(record.id());
  is_deleted_ = snapshot_id_ != 0 && metadata::find_snapshot(record, snapshot_id_) == nullptr &&
                !record.has_missing_proof();
  std::erase_if(sources_, [&](const auto& entry) {
    return metadata::find_member(record, entry.first) == nullptr;
  });
  for (const proto::Member& member : record.members()) {
    if (member.role() != proto::ROLE_SPARE)
      sources_[ReplicaId(member.replica_id())].member = member;
  }
}

void MemberSnapshotReader::read_blocks(BlockSet::Interval blocks, Completion done) {
  start_request(Message::KIND_DATA, blocks, Sequence(), sequence_, std::move(done));
}

void MemberSnapshotReader::list_blocks(BlockSet::Interval blocks, Sequence since, Completion done) {
  start_request(Message::KIND_LISTING, blocks, since, sequence_, std::move(done));
}

void MemberSnapshotReader::list_later_blocks(BlockSet::Interval blocks, Sequence through,
                                             Completion done) {
  start_request(Message::KIND_CURRENT_LISTING, blocks, sequence_, through, std::move(done));
}

void MemberSnapshotReader::start_request(Message::Kind kind, BlockSet::Interval blocks,
                                         Sequence since, Sequence sequence, Completion done) {
  auto request = std::make_unique<Request>(Message(), std::move(done));
  request->message.set_kind(kind);
  request->message.set_first_block(blocks.begin.value());
  request->message.set_block_count(blocks.end - blocks.begin);
  request->message.set_since_sequence(since.value());
  request->message.set_sequence(sequence.value());
  if (since >= sequence) return finish_without_member(std::move(request), IoError::kNone);
  send_request(std::move(request));
}

MemberSnapshotReader::Source* MemberSnapshotReader::choose_source(const Request& request) {
  const auto get_cost = [this, now = loop_.get_time()](const Source& source) {
    return std::tuple(std::max(source.avoidance_end_time, now), source.member.host() != local_host_,
                      source.member.role() != proto::ROLE_FULL, source.pending_count);
  };
  Source* chosen = nullptr;
  for (auto& [id, source] : sources_) {
    if (request.failed_members.contains(id)) continue;
    if (chosen == nullptr || get_cost(source) < get_cost(*chosen)) chosen = &source;
  }
  return chosen;
}

void MemberSnapshotReader::send_request(std::unique_ptr<Request> request) {
  Source* const source = choose_source(*request);
  if (source == nullptr) return finish_round(std::move(request));
  const proto::Member& member = source->member;
  if (!source->channel) {
    source->channel =
        channels_.share_channel(member.host(), rpc::Route::to_store(StoreId(member.store_id())));
  }
  ++source->pending_count;
  Message& message = request->message;
  *message.mutable_replica() = metadata::make_replica_address(volume_id_, member);
  auto handle_reply = [this, id = ReplicaId(member.replica_id()), request = std::move(request)](
                          const absl::StatusOr<proto::ReadSnapshotResponse>& response,
                          Bytes data) mutable {
    if (sources_.contains(id)) --sources_.at(id).pending_count;
    const absl::StatusOr<BlockListing> listing =
        response.ok() ? decode_listing(request->message, *response, data) : response.status();
    if (!listing.ok()) return handle_failure(std::move(request), id, listing.status());
    request->done(IoError::kNone, *listing, data);
  };
  source->channel->call_with_data(rpc::kReadSnapshot, message, kReadTimeout,
                                  lifetime_.guard(std::move(handle_reply)));
}

void MemberSnapshotReader::handle_failure(std::unique_ptr<Request> request, ReplicaId id,
                                          const absl::Status& status) {
  request->failed_members.insert(id);
  if (absl::IsDataLoss(status)) {
    request->has_met_damage = true;
  } else if (sources_.contains(id)) {
    const bool is_incomplete = absl::IsOutOfRange(status);
    request->may_succeed_later |=
        !is_incomplete || sources_.at(id).member.role() == proto::ROLE_FULL;
    sources_.at(id).avoidance_end_time =
        loop_.get_time() + (is_incomplete ? kIncompleteMemberAvoidance : kFailedMemberAvoidance);
  }
  send_request(std::move(request));
}

// A member that has not answered may have the only intact copy of a block.
void MemberSnapshotReader::finish_round(std::unique_ptr<Request> request) {
  if (request->has_met_damage &&
      (!request->may_succeed_later || request->message.block_count() > 1)) {
    return finish_without_member(std::move(request), IoError::kDamaged);
  }
  request->failed_members.clear();
  request->has_met_damage = request->may_succeed_later = false;
  waiting_requests_.push_back(std::move(request));
  if (waiting_requests_.size() > 1) return;
  const Instant now = loop_.get_time();
  load_timer_.start(std::max(next_load_time_, now) - now, [this] { reload_record(); });
}

void MemberSnapshotReader::finish_without_member(std::unique_ptr<Request> request, IoError error) {
  loop_.defer(lifetime_.guard([request = std::move(request), error] {
    const Message& message = request->message;
    const std::vector<std::byte> zeros(get_data_bytes(message));
    request->done(error, {.end_block = BlockIndex(message.first_block() + message.block_count())},
                  zeros);
  }));
}

void MemberSnapshotReader::reload_record() {
  next_load_time_ = loop_.get_time() + kRetryDelay;
  load_record_(lifetime_.guard([this](const absl::StatusOr<proto::VolumeRecord>& record) {
    is_deleted_ = absl::IsNotFound(record.status());
    if (record.ok()) set_record(*record);
    for (std::unique_ptr<Request>& request : std::exchange(waiting_requests_, {})) {
      is_deleted_ ? finish_without_member(std::move(request), IoError::kDeleted)
                  : send_request(std::move(request));
    }
  }));
}

}  // namespace remora
