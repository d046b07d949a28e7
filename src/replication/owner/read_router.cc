#include "replication/owner/read_router.h"

#include <bit>

#include "base/check.h"

namespace remora {
namespace {

// Local reads of holes complete without I/O, so a limit in flight does not bound an iteration.
constexpr uint64_t kMaxIterationReadBytes = 256 * kKiB;
constexpr Duration kReadRetryDelay = 20ms;

uint64_t get_cost_bytes(const ReadQuery& query) {
  return (query.kind == ReadKind::kData ? query.block_count : 1) * kBlockBytes;
}

bool is_readable(const MemberLink& link, Sequence damaged_version) {
  return link.is_spare() ? link.session.report && damaged_version != Sequence()
                         : link.is_streaming();
}

}  // namespace

ReadRouter::ReadRouter(EventLoop& loop, const MemberLinks& links, const WriteStream& stream,
                       const ReadLease& lease, ReadHeat& heat, FairShare& share,
                       Callback<void()> request_lease)
    : loop_(loop),
      links_(links),
      stream_(stream),
      lease_(lease),
      heat_(heat),
      share_(share),
      request_lease_(std::move(request_lease)),
      start_budget_(loop, kMaxIterationReadBytes, [this] { start_reads(); }),
      hedge_timer_(loop),
      retry_timer_(loop) {}

void ReadRouter::read(const ReadQuery& query, Completion done) {
  if (query.kind == ReadKind::kData) heat_.record_read(get_chunk(query.first_block));
  const Slot slot =
      unstarted_reads_.push_back(reads_.insert({.query = query, .done = std::move(done)}));
  if (slot >= generations_.size()) generations_.resize(slot + 1);
  start_reads();
}

ReadRouter::Read* ReadRouter::find_read(ReadId id) {
  return generations_[id.slot] == id.generation ? &reads_[id.slot] : nullptr;
}

MemberReadState& ReadRouter::get_state(MemberMask member) {
  return member_states_[std::countr_zero(member)];
}

void ReadRouter::start_reads() {
  while (!unstarted_reads_.empty() && !start_budget_.is_exhausted() &&
         share_.admit_request(FairShare::Direction::kRead, started_bytes_)) {
    const Slot slot = unstarted_reads_.pop_front();
    Read& read = reads_[slot];
    const uint64_t size_bytes = get_cost_bytes(read.query);
    share_.record_start(FairShare::Direction::kRead, started_bytes_, size_bytes);
    start_budget_.consume_bytes(size_bytes);
    started_bytes_ += size_bytes;
    read.start_time = loop_.get_time();
    send_read({slot, generations_[slot]}, read.start_time);
  }
}

void ReadRouter::finish_read(Slot slot, IoError error, Bytes result) {
  Read read = reads_.remove(slot);
  ++generations_[slot];
  REMORA_CHECK_LE(get_cost_bytes(read.query), started_bytes_);
  started_bytes_ -= get_cost_bytes(read.query);
  if (started_bytes_ == 0) {
    hedge_timer_.cancel();
    while (!hedge_candidates_.empty()) hedge_candidates_.pop_front();
  }
  start_reads();
  read.done(error, result);
}

void ReadRouter::retry_waiting_reads() {
  start_reads();
  // Without a lease each report would request another round, which the local member answers at
  // once.
  if (waiting_reads_.empty() || (retry_timer_.is_running() && !lease_.is_valid())) return;
  retry_timer_.cancel();
  for (const ReadId id : std::exchange(waiting_reads_, {})) {
    if (Read* read = find_read(id)) {
      read->is_waiting = false;
      send_read(id, loop_.get_time());
    }
  }
}

void ReadRouter::forget_members(MemberMask members) {
  if (members == 0) return;
  for (MemberMask rest = members; rest != 0; rest &= rest - 1) get_state(rest) = {};
  for (const auto slot : attempts_.list_slots()) attempts_[slot].member &= ~members;
  for (const Slot slot : reads_.list_slots()) {
    Read& read = reads_[slot];
    const bool was_awaited = (read.unanswered & members) != 0;
    for (MemberMask* mask : {&read.unanswered, &read.tried, &read.failed, &read.damaged})
      *mask &= ~members;
    if (was_awaited) postpone_read({slot, generations_[slot]});
  }
}

MemberLink* ReadRouter::choose_member(const Read& read, Instant now) {
  // A member that is stalled accumulates unanswered appends, and so is avoided.
  const auto get_cost = [&](const MemberLink& link) {
    return std::tuple(get_state(link.bit).is_avoided(now), !link.is_local, !link.is_full(),
                      link.session.unanswered_count);
  };
  MemberLink* best = nullptr;
  for (const auto& link : links_) {
    if ((link->bit & read.tried) != 0 || !is_readable(*link, read.damaged_version) ||
        !get_state(link->bit).has_capacity()) {
      continue;
    }
    if (best == nullptr || get_cost(*link) < get_cost(*best)) best = link.get();
  }
  return best;
}

void ReadRouter::send_read(ReadId id, Instant now) {
  Read& read = reads_[id.slot];
  MemberLink* link = choose_member(read, now);
  if (link == nullptr || !lease_.is_valid()) return postpone_read(id);
  const Attempt attempt{id,
                        now,
                        get_cost_bytes(read.query),
                        link->bit,
                        read.unanswered,
                        link->is_local,
                        link->is_spare()};
  read.send_time = now;
  read.tried |= link->bit;
  read.unanswered |= link->bit;
  get_state(link->bit).record_request(attempt.cost_bytes);
  hedge_candidates_.push_back(attempt);
  if (!hedge_timer_.is_running()) {
    hedge_timer_.start(hedge_policy_.get_delay(), [this] { hedge_late_reads(); });
  }
  ReadRequest request{stream_.make_header(*link), read.query};
  // No later write has changed the block, so the spare needs no coverage above its version.
  if (attempt.is_spare) request.header.commit_point = read.damaged_version;
  link->channel->call_raw(rpc::kRead, {view_struct(request)}, rpc::kNoTimeout,
                          lifetime_.guard([this, slot = attempts_.insert(attempt)](
                                              const absl::Status& status, rpc::Payload reply) {
                            handle_reply(attempts_.remove(slot), status, reply);
                          }));
}

void ReadRouter::handle_reply(const Attempt& attempt, const absl::Status& status,
                              rpc::Payload reply) {
  if (attempt.member == 0) return;
  const Instant now = loop_.get_time();
  Read* read = find_read(attempt.read);
  get_state(attempt.member).record_reply(attempt.cost_bytes, read != nullptr && status.ok(), now);
  if (status.ok()) hedge_policy_.record_latency(now - attempt.send_time);
  if (read == nullptr) return;
  read->unanswered &= ~attempt.member;
  const auto header = consume_struct<ReadReply>(reply.body);
  // A version above the commit point was committed by a later epoch, whose takeover has begun.
  const bool is_current =
      status.ok() && header && header->max_version <= stream_.get_commit_point();
  const bool is_trimmed =
      is_current && attempt.is_spare && header->max_version < read->damaged_version;
  if (is_current && !is_trimmed && read->query.is_valid_result(reply.data) && lease_.is_valid()) {
    record_answer(*read, attempt, now);
    if (header->is_shared != 0) share_.record_sharing();
    return finish_read(attempt.read.slot, IoError::kNone, reply.data);
  }
  const bool has_only_version = is_current && reply.data.empty();
  if (has_only_version && !attempt.is_spare && read->damaged_version == Sequence())
    read->damaged_version = header->max_version;
  read->failed &= ~attempt.member;
  read->damaged &= ~attempt.member;
  if (has_only_version || absl::IsDataLoss(status)) read->damaged |= attempt.member;
  // A failed connection or an expired lease is no evidence about the member's copy.
  if ((read->damaged & attempt.member) != 0 || is_trimmed || absl::IsOutOfRange(status)) {
    read->failed |= attempt.member;
    if (is_damaged_everywhere(*read) || needs_split(*read, now))
      return finish_read(attempt.read.slot, IoError::kDamaged, {});
    merge_if_outdated_everywhere(attempt.read);
  }
  send_read(attempt.read, now);
}

void ReadRouter::record_answer(const Read& read, const Attempt& attempt, Instant now) {
  share_.record_completion(FairShare::Direction::kRead, read.start_time, now);
  if (read.query.kind != ReadKind::kData) return;
  hedge_policy_.record_answer(attempt.cost_bytes, now - attempt.send_time);
  for (MemberMask late = read.unanswered & attempt.earlier_members; late != 0; late &= late - 1) {
    get_state(late).record_loss(now);
  }
  attempt.is_local ? counts_.set_local(counts_.local() + 1)
                   : counts_.set_remote(counts_.remote() + 1);
}

bool ReadRouter::is_damaged_everywhere(const Read& read) const {
  const MemberMask lost = links_.select(
      [](const MemberLink& link) { return link.is_reported_lost && !link.is_streaming(); });
  const MemberMask full = links_.select([](const MemberLink& link) { return link.is_full(); });
  // An incoming member or a spare may have the only intact copy. The caller repeats a failed read
  // of several blocks for each block, which yields the version that a spare needs.
  const MemberMask candidates = links_.select([&read](const MemberLink& link) {
    return !link.is_spare() || !link.session.report || read.damaged_version != Sequence();
  });
  return read.damaged != 0 && (full & ~lost & ~read.damaged) == 0 &&
         (candidates & ~lost & ~read.failed) == 0;
}

// Each member may refuse its slice for another block. Until the timeout, intact slices may suffice.
bool ReadRouter::needs_split(const Read& read, Instant now) {
  return read.merged_read && read.merged_read->has_damaged_slice() &&
         read.query.kind == ReadKind::kData && read.query.block_count > 1 &&
         now >= read.start_time + HedgePolicy::kMaxWait;
}

void ReadRouter::merge_if_outdated_everywhere(ReadId id) {
  Read& read = reads_[id.slot];
  const MemberMask copies =
      links_.select([](const MemberLink& link) { return is_readable(link, Sequence()); });
  if ((copies & ~read.failed) != 0 || (copies & ~read.damaged) == 0) return;
  if (!read.merged_read) {
    read.merged_read = std::make_unique<MergedRead>(loop_, read.query, stream_.get_commit_point(),
                                                    [this, id] { finish_merged_read(id.slot); });
  }
  read.merged_read->request_slices(links_);
}

// The checks are those of a member's answer.
void ReadRouter::finish_merged_read(Slot slot) {
  const MergedRead& read = *reads_[slot].merged_read;
  if (read.get_max_version() > stream_.get_commit_point() || !lease_.is_valid()) return;
  const std::optional<Buffer> result = read.build_result();
  if (!result) return;
  if (reads_[slot].query.kind == ReadKind::kData) counts_.set_remote(counts_.remote() + 1);
  finish_read(slot, IoError::kNone, result->bytes());
}

void ReadRouter::postpone_read(ReadId id) {
  Read& read = reads_[id.slot];
  read.tried = read.unanswered;
  // A slow member's answer must still be able to complete the proof of damage.
  if (read.unanswered == 0) read.failed = read.damaged = 0;
  if (!std::exchange(read.is_waiting, true)) waiting_reads_.push_back(id);
  if (retry_timer_.is_running()) return;
  retry_timer_.start(kReadRetryDelay, [this] { retry_waiting_reads(); });
  if (!lease_.is_valid()) request_lease_();
}

void ReadRouter::hedge_late_reads() {
  const Instant now = loop_.get_time();
  const Duration delay = hedge_policy_.get_delay();
  for (; !hedge_candidates_.empty(); hedge_candidates_.pop_front()) {
    const Attempt attempt = hedge_candidates_.front();
    const Read* read = find_read(attempt.read);
    if (read == nullptr || read->is_waiting || read->send_time != attempt.send_time) continue;
    const Duration remaining = attempt.send_time + delay - now;
    if (remaining > 0s || !hedge_policy_.admit_hedge(attempt.cost_bytes, attempt.send_time, now)) {
      return hedge_timer_.start(remaining > 0s ? remaining : delay, [this] { hedge_late_reads(); });
    }
    send_read(attempt.read, now);
  }
}

}  // namespace remora
