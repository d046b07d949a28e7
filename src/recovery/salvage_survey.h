// The first step of a salvage: what a volume's surviving members hold, without reading their
// blocks.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/error.h"
#include "metadata/clones.h"
#include "proto/backup.pb.h"
#include "proto/peer.pb.h"
#include "replication/protocol/wire.h"
#include "replication/record/replica_report.h"

namespace remora::recovery {

// The volume or the snapshot was deleted, or none of its members can be read.
inline constexpr ErrorReason kSourceLost("source_lost");

// Blocking calls to hosts. None of them raises a promised epoch or writes to a replica.
class ReplicaReader {
 public:
  template <class Message>
  struct Reply {
    Message message;
    std::string data;
  };
  template <class Message>
  using Result = absl::StatusOr<Reply<Message>>;

  virtual ~ReplicaReader() = default;
  virtual Result<proto::InspectReplicaResponse> inspect_replica(
      const std::string& host, const proto::InspectReplicaRequest& request) = 0;
  virtual Result<proto::FillResponse> read_slice(const std::string& host,
                                                 const proto::FillRequest& request) = 0;
  virtual Result<proto::ReadTailResponse> read_tail(const std::string& host,
                                                    const proto::ReadTailRequest& request) = 0;
};

struct SalvageSurvey {
  struct Survivor {
    proto::Member member;
    proto::ReplicaAddress address;
    ReplicaReport report;
    Coverage coverage;     // Of all of the volume's chunks.
    ChunkIndex end_chunk;  // Below the volume's if the replica missed a resize.
    ChunkBitmap data_chunks;
  };
  struct MissingMember {
    proto::Member member;
    std::string cause;
  };
  struct TailRecord {
    RecordHeader header;
    std::string data;
  };

  proto::VolumeRecord record;
  uint64_t size_bytes = 0;        // A snapshot may be smaller than `record`.
  metadata::Ancestors ancestors;  // They supply the blocks that were not written up to `end`.
  std::vector<Survivor> survivors;
  std::vector<MissingMember> missing_members;
  std::vector<proto::Member>
      redundant_members;                 // They answered, but a snapshot needs none of them.
  Sequence end;                          // Of the stream, as far as the survivors know it.
  bool may_lack_later_writes = false;    // A sequence above `end` may have been acknowledged.
  std::vector<TailRecord> tail_records;  // Those that belong to the stream and are readable.
  SequenceSet tail_sequences;
  ChunkBitmap data_chunks;   // In any survivor or tail record. All other chunks are zeros.
  ChunkSet outdated_chunks;  // No survivor reflects one of the sequences up to `end` in these.
  bool is_snapshot = false;  // It describes the snapshot whose sequence is `end`.
};

// Fails with kSourceLost if no member answers. Ignores the sequences above `max_end`.
absl::StatusOr<SalvageSurvey> survey_members(ReplicaReader& reader, proto::VolumeRecord record,
                                             Sequence max_end = kMaxSequence);
// Also reads the removed members that their hosts retain.
absl::StatusOr<SalvageSurvey> survey_sources(ReplicaReader& reader,
                                             const proto::VolumeSources& sources,
                                             Sequence max_end = kMaxSequence);
// Reads only the replicas of the last epoch that a takeover has truncated.
absl::StatusOr<SalvageSurvey> survey_lost_writes(ReplicaReader& reader,
                                                 const proto::VolumeSources& sources);

// Describes a snapshot instead of the volume. Has the survivors read its blocks.
absl::StatusOr<SalvageSurvey> survey_snapshot(ReplicaReader& reader,
                                              const proto::VolumeSources& sources,
                                              const std::string& snapshot_name);
// The same for an ancestor of a clone. Only kSourceLost shows that its blocks are unavailable.
// `load_sources` reads the current sources of its volume, whose hosts `reader` must then know.
absl::StatusOr<SalvageSurvey> survey_ancestor(
    ReplicaReader& reader,
    const std::function<absl::StatusOr<proto::VolumeSources>()>& load_sources,
    const proto::Ancestor& ancestor);

// Reads a non-empty slice of the volume or the snapshot that `survey` describes.
ReplicaReader::Result<proto::FillResponse> read_surveyed_slice(ReplicaReader& reader,
                                                               const SalvageSurvey& survey,
                                                               const std::string& host,
                                                               proto::FillRequest request);

// Fails with kAborted if an owner has since written to a survivor or trimmed it, so that blocks
// that were read meanwhile may not match the survey.
absl::Status check_survey_is_current(ReplicaReader& reader, const SalvageSurvey& survey);

}  // namespace remora::recovery
