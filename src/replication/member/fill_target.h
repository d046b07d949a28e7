#pragma once

#include <deque>
#include <list>

#include "proto/peer.pb.h"
#include "replication/member/copy_throttle.h"
#include "replication/protocol/host_context.h"
#include "store/store.h"

namespace remora {

struct FillTotals {
  uint64_t byte_count = 0;
  uint64_t chunk_count = 0;  // Passes over a chunk that copied data.
};

// Copies the blocks that one replica lacks from other members: relocation, repair and catch-up.
//
// The replica already receives the stream, so one pass completes a chunk however often it is
// rewritten. Progress is the replica's coverage, so a fill resumes after any failure.
class FillTarget {
 public:
  FillTarget(HostContext& host, const Store& store, Replica& replica, CopyThrottle& throttle)
      : host_(host), store_(store), replica_(replica), throttle_(throttle) {}

  // Replaces the previous order, and retries the chunks that no source could complete under it.
  void set_order(const proto::FillOrder& order, proto::Role role);
  // Moves `chunk` to the front, because a guest had to read it remotely.
  void prioritize_chunk(ChunkIndex chunk);
  const FillTotals& get_totals() const { return totals_; }

 private:
  // Copies from `begin_chunk` until a slice ends on a chunk boundary: at most one chunk's data, and
  // any number of chunks around it that need none.
  struct Pass {
    ChunkIndex begin_chunk;
    ChunkIndex end_chunk;  // No other pass takes the chunks before it.
    Sequence through;
    int attempt_count = 0;
    proto::Member source;
    SequenceSet known_versions;
    BlockIndex next_block;
    SequenceSet source_coverage;  // What the source covered during every slice.
    bool has_copied_data = false;
  };
  using PassIterator = std::list<Pass>::iterator;

  bool has_space() const;
  ChunkSet find_pending_chunks() const;
  void schedule_pass();
  void start_pass();
  void start_attempt(PassIterator pass);
  void acquire_slice(PassIterator pass);
  void request_slice(PassIterator pass);
  absl::Status store_slice(PassIterator pass, const proto::FillResponse& response, Bytes data);
  void handle_write(PassIterator pass, BlockIndex end_block, IoError error);
  void advance_pass(PassIterator pass, BlockIndex end_block);
  void finish_attempt(PassIterator pass);

  HostContext& host_;
  const Store& store_;
  Replica& replica_;
  CopyThrottle& throttle_;
  proto::FillOrder order_;
  proto::Role role_ = proto::ROLE_INCOMING;
  std::deque<ChunkIndex> hot_chunks_;
  ChunkSet postponed_chunks_;
  Instant last_retry_time_ = Instant::min();
  std::list<Pass> passes_;
  bool is_pass_scheduled_ = false;
  // Chunks that the next pass takes. Doubles while passes find no data, to cross a thin volume.
  uint64_t pass_chunk_count_ = 1;
  FillTotals totals_;
  Lifetime lifetime_;
};

}  // namespace remora
