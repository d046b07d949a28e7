#include "replication/snapshot/member_snapshot_reader.h"

#include "base/status_macros.h"
#include "metadata/snapshots.h"
#include "metadata/volume_records.h"
#include "proto/conversions.h"
#include "replication/protocol/block_runs.h"
#include "replication/protocol/host_context.h"

namespace remora {
namespace {

using Message = proto::ReadSnapshotRequest;

constexpr Duration kMonitorInterval = 10s;
constexpr Duration kFailedMemberAvoidance = 1s;
constexpr Duration kIncompleteMemberAvoidance = 100ms;

uint64_t get_data_bytes(const Message& request) {
  return request.kind() == Message::KIND_DATA ? request.block_count() * kBlockBytes : 0;
}

uint64_t get_cost_bytes(const Message& request) {
  return std::max(get_data_bytes(request), kBlockBytes);
}

proto::FillRequest make_slice_request(const Message& read) {
  proto::FillRequest request;
  request.set_first_block(read.first_block());
  request.set_end_block(read.first_block() + read.block_count());
  request.set_chunk_count(get_chunk_count(request.end_block() * kBlockBytes));
  *request.mutable_known_versions() =
      encode_intervals(SequenceSet(Sequence(1), Sequence(read.since_sequence() + 1)));
  request.set_omit_data(read.kind() != Message::KIND_DATA);
  request.set_purpose(read.has_copy_purpose() ? read.copy_purpose() : proto::FILL_PURPOSE_REPAIR);
  request.set_is_guest_read(!read.has_copy_purpose());
  if (read.kind() != Message::KIND_CURRENT_LISTING) request.set_snapshot(read.sequence());
  return request;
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
  // After a rollback of etcd, the record may omit the only members that work.
  const auto is_removed = [&](const auto& entry) {
    return metadata::find_member(record, entry.first) == nullptr &&
           (!entry.second.is_working || entry.second.is_spare());
  };
  for (const proto::Member& member : record.members())
    sources_[ReplicaId(member.replica_id())].member = member;
  if (std::erase_if(sources_, is_removed) == 0) return;
  const auto is_orphaned = [this](const auto& entry) { return !sources_.contains(entry.first); };
  std::vector<RequestId> interrupted_ids;
  for (auto& [id, request] : requests_) {
    if (std::erase_if(request.attempts, is_orphaned) != 0) interrupted_ids.push_back(id);
  }
  for (const RequestId id : interrupted_ids) continue_request(requests_.at(id));
}

// Every change of the members ends with the removal of one, which then fails its probe.
void MemberSnapshotReader::monitor_members() {
  if (sequence_ == Sequence()) return;
  monitor_timer_.start(kMonitorInterval, [this] { monitor_members(); });
  if (sources_.empty()) return schedule_reload();
  Message probe;
  probe.set_kind(Message::KIND_LISTING);
  probe.set_block_count(1);
  probe.set_sequence(sequence_.value());
  for (auto& [id, source] : sources_) {
    if (source.is_spare()) continue;
    if (std::exchange(source.is_probed, true)) {
      source.is_working = false;
      schedule_reload();
      continue;
    }
    *probe.mutable_replica() = metadata::make_replica_address(volume_id_, source.member);
    const auto handle_result = [this, &source](const auto& response) {
      source.is_probed = false;
      source.is_working = response.ok();
      if (!response.ok()) schedule_reload();
    };
    get_channel(source).call(rpc::kReadSnapshot, probe, rpc::kNoTimeout,
                             source.lifetime.guard(handle_result));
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

bool MemberSnapshotReader::Request::has_attempt(Outcome outcome) const {
  return std::ranges::any_of(attempts,
                             [=](const auto& entry) { return entry.second.outcome == outcome; });
}

void MemberSnapshotReader::start_request(Message::Kind kind, BlockSet::Interval blocks,
                                         Sequence since, Sequence sequence, Completion done) {
  Request& request = requests_[++last_request_id_];
  request.id = last_request_id_;
  request.done = std::move(done);
  request.message.set_kind(kind);
  request.message.set_first_block(blocks.begin.value());
  request.message.set_block_count(blocks.end - blocks.begin);
  request.message.set_since_sequence(since.value());
  request.message.set_sequence(sequence.value());
  if (copy_purpose_) request.message.set_copy_purpose(*copy_purpose_);
  if (since >= sequence) return finish_without_member(request.id, IoError::kNone);
  continue_request(request);
}

MemberSnapshotReader::Request MemberSnapshotReader::remove_request(RequestId id) {
  Request request = std::move(requests_.extract(id).mapped());
  for (const auto& [replica_id, attempt] : request.attempts)
    sources_.at(replica_id).queue.erase({get_data_bytes(request.message) != 0, id});
  return request;
}

rpc::Channel& MemberSnapshotReader::get_channel(Source& source) {
  if (!source.channel) {
    source.channel = channels_.share_channel(
        source.member.host(), rpc::Route::to_store(StoreId(source.member.store_id()),
                                                   copy_purpose_ ? rpc::TrafficClass::kCopy
                                                                 : rpc::TrafficClass::kForeground));
  }
  return *source.channel;
}

// An owner's hedge goes to an idle member, but these requests load all members equally. Under
// overload, a hedge to one with as long a queue would only multiply the work.
bool MemberSnapshotReader::is_candidate(const Source& source, const Request& request) const {
  const auto attempt = request.attempts.find(source.get_id());
  if (!request.has_attempt(Outcome::kPending)) return attempt == request.attempts.end();
  const Instant now = loop_.get_time();
  if (attempt != request.attempts.end() &&
      (attempt->second.outcome == Outcome::kPending ||
       attempt->second.outcome == Outcome::kDamaged ||
       now < attempt->second.start_time + kFailedMemberAvoidance)) {
    return false;
  }
  if (source.is_spare() && !request.has_attempt(Outcome::kOutdated) &&
      now < std::max(last_answer_time_, request.start_time) + HedgePolicy::kMaxWait) {
    return false;
  }
  return source.start_times.empty() ||
         2 * (now - *source.start_times.begin()) <= now - request.start_time;
}

MemberSnapshotReader::Source* MemberSnapshotReader::choose_source(const Request& request) {
  const auto get_cost = [&, now = loop_.get_time()](const Source& source) {
    return std::tuple(request.attempts.contains(source.get_id()),
                      std::max(source.avoidance_end_time, now), source.state.is_avoided(now),
                      source.is_spare(), !source.state.has_capacity(),
                      source.member.host() != local_host_, source.member.role() != proto::ROLE_FULL,
                      source.start_times.size() + source.queue.size());
  };
  Source* chosen = nullptr;
  for (auto& [id, source] : sources_) {
    if (!is_candidate(source, request)) continue;
    if (chosen == nullptr || get_cost(source) < get_cost(*chosen)) chosen = &source;
  }
  return chosen;
}

void MemberSnapshotReader::continue_request(Request& request) {
  if (Source* const source = choose_source(request)) return start_attempt(request, *source);
  request_slices(request);
  if (!request.has_attempt(Outcome::kPending)) finish_round(request);
}

void MemberSnapshotReader::start_attempt(Request& request, Source& source) {
  request.send_time = loop_.get_time();
  if (!request.has_attempt(Outcome::kPending)) request.start_time = request.send_time;
  request.attempts[source.get_id()] = {request.send_time};
  source.queue.emplace(get_data_bytes(request.message) != 0, request.id);
  send_attempts(source);
  if (!hedge_timer_.is_running())
    hedge_timer_.start(hedge_policy_.get_delay(), [this] { hedge_late_requests(); });
}

void MemberSnapshotReader::send_attempts(Source& source) {
  while (!source.queue.empty() && source.state.has_capacity()) {
    Request& request = requests_.at(source.queue.extract(source.queue.begin()).value().second);
    const uint64_t cost_bytes = get_cost_bytes(request.message);
    source.state.record_request(cost_bytes);
    const auto start_time =
        source.start_times.insert(request.attempts.at(source.get_id()).start_time);
    auto finish_attempt = [this, &source, id = request.id, cost_bytes, start_time](
                              const absl::StatusOr<proto::ReadSnapshotResponse>& response,
                              Bytes data) {
      const Instant now = loop_.get_time();
      const auto entry = requests_.find(id);
      source.state.record_reply(cost_bytes, entry != requests_.end() && response.ok(), now);
      if (response.ok()) hedge_policy_.record_latency(now - *start_time);
      source.is_working = response.ok();
      source.start_times.erase(start_time);
      send_attempts(source);
      if (entry != requests_.end()) handle_reply(entry->second, source, response, data);
    };
    *request.message.mutable_replica() = metadata::make_replica_address(volume_id_, source.member);
    get_channel(source).call_with_data(rpc::kReadSnapshot, request.message, rpc::kNoTimeout,
                                       source.lifetime.guard(finish_attempt));
  }
}

void MemberSnapshotReader::handle_reply(Request& request, Source& source,
                                        const absl::StatusOr<proto::ReadSnapshotResponse>& response,
                                        Bytes data) {
  absl::StatusOr<BlockListing> listing =
      response.ok() ? decode_listing(request.message, *response, data) : response.status();
  if (listing.ok() && source.is_spare() && !response->is_trim_checked())
    listing = absl::OutOfRangeError("only the spare's slices are safe from a trim");
  if (listing.ok()) {
    record_answer(request, source);
    return remove_request(request.id).done(IoError::kNone, *listing, data);
  }
  Outcome& outcome = request.attempts.at(source.get_id()).outcome;
  if (absl::IsDataLoss(listing.status())) {
    outcome = Outcome::kDamaged;
  } else if (absl::IsOutOfRange(listing.status())) {
    outcome = Outcome::kOutdated;
    source.avoidance_end_time = loop_.get_time() + kIncompleteMemberAvoidance;
  } else {
    outcome = Outcome::kUnavailable;
    source.avoidance_end_time = loop_.get_time() + kFailedMemberAvoidance;
  }
  continue_request(request);
}

void MemberSnapshotReader::record_answer(const Request& request, const Source& source) {
  const Instant now = loop_.get_time();
  if (!source.is_spare()) last_answer_time_ = now;
  if (get_data_bytes(request.message) == 0) return;
  const Instant start_time = request.attempts.at(source.get_id()).start_time;
  hedge_policy_.record_answer(get_cost_bytes(request.message), now - start_time);
  for (const auto& [id, attempt] : request.attempts) {
    if (attempt.outcome == Outcome::kPending && attempt.start_time < start_time)
      sources_.at(id).state.record_loss(now);
  }
}

void MemberSnapshotReader::hedge_late_requests() {
  const Instant now = loop_.get_time();
  const Duration delay = hedge_policy_.get_delay();
  bool is_any_pending = false;
  std::vector<RequestId> damaged_ids;
  for (auto& [id, request] : requests_) {
    if (!request.has_attempt(Outcome::kPending)) continue;
    is_any_pending = true;
    if (now < request.send_time + delay) continue;
    Source* const source = choose_source(request);
    if (source == nullptr) {
      request_slices(request);
      if (now < request.start_time + HedgePolicy::kMaxWait) continue;
      // A hung member never ends the round, so the steps of finish_round() cannot wait for it.
      if (request.has_attempt(Outcome::kDamaged) && get_data_bytes(request.message) > kBlockBytes) {
        damaged_ids.push_back(id);  // The caller repeats it block by block.
      } else if (now >= last_answer_time_ + HedgePolicy::kMaxWait) {
        schedule_reload();
      }
    } else if (hedge_policy_.admit_hedge(get_cost_bytes(request.message), request.send_time, now)) {
      start_attempt(request, *source);
    }
  }
  for (const RequestId id : damaged_ids) finish_without_member(id, IoError::kDamaged);
  if (is_any_pending) hedge_timer_.start(delay, [this] { hedge_late_requests(); });
}

// A member that has answered as outdated has no writes that the volume has lost, which a slice does
// not show.
void MemberSnapshotReader::request_slices(Request& request) {
  const auto is_outdated = [](const auto& entry) {
    return entry.second.outcome == Outcome::kOutdated;
  };
  // A spare or an incoming member is no reason to merge while a full one is merely busy.
  const bool awaits_answer = request.has_attempt(Outcome::kPending) &&
                             loop_.get_time() < last_answer_time_ + HedgePolicy::kMaxWait;
  if (awaits_answer && std::ranges::none_of(request.attempts, [&](const auto& entry) {
        return is_outdated(entry) && sources_.at(entry.first).member.role() == proto::ROLE_FULL;
      })) {
    return;
  }
  for (const auto& entry : request.attempts) {
    if (!is_outdated(entry)) continue;
    if (!request.merger) {
      request.merger =
          std::make_unique<SliceMerger>(loop_, make_slice_request(request.message),
                                        [this, id = request.id] { finish_merged_request(id); });
    }
    Source& source = sources_.at(entry.first);
    request.merger->request_slice(get_channel(source),
                                  metadata::make_replica_address(volume_id_, source.member));
  }
}

void MemberSnapshotReader::finish_merged_request(RequestId id) {
  const Request& request = requests_.at(id);
  if (!request.merger->is_current_at(Sequence(request.message.sequence()))) return;
  const BlockListing listing = request.merger->build_listing();
  std::vector<std::byte> data(get_data_bytes(request.message));
  if (!data.empty() &&
      listing.end_block.value() != request.message.first_block() + request.message.block_count()) {
    return;
  }
  request.merger->copy_blocks(data);
  remove_request(id).done(IoError::kNone, listing, data);
}

// A member that has not answered may have the only intact copy of a block.
void MemberSnapshotReader::finish_round(Request& request) {
  const bool may_succeed_later = std::ranges::any_of(request.attempts, [this](const auto& entry) {
    const proto::Role role = sources_.at(entry.first).member.role();
    return entry.second.outcome == Outcome::kOutdated
               ? role == proto::ROLE_FULL
               : entry.second.outcome == Outcome::kUnavailable && role != proto::ROLE_SPARE;
  });
  // Each member may refuse its slice for another block.
  const bool needs_split = request.merger && request.merger->has_damaged_slice() &&
                           get_data_bytes(request.message) > kBlockBytes;
  if (needs_split || (request.has_attempt(Outcome::kDamaged) &&
                      (!may_succeed_later || request.message.block_count() > 1))) {
    return finish_without_member(request.id, IoError::kDamaged);
  }
  request.attempts.clear();
  waiting_request_ids_.push_back(request.id);
  schedule_reload();
}

void MemberSnapshotReader::finish_without_member(RequestId id, IoError error) {
  Request request = remove_request(id);
  request.merger.reset();
  loop_.defer(lifetime_.guard([request = std::move(request), error]() mutable {
    const Message& message = request.message;
    const std::vector<std::byte> zeros(get_data_bytes(message));
    request.done(error, {.end_block = BlockIndex(message.first_block() + message.block_count())},
                 zeros);
  }));
}

void MemberSnapshotReader::schedule_reload() {
  if (load_timer_.is_running()) return;
  const Instant now = loop_.get_time();
  load_timer_.start(std::max(next_load_time_, now) - now, [this] { reload_record(); });
}

// The known members may recover while etcd is unavailable, so a slow load delays no round.
void MemberSnapshotReader::reload_record() {
  next_load_time_ = loop_.get_time() + kRetryDelay;
  if (std::exchange(is_loading_, true)) return retry_waiting_requests();
  if (!waiting_request_ids_.empty()) schedule_reload();
  load_record_(lifetime_.guard([this](const absl::StatusOr<proto::VolumeRecord>& record) {
    is_loading_ = false;
    load_timer_.cancel();
    is_deleted_ = absl::IsNotFound(record.status());
    if (record.ok()) set_record(*record);
    retry_waiting_requests();
  }));
}

void MemberSnapshotReader::retry_waiting_requests() {
  for (const RequestId id : std::exchange(waiting_request_ids_, {})) {
    const auto entry = requests_.find(id);
    if (entry == requests_.end()) continue;  // Its merger has completed it.
    is_deleted_ ? finish_without_member(id, IoError::kDeleted) : continue_request(entry->second);
  }
}

}  // namespace remora
