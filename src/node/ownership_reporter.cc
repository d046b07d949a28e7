#include "node/ownership_reporter.h"

namespace remora {
namespace {

const char* describe_switchover(const proto::Successor& successor, bool is_commanded) {
  if (successor.is_abort()) return "requested by volume abort-migration";
  return is_commanded ? "requested by volume migrate"
                      : "triggered by the guest's first write or ring start on the destination";
}

}  // namespace

OwnershipReporter::OwnershipReporter(Attachment& attachment, metadata::EventRecorder& events,
                                     const proto::VolumeRecord& record)
    : attachment_(attachment), events_(events) {
  handle_record(record);
  if (change_) change_->is_restart = record.attachment().id() == attachment.get_identity().id();
}

void OwnershipReporter::handle_record(const proto::VolumeRecord& record) {
  Change* change = track_change();
  const uint64_t id = attachment_.get_identity().id();
  if (change == nullptr || record.attachment().id() == id) return;
  change->previous_host = record.attachment().is_internal() ? "" : record.attachment().host();
  change->is_destination |= record.successor().attachment().id() == id;
}

void OwnershipReporter::handle_migrate_command() {
  if (Change* change = track_change()) change->is_destination = change->is_commanded = true;
}

OwnershipReporter::Change* OwnershipReporter::track_change() {
  if (change_) return &*change_;
  const Owner* owner = attachment_.get_owner();
  if (attachment_.is_ended() || (owner != nullptr && owner->is_serving())) return nullptr;
  attachment_.await_serving(lifetime_.guard([this](const absl::Status& status) {
    const Change change = std::exchange(change_, {}).value_or(Change());
    if (status.ok()) record_change(change, *attachment_.get_owner());
  }));
  return &change_.emplace(Change());
}

void OwnershipReporter::record_change(const Change& change, const Owner& owner) {
  const proto::VolumeRecord& record = owner.get_record();
  if (owner.get_epoch() == last_epoch_ || record.has_deputy()) return;
  // After a handover, the destination serves before the record shows its epoch.
  const bool is_switchover = Epoch(record.epoch()) < owner.get_epoch();
  const char* cause = is_switchover ? describe_switchover(record.successor(), change.is_commanded)
                                    : describe_takeover(change);
  last_epoch_ = owner.get_epoch();
  if (cause == nullptr) return;
  const std::string& host = attachment_.get_identity().host();
  proto::Event event = metadata::make_event(host, is_switchover ? "switchover" : "takeover");
  event.set_volume(record.name());
  event.set_host(host);
  event.set_previous_host(is_switchover ? record.attachment().host() : change.previous_host);
  event.set_epoch(last_epoch_.value());
  event.set_detail(cause);
  events_.record_event(event);
}

const char* OwnershipReporter::describe_takeover(const Change& change) const {
  const bool is_internal = attachment_.get_identity().is_internal();
  if (change.is_destination) return "fenced the source, because the switchover did not complete";
  if (!change.previous_host.empty()) {
    return is_internal ? "fenced the owner for volume detach --force"
                       : "fenced the owner for volume attach --force";
  }
  if (is_internal) return nullptr;
  if (last_epoch_ != Epoch()) return "the owner's previous epoch was fenced";
  return change.is_restart ? "the owner's daemon restarted" : nullptr;
}

}  // namespace remora
