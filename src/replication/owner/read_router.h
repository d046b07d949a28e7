#pragma once

#include "base/slot_pool.h"
#include "proto/host_control.pb.h"
#include "replication/owner/block_reader.h"
#include "replication/owner/merged_read.h"
#include "replication/owner/read_heat.h"
#include "replication/owner/read_lease.h"
#include "replication/owner/write_stream.h"
#include "replication/protocol/read_hedging.h"

namespace remora {

// An owner's reads. Tries the local replica, then the others: a member answers only if it can show
// that its blocks are current at the commit point. The lease is checked after the data is read.
// A spare cannot show that, so it is asked only for a version that a damaged member has reported.
// If every copy lacks committed writes, a MergedRead runs beside the further attempts.
//
// A read has no timeout. If a member is late, the next is asked too, and the first answer counts.
class ReadRouter final : public BlockReader {
 public:
  // `request_lease` asks for a renewal, after which the owner calls retry_waiting_reads().
  ReadRouter(EventLoop& loop, const MemberLinks& links, const WriteStream& stream,
             const ReadLease& lease, ReadHeat& heat, FairShare& share,
             Callback<void()> request_lease);

  void read(const ReadQuery& query, Completion done) override;
  void retry_waiting_reads();
  bool has_waiting_reads() const { return !waiting_reads_.empty(); }
  // Call for removed members, whose bits new ones reuse.
  void forget_members(MemberMask members);
  const proto::ReadCounts& get_counts() const { return counts_; }

 private:
  struct Read {
    ReadQuery query;
    Completion done;
    Instant start_time;
    Instant send_time;  // Of the last attempt.
    MemberMask unanswered = 0;
    MemberMask tried = 0;   // Includes `unanswered`.
    MemberMask failed = 0;  // Have answered that they cannot supply the blocks.
    MemberMask damaged = 0;
    Sequence damaged_version{};  // The current version of a single block, from a damaged member.
    bool is_waiting = false;
    std::unique_ptr<MergedRead> merged_read{};
  };
  using Slot = SlotPool<Read>::Slot;
  // Stays distinct when the slot is reused.
  struct ReadId {
    Slot slot = 0;
    uint64_t generation = 0;
  };
  // One request to one member. It may outlive its read.
  struct Attempt {
    ReadId read;
    Instant send_time;
    uint64_t cost_bytes = 0;
    MemberMask member = 0;           // Zero once the member has been removed.
    MemberMask earlier_members = 0;  // Had not answered when this was sent.
    bool is_local = false;
    bool is_spare = false;
  };

  // Returns null if the read has finished.
  Read* find_read(ReadId id);
  // Of the lowest bit of `member`.
  MemberReadState& get_state(MemberMask member);
  MemberLink* choose_member(const Read& read, Instant now);
  void start_reads();
  void finish_read(Slot slot, IoError error, Bytes result);
  void send_read(ReadId id, Instant now);
  void handle_reply(const Attempt& attempt, const absl::Status& status, rpc::Payload reply);
  void record_answer(const Read& read, const Attempt& attempt, Instant now);
  bool is_damaged_everywhere(const Read& read) const;
  static bool needs_split(const Read& read, Instant now);
  void merge_if_outdated_everywhere(ReadId id);
  void finish_merged_read(Slot slot);
  void postpone_read(ReadId id);
  void hedge_late_reads();

  EventLoop& loop_;
  const MemberLinks& links_;
  const WriteStream& stream_;
  const ReadLease& lease_;
  ReadHeat& heat_;
  FairShare& share_;
  Callback<void()> request_lease_;
  SlotPool<Read> reads_;
  std::vector<uint64_t> generations_;  // Indexed by slot.
  RingBuffer<Slot> unstarted_reads_;   // Wait for the fair share.
  uint64_t started_bytes_ = 0;
  std::vector<ReadId> waiting_reads_;  // Wait for a lease or a member.
  IterationBudget start_budget_;
  SlotPool<Attempt> attempts_;
  RingBuffer<Attempt> hedge_candidates_;  // In order of sending.
  HedgePolicy hedge_policy_;
  std::array<MemberReadState, std::numeric_limits<MemberMask>::digits> member_states_;
  proto::ReadCounts counts_;
  Timer hedge_timer_;
  Timer retry_timer_;
  Lifetime lifetime_;
};

}  // namespace remora
