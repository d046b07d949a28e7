#include "replication/owner/write_stream.h"

#include <bit>
#include <functional>

#include "base/check.h"
#include "replication/owner/link_congestion.h"

namespace remora {
namespace {

constexpr uint64_t kMaxUncommittedCount = 1024;
constexpr uint64_t kMaxUncommittedBytes = 8 * kMiB;
// Per member. At least the limits above, so that a member which keeps up never waits.
constexpr uint64_t kMaxUnansweredCount = 2 * kMaxUncommittedCount;
constexpr uint64_t kMaxUnansweredBytes = 2 * kMaxUncommittedBytes;
// Beyond these, a slow member gets a gap.
constexpr uint64_t kMaxEntryCount = 8 * kMaxUncommittedCount;
constexpr uint64_t kMaxEntryBytes = 4 * kMaxUncommittedBytes;

constexpr int kHedgeDelayFactor = 3;  // Of the mean commit latency.
constexpr Duration kMinHedgeDelay = 500us;
constexpr Duration kMaxHedgeDelay = 5ms;
// Overloaded members still commit records. If none commits for this long, they may be cut off.
constexpr Duration kSilenceTimeout = 20ms;

// Small enough that a member works on one frame while the next is in transit.
constexpr uint64_t kMaxBatchBytes = 64 * kKiB;
// With fewer uncommitted records, a held frame would rarely be joined by another.
constexpr uint64_t kMinHoldingCount = 3;
// With fewer records in a mean iteration, the thread has time for every send, and gains more by
// committing on the fastest members. See journal/write-path.md.
constexpr double kMinHoldingBatchSize = 3;
// Per member. Timing a frame takes two readings of the clock.
constexpr Duration kTimingInterval = 10ms;

// A record without data costs a store about as much for each of its chunks as a block does.
uint32_t get_cost_bytes(const RecordHeader& header) {
  return kBlockBytes * (header.kind == RecordKind::kData
                            ? header.block_count
                            : 1 + (header.block_count / kBlocksPerChunk));
}

}  // namespace

void WriteStream::start(Epoch epoch, Sequence commit_point) {
  REMORA_CHECK(entries_.empty());
  epoch_ = epoch;
  commit_point_ = commit_point;
  first_sequence_ = commit_point + 1;
  for (const auto& link : links_) {
    if (link->is_streaming()) start_link(*link);
  }
}

RequestHeader WriteStream::make_header(const MemberLink& link) const {
  return {link.address, epoch_, is_publishing_commits_ ? commit_point_ : Sequence()};
}

bool WriteStream::has_capacity() {
  return get_last_sequence() - commit_point_ < kMaxUncommittedCount &&
         uncommitted_bytes_ < kMaxUncommittedBytes &&
         share_.admit_request(FairShare::Direction::kWrite, uncommitted_bytes_);
}

Sequence WriteStream::append_new(RecordHeader header, Buffer data) {
  header.epoch = epoch_;
  header.sequence = get_last_sequence() + 1;
  header.set_snapshot_stamp(snapshot_stamp_);
  RecordDescriptor record{header};
  for (uint32_t index = 0; index < header.get_data_block_count(); ++index) {
    record.checksums[index] =
        compute_checksum(data.bytes().subspan(index * kBlockBytes, kBlockBytes));
  }
  append(record, std::move(data));
  return header.sequence;
}

void WriteStream::append(const RecordDescriptor& record, Buffer data) {
  REMORA_CHECK_EQ(record.header.sequence, get_last_sequence() + 1);
  const uint32_t cost_bytes = get_cost_bytes(record.header);
  share_.record_start(FairShare::Direction::kWrite, uncommitted_bytes_, cost_bytes);
  entry_bytes_ += data.size();
  uncommitted_bytes_ += cost_bytes;
  entries_.push_back({record, std::move(data), loop_.get_time()});
  if (!hedge_timer_.is_running()) schedule_hedge_check();
  if (++unsent_count_ > 1) return;
  loop_.defer(lifetime_.guard([this] {
    mean_batch_size_ += (std::exchange(unsent_count_, 0) - mean_batch_size_) / 64;
    for (const auto& link : links_) send_records(*link);
  }));
}

std::optional<Buffer> WriteStream::find_uncommitted_block(BlockIndex block) const {
  for (Sequence sequence = get_last_sequence(); sequence > commit_point_; sequence = sequence - 1) {
    const Entry& entry = entries_[sequence - first_sequence_];
    if (auto content = find_block(entry.record.header, entry.data, block)) return content;
  }
  return std::nullopt;
}

void WriteStream::start_link(MemberLink& link) {
  link.state = MemberLink::State::kStreaming;
  link.session.next_sequence = commit_point_ + 1;
  link.session.acknowledged_sequence = commit_point_;
}

void WriteStream::forget_members(MemberMask members) {
  for (Sequence sequence = commit_point_ + 1; sequence <= get_last_sequence(); ++sequence) {
    get_entry(sequence).acknowledged &= ~members;
  }
}

MemberMask WriteStream::select_copies() const {
  return links_.select(std::mem_fn(&MemberLink::is_streaming_copy)) & ~skipped_members_;
}

// Without a quorum that has space, no data is appended, but discards must still commit.
void WriteStream::handle_link_change() {
  const bool has_writable_quorum = links_.can_commit(
      [](const MemberLink& link) { return link.is_streaming() && !link.is_nearly_full; });
  skipped_members_ =
      has_writable_quorum ? links_.select(std::mem_fn(&MemberLink::is_nearly_full)) : 0;
  is_member_missing_ = !links_.can_commit(select_copies());
  for (const auto& link : links_) send_records(*link);
  advance_commit_point();
  if (!hedge_timer_.is_running() && commit_point_ < get_last_sequence()) schedule_hedge_check();
}

// A late or unannounced spare keeps receiving, but another one is selected beside it.
MemberMask WriteStream::select_spares() const {
  if (!is_member_missing_ && late_members_ == 0) return 0;
  MemberMask quorum = ~late_members_ & select_copies();
  MemberMask spares = 0;
  enum class Sharing : uint8_t { kNone, kZone, kDomain };
  for (const Sharing sharing : {Sharing::kNone, Sharing::kZone, Sharing::kDomain}) {
    for (const auto& link : links_) {
      if (!link->is_streaming() || !link->is_spare()) continue;
      if (links_.can_commit(quorum)) return spares;
      if (sharing < Sharing::kZone && (link->zone_members & quorum) != 0) continue;
      if (sharing < Sharing::kDomain && (link->domain_members & quorum) != 0) continue;
      if ((skipped_members_ & link->bit) != 0) continue;
      spares |= link->bit;
      quorum |= link->bit & ~late_members_;
    }
  }
  return spares;
}

bool WriteStream::is_receiving(const MemberLink& link) const {
  return link.is_streaming() && (!link.is_spare() || (select_spares() & link.bit) != 0);
}

// That is the slowest remote member of four or more, as during a relocation. Holding keeps it the
// slowest until another one stalls.
bool WriteStream::may_hold_frame(const MemberLink& link) const {
  if (late_members_ != 0 || get_last_sequence() - commit_point_ < kMinHoldingCount ||
      mean_batch_size_ < kMinHoldingBatchSize) {
    return false;
  }
  const MemberMask copies = links_.select(std::mem_fn(&MemberLink::is_streaming_copy));
  if (std::popcount(copies) <= kCopyCount) return false;
  const MemberLink* slowest = nullptr;
  for (const auto& other : links_) {
    if ((other->bit & copies) != 0 && !other->is_local &&
        (slowest == nullptr ||
         other->session.acknowledged_sequence < slowest->session.acknowledged_sequence) &&
        links_.can_commit(static_cast<MemberMask>(copies & ~other->bit))) {
      slowest = other.get();
    }
  }
  return slowest == &link;
}

void WriteStream::send_records(MemberLink& link) {
  if (!is_receiving(link)) return;
  MemberLink::Session& session = link.session;
  const bool is_skipped = (skipped_members_ & link.bit) != 0;
  if (link.is_spare() || is_skipped || session.next_sequence < first_sequence_) {
    session.next_sequence = std::max(session.next_sequence, commit_point_ + 1);
  }
  Sequence end = is_skipped ? session.next_sequence : get_last_sequence() + 1;
  while (end <= get_last_sequence() && get_entry(end).data.size() == 0) ++end;
  while (session.next_sequence < end && session.unanswered_count < kMaxUnansweredCount &&
         session.unanswered_bytes < kMaxUnansweredBytes) {
    send_batch(link, end);
  }
}

void WriteStream::send_batch(MemberLink& link, Sequence end) {
  const auto append_to_body = [this](Bytes bytes) {
    batch_body_.insert(batch_body_.end(), bytes.begin(), bytes.end());
  };
  append_to_body(view_struct(make_header(link)));
  MemberLink::Session& session = link.session;
  REMORA_CHECK_LE(first_sequence_, session.next_sequence);
  Batch batch{session.next_sequence};
  if (get_entry(batch.first_sequence).issue_time >= link.timed_append_time + kTimingInterval &&
      !session.is_timing_append) {
    batch.is_timed = session.is_timing_append = true;
    link.timed_append_time = loop_.get_time();
  }
  for (; session.next_sequence < end && batch.cost_bytes < kMaxBatchBytes;
       ++session.next_sequence) {
    const Entry& entry = get_entry(session.next_sequence);
    append_to_body(entry.record.encode());
    if (entry.data.size() > 0) batch_data_.push_back(entry.data);
    ++batch.record_count;
    batch.cost_bytes += get_cost_bytes(entry.record.header);
  }
  const bool may_be_held = batch.cost_bytes < kMaxBatchBytes && may_hold_frame(link);
  session.unanswered_count += batch.record_count;
  session.unanswered_bytes += batch.cost_bytes;
  link.channel->call_raw(rpc::kAppend,
                         {.body = batch_body_,
                          .data_buffers = batch_data_,
                          .may_stay_scattered = true,
                          .may_be_held = may_be_held},
                         rpc::kNoTimeout,
                         link.session_lifetime.guard(
                             [this, &link, batch](const absl::Status& status, rpc::Payload reply) {
                               handle_reply(link, batch, status, reply.body);
                             }));
  batch_body_.clear();
  batch_data_.clear();
}

void WriteStream::handle_reply(MemberLink& link, Batch batch, const absl::Status& status,
                               Bytes body) {
  REMORA_CHECK_LE(batch.record_count, link.session.unanswered_count);
  REMORA_CHECK_LE(batch.cost_bytes, link.session.unanswered_bytes);
  link.session.unanswered_count -= batch.record_count;
  link.session.unanswered_bytes -= batch.cost_bytes;
  if (!status.ok()) return listener_.handle_link_failure(link, status);
  const auto reply = consume_struct<AppendReply>(body);
  if (!reply) {
    return listener_.handle_link_failure(link, absl::InvalidArgumentError("truncated reply"));
  }
  if (batch.is_timed) {
    link.session.is_timing_append = false;
    const Instant now = loop_.get_time();
    link.append_latency.record_request(link.timed_append_time, now);
    link.session.last_timed_latency = now - link.timed_append_time;
    link.session.min_timed_latency =
        std::min(link.session.min_timed_latency, link.session.last_timed_latency);
  }
  if (reply->is_shared != 0) share_.record_sharing();
  const Sequence last = batch.first_sequence + (batch.record_count - 1);
  REMORA_CHECK_LE(last, get_last_sequence());
  link.session.acknowledged_sequence = std::max(link.session.acknowledged_sequence, last);
  for (Sequence sequence = std::max(batch.first_sequence, commit_point_ + 1); sequence <= last;
       ++sequence) {
    get_entry(sequence).acknowledged |= link.bit;
  }
  const bool is_nearly_full = reply->is_nearly_full != 0;
  if (std::exchange(link.is_nearly_full, is_nearly_full) != is_nearly_full) {
    if (is_nearly_full) listener_.handle_nearly_full_member();
    return handle_link_change();
  }
  send_records(link);
  advance_commit_point();
}

// The records that a takeover copies are no new writes. If they waited for another domain, the
// owner could neither serve reads nor replace the members of a domain that never returns.
bool WriteStream::is_durable(const Entry& entry) const {
  if (links_.can_commit(entry.acknowledged)) return true;
  return !is_publishing_commits_ && links_.has_quorum(entry.acknowledged) &&
         !links_.can_commit(
             [](const MemberLink& link) { return link.state != MemberLink::State::kFailed; });
}

void WriteStream::advance_commit_point() {
  std::optional<Instant> issue_time;
  while (commit_point_ < std::min(get_last_sequence(), commit_limit_) &&
         is_durable(get_entry(commit_point_ + 1))) {
    const Entry& entry = get_entry(++commit_point_);
    uncommitted_bytes_ -= get_cost_bytes(entry.record.header);
    issue_time = entry.issue_time;
    if (commit_observer_) commit_observer_(entry.record, entry.data);
  }
  REMORA_CHECK_EQ(uncommitted_bytes_ == 0, commit_point_ == get_last_sequence());
  discard_entries();
  if (!issue_time) return;
  if (commit_point_ == get_last_sequence() && late_members_ == 0) {
    hedge_timer_.cancel();
    are_most_slow_ = false;
  }
  const Instant now = loop_.get_time();
  commit_time_ = now;
  const Duration latency = std::min(now - *issue_time, kMaxHedgeDelay);
  mean_commit_latency_ += (latency - mean_commit_latency_) / 256;
  share_.record_completion(FairShare::Direction::kWrite, *issue_time, now);
  listener_.handle_commit(*issue_time);
}

void WriteStream::discard_entries() {
  if (first_sequence_ > commit_point_) return;
  Sequence first_needed = commit_point_ + 1;
  // Over the limit everything committed goes, so that a slow member gets few large gaps.
  if (entries_.size() <= kMaxEntryCount && entry_bytes_ <= kMaxEntryBytes) {
    for (const auto& link : links_) {
      if (link->is_streaming_copy() && (skipped_members_ & link->bit) == 0 &&
          link->session.next_sequence >= first_sequence_) {
        first_needed = std::min(first_needed, link->session.next_sequence);
      }
    }
  }
  for (; first_sequence_ < first_needed; ++first_sequence_) {
    entry_bytes_ -= entries_.pop_front().data.size();
  }
  REMORA_CHECK(!entries_.empty() || entry_bytes_ == 0);
}

void WriteStream::schedule_hedge_check() {
  hedge_check_sequence_ = get_last_sequence();
  start_hedge_timer();
}

void WriteStream::start_hedge_timer() {
  hedge_timer_.start(
      std::clamp(kHedgeDelayFactor * mean_commit_latency_, kMinHedgeDelay, kMaxHedgeDelay),
      [this] { check_for_late_members(); });
}

bool WriteStream::are_others_silent(MemberMask answered) {
  const Instant now = loop_.get_time();
  if (answered == 0) commit_time_ = now;  // The silence counts from the first answer.
  const MemberMask spares =
      links_.select([](const MemberLink& link) { return link.is_streaming() && link.is_spare(); });
  return commit_point_ < get_last_sequence() &&
         links_.can_commit(static_cast<MemberMask>(answered | spares)) &&
         now >= std::max(commit_time_, get_entry(commit_point_ + 1).issue_time) + kSilenceTimeout;
}

void WriteStream::check_for_late_members() {
  const MemberMask answered = links_.select([&](const MemberLink& link) {
    return link.is_streaming() && link.is_counted() &&
           link.session.acknowledged_sequence >= hedge_check_sequence_;
  });
  const MemberMask copies = select_copies();
  const bool is_late = !links_.can_commit(static_cast<MemberMask>(answered & copies));
  // If most members are slow, the cause is overload, to which hedging would add. A member is then
  // late only once it has stayed behind the others for a further delay.
  const bool were_most_slow =
      std::exchange(are_most_slow_, std::popcount(answered) < kCopyCount - 1);
  if (!links_.can_commit(std::mem_fn(&MemberLink::is_streaming))) return;
  if (is_late && (are_most_slow_ || were_most_slow) && !are_others_silent(answered))
    return start_hedge_timer();
  const MemberMask busy =
      links_.select([](const MemberLink& link) { return link.session.unanswered_count != 0; });
  const MemberMask previous_spares = select_spares();
  const MemberMask congested = find_congested_members() & ~answered;
  late_members_ = is_late ? (copies | busy) & ~answered & ~congested : 0;
  for (const auto& link : links_) send_records(*link);
  const bool has_new_spare = (select_spares() & ~previous_spares) != 0;
  if (hedge_check_sequence_ < get_last_sequence() ||
      ((has_new_spare || congested != 0) && commit_point_ < get_last_sequence())) {
    schedule_hedge_check();
  }
}

// Returns the members that advance behind a congested link. A spare would take their share of it,
// so that they could never catch up.
MemberMask WriteStream::find_congested_members() {
  MemberMask advancing = 0;
  for (const auto& link : links_) {
    MemberLink::Session& session = link->session;
    if (std::exchange(session.checked_sequence, session.acknowledged_sequence) <
        session.acknowledged_sequence)
      advancing |= link->bit;
  }
  return is_owner_link_congested(links_) ? advancing : 0;
}

std::optional<Buffer> find_block(const RecordHeader& header, const Buffer& data, BlockIndex block) {
  if (block < header.first_block || block >= header.first_block + header.block_count) {
    return std::nullopt;
  }
  if (header.kind == RecordKind::kZero) return Buffer();
  return data.slice((block - header.first_block) * kBlockBytes, kBlockBytes);
}

}  // namespace remora
