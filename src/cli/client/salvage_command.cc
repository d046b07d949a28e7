#include "cli/client/salvage_command.h"

#include <absl/strings/str_join.h>

#include "cli/client/volume_commands.h"
#include "client/cluster_access.h"
#include "client/nbd_writer.h"
#include "config/sizes.h"
#include "metadata/snapshots.h"
#include "os/interrupt.h"
#include "os/partial_file.h"
#include "os/progress_bar.h"
#include "proto/backup.pb.h"
#include "recovery/chunk_merger.h"
#include "rpc/host_channels.h"
#include "transfer/volume_transfer.h"

namespace remora::cli {
namespace {

using recovery::ChunkMerger;

// Generous, because hosts give copy traffic a lower priority than guests.
constexpr Duration kCallTimeout = 30s;
constexpr size_t kMaxPrintedRangeCount = 20;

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
    return absl::Status(response.status().code(),
                        fmt::format("{}: {}", host, std::string(response.status().message())));
  }

  Reactor& reactor_;
  rpc::HostChannels channels_;
};

class Salvage {
 public:
  Salvage(ClusterAccess& access, recovery::ReplicaReader& reader,
          const recovery::SalvageSurvey& survey)
      : reader_(reader), survey_(survey), merger_(reader, survey) {
    const metadata::Ancestors& ancestors = metadata::get_ancestors(
        survey.record, survey.is_snapshot ? survey.end.value() : UINT64_MAX);
    if (!ancestors.empty()) parent_.emplace(access, ancestors);
  }

  absl::Status copy_chunks(ChunkMerger::RangeWriter write_range) {
    ProgressBar bar("Salvaging");
    const auto write_and_count = [&](uint64_t offset_bytes, std::string_view data) {
      salvaged_bytes_ += data.size();
      return write_range(offset_bytes, data);
    };
    ChunkBitmap chunks = survey_.data_chunks;
    if (parent_) REMORA_RETURN_IF_ERROR(parent_->add_data_chunks(chunks));
    const auto chunk_count = static_cast<double>(chunks.get_count());
    double copied_count = 0;
    const auto write_inherited_blocks = [&](BlockIndex block, Bytes data) {
      const uint64_t offset_bytes = block.value() * kBlockBytes;
      const std::string_view text(reinterpret_cast<const char*>(data.data()), data.size());
      return write_and_count(offset_bytes,
                             text.substr(0, survey_.record.size_bytes() - offset_bytes));
    };
    for (auto chunk = chunks.find_first(); chunk; chunk = chunks.find_first(*chunk + 1)) {
      REMORA_RETURN_IF_ERROR(merger_.copy_chunk(*chunk, write_and_count));
      if (parent_)
        REMORA_RETURN_IF_ERROR(
            parent_->read_blocks(merger_.get_unwritten_blocks(), write_inherited_blocks));
      bar.set_fraction(++copied_count / chunk_count);
    }
    return check_survey_is_current(reader_, survey_);
  }

  absl::Status copy_to_volume(PlacementClient& client, const SalvageArguments& arguments) {
    const auto write_volume = [&](const std::string& uri,
                                  uint64_t /*transfer_id*/) -> absl::Status {
      absl::StatusOr<NbdWriter> writer = NbdWriter::open_export(uri, arguments.target_name);
      if (!writer.ok()) return describe_connection_failure(writer.status(), arguments.host);
      REMORA_RETURN_IF_ERROR(copy_chunks(std::bind_front(&NbdWriter::start_write, &*writer)));
      return writer->wait_for_writes();
    };
    return import_content(client, {.name = arguments.target_name, .host = arguments.host},
                          survey_.record.size_bytes(), write_volume);
  }

  absl::Status copy_to_file(const std::string& path) {
    defer_termination_signals();
    if (exists(std::filesystem::symlink_status(path)))
      return absl::AlreadyExistsError(path + " exists");
    REMORA_ASSIGN_OR_RETURN(const auto output, PartialFile::create(path, /*may_overwrite=*/false));
    REMORA_RETURN_IF_ERROR(output->set_size(survey_.record.size_bytes()));
    REMORA_RETURN_IF_ERROR(copy_chunks([&](uint64_t offset_bytes, std::string_view data) {
      return output->write_at(offset_bytes, view_text(data));
    }));
    return output->publish();
  }

  Output describe_result(const SalvageArguments& arguments) const {
    const std::string target =
        arguments.target_name.empty() ? arguments.output_path : "volume " + arguments.target_name;
    Output output{
        {{"name", arguments.name},
         {"is_dry_run", arguments.is_dry_run},
         {"size_bytes", survey_.record.size_bytes()},
         {"salvaged_bytes", salvaged_bytes_},
         {"end_sequence", survey_.end.value()},
         {"may_lack_later_writes", survey_.may_lack_later_writes}},
        fmt::format(fmt::runtime(arguments.is_dry_run ? "Would salvage {} of volume {}.\n"
                                                      : "Salvaged {} of volume {} to {}.\n"),
                    format_size(salvaged_bytes_), arguments.name, target)};
    describe_members(output);
    output.text +=
        fmt::format("The last write found has sequence {}. {}\n", survey_.end,
                    survey_.is_snapshot ? "It ends snapshot " + arguments.snapshot_name + "."
                    : survey_.may_lack_later_writes
                        ? "Later writes may have been acknowledged, and are missing."
                        : "No later write was acknowledged.");
    describe_ranges("outdated_ranges", "May be outdated", get_blocks(survey_.outdated_chunks),
                    output);
    describe_ranges("unreadable_ranges", "Unreadable", merger_.get_unreadable_blocks(), output);
    const bool has_all_writes = !survey_.may_lack_later_writes && survey_.outdated_chunks.empty() &&
                                merger_.get_unreadable_blocks().empty();
    std::vector<std::string> defects;
    if (!has_all_writes) defects.emplace_back("may lack acknowledged writes");
    if (survey_.record.is_importing()) {
      defects.emplace_back("has the content of an unfinished import or restore");
      output.text +=
          "An import or restore has not finished, so any block may differ from its image.\n";
    }
    output.json["is_importing"] = survey_.record.is_importing();
    output.json["is_complete"] = defects.empty();
    if (!defects.empty()) {
      output.status = absl::DataLossError(fmt::format(
          "the salvage of volume '{}' {}{}", arguments.name, absl::StrJoin(defects, " and "),
          arguments.is_dry_run ? "" : "; what was found is kept in " + target));
    }
    return output;
  }

 private:
  void describe_members(Output& output) const {
    Json& members = output.json["members"] = Json::array();
    Table rows{{"HOST", "ROLE", "STATE"}};
    const auto add_member = [&](const proto::Member& member, const std::string& cause) {
      const char* role = get_member_role_name(member.role());
      members.push_back({{"host", member.host()},
                         {"role", role},
                         {"is_missing", !cause.empty()},
                         {"cause", make_string_or_null(cause)}});
      rows.push_back({member.host(), role, cause.empty() ? "read" : "missing (" + cause + ")"});
    };
    for (const auto& survivor : survey_.survivors) add_member(survivor.member, "");
    for (const auto& [member, cause] : survey_.missing_members) add_member(member, cause);
    output.text += format_table(rows);
  }

  void describe_ranges(const char* key, const char* title, const BlockSet& blocks,
                       Output& output) const {
    Json& ranges = output.json[key] = Json::array();
    std::string lines;
    uint64_t total_bytes = 0;
    for (const auto& [begin, end] : blocks.intervals()) {
      const uint64_t offset_bytes = begin.value() * kBlockBytes;
      const uint64_t end_bytes = std::min(end.value() * kBlockBytes, survey_.record.size_bytes());
      total_bytes += end_bytes - offset_bytes;
      ranges.push_back(
          {{"offset_bytes", offset_bytes}, {"length_bytes", end_bytes - offset_bytes}});
      if (ranges.size() > kMaxPrintedRangeCount) continue;
      lines += fmt::format("  bytes {} to {}\n", offset_bytes, end_bytes - 1);
    }
    if (ranges.size() > kMaxPrintedRangeCount) {
      lines += fmt::format("  --json lists all {} ranges\n", ranges.size());
    }
    output.text += fmt::format("{}: {}\n{}", title,
                               blocks.empty() ? "nothing" : format_size(total_bytes), lines);
  }

  recovery::ReplicaReader& reader_;
  const recovery::SalvageSurvey& survey_;
  ChunkMerger merger_;
  std::optional<backup::SnapshotImage> parent_;
  uint64_t salvaged_bytes_ = 0;
};

absl::StatusOr<proto::VolumeSources> find_sources(PlacementClient& client,
                                                  const SalvageArguments& arguments) {
  // No owner changes a snapshot or a replica with lost writes, so the volume may be served.
  if (arguments.reads_lost_writes || !arguments.snapshot_name.empty()) {
    proto::VolumeSourcesRequest request;
    request.set_name(arguments.name);
    return client.call_idempotent(rpc::kFindVolumeSources, request);
  }
  proto::NamedVolumeRequest request;
  request.set_name(arguments.name);
  return client.call_idempotent(rpc::kFindSalvageSources, request);
}

}  // namespace

CommandResult salvage_volume(PlacementClient& client, const SalvageArguments& arguments) {
  if (!arguments.is_dry_run && arguments.target_name.empty() && arguments.output_path.empty()) {
    return absl::InvalidArgumentError("expected --to, --output or --dry-run");
  }
  REMORA_ASSIGN_OR_RETURN(const auto sources, find_sources(client, arguments));

  REMORA_ASSIGN_OR_RETURN(const auto access, ClusterAccess::create(client));
  HostReplicaReader reader(access->get_loop(), access->get_network(), sources);
  REMORA_ASSIGN_OR_RETURN(auto survey, arguments.reads_lost_writes
                                           ? survey_lost_writes(reader, sources)
                                           : survey_sources(reader, sources));
  if (!arguments.snapshot_name.empty()) {
    REMORA_ASSIGN_OR_RETURN(const auto snapshot, metadata::get_usable_snapshot(
                                                     sources.record(), arguments.snapshot_name));
    REMORA_RETURN_IF_ERROR(restrict_to_snapshot(reader, snapshot, survey));
  }

  Salvage salvage(*access, reader, survey);
  if (arguments.is_dry_run) {
    REMORA_RETURN_IF_ERROR(
        salvage.copy_chunks([](uint64_t, std::string_view) { return absl::OkStatus(); }));
  } else if (arguments.target_name.empty()) {
    REMORA_RETURN_IF_ERROR(salvage.copy_to_file(arguments.output_path));
  } else {
    REMORA_RETURN_IF_ERROR(salvage.copy_to_volume(client, arguments));
  }
  // Without this, `volume delete --force` is refused and names the remedy. The copy is unaffected.
  if (!arguments.is_dry_run && !arguments.reads_lost_writes && !survey.is_snapshot) {
    proto::VolumeRecord record = sources.record();
    record.set_committed_sequence(survey.end.value());
    client.call_idempotent(rpc::kFinishSalvage, record).IgnoreError();
  }
  return salvage.describe_result(arguments);
}

}  // namespace remora::cli
