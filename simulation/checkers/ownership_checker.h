#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "io/io_error.h"
#include "proto/records.pb.h"
#include "simulation/checkers/environment.h"
#include "store/contract/record.h"

namespace remora::sim {

// The commands that may change a volume's attachment.
enum class OwnershipCommand : uint8_t {
  kAttach,
  kForcedAttach,
  kDetach,
  kForcedDetach,
  kMigrate,
  kAbort,
  kFence
};

// Checks for one volume that
// - the recorded attachment changes only as an operator's command or a first write allows, so a
//   fence ends no running guest on another host;
// - only a transfer gets a volume whose content is incomplete;
// - a guest's request fails only if its attachment has ended;
// - a request that starts after its attachment has ended never succeeds.
// Commands never expire here; CommandChecker checks the times of their effects.
class OwnershipChecker {
 public:
  // `record` is the volume's current record and outlives this object.
  OwnershipChecker(Environment& environment, const proto::VolumeRecord& record)
      : environment_(environment), record_(record) {}

  void observe_command(OwnershipCommand command, const std::string& host = "");
  // A record that a recovery has rebuilt may lack a change whose command had not finished.
  void handle_record_change(const proto::VolumeRecord& previous, bool is_rebuilt);
  void observe_release(const RecordHeader& release);
  // A member has stored the successor of a direct handover.
  void observe_direct_successor(const proto::Successor& successor);
  Epoch get_last_release_epoch() const { return last_release_epoch_; }
  // An attach or migrate command has returned `id` as the owner.
  void confirm_owner(AttachmentId id);
  // A detach command, issued while the record named `id`, has succeeded.
  void confirm_detach(AttachmentId id);
  std::vector<AttachmentId> list_attachments_on(const std::string& host) const;
  // A fence of the host of `id`, issued after list_attachments_on() returned it, has succeeded.
  void confirm_fence(AttachmentId id) { attachments_.at(id).is_host_fenced = true; }

  // A guest reads once its attachment is the successor or has opened an epoch. It writes once that
  // has opened an epoch or allow_writes() was called.
  bool can_read(AttachmentId id) const {
    return attachments_.contains(id) && attachments_.at(id).is_published;
  }
  bool can_write(AttachmentId id) const { return attachments_.at(id).can_write; }
  // Only the transfer's own client uses such an attachment.
  bool is_transfer(AttachmentId id) const { return attachments_.at(id).is_transfer; }
  void allow_writes(AttachmentId id) { attachments_.at(id).can_write = true; }

  // Returns whether a request that starts now must not succeed.
  bool is_fenced(AttachmentId id, bool is_write) const;
  // True if a command that has succeeded, or a write of a later attachment, has ended `id`.
  bool is_fenced_by_command(AttachmentId id) const;
  void handle_success(AttachmentId id, bool is_write, bool was_fenced);
  // The export was closed, or a request failed with kNotOwner.
  void handle_end(AttachmentId id);

 private:
  struct AttachmentState {
    size_t rank = 0;  // Ascending in the order in which the record first named them.
    // False for a direct successor until a command returns its URI, or it records an epoch itself.
    bool is_published = true;
    bool can_write = false;
    bool is_running = false;  // It has written, or a command returned it as the owner.
    bool was_superseded = false;
    bool has_failed = false;
    bool is_host_fenced = false;
    // The claim that superseded it is lost with etcd's data, and it has not written since.
    bool is_claim_undone = false;
    std::string host{};
    bool is_transfer = false;
  };

  bool has_command(OwnershipCommand command, const std::string& host = "") const {
    return commands_.contains({command, host});
  }
  bool is_direct_successor(AttachmentId id, const proto::VolumeRecord& record) const;
  void handle_forced_claim(const proto::VolumeRecord& previous);
  void mark_displaced_direct_successor();
  // True if the rebuilt record lacks the forced claim that has ended `attachment`.
  bool is_displaced_by_lost_claim(const proto::Attachment& attachment) const;
  void restore_attachment(const proto::Attachment& attachment);
  bool is_detach_by_fence_allowed(const proto::VolumeRecord& previous) const;
  bool is_change_allowed(const proto::VolumeRecord& previous) const;

  Environment& environment_;
  const proto::VolumeRecord& record_;
  std::set<std::pair<OwnershipCommand, std::string>> commands_;
  std::map<AttachmentId, AttachmentState> attachments_;
  proto::Successor direct_successor_;  // The latest.
  Epoch last_release_epoch_;
  AttachmentId last_release_successor_id_;
  size_t min_reader_rank_ = 0;
  size_t min_writer_rank_ = 0;
  proto::VolumeRecord last_forced_claim_;
  std::map<AttachmentId, Epoch> displacing_epochs_;  // Of the last forced claim against each.
};

}  // namespace remora::sim
