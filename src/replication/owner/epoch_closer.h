#pragma once

#include "replication/owner/member_sync.h"
#include "replication/owner/record_writer.h"

namespace remora {

// Ends a serving owner's epoch on purpose, with a release record: by handover to a prepared
// successor, or by detach.
class EpochCloser {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual bool has_started_guest() const = 0;
    // All I/O must stop now: the release record is appended when this call returns.
    virtual void handle_release_start() = 0;
    // The owner has nothing left to do. `successor_id` is zero after a detach.
    virtual void handle_release_end(AttachmentId successor_id) = 0;
  };

  EpochCloser(EventLoop& loop, RecordWriter& writer, const MemberLinks& links, WriteStream& stream,
              MemberSync& sync, Listener& listener)
      : loop_(loop),
        writer_(writer),
        links_(links),
        stream_(stream),
        sync_(sync),
        listener_(listener),
        timer_(loop) {}

  void prepare_handover(const proto::PrepareHandoverRequest& request, Instant deadline,
                        StatusCallback done);
  // Honours the successor in the record that this owner has just written, if there is one.
  void adopt_preparation();
  // Fails with kAborted once a release has begun.
  void cancel_handover(StatusCallback done);
  // The owner keeps serving until three hosts have stored the preparation.
  void release_to_successor(const proto::ReleaseRequest& request,
                            ResultCallback<proto::ReleaseResponse> done);
  // Call after every report, while serving.
  void retry_waiting_release();
  void detach(Instant deadline, StatusCallback done);
  // Call after every commit.
  void advance();

 private:
  struct WaitingRelease {
    proto::ReleaseRequest request;
    ResultCallback<proto::ReleaseResponse> done;
  };

  absl::Status check_preparation(const proto::PrepareHandoverRequest& request,
                                 const proto::VolumeRecord& record) const;
  absl::Status check_abort(const proto::Successor& successor,
                           const proto::VolumeRecord& record) const;
  void append_release(AttachmentId successor_id);
  void finish_handover(Instant deadline);
  void finish_detach(Instant deadline);

  EventLoop& loop_;
  RecordWriter& writer_;
  const MemberLinks& links_;
  WriteStream& stream_;
  MemberSync& sync_;
  Listener& listener_;
  // Set only while the record certainly names it: cleared before a swap that replaces it is sent.
  std::optional<proto::Successor> successor_;
  Revision preparation_revision_ = 0;
  std::optional<WaitingRelease> waiting_release_;  // A later request replaces it.
  std::optional<Release> release_;
  bool is_release_committed_ = false;
  ResultCallback<proto::ReleaseResponse> on_handover_;
  StatusCallback on_detach_;
  Timer timer_;
};

}  // namespace remora
