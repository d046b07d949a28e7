#pragma once

#include <optional>

#include "recovery/metadata_recovery.h"

namespace remora::recovery {

// Repeats a recovery whose command has ended between its freeze and its last write, because guests
// wait from the seal on. It uses the command's --lost and --skip-unrecoverable, but has no backup
// and accepts no unproven volume.
//
// The expiry of the command's lease only starts the repetition. The freeze's revision excludes two
// recoveries from each other, so several instances may run, also beside a live command.
class RecoveryResumer {
 public:
  // The arguments are those of MetadataRecovery, and outlive this object.
  RecoveryResumer(EventLoop& loop, Network& network, KeyValueStore& store);

 private:
  void schedule_check();
  void handle_keys(const KeyValue& generation_entry, const KeyValue& lease_entry);

  EventLoop& loop_;
  Network& network_;
  KeyValueStore& store_;
  Revision abandoned_revision_ = 0;  // Of the generation key, if the last check found no lease.
  std::optional<MetadataRecovery> recovery_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace remora::recovery
