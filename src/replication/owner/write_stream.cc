#include "replication/owner/write_stream.h"

#include "base/check.h"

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
  share_.record_start(FairShare::Direction::kWrite, uncommitted_bytes_, data.size());
  entry_bytes_ += data.size();
  uncommitted_bytes_ += data.size();
  entries_.push_back({record, std::move(data), loop_.get_time()});
  for (const auto& link : links_) send_records(*link);
  if (!hedge_timer_.is_running()) schedule_hedge_check();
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

void WriteStream::handle_link_change() {
  is_member_missing_ = !links_.has_quorum(
      [](const MemberLink& link) { return link.is_streaming() && !link.is_spare(); });
  for (const auto& link : links_) send_records(*link);
  advance_commit_point();
  if (!hedge_timer_.is_running() && commit_point_ < get_last_sequence()) schedule_hedge_check();
}

bool WriteStream::is_receiving(const MemberLink& link) const {
  return link.is_streaming() && (!link.is_spare() || is_member_missing_ || is_member_late_);
}

void WriteStream::send_records(MemberLink& link) {
  if (!is_receiving(link)) return;
  MemberLink::Session& session = link.session;
  if (link.is_spare() || session.next_sequence < first_sequence_) {
    session.next_sequence = std::max(session.next_sequence, commit_point_ + 1);
  }
  while (session.next_sequence <= get_last_sequence() &&
         session.unanswered_count < kMaxUnansweredCount &&
         session.unanswered_bytes < kMaxUnansweredBytes) {
    const Sequence sequence = std::exchange(session.next_sequence, session.next_sequence + 1);
    const Entry& entry = get_entry(sequence);
    ++session.unanswered_count;
    session.unanswered_bytes += entry.data.size();
    const AppendRequest request{make_header(link), entry.record};
    link.channel->call_raw(
        rpc::kAppend, {request.encode(), entry.data.bytes(), &entry.data}, rpc::kNoTimeout,
        link.session_lifetime.guard([this, &link, sequence, size_bytes = entry.data.size()](
                                        const absl::Status& status, rpc::Payload reply) {
          --link.session.unanswered_count;
          link.session.unanswered_bytes -= size_bytes;
          handle_reply(link, sequence, status, reply.body);
        }));
  }
}

void WriteStream::handle_reply(MemberLink& link, Sequence sequence, const absl::Status& status,
                               Bytes body) {
  if (!status.ok()) return listener_.handle_link_failure(link, status);
  const auto reply = consume_struct<AppendReply>(body);
  if (!reply) {
    return listener_.handle_link_failure(link, absl::InvalidArgumentError("truncated reply"));
  }
  link.is_nearly_full = reply->is_nearly_full != 0;
  if (reply->is_shared != 0) share_.record_sharing();
  link.session.acknowledged_sequence = std::max(link.session.acknowledged_sequence, sequence);
  if (sequence > commit_point_) get_entry(sequence).acknowledged |= link.bit;
  send_records(link);
  advance_commit_point();
}

void WriteStream::advance_commit_point() {
  std::optional<Instant> issue_time;
  while (commit_point_ < get_last_sequence() &&
         links_.has_quorum(static_cast<MemberMask>(get_entry(commit_point_ + 1).acknowledged &
                                                   ~links_.get_unannounced_members()))) {
    const Entry& entry = get_entry(++commit_point_);
    uncommitted_bytes_ -= entry.data.size();
    issue_time = entry.issue_time;
  }
  discard_entries();
  if (!issue_time) return;
  const Instant now = loop_.get_time();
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
      if (link->is_streaming() && !link->is_spare() &&
          link->session.next_sequence >= first_sequence_) {
        first_needed = std::min(first_needed, link->session.next_sequence);
      }
    }
  }
  for (; first_sequence_ < first_needed; ++first_sequence_) {
    entry_bytes_ -= entries_.pop_front().data.size();
  }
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

void WriteStream::check_for_late_members() {
  const MemberMask answered = links_.select([&](const MemberLink& link) {
    return link.is_streaming() && !link.is_spare() &&
           link.session.acknowledged_sequence >= hedge_check_sequence_;
  });
  const MemberMask spares =
      links_.select([](const MemberLink& link) { return link.is_streaming() && link.is_spare(); });
  const bool is_late = !links_.has_quorum(answered);
  // If most members are slow, the cause is overload, to which hedging would add. A member is then
  // late only once it has stayed behind the others for a further delay.
  const bool were_most_slow = std::exchange(are_most_slow_, !links_.has_quorum(answered | spares));
  if (is_late && !is_member_missing_ && (are_most_slow_ || were_most_slow)) {
    return start_hedge_timer();
  }
  is_member_late_ = is_late;
  for (const auto& link : links_) send_records(*link);
  if (hedge_check_sequence_ < get_last_sequence()) schedule_hedge_check();
}

std::optional<Buffer> find_block(const RecordHeader& header, const Buffer& data, BlockIndex block) {
  if (block < header.first_block || block >= header.first_block + header.block_count) {
    return std::nullopt;
  }
  if (header.kind == RecordKind::kZero) return Buffer();
  return data.slice((block - header.first_block) * kBlockBytes, kBlockBytes);
}

}  // namespace remora
