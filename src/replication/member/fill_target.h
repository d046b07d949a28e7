#pragma once

#include <list>
#include <map>
#include <memory>

#include "proto/peer.pb.h"
#include "replication/member/copy_throttle.h"
#include "replication/member/fill_queue.h"
#include "replication/member/slice_sizer.h"
#include "replication/protocol/host_context.h"
#include "store/contract/store.h"

namespace remora {

struct FillTotals {
  uint64_t byte_count = 0;
  uint64_t chunk_count = 0;     // Passes over a chunk that copied data.
  uint64_t zero_run_bytes = 0;  // Of the runs that have described zeroed blocks.
};

// Copies the blocks that one replica lacks from other members: relocation, repair and catch-up.
//
// The replica already receives the stream, so one pass completes a chunk however often it is
// rewritten. Progress is the replica's coverage, so a fill resumes after any failure.
class FillTarget {
 public:
  FillTarget(HostContext& host, Store& store, Replica& replica, CopyThrottle& throttle)
      : host_(host), store_(store), replica_(replica), throttle_(throttle), queue_(replica) {}

  // Replaces the previous order, and retries the chunks that no source could complete under it.
  void set_order(const proto::FillOrder& order, proto::Role role);
  // Moves `chunk` to the front, because a guest had to read it remotely.
  void prioritize_chunk(ChunkIndex chunk) { queue_.prioritize_chunk(chunk); }
  // True unless an order has recently named the hot chunks.
  bool needs_hot_chunks() const { return host_.loop.get_time() >= hot_chunks_expiry_time_; }
  const FillTotals& get_totals() const { return totals_; }

 private:
  // Copies either whole chunks in one slice, or one chunk in several slices.
  struct Pass {
    FillQueue::Claim claim;
    Sequence through;
    uint64_t first_source_index = 0;
    int attempt_count = 0;
    int slice_retry_count = 0;  // That remain for the slice at `next_block`.
    int round_count = 1;        // Over the sources. The second one accepts blocks without data.
    proto::Member source;
    BlockIndex next_block;
    uint64_t slice_bytes = 0;             // Acquired from the throttle for the current slice.
    std::unique_ptr<Lifetime> request{};  // Guards the reply, and exists while that is awaited.
    Instant silence_start_time;           // The later of the request and the source's last reply.
    int cancellation_count = 0;
    uint64_t slice_span = 0;      // The blocks from the start to the end of the previous slice.
    Sequence next_version;        // Of `next_block`, if slices have brought its lower ones.
    Sequence slice_next_version;  // Replaces it once the current slice is stored.
    SequenceSet source_coverage;  // What the source covered during every slice.
    uint64_t data_chunk_count = 0;
    std::optional<BlockRun> unreadable_block;  // At the source, in the current slice.
    bool is_repair_only = false;
    bool has_left_slow_source = false;
    bool needs_checkpoint = false;
  };
  using PassIterator = std::list<Pass>::iterator;

  bool has_space() const;
  BlockSet find_damaged_blocks(const Pass& pass) const;
  void cancel_requests_to_hung_sources();
  uint64_t choose_slice_bytes();
  CopyThrottle::Priority get_priority(bool is_chunk_started) const;
  void schedule_pass();
  void start_pass(uint64_t slice_bytes);
  uint64_t choose_source_index();
  int count_preferred_sources() const;
  void leave_source_if_slow(Pass& pass);
  void start_attempt(PassIterator pass);
  // Returns false for an attempt's first slice, and if no retry remains.
  bool retry_slice(PassIterator pass);
  void acquire_slice(PassIterator pass);
  void request_slice(PassIterator pass);
  void handle_reply(PassIterator pass, Instant request_time, absl::Status status,
                    rpc::Payload reply);
  absl::Status store_slice(PassIterator pass, const proto::FillResponse& response,
                           const Buffer& data);
  void handle_write(PassIterator pass, BlockIndex end_block, IoError error);
  void advance_pass(PassIterator pass, BlockIndex end_block);
  void record_unreadable_block(PassIterator pass, BlockIndex end_block);
  void finish_attempt(PassIterator pass);

  HostContext& host_;
  Store& store_;
  Replica& replica_;
  CopyThrottle& throttle_;
  proto::FillOrder order_;
  proto::Role role_ = proto::ROLE_INCOMING;
  FillQueue queue_;
  SliceSizer sizer_;
  Instant hot_chunks_expiry_time_ = Instant::min();
  Instant last_retry_time_ = Instant::min();
  Instant damage_retry_time_ = Instant::min();
  std::list<Pass> passes_;
  std::map<uint64_t, Duration> slice_durations_;  // Of each source's last one with data, by its id.
  std::set<uint64_t> requested_source_ids_;
  bool is_pass_scheduled_ = false;
  uint64_t started_pass_count_ = 0;
  FillTotals totals_;
  Lifetime lifetime_;
};

}  // namespace remora
