#include "replication/owner/record_writer.h"

#include "base/check.h"
#include "metadata/command_token.h"
#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "metadata/read_transaction.h"
#include "replication/record/witnesses.h"

namespace remora {

void RecordWriter::submit_change(Change change, StatusCallback done, Duration max_delay) {
  requests_.push_back({std::move(change), std::move(done)});
  if (is_change_running_) return;
  timer_.start(requests_.size() == 1 ? max_delay : Duration::zero(), [this] { start_change(); });
}

void RecordWriter::submit_expiring_change(Instant deadline, Change change, StatusCallback done) {
  submit_change(std::move(change), std::move(done));
  requests_.back().command.deadline = deadline;
}

void RecordWriter::submit_command_change(const CommandContext& command, Change change,
                                         StatusCallback done) {
  submit_change(std::move(change), std::move(done));
  requests_.back().command = command;
  requests_.back().lacks_token = command.deadline != Instant::max() && !command.token;
}

void RecordWriter::await_changes(StatusCallback done) {
  submit_change([](proto::VolumeRecord&) { return absl::OkStatus(); }, std::move(done));
}

void RecordWriter::adopt_snapshots(const metadata::VersionedVolume& volume) {
  // A snapshot's attach or detach changes neither the version nor the token, which may be that of a
  // swap whose reply has not arrived.
  const uint64_t token = volume.record.swap_token();
  const bool follows_own_swap =
      volume.revision > volume_.revision &&
      (token == volume_.record.swap_token() || token == proposed_.swap_token());
  if (!follows_own_swap && volume.record.snapshots_version() <= volume_.record.snapshots_version())
    return;
  submit_change(
      [this, volume](proto::VolumeRecord& record) {
        if (volume.revision > volume_.revision && volume.record.epoch() == record.epoch() &&
            volume.record.swap_token() == record.swap_token() &&
            !volume.record.has_missing_proof()) {
          volume_ = volume;
          record = volume.record;
        }
        return absl::OkStatus();
      },
      [](const absl::Status&) {});
}

// Under an alarm etcd answers reads, but refuses a put even if its condition fails.
void RecordWriter::probe_etcd(StatusCallback done) {
  const std::string key = metadata::get_volume_key(VolumeId(volume_.record.id()));
  host_.key_values.execute(
      {.conditions = {{key, metadata::kImpossibleRevision}}, .puts = {{key, ""}}},
      metadata::adapt_read_callback([done = std::move(done)](const auto& entry) mutable {
        done(entry.ok() ? metadata::decode_value<proto::VolumeRecord>(*entry).status()
                        : entry.status());
      }));
}

void RecordWriter::start_change() {
  is_change_running_ = true;
  if (is_superseded()) return finish_change(absl::AbortedError("a later epoch has begun"));
  if (has_change_expired()) return finish_change(make_expired_error());
  proposed_ = volume_.record;
  const absl::Status status = requests_.front().change(proposed_);
  if (!status.ok() || proposed_.SerializeAsString() == volume_.record.SerializeAsString()) {
    return finish_change(status);
  }
  if (requests_.front().lacks_token) return finish_change(make_missing_token_error());
  REMORA_CHECK_LE(volume_.record.epoch(), proposed_.epoch());
  update_witnesses(volume_.record, proposed_);
  proposed_.set_swap_token(host_.loop.draw_random());
  send_swap();
}

bool RecordWriter::has_change_expired() const {
  return host_.loop.get_time() >= requests_.front().command.deadline;
}

void RecordWriter::send_swap() {
  if (has_change_expired()) return cancel_swap();
  CommandContext& command = requests_.front().command;
  Transaction swap = metadata::make_volume_transaction(volume_, &proposed_);
  if (command.token) metadata::require_token(swap, *command.token);
  execute_transaction(std::move(swap), [this, &command](const TransactionResult& result) {
    if (command.token && metadata::has_token_ended(result, *command.token))
      command.deadline = Instant::min();
    if (!result.is_applied) return handle_conflict(result.current.at(0));
    volume_ = {proposed_, result.revision};
    finish_change(absl::OkStatus());
  });
}

// Invalidates one of the swap's conditions. A claimant has a token, so only the owner rewrites the
// record.
void RecordWriter::cancel_swap() {
  const std::optional<proto::CommandToken>& token = requests_.front().command.token;
  proto::VolumeRecord rewritten = volume_.record;
  rewritten.set_swap_token(proposed_.swap_token() + 1);
  Transaction cancellation = metadata::make_volume_transaction(volume_, &rewritten);
  if (token) {
    const Transaction::Condition record_condition = cancellation.conditions.at(0);
    cancellation = metadata::make_token_revocation(*token);
    cancellation.conditions.insert(cancellation.conditions.begin(), record_condition);
  }
  execute_transaction(std::move(cancellation),
                      [this, &token, rewritten](const TransactionResult& result) {
                        if (!result.is_applied) return handle_conflict(result.current.at(0));
                        if (!token) volume_ = {rewritten, result.revision};
                        finish_change(make_expired_error());
                      });
}

void RecordWriter::execute_transaction(Transaction transaction,
                                       Callback<void(const TransactionResult&)> on_result) {
  host_.key_values.execute(
      std::move(transaction),
      lifetime_.guard([this, on_result = std::move(on_result)](const auto& result) mutable {
        if (result.ok()) return on_result(*result);
        timer_.start(kRetryDelay, [this] { send_swap(); });
      }));
}

void RecordWriter::handle_conflict(const KeyValue& entry) {
  auto record = metadata::decode_value<proto::VolumeRecord>(entry);
  if (!record.ok()) return finish_change(record.status());
  volume_ = {*std::move(record), entry.revision};
  if (volume_.record.swap_token() == proposed_.swap_token()) return finish_change(absl::OkStatus());
  start_change();
}

void RecordWriter::finish_change(const absl::Status& status) {
  StatusCallback done = std::move(requests_.front().done);
  requests_.pop_front();
  is_change_running_ = false;
  if (!requests_.empty()) timer_.start(Duration::zero(), [this] { start_change(); });
  on_finish_();
  done(status);
}

}  // namespace remora
