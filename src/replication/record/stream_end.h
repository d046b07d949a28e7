#pragma once

#include <span>
#include <vector>

#include "proto/records.pb.h"
#include "replication/record/replica_report.h"

namespace remora {

// Where the stream of the epochs before a takeover ends.
struct StreamEnd {
  // A record in some member's tail, which may or may not have been committed.
  struct TailRecord {
    Epoch epoch;
    Sequence sequence;

    auto operator<=>(const TailRecord&) const = default;
  };

  Sequence committed;               // Everything up to it is known to be committed.
  std::vector<TailRecord> adopted;  // The consecutive records after `committed`.
  Release release;                  // Of the last opened epoch, if the stream includes it.
  proto::Successor successor{};     // To which `release` passes the volume, unless it is a detach.

  Sequence get_end() const { return committed + adopted.size(); }
};

// `reports` are the replies to a seal of all but two of the record's members.
StreamEnd find_stream_end(const proto::VolumeRecord& record,
                          std::span<const ReplicaReport* const> reports);

bool has_tail_record(const ReplicaReport& report, StreamEnd::TailRecord record);

}  // namespace remora
