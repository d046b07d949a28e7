#include "recovery/salvage_survey.h"

#include <algorithm>
#include <functional>
#include <set>

#include "base/status_macros.h"
#include "metadata/snapshots.h"
#include "metadata/unproven_records.h"
#include "metadata/volume_records.h"
#include "proto/conversions.h"
#include "replication/protocol/wire.h"
#include "replication/record/record_changes.h"
#include "replication/record/stored_record.h"
#include "replication/record/stream_end.h"

namespace remora::recovery {
namespace {

using Survivor = SalvageSurvey::Survivor;

constexpr int kMaxAncestorSurveyCount = 3;
// A spare is trimmed at each heartbeat, so this allows a slice about 10 s.
constexpr int kMaxSliceAttemptCount = 40;

// Each trim of a spare cancels its pending slices, even if it drops nothing. If it does drop
// writes, check_survey_is_current() fails.
ReplicaReader::Result<proto::FillResponse> read_slice_with_retries(
    ReplicaReader& reader, const std::string& host, const proto::FillRequest& request) {
  for (int count = 1;; ++count) {
    auto reply = reader.read_slice(host, request);
    if (count == kMaxSliceAttemptCount || !absl::IsUnavailable(reply.status()) ||
        get_outcome(reply.status()) != ErrorOutcome::kUnknown)
      return reply;
    // A silent host causes the same error, but only after seconds.
    proto::InspectReplicaRequest inspection;
    *inspection.mutable_replica() = request.source();
    if (!reader.inspect_replica(host, inspection).ok()) return reply;
  }
}

absl::StatusOr<uint64_t> read_chunk_count(ReplicaReader& reader, const std::string& host,
                                          const proto::ReplicaAddress& address) {
  proto::FillRequest request;
  *request.mutable_source() = address;
  request.set_end_block(1);
  *request.mutable_known_versions() = encode_intervals(SequenceSet(Sequence(1), kMaxSequence));
  REMORA_ASSIGN_OR_RETURN(const auto reply, read_slice_with_retries(reader, host, request));
  return reply.message.chunk_count();
}

// The member's host reports lost writes only once it has had a heartbeat or has read the record.
bool reports_lost_writes(const proto::InspectReplicaResponse& response, const ReplicaReport& report,
                         const proto::VolumeRecord& record) {
  if (response.opened_epoch() == 0) return false;
  proto::VersionedRecord stored;
  stored.mutable_record()->set_opened_epoch(response.opened_epoch());
  for (const EpochTail& tail : report.tails)
    stored.set_commit_epoch(std::max(stored.commit_epoch(), tail.epoch.value()));
  return has_lost_writes(stored, report.commit_point, record);
}

absl::StatusOr<Survivor> inspect_member(ReplicaReader& reader, const proto::VolumeRecord& record,
                                        const proto::Member& member) {
  proto::InspectReplicaRequest request;
  *request.mutable_replica() = metadata::make_replica_address(VolumeId(record.id()), member);
  REMORA_ASSIGN_OR_RETURN(const auto reply, reader.inspect_replica(member.host(), request));
  REMORA_ASSIGN_OR_RETURN(const uint64_t chunk_count,
                          read_chunk_count(reader, member.host(), request.replica()));
  const proto::ReplicaReport& message = reply.message.report();
  REMORA_ASSIGN_OR_RETURN(ReplicaReport report, ReplicaReport::decode(message));
  if (reports_lost_writes(reply.message, report, record)) {
    return absl::FailedPreconditionError(fmt::format(
        "{}: the replica has acknowledged writes that the volume lacks", member.host()));
  }
  REMORA_ASSIGN_OR_RETURN(Coverage coverage, Coverage::decode(message.coverage(), chunk_count));
  const uint64_t volume_chunk_count = get_chunk_count(record.size_bytes());
  if (chunk_count < volume_chunk_count) coverage.grow(volume_chunk_count);
  REMORA_ASSIGN_OR_RETURN(ChunkBitmap data_chunks,
                          ChunkBitmap::decode(reply.message.data_chunks(), volume_chunk_count));
  return Survivor{member,
                  request.replica(),
                  std::move(report),
                  std::move(coverage),
                  ChunkIndex(chunk_count),
                  std::move(data_chunks)};
}

// Each acknowledged write is on three hosts. An unconfirmed survivor may have been rolled back, and
// the record bounds the writes that counted an excluded member.
bool may_lack_later_writes(const SalvageSurvey& survey) {
  if (!metadata::is_data_proven(survey.record)) return true;
  std::set<std::string> hosts;
  for (const auto& [member, cause] : survey.missing_members) {
    if (!member.is_excluded()) hosts.insert(member.host());
  }
  if (hosts.empty()) return false;
  for (const Survivor& survivor : survey.survivors) {
    if (survivor.report.is_unconfirmed) hosts.insert(survivor.member.host());
  }
  return std::ssize(hosts) >= kCopyCount;
}

// A later epoch than the record's is that of a successor. Unlike the members of a seal, the
// survivors may all lack the release that precedes its writes.
Sequence find_last_sequence(const SalvageSurvey& survey) {
  std::vector<const ReplicaReport*> reports;
  SequenceSet successor_sequences;
  for (const Survivor& survivor : survey.survivors) {
    reports.push_back(&survivor.report);
    for (const EpochTail& tail : survivor.report.tails) {
      if (tail.epoch > Epoch(survey.record.opened_epoch())) successor_sequences.add(tail.sequences);
    }
  }
  const Sequence end = find_stream_end(survey.record, reports).get_end();
  return successor_sequences.find_first_missing(end + 1) - 1;
}

// A closed epoch's records beyond its end were never acknowledged, and their sequences were reused.
Sequence find_epoch_end(const SalvageSurvey& survey, Epoch epoch) {
  if (epoch >= Epoch(survey.record.opened_epoch())) return survey.end;
  const auto end = std::ranges::find(survey.record.ends(), epoch.value(), &proto::EpochEnd::epoch);
  return std::min(survey.end, Sequence(end == survey.record.ends().end() ? 0 : end->sequence()));
}

absl::Status fetch_tail_record(ReplicaReader& reader, const Survivor& survivor, Epoch epoch,
                               Sequence sequence, SalvageSurvey& survey) {
  proto::ReadTailRequest request;
  *request.mutable_replica() = survivor.address;
  request.set_epoch(epoch.value());
  request.set_sequence(sequence.value());
  auto reply = reader.read_tail(survivor.member.host(), request);
  // Unless another survivor has the record, its sequence is a gap in every chunk.
  if (absl::IsDataLoss(reply.status())) return absl::OkStatus();
  REMORA_RETURN_IF_ERROR(reply.status());
  REMORA_ASSIGN_OR_RETURN(
      const auto descriptor,
      RecordDescriptor::decode(view_text(reply->message.record()), view_text(reply->data),
                               get_chunk_count(survey.record.size_bytes())));
  if (descriptor.header.kind == RecordKind::kData) {
    const ChunkIndex chunk = get_chunk(descriptor.header.first_block);
    survey.data_chunks.add(chunk);
  }
  survey.tail_records.push_back({descriptor.header, std::move(reply->data)});
  survey.tail_sequences.add(sequence, sequence + 1);
  return absl::OkStatus();
}

// Also fetches records that another survivor knows to be committed, since that one may lack them.
absl::Status fetch_tails(ReplicaReader& reader, const Survivor& survivor, SalvageSurvey& survey) {
  for (EpochTail tail : survivor.report.tails) {
    tail.sequences.intersect({Sequence(1), find_epoch_end(survey, tail.epoch) + 1});
    tail.sequences.remove(survey.tail_sequences);
    for (const auto& [begin, end] : tail.sequences.intervals()) {
      for (Sequence sequence = begin; sequence < end; ++sequence) {
        REMORA_RETURN_IF_ERROR(fetch_tail_record(reader, survivor, tail.epoch, sequence, survey));
      }
    }
  }
  return absl::OkStatus();
}

ChunkSet find_outdated_chunks(const SalvageSurvey& survey, std::span<const Survivor> survivors) {
  ChunkSet chunks;
  const ChunkIndex end_chunk(get_chunk_count(survey.size_bytes));
  for (ChunkIndex chunk; chunk < end_chunk;) {
    Coverage::Run united{end_chunk, survey.tail_sequences};
    for (const Survivor& survivor : survivors) {
      const Coverage::Run run = survivor.coverage.get_run(chunk);
      united.end_chunk = std::min(united.end_chunk, run.end_chunk);
      united.sequences.add(run.sequences);
    }
    if (!united.sequences.contains(Sequence(1), survey.end + 1))
      chunks.add(chunk, united.end_chunk);
    chunk = united.end_chunk;
  }
  return chunks;
}

// Adds what the survivors' reports hold up to `survey.end`, and finds the remaining gaps.
absl::Status merge_reports(ReplicaReader& reader, SalvageSurvey& survey) {
  for (const Survivor& survivor : survey.survivors) {
    survey.data_chunks.add(survivor.data_chunks);
    REMORA_RETURN_IF_ERROR(fetch_tails(reader, survivor, survey));
  }
  survey.outdated_chunks = find_outdated_chunks(survey, survey.survivors);
  return absl::OkStatus();
}

// `survey.end` is higher if it comes from the record, and every survivor has missed that write.
Sequence find_last_stored_sequence(const SalvageSurvey& survey) {
  Sequence sequence;
  for (const Survivor& survivor : survey.survivors)
    sequence = std::max(sequence, survivor.coverage.get_highest_sequence());
  for (const SalvageSurvey::TailRecord& record : survey.tail_records)
    sequence = std::max(sequence, record.header.sequence);
  return std::min(sequence, survey.end);
}

absl::StatusOr<SalvageSurvey> attempt_survey(ReplicaReader& reader, proto::VolumeRecord record,
                                             Sequence max_end) {
  SalvageSurvey survey{.record = std::move(record)};
  survey.size_bytes = survey.record.size_bytes();
  std::string causes;
  for (const proto::Member& member : survey.record.members()) {
    absl::StatusOr<Survivor> survivor = inspect_member(reader, survey.record, member);
    if (survivor.ok()) {
      survey.survivors.push_back(*std::move(survivor));
    } else {
      survey.missing_members.push_back({member, std::string(survivor.status().message())});
      causes += "\n  " + survey.missing_members.back().cause;
    }
  }
  if (survey.survivors.empty()) {
    return make_typed_error(
        absl::StatusCode::kFailedPrecondition, kSourceLost,
        fmt::format("no member of volume '{}' can be read:{}", survey.record.name(), causes));
  }
  survey.end = std::min(find_last_sequence(survey), max_end);
  survey.may_lack_later_writes = may_lack_later_writes(survey);
  REMORA_RETURN_IF_ERROR(merge_reports(reader, survey));
  survey.ancestors =
      metadata::get_ancestors(survey.record, find_last_stored_sequence(survey).value());
  if (survey.outdated_chunks.empty()) return survey;
  // An owner may have committed `end` between two reports, so only later ones can prove a gap.
  for (Survivor& survivor : survey.survivors) {
    REMORA_ASSIGN_OR_RETURN(survivor, inspect_member(reader, survey.record, survivor.member));
  }
  REMORA_RETURN_IF_ERROR(merge_reports(reader, survey));
  return survey;
}

// A running owner trims a spare once three copies have its writes, and replaces unfinished copies.
// So those are read only if complete copies are too few to replace each other's damaged blocks.
void exclude_redundant_survivors(SalvageSurvey& survey) {
  const auto is_complete = [&](const Survivor& survivor) {
    return survivor.member.role() == proto::ROLE_FULL &&
           find_outdated_chunks(survey, {&survivor, 1}).empty();
  };
  if (std::ranges::count_if(survey.survivors, is_complete) < 2) return;
  for (const Survivor& survivor : survey.survivors) {
    if (!is_complete(survivor)) survey.redundant_members.push_back(survivor.member);
  }
  std::erase_if(survey.survivors, std::not_fn(is_complete));
}

bool have_same_members(const proto::VolumeRecord& first, const proto::VolumeRecord& second) {
  return std::ranges::equal(first.members(), second.members(), {}, &proto::Member::replica_id,
                            &proto::Member::replica_id);
}

}  // namespace

// An owner that can no longer write still sends its commit point, which ends a reported tail.
absl::StatusOr<SalvageSurvey> survey_members(ReplicaReader& reader, proto::VolumeRecord record,
                                             Sequence max_end) {
  for (int attempt = 0; attempt < record.members_size(); ++attempt) {
    auto survey = attempt_survey(reader, record, max_end);
    if (!absl::IsOutOfRange(survey.status())) return survey;
  }
  return attempt_survey(reader, std::move(record), max_end);
}

absl::StatusOr<SalvageSurvey> survey_sources(ReplicaReader& reader,
                                             const proto::VolumeSources& sources,
                                             Sequence max_end) {
  proto::VolumeRecord record = sources.record();
  for (const proto::RetainedReplica& replica : sources.retained_replicas()) {
    const ReplicaId id(replica.member().replica_id());
    const bool is_listed = metadata::find_member(record, id) != nullptr;
    // The versions of a truncated epoch's last writes have been reused.
    if (replica.truncated_epoch() != 0 && is_listed) remove_member(record, id);
    if (replica.truncated_epoch() == 0 && !is_listed) *record.add_members() = replica.member();
  }
  return survey_members(reader, std::move(record), max_end);
}

absl::StatusOr<SalvageSurvey> survey_lost_writes(ReplicaReader& reader,
                                                 const proto::VolumeSources& sources) {
  proto::VolumeRecord record;
  record.set_id(sources.record().id());
  record.set_name(sources.record().name());
  record.set_size_bytes(sources.record().size_bytes());
  for (const proto::RetainedReplica& replica : sources.retained_replicas())
    record.set_opened_epoch(std::max(record.opened_epoch(), replica.truncated_epoch()));
  if (record.opened_epoch() == 0) {
    return absl::FailedPreconditionError(
        fmt::format("no host reports lost writes of volume '{}'", record.name()));
  }
  for (const proto::RetainedReplica& replica : sources.retained_replicas()) {
    if (replica.truncated_epoch() == record.opened_epoch())
      *record.add_members() = replica.member();
  }
  REMORA_ASSIGN_OR_RETURN(SalvageSurvey survey, survey_members(reader, std::move(record)));
  survey.may_lack_later_writes = true;
  // A later epoch may have flattened the clone, with sequences that are other writes here.
  survey.ancestors = sources.record().lineage().ancestors();
  return survey;
}

// A survivor that lacks the snapshot has applied no later write, unless it has deleted it.
ReplicaReader::Result<proto::FillResponse> read_surveyed_slice(ReplicaReader& reader,
                                                               const SalvageSurvey& survey,
                                                               const std::string& host,
                                                               proto::FillRequest request) {
  if (survey.is_snapshot) request.set_snapshot(survey.end.value());
  auto reply = read_slice_with_retries(reader, host, request);
  if (survey.is_snapshot && absl::IsOutOfRange(reply.status())) {
    request.clear_snapshot();
    reply = read_slice_with_retries(reader, host, request);
  }
  if (!reply.ok()) return reply;
  if (reply->message.end_block() <= request.first_block())
    return absl::InternalError(fmt::format("{} sent an empty slice", host));
  const auto is_later = [&](const auto& run) { return Sequence(run.version()) > survey.end; };
  if (survey.is_snapshot && std::ranges::any_of(reply->message.runs(), is_later))
    return absl::AbortedError(fmt::format("{} has deleted the snapshot", host));
  return reply;
}

absl::StatusOr<SalvageSurvey> survey_snapshot(ReplicaReader& reader,
                                              const proto::VolumeSources& sources,
                                              const std::string& snapshot_name) {
  proto::VolumeRecord record = sources.record();
  record.clear_missing_proof();
  REMORA_ASSIGN_OR_RETURN(const auto layers, metadata::list_layers(record, snapshot_name));
  const proto::Ancestor& snapshot = layers[0];
  REMORA_ASSIGN_OR_RETURN(SalvageSurvey survey,
                          survey_sources(reader, sources, Sequence(snapshot.sequence())));
  survey.is_snapshot = true;
  survey.end = Sequence(snapshot.sequence());
  survey.size_bytes = snapshot.size_bytes();
  survey.ancestors.Assign(layers.begin() + 1, layers.end());
  // A record that the recovery has not seen may have a later snapshot of this name.
  survey.may_lack_later_writes = !metadata::is_data_proven(sources.record());
  survey.record.set_is_importing(false);
  survey.outdated_chunks = find_outdated_chunks(survey, survey.survivors);
  exclude_redundant_survivors(survey);
  // A survivor reports only the chunks with current data.
  survey.data_chunks = {};
  for (const SalvageSurvey::TailRecord& record : survey.tail_records) {
    if (!record.data.empty()) survey.data_chunks.add(get_chunk(record.header.first_block));
  }
  for (const Survivor& survivor : survey.survivors) {
    const ChunkIndex end_chunk =
        std::min(survivor.end_chunk, ChunkIndex(get_chunk_count(snapshot.size_bytes())));
    proto::FillRequest request;
    *request.mutable_source() = survivor.address;
    request.set_end_block(get_first_block(end_chunk).value());
    request.set_omit_data(true);
    request.set_accepts_damage(true);
    request.set_purpose(proto::FILL_PURPOSE_REPAIR);
    while (request.first_block() < request.end_block()) {
      REMORA_ASSIGN_OR_RETURN(const auto reply,
                              read_surveyed_slice(reader, survey, survivor.member.host(), request));
      uint64_t next_block = reply.message.end_block();
      std::vector<proto::BlockRun> runs(reply.message.runs().begin(), reply.message.runs().end());
      if (reply.message.has_damaged_block()) runs.push_back(reply.message.damaged_block());
      for (const proto::BlockRun& run : runs) {
        if (run.is_zero()) continue;
        const ChunkIndex chunk = get_chunk(BlockIndex(run.first_block()));
        survey.data_chunks.add(chunk);
        next_block = std::max(next_block, get_first_block(chunk + 1).value());
      }
      request.set_first_block(next_block);
    }
  }
  return survey;
}

// Copies move during a survey, so a gap counts only if the record still lists the same members.
absl::StatusOr<SalvageSurvey> survey_ancestor(
    ReplicaReader& reader,
    const std::function<absl::StatusOr<proto::VolumeSources>()>& load_sources,
    const proto::Ancestor& ancestor) {
  absl::StatusOr<SalvageSurvey> survey;
  proto::VolumeRecord surveyed_record;
  for (int count = 0;; ++count) {
    const absl::StatusOr<proto::VolumeSources> sources = load_sources();
    if (absl::IsNotFound(sources.status())) return set_reason(sources.status(), kSourceLost);
    REMORA_RETURN_IF_ERROR(sources.status());
    const proto::VolumeRecord& record = sources->record();
    const proto::Snapshot* snapshot = metadata::find_snapshot(record, ancestor.snapshot_id());
    if (record.id() != ancestor.volume_id() || snapshot == nullptr || snapshot->deletion_id() != 0)
      return make_typed_error(absl::StatusCode::kNotFound, kSourceLost, "it no longer exists");
    // A host deletes a replica some time after the record has dropped it.
    if (count > 0 && have_same_members(surveyed_record, record) &&
        !absl::IsNotFound(survey.status()))
      return survey;
    if (count == kMaxAncestorSurveyCount) {
      return absl::AbortedError(fmt::format(
          "the members of ancestor '{}' keep changing; repeat the command", ancestor.name()));
    }
    survey = survey_snapshot(reader, *sources, snapshot->name());
    if (survey.ok() && survey->outdated_chunks.empty()) return survey;
    surveyed_record = record;
  }
}

absl::Status check_survey_is_current(ReplicaReader& reader, const SalvageSurvey& survey) {
  for (const Survivor& survivor : survey.survivors) {
    REMORA_ASSIGN_OR_RETURN(const Survivor current,
                            inspect_member(reader, survey.record, survivor.member));
    // A trim removes sequences from every chunk.
    SequenceSet trimmed_sequences = survivor.coverage.get_run(ChunkIndex()).sequences;
    trimmed_sequences.remove(current.coverage.get_run(ChunkIndex()).sequences);
    if (survey.is_snapshot) trimmed_sequences.intersect({Sequence(1), survey.end + 1});
    if (trimmed_sequences.empty() &&
        (survey.is_snapshot || current.coverage.get_highest_sequence() <= survey.end))
      continue;
    return absl::AbortedError(fmt::format(
        "an owner changed the replica of volume '{}' on {} during the salvage; check whether the "
        "volume has recovered, or repeat the command",
        survey.record.name(), survivor.member.host()));
  }
  return absl::OkStatus();
}

}  // namespace remora::recovery
