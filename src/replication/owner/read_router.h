#pragma once

#include "base/slot_pool.h"
#include "proto/host_control.pb.h"
#include "replication/owner/block_reader.h"
#include "replication/owner/read_heat.h"
#include "replication/owner/read_lease.h"
#include "replication/owner/write_stream.h"

namespace remora {

// An owner's reads. Tries the local replica, then the others: a member answers only if it can show
// that its blocks are current at the commit point. The lease is checked after the data is read.
class ReadRouter final : public BlockReader {
 public:
  // `request_lease` asks for a renewal, after which the owner calls retry_waiting_reads().
  ReadRouter(EventLoop& loop, const MemberLinks& links, const WriteStream& stream,
             const ReadLease& lease, ReadHeat& heat, FairShare& share,
             Callback<void()> request_lease);

  void read(const ReadQuery& query, Completion done) override;
  void retry_waiting_reads();
  const proto::ReadCounts& get_counts() const { return counts_; }

 private:
  struct Read {
    ReadQuery query;
    Completion done;
    MemberMask tried = 0;
    MemberMask damaged = 0;
    int timeout_count = 0;
    bool is_local = false;  // Of the last attempt.
  };
  using Slot = SlotPool<Read>::Slot;

  MemberLink* choose_member(MemberMask tried) const;
  void start_reads();
  void finish_read(Slot slot, IoError error, Bytes result);
  void send_read(Slot slot);
  void handle_reply(Slot slot, MemberMask member, const absl::Status& status, rpc::Payload reply);
  void count_read(const Read& read);
  void postpone_read(Slot slot);

  const MemberLinks& links_;
  const WriteStream& stream_;
  const ReadLease& lease_;
  ReadHeat& heat_;
  FairShare& share_;
  Callback<void()> request_lease_;
  SlotPool<Read> reads_;
  RingBuffer<Slot> unstarted_reads_;  // Wait for the fair share.
  uint64_t started_bytes_ = 0;
  std::vector<Slot> waiting_reads_;  // Wait for a lease or a member.
  proto::ReadCounts counts_;
  Timer retry_timer_;
  Lifetime lifetime_;
};

}  // namespace remora
