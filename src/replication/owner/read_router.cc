#include "replication/owner/read_router.h"

namespace remora {
namespace {

// Doubles with each timeout of one read, so that an overloaded disk does not cause a retry storm.
constexpr Duration kInitialReadTimeout = 250ms;
constexpr int kMaxTimeoutDoublingCount = 5;
constexpr Duration kReadRetryDelay = 20ms;

uint64_t get_cost_bytes(const ReadQuery& query) {
  return (query.kind == ReadKind::kData ? query.block_count : 1) * kBlockBytes;
}

}  // namespace

ReadRouter::ReadRouter(EventLoop& loop, const MemberLinks& links, const WriteStream& stream,
                       const ReadLease& lease, ReadHeat& heat, FairShare& share,
                       Callback<void()> request_lease)
    : links_(links),
      stream_(stream),
      lease_(lease),
      heat_(heat),
      share_(share),
      request_lease_(std::move(request_lease)),
      retry_timer_(loop) {}

void ReadRouter::read(const ReadQuery& query, Completion done) {
  if (query.kind == ReadKind::kData) heat_.record_read(get_chunk(query.first_block));
  unstarted_reads_.push_back(reads_.insert({query, std::move(done)}));
  start_reads();
}

void ReadRouter::start_reads() {
  while (!unstarted_reads_.empty() &&
         share_.admit_request(FairShare::Direction::kRead, started_bytes_)) {
    const Slot slot = unstarted_reads_.pop_front();
    const uint64_t size_bytes = get_cost_bytes(reads_[slot].query);
    share_.record_start(FairShare::Direction::kRead, started_bytes_, size_bytes);
    started_bytes_ += size_bytes;
    send_read(slot);
  }
}

void ReadRouter::finish_read(Slot slot, IoError error, Bytes result) {
  Read read = reads_.remove(slot);
  started_bytes_ -= get_cost_bytes(read.query);
  start_reads();
  read.done(error, result);
}

void ReadRouter::retry_waiting_reads() {
  start_reads();
  // Without a lease each report would request another round, which the local member answers at
  // once.
  if (waiting_reads_.empty() || (retry_timer_.is_running() && !lease_.is_valid())) return;
  retry_timer_.cancel();
  for (const Slot slot : std::exchange(waiting_reads_, {})) send_read(slot);
}

MemberLink* ReadRouter::choose_member(MemberMask tried) const {
  // A member that is stalled accumulates unanswered appends, and so is avoided.
  const auto get_cost = [](const MemberLink& link) {
    return std::tuple(!link.is_local, !link.is_full(), link.session.unanswered_count);
  };
  MemberLink* best = nullptr;
  for (const auto& link : links_) {
    if ((link->bit & tried) != 0 || !link->is_streaming() || link->is_spare()) continue;
    if (best == nullptr || get_cost(*link) < get_cost(*best)) best = link.get();
  }
  return best;
}

void ReadRouter::send_read(Slot slot) {
  Read& read = reads_[slot];
  MemberLink* link = choose_member(read.tried);
  if (link == nullptr || !lease_.is_valid()) return postpone_read(slot);
  read.tried |= link->bit;
  read.is_local = link->is_local;
  const ReadRequest request{stream_.make_header(*link), read.query};
  link->channel.call_raw(
      rpc::kRead, {view_struct(request)},
      kInitialReadTimeout * (1 << std::min(read.timeout_count, kMaxTimeoutDoublingCount)),
      lifetime_.guard(
          [this, slot, member = link->bit](const absl::Status& status, rpc::Payload reply) {
            handle_reply(slot, member, status, reply);
          }));
}

void ReadRouter::handle_reply(Slot slot, MemberMask member, const absl::Status& status,
                              rpc::Payload reply) {
  Read& read = reads_[slot];
  const auto header = consume_struct<ReadReply>(reply.body);
  // A version above the commit point was committed by a later epoch, whose takeover has begun.
  if (status.ok() && header && header->max_version <= stream_.get_commit_point() &&
      read.query.is_valid_result(reply.data) && lease_.is_valid()) {
    count_read(read);
    if (header->is_shared != 0) share_.record_sharing();
    return finish_read(slot, IoError::kNone, reply.data);
  }
  if (absl::IsDeadlineExceeded(status)) ++read.timeout_count;
  if (absl::IsDataLoss(status)) {
    read.damaged |= member;
    const MemberMask copies = links_.select([](const MemberLink& link) { return link.is_full(); });
    if ((copies & ~read.damaged) == 0 && choose_member(read.tried) == nullptr) {
      return finish_read(slot, IoError::kDamaged, {});
    }
  }
  send_read(slot);
}

void ReadRouter::count_read(const Read& read) {
  if (read.query.kind != ReadKind::kData) return;
  read.is_local ? counts_.set_local(counts_.local() + 1) : counts_.set_remote(counts_.remote() + 1);
}

void ReadRouter::postpone_read(Slot slot) {
  reads_[slot].tried = reads_[slot].damaged = 0;
  waiting_reads_.push_back(slot);
  if (retry_timer_.is_running()) return;
  retry_timer_.start(kReadRetryDelay, [this] { retry_waiting_reads(); });
  if (!lease_.is_valid()) request_lease_();
}

}  // namespace remora
