#pragma once

#include "replication/owner/heartbeats.h"
#include "replication/owner/record_writer.h"

namespace remora {

// Ends a serving owner's epoch on purpose, with a release record: by handover to a prepared or
// a direct successor, or by detach.
class EpochCloser {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual bool has_started_guest() const = 0;
    virtual bool has_resumed_guest() const = 0;
    virtual bool may_lower_quorum() const = 0;
    // All I/O must stop now: the release record is appended when this call returns.
    virtual void handle_release_start() = 0;
    // The owner has nothing left to do. `successor` is empty after a detach.
    virtual void handle_release_end(const proto::Successor& successor) = 0;
  };

  EpochCloser(const HostContext& host, RecordWriter& writer, const MemberLinks& links,
              WriteStream& stream, Heartbeats& heartbeats, Listener& listener)
      : host_(host),
        writer_(writer),
        links_(links),
        stream_(stream),
        heartbeats_(heartbeats),
        listener_(listener),
        timer_(host.loop),
        abort_timer_(host.loop) {}

  // An abort is withdrawn at the request's deadline, unless its release has begun.
  void prepare_handover(const proto::PrepareHandoverRequest& request, StatusCallback done);
  // Honours the successor in the record that this owner has just written, if there is one.
  void adopt_preparation();
  // False from the moment that a swap which may remove the successor is sent.
  bool is_successor_certain() const { return successor_.has_value(); }
  // Fails with kAborted once a release has begun, or if another successor is recorded.
  void cancel_handover(AttachmentId successor_id, const CommandContext& command,
                       StatusCallback done);
  // Makes it impossible to abort the migration that brought the volume here.
  void fence_source(const CommandContext& command, StatusCallback done);
  // The owner keeps serving until three hosts have stored the preparation, if there is one.
  void release_to_successor(const proto::ReleaseRequest& request,
                            ResultCallback<proto::ReleaseResponse> done);
  // Call after every report, while serving.
  void retry_waiting_release();
  void detach(const proto::Ownership& observed, Instant deadline, StatusCallback done);
  // Names the libvirt domain that uses the attachment. Fails with kAborted once a release has
  // begun.
  void record_vm(const proto::VirtualMachine& vm, const CommandContext& command,
                 StatusCallback done);
  // Call after every commit.
  void advance();

 private:
  struct WaitingRelease {
    proto::ReleaseRequest request;
    ResultCallback<proto::ReleaseResponse> done;
  };
  struct WaitingDetach {
    proto::Ownership observed;
    uint64_t round = 0;  // Of the heartbeats that must show a quorum.
    Instant deadline;
    Instant quorum_deadline;
    StatusCallback done;
  };

  absl::Status check_preparation(const proto::PrepareHandoverRequest& request,
                                 const proto::VolumeRecord& record) const;
  absl::Status check_abort(const proto::Successor& successor,
                           const proto::VolumeRecord& record) const;
  absl::Status check_abort_without_command(const proto::Successor& successor,
                                           const proto::VolumeRecord& record) const;
  absl::Status check_recorded_abort(const proto::VolumeRecord& record) const;
  absl::Status check_release_is_awaited(const proto::ReleaseRequest& request) const;
  absl::Status check_release_can_commit() const;
  absl::Status check_vm_is_observed(const proto::Ownership& observed) const;
  // For a change that resets `successor_`. Restores that if the change expires.
  void submit_successor_change(const CommandContext& command, RecordWriter::Change change,
                               StatusCallback done);
  void withdraw_refused_abort(StatusCallback done);
  void release_directly(const proto::ReleaseRequest& request,
                        ResultCallback<proto::ReleaseResponse> done);
  void advance_waiting_detach();
  void append_release(const proto::Successor& successor);
  void finish_handover(Instant deadline);
  void finish_detach(Instant deadline);

  const HostContext& host_;
  EventLoop& loop_ = host_.loop;
  RecordWriter& writer_;
  const MemberLinks& links_;
  WriteStream& stream_;
  Heartbeats& heartbeats_;
  Listener& listener_;
  // Set only while the record certainly names it: cleared before a swap that replaces it is sent.
  std::optional<proto::Successor> successor_;
  Revision preparation_revision_ = 0;
  Revision last_request_revision_ =
      0;  // That of the last preparation that a destination requested.
  std::optional<WaitingRelease> waiting_release_;  // A later request replaces it.
  std::optional<WaitingDetach> waiting_detach_;    // Likewise.
  std::optional<Release> release_;
  proto::Successor released_successor_;
  int pending_vm_count_ = 0;  // Of the calls of record_vm() that have not finished.
  bool is_release_direct_ = false;
  bool is_release_committed_ = false;
  ResultCallback<proto::ReleaseResponse> on_handover_;
  StatusCallback on_detach_;
  Instant abort_deadline_ = Instant::max();  // Of the recorded successor, if that is an abort.
  Timer timer_;
  Timer abort_timer_;
  Timer detach_timer_{loop_};
};

inline const proto::Successor& get_successor(const proto::ReleaseResponse& release) {
  return release.has_direct_successor() ? release.direct_successor() : release.record().successor();
}

}  // namespace remora
