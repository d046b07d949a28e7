#include "simulation/checkers/snapshot_checker.h"

#include "metadata/snapshots.h"

namespace remora::sim {

void SnapshotChecker::handle_record_change() {
  const proto::Lineage& lineage = record_.lineage();
  for (const proto::Snapshot& snapshot : record_.snapshots()) {
    states_.try_emplace(snapshot.id(), snapshot, Epoch(record_.opened_epoch()),
                        !lineage.ancestors().empty() && !lineage.has_flattened_sequence());
  }
  for (const auto& [id, state] : states_) {
    const proto::Snapshot* listed = metadata::find_snapshot(record_, id);
    if (is_protected(state) && (listed == nullptr || listed->deletion_id() != 0))
      report_violation("the record has lost a snapshot", state);
    if (state.is_deletion_acknowledged && listed != nullptr)
      report_violation("a deleted snapshot has returned", state);
  }
}

void SnapshotChecker::observe_record(const RecordHeader& header) {
  if (!header.is_write()) return;
  for (const auto& [id, state] : states_) {
    const Sequence sequence(state.snapshot.sequence());
    if (state.is_acknowledged && !record_.members().empty() && header.epoch >= state.epoch &&
        header.sequence > sequence && header.get_snapshot_stamp() < sequence) {
      report_violation("a write lacks the stamp of a snapshot", state);
    }
  }
}

void SnapshotChecker::observe_snapshot_set(const SnapshotSet& snapshots) {
  for (const auto& [id, state] : states_) {
    const Sequence sequence(state.snapshot.sequence());
    const proto::Snapshot* listed = metadata::find_snapshot(record_, id);
    if (sequence != Sequence() && snapshots.is_deleted(sequence) && listed != nullptr &&
        listed->deletion_id() == 0 && state.is_acknowledged) {
      report_violation("a replica has dropped a usable snapshot", state);
    }
  }
}

const SnapshotChecker::State* SnapshotChecker::acknowledge_creation(uint64_t id,
                                                                    Sequence min_sequence) {
  if (record_.members().empty()) return nullptr;
  if (!states_.contains(id)) {
    environment_.report_violation("an unrecorded snapshot was acknowledged: volume={} id={:016x}",
                                  record_.name(), id);
    return nullptr;
  }
  State& state = states_.at(id);
  state.is_acknowledged = true;
  const Sequence sequence(state.snapshot.sequence());
  if (sequence < min_sequence) report_violation("a snapshot lacks an earlier write", state);
  if (sequence > durability_.get_commit_point())
    report_violation("a snapshot has an uncommitted write", state);
  handle_record_change();
  return &state;
}

void SnapshotChecker::check_group_order(uint64_t id, const SnapshotChecker& other_volume,
                                        const State& other) {
  const Tick commit_time =
      other_volume.durability_.find_commit_time(Sequence(other.snapshot.sequence() + 1));
  // A write's id is the time of its start.
  for (const auto& [sector, write_id] : get_content(id)) {
    if (write_id > commit_time) report_violation("a group is not of one instant", states_.at(id));
  }
}

void SnapshotChecker::acknowledge_deletion(uint64_t id) {
  states_.at(id).is_deletion_acknowledged = true;
  handle_record_change();
}

void SnapshotChecker::check_blocks(uint64_t id, BlockIndex first_block, Bytes data) {
  const std::map<uint64_t, WriteId>& content = get_content(id);
  for (uint64_t sector = first_block.value() * kSectorsPerBlock; !data.empty(); ++sector) {
    const auto entry = content.find(sector);
    const WriteId expected = entry == content.end() ? 0 : entry->second;
    if (decode_sector(sector, data) != expected) {
      return environment_.report_violation(
          "wrong data in a snapshot: volume={} snapshot={} sector={} value={} expected={}",
          record_.name(), states_.at(id).snapshot.name(), sector, peek_write_id(data), expected);
    }
    data = data.subspan(kSectorBytes);
  }
}

const std::map<uint64_t, WriteId>& SnapshotChecker::get_content(uint64_t id) {
  const auto [entry, is_new] = contents_.try_emplace(id);
  const State& state = states_.at(id);
  if (is_new)
    entry->second = durability_.replay_stream(state.epoch, Sequence(state.snapshot.sequence()));
  return entry->second;
}

void SnapshotChecker::report_violation(const char* message, const State& state) {
  environment_.report_violation("{}: volume={} snapshot={} sequence={}", message, record_.name(),
                                state.snapshot.name(), state.snapshot.sequence());
}

}  // namespace remora::sim
