#pragma once

#include <deque>
#include <optional>

#include "metadata/volume_records.h"
#include "replication/protocol/host_context.h"

namespace remora {

// Changes a volume record by compare-and-swap, one change at a time, in order of submission.
//
// A swap without an answer is resent until its outcome is known, which a token in the record shows.
// After a conflict the change is applied again to the record that won, unless that is in another
// epoch than the required one.
class RecordWriter {
 public:
  // Edits the latest known record. An error abandons the change; an unchanged record needs no swap.
  using Change = Callback<absl::Status(proto::VolumeRecord&)>;

  // `on_finish` runs after each change and before its completion.
  RecordWriter(HostContext& host, metadata::VersionedVolume volume, Callback<void()> on_finish)
      : host_(host),
        volume_(std::move(volume)),
        on_finish_(std::move(on_finish)),
        timer_(host.loop) {}

  // From now on, changes fail with kAborted unless the record's epoch is `epoch`.
  void require_epoch(Epoch epoch) { required_epoch_ = epoch; }
  bool is_superseded() const {
    return required_epoch_ && Epoch(volume_.record.epoch()) != *required_epoch_;
  }

  // `done` runs before the next change does. It gets kNotFound if the volume was deleted.
  // An idle writer starts the change after `max_delay`, or when another one is submitted.
  void submit_change(Change change, StatusCallback done, Duration max_delay = Duration::zero());
  // From `deadline` on, an unanswered swap is not resent. `change` runs again on the current record
  // instead, and can refuse.
  void submit_expiring_change(Instant deadline, Change change, StatusCallback done);
  // Runs `done` once the changes that were submitted so far have finished.
  void await_changes(StatusCallback done);
  // Succeeds if etcd accepts writes and has the record. Changes nothing, and is not resent.
  void probe_etcd(StatusCallback done);
  bool is_idle() const { return requests_.empty(); }
  const metadata::VersionedVolume& get_volume() const { return volume_; }

 private:
  struct Request {
    Change change;
    StatusCallback done;
    Instant resend_deadline = Instant::max();
  };

  void start_change();
  void send_swap(bool is_expired);
  void handle_result(const TransactionResult& result);
  void finish_change(const absl::Status& status);

  HostContext& host_;
  metadata::VersionedVolume volume_;
  Callback<void()> on_finish_;
  std::optional<Epoch> required_epoch_;
  proto::VolumeRecord proposed_;
  std::deque<Request> requests_;
  bool is_change_running_ = false;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace remora
