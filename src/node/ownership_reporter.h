#pragma once

#include <optional>
#include <string>

#include "metadata/event_recorder.h"
#include "replication/attachment/attachment.h"

namespace remora {

// Records an event for each switchover or takeover by one attachment, with its cause. An attach
// that takes the volume from nobody has only its command's event.
class OwnershipReporter {
 public:
  // `record` is the one from which `attachment` was created. `attachment` outlives this object.
  OwnershipReporter(Attachment& attachment, metadata::EventRecorder& events,
                    const proto::VolumeRecord& record);

  // Called after the attachment was reconciled with `record`.
  void handle_record(const proto::VolumeRecord& record);
  // Called before a command requests the switchover.
  void handle_migrate_command();

 private:
  // What is known about the change of owner in progress.
  struct Change {
    std::string previous_host;  // Of another guest's attachment.
    bool is_restart = false;
    bool is_destination = false;
    bool is_commanded = false;
  };

  // Returns null if the attachment is serving or has ended.
  Change* track_change();
  void record_change(const Change& change, const Owner& owner);
  // Returns null if the takeover needs no event.
  const char* describe_takeover(const Change& change) const;

  Attachment& attachment_;
  metadata::EventRecorder& events_;
  std::optional<Change> change_;
  Epoch last_epoch_;
  Lifetime lifetime_;
};

}  // namespace remora
