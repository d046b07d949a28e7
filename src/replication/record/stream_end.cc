#include "replication/record/stream_end.h"

#include <algorithm>

namespace remora {
namespace {

const proto::Successor* find_successor(const proto::VolumeRecord& record,
                                       std::span<const ReplicaReport* const> reports,
                                       const Release& release) {
  for (const ReplicaReport* report : reports) {
    if (Epoch(report->direct_successor.reserved_epoch()) == release.epoch + 1)
      return &report->direct_successor;
  }
  const bool is_recorded =
      AttachmentId(record.successor().attachment().id()) == release.successor_id;
  return is_recorded ? &record.successor() : nullptr;
}

}  // namespace

StreamEnd find_stream_end(const proto::VolumeRecord& record,
                          std::span<const ReplicaReport* const> reports) {
  const Epoch opened_epoch(record.opened_epoch());
  StreamEnd end{.committed = Sequence(std::max(
                    {record.last_end(), record.committed_sequence(), record.snapshot_stamp()}))};
  Release release;
  for (const ReplicaReport* report : reports) {
    end.committed = std::max({end.committed, report->commit_point, report->highest_sequence});
    if (report->release.epoch == opened_epoch) release = report->release;
  }
  if (release.successor_id != AttachmentId()) {
    // A successor serves only once three hosts have stored its name, so the release of an unknown
    // one has had no effect.
    if (const proto::Successor* successor = find_successor(record, reports, release)) {
      end.successor = *successor;
    } else {
      release = {};
    }
  }
  while (true) {
    if (release.epoch != Epoch() && release.sequence <= end.get_end()) end.release = release;
    // Past the release, the successor may have written before it updated the record.
    const StreamEnd::TailRecord next{
        end.release.epoch == Epoch() ? opened_epoch : Epoch(end.successor.reserved_epoch()),
        end.get_end() + 1};
    if (std::ranges::none_of(reports,
                             [&](const auto* report) { return has_tail_record(*report, next); })) {
      return end;
    }
    end.adopted.push_back(next);
  }
}

bool has_tail_record(const ReplicaReport& report, StreamEnd::TailRecord record) {
  return std::ranges::any_of(report.tails, [&](const EpochTail& tail) {
    return tail.epoch == record.epoch && tail.sequences.contains(record.sequence);
  });
}

}  // namespace remora
