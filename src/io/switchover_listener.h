// What an attachment and its export tell each other about the migrations of a libvirt domain.
#pragma once

#include <string>

#include "base/callback.h"

namespace remora {

// What libvirt has saved about a migration away from this host. A domain's monitor sends the last
// four values, and outlives upgrades, so they must not change.
enum class OutgoingPhase : char {
  kUnmonitored = 'u',     // The export has never had a monitor.
  kQueryPending = 'q',    // The monitor has not answered for the current status file yet.
  kMonitorFailed = 'f',   // It has exited, or the status file is inaccessible.
  kUnsaved = 'x',         // libvirt may have failed to replace the status file, which it ignores.
  kNeverPaused = 'n',     // No migration runs, and none can have sent all of the guest's state.
  kMigrating = 'm',       // One runs, so libvirt has not resumed the guest after it.
  kSwitchingOver = 's',   // The same, and it has paused the guest.
  kMayHaveResumed = 'r',  // None runs, and an earlier one may have sent all of the guest's state.
};

// A monitor's answer.
struct [[gnu::packed]] OutgoingStatus {
  OutgoingPhase phase;
  uint64_t job_id;  // The start time of libvirt's job. Zero without a job, or before libvirt 8.5.
};

// The attachment, as the export of a domain that has migrated here uses it.
class IncomingAttachment {
 public:
  virtual ~IncomingAttachment() = default;
  // True if it has ended, and the volume may have stayed with the source or returned to it.
  virtual bool is_migration_aborted() const = 0;
  // Makes the migration final: a write that changes no data rules out an abort. `done` also runs
  // after a failure, and may run at once.
  virtual void finalize_migration(Callback<void()> done) = 0;
  // For the writes that SwitchoverListener::admit_writes() has delayed. Neither acts at once.
  virtual void retry_delayed_writes() = 0;
  virtual void fail_delayed_writes() = 0;
};

// An Export implements this too if libvirt domains can use it.
class SwitchoverListener {
 public:
  virtual ~SwitchoverListener() = default;
  // Precedes the other calls. `attachment` outlives the export.
  virtual void set_attachment(IncomingAttachment& attachment) = 0;
  virtual void handle_preparation() = 0;
  // The attachment serves, or has ended.
  virtual void handle_preparation_end() = 0;
  // False while the migration to this host is not final for all of the domain's volumes.
  virtual bool admit_writes() = 0;
  // Never blocks. Call it again later after kQueryPending.
  virtual OutgoingPhase poll_outgoing_phase() = 0;
  // Of the answer that poll_outgoing_phase() has last returned.
  virtual uint64_t get_outgoing_job_id() const { return 0; }
};

}  // namespace remora
