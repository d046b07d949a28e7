#pragma once

#include "proto/host_control.pb.h"
#include "proto/volumes.pb.h"
#include "replication/owner/record_writer.h"
#include "replication/record/record_changes.h"
#include "simulation/hosts/data_model.h"

namespace remora::fleet {

// One attachment of a simulated host. It makes the swaps that an Owner makes, in the same order,
// and takes its members' state from the DataModel instead of from heartbeats.
// Thread ownership: the event loop's thread. Its callbacks may destroy it.
class SimulatedOwner {
 public:
  // `on_change` runs when the report may have changed.
  SimulatedOwner(HostContext& host, const DataModel& data, proto::Attachment identity,
                 metadata::VersionedVolume volume, Callback<void()> on_change);

  // One of these two starts the epoch. A handover serves before its swap has succeeded.
  void start_takeover(ClaimKind kind, StatusCallback done);
  void start_handover();

  // `member` may be null.
  void prepare_handover(const proto::Successor& successor, const proto::Member* member,
                        StatusCallback done);
  // Passes the record to `done` once no swap runs, and changes nothing afterwards.
  void release(ResultCallback<metadata::VersionedVolume> done);
  void detach(StatusCallback done);
  void change_members(const proto::ChangeMembersRequest& request, StatusCallback done);
  // Needs no heartbeats, because the DataModel is always current.
  absl::Status confirm_members() const;
  void update_settings(const proto::VolumeUpdate& update, StatusCallback done);
  // Promotes complete incoming members, and prunes the epoch ends that every member has applied.
  void advance_record();
  // `done` runs after the swaps that were submitted earlier.
  void await_swaps(StatusCallback done);

  const proto::Attachment& get_identity() const { return identity_; }
  const proto::VolumeRecord& get_record() const { return writer_.get_volume().record; }
  // Zero until a takeover has claimed one.
  Epoch get_epoch() const { return epoch_; }
  const proto::OwnedVolumeReport& get_report();
  // Call when the DataModel has changed the state of a member.
  void invalidate_report();

 private:
  proto::OwnedVolumeReport make_report() const;
  void set_serving(bool is_serving);
  void submit_change(Callback<void(proto::VolumeRecord&)> change, StatusCallback done);
  bool is_online(const proto::Member& member) const;
  bool is_complete(const proto::Member& member) const;
  bool is_promotable(const proto::Member& member) const;
  bool can_prune_ends() const;

  const DataModel& data_;
  proto::Attachment identity_;
  Epoch epoch_;
  bool is_serving_ = false;
  Callback<void()> on_change_;
  std::optional<proto::OwnedVolumeReport> report_;
  RecordWriter writer_;
};

// Every volume has one write, and every epoch ends with it.
inline constexpr Sequence kModelledCommitPoint{1};

}  // namespace remora::fleet
