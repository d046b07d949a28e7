#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/interval_set.h"
#include "proto/records.pb.h"
#include "simulation/checkers/environment.h"
#include "simulation/checkers/guest_request.h"
#include "simulation/checkers/witness_checker.h"
#include "store/contract/store.h"

namespace remora::sim {

// Checks one volume's invariant after every step that could break it: each committed sequence is
// durable, for every chunk, on listed members on three hosts. A sequence is committed once
// a guest's write is acknowledged by it, or a commit point or the record includes it. At a write's
// acknowledgement, those hosts must be in two domains.
//
// A replica gains a sequence when its store reports it durable, and loses it as soon as the store
// is told to drop it. A replica that a fault destroyed keeps counting while it is listed.
class DurabilityChecker {
 public:
  // What a replica holds.
  struct Holdings {
    // By chunk. The last entry also stands for every chunk that a resize may add.
    std::vector<SequenceSet> coverage{SequenceSet()};
    std::map<Epoch, SequenceSet> records;
  };

  // `record` is the volume's current record and outlives this object.
  DurabilityChecker(Environment& environment, const proto::VolumeRecord& record,
                    WitnessChecker& witnesses);

  static Holdings capture_holdings(const Replica& replica);

  // A record that a recovery has rebuilt may lack an end that nobody had learned.
  void handle_record_change(bool is_rebuilt);
  // A fault has destroyed `member`, and a recovery that accepts the volume may remove it. It then
  // keeps counting until the listed members have three copies.
  void permit_abandoning(const proto::Member& member) {
    abandonable_hosts_[ReplicaId(member.replica_id())] = member.host();
  }
  // Called for each append. A sequence of an epoch always has the same record, and a new epoch
  // starts above every committed sequence.
  void observe_record(const RecordView& record);
  // A replica on `host` stores a volume record that knows of `epoch`. Three hosts must, before a
  // write of that epoch is acknowledged.
  void observe_stored_record(const std::string& host, Epoch epoch) {
    stored_epochs_[host] = std::max(stored_epochs_[host], epoch);
  }
  // Returns whether three hosts have stored such a record, including any that are lost.
  bool is_epoch_stored(Epoch epoch) const;
  void observe_commit_point(Sequence commit_point);
  void acknowledge_write(const GuestRequest& request);

  // Adds what the replica held when get_drop_count() returned `drop_count`, less the later drops.
  uint64_t get_drop_count(ReplicaId replica) { return replicas_[replica].drops.size(); }
  void add_holdings(ReplicaId replica, uint64_t drop_count, Holdings holdings);
  void drop_through(ReplicaId replica, Sequence through);
  // Called before `replica` drops the tail records of `epoch` above `end`.
  void drop_tail(const Replica& replica, Epoch epoch, Sequence end);
  // Checks that a recovered store has what it reported as durable. `recovered` may be null.
  void check_recovery(ReplicaId id, const Replica* recovered);

  // Returns the value of each nonzero sector after a sequence that `epoch` knows to be committed.
  std::map<uint64_t, WriteId> replay_stream(Epoch epoch, Sequence through) const;
  // The nonzero sectors before a clone's first record.
  void set_inherited_sectors(std::map<uint64_t, WriteId> sectors) {
    inherited_sectors_ = std::move(sectors);
  }
  const std::map<uint64_t, WriteId>& get_inherited_sectors() const { return inherited_sectors_; }
  // Returns whether each committed sequence has a copy on a host that is not in `hosts`.
  bool has_copy_outside(const std::set<std::string>& hosts);
  Sequence get_commit_point() const { return commit_point_; }
  // Returns when `sequence` was first seen to be committed, or the highest time.
  Tick find_commit_time(Sequence sequence) const;

 private:
  struct ReplicaState {
    Holdings holdings;
    std::vector<Sequence> drops;  // The `through` of each drop_through().
  };
  struct ObservedRecord {
    Tick time = 0;  // Of its first append.
    RecordHeader header;
    std::vector<WriteId> write_ids;  // By sector.
  };

  SequenceSet get_held_sequences(const Holdings& holdings, uint64_t chunk) const;
  std::string get_domain(const std::string& host) const;
  bool is_durable(const RecordHeader& header, ChunkIndex chunk);
  Sequence find_durable_record(const GuestRequest& request, uint64_t sector_index);
  // Returns the first chunk and committed sequence of which `hosts` lack `copy_count` copies.
  std::optional<std::pair<uint64_t, Sequence>> find_missing_copy(
      const std::map<ReplicaId, std::string>& hosts, size_t copy_count = kCopyCount);
  void check_copy_count(std::string_view cause);

  Environment& environment_;
  const proto::VolumeRecord& record_;
  WitnessChecker& witnesses_;
  bool has_had_one_domain_ = false;  // An owner may then commit within that domain.
  Sequence commit_point_;
  Sequence observed_commit_point_;         // Ignores the record.
  std::map<Sequence, Tick> commit_times_;  // Of each value of `observed_commit_point_`.
  std::map<uint64_t, WriteId> inherited_sectors_;
  std::map<ReplicaId, ReplicaState> replicas_;
  std::map<ReplicaId, std::string> abandonable_hosts_;
  std::map<ReplicaId, std::string> abandoned_hosts_;
  std::map<std::string, Epoch> stored_epochs_;  // By host.
  std::map<Epoch, Sequence> first_sequences_;
  std::map<std::pair<Epoch, Sequence>, uint32_t> record_checksums_;
  std::vector<ObservedRecord> observed_records_;  // By time.
};

}  // namespace remora::sim
