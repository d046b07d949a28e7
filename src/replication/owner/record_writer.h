#pragma once

#include <deque>
#include <optional>

#include "metadata/volume_records.h"
#include "replication/protocol/command_deadline.h"

namespace remora {

// Changes a volume record by compare-and-swap, one change at a time, in order of submission.
//
// A swap without an answer is resent, or cancelled once it has expired, until the record shows its
// outcome. So no swap of an idle writer can still be applied, and its record is etcd's unless a
// later epoch has begun, or the placement service has changed its snapshots. After a conflict the
// change is applied again to the record that won, unless that is in another epoch than the required
// one.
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
  // Fails with kAborted unless its swap is sent before `deadline`, and precedes its cancellation.
  void submit_expiring_change(Instant deadline, Change change, StatusCallback done);
  // The same, and etcd applies the swap only while the token of `command` is valid. A command with
  // a deadline and no token may not swap.
  void submit_command_change(const CommandContext& command, Change change, StatusCallback done);
  // Runs `done` once the changes that were submitted so far have finished.
  void await_changes(StatusCallback done);
  // After the submitted changes, takes `volume` as the record if only its snapshots are newer.
  void adopt_snapshots(const metadata::VersionedVolume& volume);
  // Succeeds if etcd accepts writes and has the record. Changes nothing, and is not resent.
  void probe_etcd(StatusCallback done);
  bool is_idle() const { return requests_.empty(); }
  const metadata::VersionedVolume& get_volume() const { return volume_; }

 private:
  struct Request {
    Change change;
    StatusCallback done;
    CommandContext command{};
    bool lacks_token = false;
  };

  void start_change();
  bool has_change_expired() const;
  void send_swap();
  void cancel_swap();
  // Calls send_swap() again instead of `on_result` if etcd does not answer.
  void execute_transaction(Transaction transaction,
                           Callback<void(const TransactionResult&)> on_result);
  void handle_conflict(const KeyValue& entry);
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
