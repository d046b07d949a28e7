#pragma once

#include <map>
#include <vector>

#include "simulation/checkers/durability_checker.h"

namespace remora::sim {

// Checks one volume's snapshots:
// - each has the content of a replay of the stream up to its committed sequence;
// - an acknowledged one stays in every record and replica until its deletion is requested, and all
//   later writes carry its stamp;
// - no replica drops one that the record lists as usable;
// - an acknowledged deletion is permanent.
class SnapshotChecker {
 public:
  struct State {
    proto::Snapshot snapshot;
    Epoch epoch;                 // Of the cut.
    bool has_ancestors = false;  // In the first record that listed it.
    bool is_acknowledged = false;
    bool is_deletion_requested = false;
    bool is_deletion_acknowledged = false;
  };

  // `record` is the volume's current record. The arguments outlive this object.
  SnapshotChecker(Environment& environment, const proto::VolumeRecord& record,
                  const DurabilityChecker& durability)
      : environment_(environment), record_(record), durability_(durability) {}

  void handle_record_change();
  void observe_record(const RecordHeader& header);
  // `snapshots` is the set of a replica after a merge.
  void observe_snapshot_set(const SnapshotSet& snapshots);

  // `min_sequence` was committed when the command began. Returns null after a violation, or if the
  // volume was deleted.
  const State* acknowledge_creation(uint64_t id, Sequence min_sequence);
  // Checks that snapshot `id` has no write that began after `other_volume` had committed a
  // sequence above its snapshot `other` of the same group.
  void check_group_order(uint64_t id, const SnapshotChecker& other_volume, const State& other);
  bool has_ancestors(uint64_t id) const { return states_.at(id).has_ancestors; }
  void request_deletion(uint64_t id) { states_.at(id).is_deletion_requested = true; }
  void acknowledge_deletion(uint64_t id);

  // `data` is whole blocks that were read from snapshot `id`.
  void check_blocks(uint64_t id, BlockIndex first_block, Bytes data);

  // Returns the value of each nonzero sector.
  const std::map<uint64_t, WriteId>& get_content(uint64_t id);

 private:
  bool is_protected(const State& state) const {
    return state.is_acknowledged && !state.is_deletion_requested && !record_.members().empty();
  }
  void report_violation(const char* message, const State& state);

  Environment& environment_;
  const proto::VolumeRecord& record_;
  const DurabilityChecker& durability_;
  std::map<uint64_t, State> states_;                          // By id.
  std::map<uint64_t, std::map<uint64_t, WriteId>> contents_;  // By id, then by sector.
};

}  // namespace remora::sim
