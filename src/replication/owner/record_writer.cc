#include "replication/owner/record_writer.h"

#include "base/check.h"
#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "metadata/read_transaction.h"

namespace remora {

void RecordWriter::submit_change(Change change, StatusCallback done, Duration max_delay) {
  requests_.push_back({std::move(change), std::move(done)});
  if (is_change_running_) return;
  timer_.start(requests_.size() == 1 ? max_delay : Duration::zero(), [this] { start_change(); });
}

void RecordWriter::submit_expiring_change(Instant deadline, Change change, StatusCallback done) {
  submit_change(std::move(change), std::move(done));
  requests_.back().resend_deadline = deadline;
}

void RecordWriter::await_changes(StatusCallback done) {
  submit_change([](proto::VolumeRecord&) { return absl::OkStatus(); }, std::move(done));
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
  proposed_ = volume_.record;
  const absl::Status status = requests_.front().change(proposed_);
  if (!status.ok() || proposed_.SerializeAsString() == volume_.record.SerializeAsString()) {
    return finish_change(status);
  }
  REMORA_CHECK_LE(volume_.record.epoch(), proposed_.epoch());
  proposed_.set_swap_token(host_.loop.draw_random());
  send_swap(/*is_expired=*/false);
}

void RecordWriter::send_swap(bool is_expired) {
  const std::string key = metadata::get_volume_key(VolumeId(proposed_.id()));
  host_.key_values.execute(
      is_expired ? metadata::make_read_transaction({key})
                 : metadata::make_volume_transaction(volume_, &proposed_),
      lifetime_.guard([this](absl::StatusOr<TransactionResult> result) {
        if (result.ok()) return handle_result(*result);
        timer_.start(kRetryDelay, [this] {
          send_swap(host_.loop.get_time() >= requests_.front().resend_deadline);
        });
      }));
}

void RecordWriter::handle_result(const TransactionResult& result) {
  if (result.is_applied) {
    volume_ = {proposed_, result.revision};
    return finish_change(absl::OkStatus());
  }
  const KeyValue& entry = result.current.at(0);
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
