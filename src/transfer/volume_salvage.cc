#include "transfer/volume_salvage.h"

#include <deque>
#include <filesystem>

#include "client/cluster_access.h"
#include "client/nbd_writer.h"
#include "os/command_output.h"
#include "os/interrupt.h"
#include "os/partial_file.h"
#include "os/progress_bar.h"
#include "proto/backup.pb.h"
#include "recovery/chunk_merger.h"
#include "rpc/host_channels.h"
#include "transfer/volume_transfer.h"

namespace remora {
namespace {

using recovery::ChunkMerger;

// Generous, because hosts give copy traffic a lower priority than guests.
constexpr Duration kCallTimeout = 30s;
constexpr int kMaxSurveyCount = 3;

class HostReplicaReader final : public recovery::ReplicaReader {
 public:
  HostReplicaReader(Reactor& reactor, Network& network, const proto::VolumeSources& sources)
      : reactor_(reactor), channels_(reactor, network, [&sources](const std::string& name) {
          const auto host = std::ranges::find(sources.hosts(), name, &proto::HostRecord::name);
          return host == sources.hosts().end() ? "" : host->address();
        }) {}

  Result<proto::InspectReplicaResponse> inspect_replica(
      const std::string& host, const proto::InspectReplicaRequest& request) override {
    return call_host(host, rpc::kInspectReplica, request);
  }
  Result<proto::FillResponse> read_slice(const std::string& host,
                                         const proto::FillRequest& request) override {
    return call_host(host, rpc::kFill, request);
  }
  Result<proto::ReadTailResponse> read_tail(const std::string& host,
                                            const proto::ReadTailRequest& request) override {
    return call_host(host, rpc::kInspectTail, request);
  }

 private:
  template <class Request, class Response>
  Result<Response> call_host(const std::string& host, const rpc::Method<Request, Response>& method,
                             const Request& request) {
    if (is_interrupted()) return absl::CancelledError("interrupted");
    absl::StatusOr<Response> response;
    std::string data;
    channels_.get_channel(host, rpc::TrafficClass::kCopy)
        .call_with_data(method, request, kCallTimeout, [&](auto reply, Bytes reply_data) {
          response = std::move(reply);
          append_bytes(reply_data, data);
          reactor_.stop();
        });
    reactor_.run();
    if (response.ok()) return Reply<Response>{*std::move(response), std::move(data)};
    return set_message(response.status(),
                       fmt::format("{}: {}", host, std::string(response.status().message())));
  }

  Reactor& reactor_;
  rpc::HostChannels channels_;
};

// Writes the parts of `data` that are in `blocks`. `offset_bytes` is the start of a block.
absl::Status write_selected_blocks(BlockSet blocks, uint64_t offset_bytes, std::string_view data,
                                   ChunkMerger::RangeWriter write_range) {
  const BlockIndex first_block(offset_bytes / kBlockBytes);
  blocks.intersect({first_block, first_block + divide_rounding_up(data.size(), kBlockBytes)});
  for (const auto& [begin, end] : blocks.intervals()) {
    REMORA_RETURN_IF_ERROR(
        write_range(begin.value() * kBlockBytes,
                    data.substr((begin - first_block) * kBlockBytes, (end - begin) * kBlockBytes)));
  }
  return absl::OkStatus();
}

// One ancestor of a clone, which is salvaged like any snapshot.
struct AncestorLayer {
  AncestorLayer(ClusterAccess& access, const proto::Ancestor& ancestor)
      : end_chunk(get_chunk_count(ancestor.size_bytes())),
        reader(access.get_loop(), access.get_network(), sources) {}

  absl::Status run_survey(ClusterAccess& access, const proto::Ancestor& ancestor) {
    const std::string volume_name = ancestor.name().substr(0, ancestor.name().find('@'));
    const auto load_sources = [&] {
      auto current = access.find_sources(volume_name, VolumeId(ancestor.volume_id()));
      if (current.ok()) sources = *current;
      return current;
    };
    REMORA_ASSIGN_OR_RETURN(survey, survey_ancestor(reader, load_sources, ancestor));
    return absl::OkStatus();
  }

  const ChunkIndex end_chunk;
  proto::VolumeSources sources;
  HostReplicaReader reader;
  recovery::SalvageSurvey survey;
  ChunkMerger merger{reader, survey};
};

class Salvage {
 public:
  Salvage(recovery::ReplicaReader& reader, recovery::SalvageSurvey survey)
      : reader_(reader),
        survey_(std::move(survey)),
        merger_(reader, survey_),
        data_chunks_(survey_.data_chunks) {}

  // An ancestor that was deleted, or has no readable member, is outdated in all of its chunks.
  absl::Status survey_ancestors(ClusterAccess& access) {
    for (const proto::Ancestor& ancestor : survey_.ancestors) {
      AncestorLayer& layer = ancestors_.emplace_back(access, ancestor);
      const absl::Status status = layer.run_survey(access, ancestor);
      if (is_interrupted()) return absl::CancelledError("interrupted");
      if (has_reason(status, recovery::kSourceLost)) {
        print_diagnostic(fmt::format("remora: cannot read ancestor {}: {}", ancestor.name(),
                                     std::string(status.message())));
        layer.survey.outdated_chunks = {ChunkIndex(), layer.end_chunk};
      } else {
        REMORA_RETURN_IF_ERROR(status);
      }
      data_chunks_.add(layer.survey.data_chunks);
      inherited_outdated_chunks_.add(layer.survey.outdated_chunks);
    }
    return absl::OkStatus();
  }

  absl::Status copy_chunks(ChunkMerger::RangeWriter write_range) {
    ProgressBar bar("Salvaging");
    salvaged_bytes_ = 0;
    const auto write_and_count = [&](uint64_t offset_bytes, std::string_view data) {
      salvaged_bytes_ += data.size();
      return write_range(offset_bytes, data);
    };
    const auto chunk_count = static_cast<double>(data_chunks_.get_count());
    double copied_count = 0;
    for (auto chunk = data_chunks_.find_first(); chunk;
         chunk = data_chunks_.find_first(*chunk + 1)) {
      REMORA_RETURN_IF_ERROR(merger_.copy_chunk(*chunk, write_and_count));
      REMORA_RETURN_IF_ERROR(copy_inherited_blocks(*chunk, write_and_count));
      bar.set_fraction(++copied_count / chunk_count);
    }
    for (AncestorLayer& layer : ancestors_)
      REMORA_RETURN_IF_ERROR(check_survey_is_current(layer.reader, layer.survey));
    return check_survey_is_current(reader_, survey_);
  }

  absl::StatusOr<uint64_t> count_data_bytes() {
    REMORA_RETURN_IF_ERROR(
        copy_chunks([](uint64_t, std::string_view) { return absl::OkStatus(); }));
    return salvaged_bytes_;
  }

  absl::Status copy_to_volume(PlacementClient& client, const SalvageArguments& arguments) {
    const auto write_volume = [&](const std::string& uri,
                                  uint64_t /*transfer_id*/) -> absl::Status {
      absl::StatusOr<NbdWriter> writer = NbdWriter::open_export(uri, arguments.target_name);
      if (!writer.ok()) return describe_connection_failure(writer.status(), arguments.host);
      REMORA_RETURN_IF_ERROR(copy_chunks(std::bind_front(&NbdWriter::start_write, &*writer)));
      return writer->wait_for_writes();
    };
    const ImportedContent content{.size_bytes = survey_.size_bytes,
                                  .max_data_bytes = data_chunks_.get_count() * kChunkBytes,
                                  .count_data_bytes = [this] { return count_data_bytes(); },
                                  .is_salvage = true};
    return import_content(client, {.name = arguments.target_name, .host = arguments.host}, content,
                          write_volume);
  }

  absl::Status copy_to_file(const std::string& path) {
    defer_termination_signals();
    if (exists(std::filesystem::symlink_status(path)))
      return absl::AlreadyExistsError(path + " exists");
    REMORA_ASSIGN_OR_RETURN(const auto output, PartialFile::create(path, /*may_overwrite=*/false));
    REMORA_RETURN_IF_ERROR(output->set_size(survey_.size_bytes));
    REMORA_RETURN_IF_ERROR(copy_chunks([&](uint64_t offset_bytes, std::string_view data) {
      return output->write_at(offset_bytes, view_text(data));
    }));
    return output->publish();
  }

  SalvageResult get_result() const {
    SalvageResult result{survey_, merger_.get_unreadable_blocks(), salvaged_bytes_};
    result.survey.outdated_chunks.add(inherited_outdated_chunks_);
    result.unreadable_blocks.add(inherited_unreadable_blocks_);
    return result;
  }

  // Returns the request of kFinishSalvage. A missing member may have the blocks that are outdated
  // or unreadable in the volume's own layer, or later writes. So may any member once a takeover has
  // dropped the unacknowledged writes of an open epoch, and reused their sequences.
  proto::VolumeRecord make_salvaged_record(proto::VolumeRecord record) const {
    record.set_committed_sequence(survey_.end.value());
    record.clear_missing_proof();
    if (survey_.may_lack_later_writes || record.has_attachment()) record.mutable_missing_proof();
    if (survey_.outdated_chunks.empty() && merger_.get_unreadable_blocks().empty()) return record;
    for (const auto& [member, cause] : survey_.missing_members)
      record.mutable_missing_proof()->add_awaited_hosts(member.host());
    return record;
  }

 private:
  // A defect of an ancestor counts only in the blocks that no later layer has written.
  absl::Status copy_inherited_blocks(ChunkIndex chunk, ChunkMerger::RangeWriter write_range) {
    BlockSet blocks = merger_.get_unwritten_blocks();
    bool is_outdated = false;
    for (AncestorLayer& layer : ancestors_) {
      if (blocks.empty() || chunk >= layer.end_chunk) break;
      is_outdated |= layer.survey.outdated_chunks.contains(chunk);
      if (layer.survey.survivors.empty()) continue;
      REMORA_RETURN_IF_ERROR(
          layer.merger.copy_chunk(chunk, [&](uint64_t offset_bytes, std::string_view data) {
            return write_selected_blocks(blocks, offset_bytes, data, write_range);
          }));
      BlockSet unreadable_blocks = blocks;
      unreadable_blocks.intersect(layer.merger.get_unreadable_blocks());
      inherited_unreadable_blocks_.add(unreadable_blocks);
      blocks.intersect(layer.merger.get_unwritten_blocks());
    }
    if (!is_outdated) inherited_outdated_chunks_.remove(chunk, chunk + 1);
    return absl::OkStatus();
  }

  recovery::ReplicaReader& reader_;
  const recovery::SalvageSurvey survey_;
  ChunkMerger merger_;
  std::deque<AncestorLayer> ancestors_;  // The parent first.
  ChunkBitmap data_chunks_;              // Of all layers.
  ChunkSet inherited_outdated_chunks_;
  BlockSet inherited_unreadable_blocks_;
  uint64_t salvaged_bytes_ = 0;
};

absl::StatusOr<proto::VolumeSources> find_sources(PlacementClient& client, ClusterAccess& access,
                                                  const SalvageArguments& arguments) {
  // No owner changes a snapshot or a replica with lost writes, so the volume may be served.
  if (arguments.reads_lost_writes || !arguments.snapshot_name.empty())
    return access.find_sources(arguments.name, VolumeId());
  proto::NamedVolumeRequest request;
  request.set_name(arguments.name);
  return client.call_idempotent(rpc::kFindSalvageSources, request);
}

absl::StatusOr<recovery::SalvageSurvey> run_survey(recovery::ReplicaReader& reader,
                                                   const proto::VolumeSources& sources,
                                                   const SalvageArguments& arguments) {
  if (arguments.reads_lost_writes) return survey_lost_writes(reader, sources);
  if (arguments.snapshot_name.empty()) return survey_sources(reader, sources);
  return survey_snapshot(reader, sources, arguments.snapshot_name);
}

// True if no owner, import or resize lies between the two records.
bool have_same_content(const proto::VolumeRecord& first, const proto::VolumeRecord& second) {
  const auto get_state = [](const proto::VolumeRecord& record) {
    return std::tuple(record.id(), record.opened_epoch(), record.size_bytes(),
                      record.is_importing());
  };
  return get_state(first) == get_state(second);
}

// A survey describes its record only if that is still current afterwards. `reader` uses the hosts
// of `sources`, which this replaces.
absl::StatusOr<recovery::SalvageSurvey> run_current_survey(PlacementClient& client,
                                                           ClusterAccess& access,
                                                           recovery::ReplicaReader& reader,
                                                           proto::VolumeSources& sources,
                                                           const SalvageArguments& arguments) {
  for (int count = 0; count < kMaxSurveyCount; ++count) {
    REMORA_ASSIGN_OR_RETURN(auto survey, run_survey(reader, sources, arguments));
    if (arguments.reads_lost_writes || survey.is_snapshot) return survey;
    REMORA_ASSIGN_OR_RETURN(auto current, find_sources(client, access, arguments));
    if (have_same_content(sources.record(), current.record())) return survey;
    sources = std::move(current);
  }
  return absl::AbortedError(
      fmt::format("the record of volume '{}' keeps changing; repeat the command", arguments.name));
}

}  // namespace

absl::StatusOr<SalvageResult> run_salvage(PlacementClient& client,
                                          const SalvageArguments& arguments) {
  REMORA_ASSIGN_OR_RETURN(
      const auto access,
      ClusterAccess::create(client, proto::VolumeSourcesRequest::COMMAND_SALVAGE));
  REMORA_ASSIGN_OR_RETURN(auto sources, find_sources(client, *access, arguments));
  HostReplicaReader reader(access->get_loop(), access->get_network(), sources);
  REMORA_ASSIGN_OR_RETURN(const auto survey,
                          run_current_survey(client, *access, reader, sources, arguments));

  Salvage salvage(reader, survey);
  REMORA_RETURN_IF_ERROR(salvage.survey_ancestors(*access));
  if (arguments.is_dry_run) {
    REMORA_RETURN_IF_ERROR(salvage.count_data_bytes().status());
  } else if (arguments.target_name.empty()) {
    REMORA_RETURN_IF_ERROR(salvage.copy_to_file(arguments.output_path));
  } else {
    REMORA_RETURN_IF_ERROR(salvage.copy_to_volume(client, arguments));
  }
  SalvageResult result = salvage.get_result();
  if (!arguments.is_dry_run && !arguments.reads_lost_writes && !survey.is_snapshot) {
    const proto::VolumeRecord record = salvage.make_salvaged_record(sources.record());
    result.recording_status = client.call_idempotent(rpc::kFinishSalvage, record).status();
  }
  return result;
}

}  // namespace remora
