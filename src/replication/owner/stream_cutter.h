#pragma once

#include "proto/snapshots.pb.h"
#include "replication/owner/heartbeats.h"
#include "replication/owner/record_writer.h"

namespace remora {

// Cuts a serving owner's stream for snapshots, and deletes the cuts that no snapshot uses. A cut
// adds no record to the stream: it only raises the stamp of the later ones.
class StreamCutter {
 public:
  using Completion = ResultCallback<proto::StreamCut>;

  StreamCutter(EventLoop& loop, RecordWriter& writer, const MemberLinks& links, WriteStream& stream,
               Heartbeats& heartbeats)
      : loop_(loop), writer_(writer), links_(links), stream_(stream), heartbeats_(heartbeats) {}

  // `done` may run at once, and is dropped if the epoch ends.
  void run_step(const proto::CutStepRequest& request, Completion done);
  void handle_commit() {
    if (!cuts_.empty()) advance_cuts();
  }
  void handle_report();
  // True if the witnesses report the record's `snapshots_version`.
  bool are_snapshots_proven() const;

 private:
  struct Cut {
    Sequence sequence;
    Completion done;
    uint64_t round = 0;  // Of the first heartbeats after its commit.
  };
  struct Hold {
    uint64_t cut_id = 0;
    Sequence sequence;
  };

  absl::Status check_members() const;
  Sequence cut_stream();
  void finish_cut(Sequence sequence, Completion done);
  void end_hold();
  void advance_cuts();
  void delete_unused_cuts();

  EventLoop& loop_;
  RecordWriter& writer_;
  const MemberLinks& links_;
  WriteStream& stream_;
  Heartbeats& heartbeats_;
  std::vector<Cut> cuts_;
  std::optional<Hold> hold_;
  Timer hold_timer_{loop_};
  Sequence last_cut_;
  Instant last_cut_expiry_time_ = Instant::min();
};

}  // namespace remora
