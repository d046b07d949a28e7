#include "cli/client/top_command.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include "cli/client/diagnosis_output.h"
#include "cli/client/volume_list_commands.h"
#include "config/sizes.h"

namespace remora::cli {
namespace {

Json make_operation_json(const proto::VolumeLoad::Operation& operation) {
  return {{"requests_per_second", operation.requests_per_second()},
          {"bytes_per_second", operation.bytes_per_second()},
          {"latency_us", make_microseconds_json(operation.mean_latency_ns())}};
}

std::vector<std::string> make_row(const proto::VolumeLoad& volume) {
  std::vector<std::string> row{volume.name(), volume.owner()};
  for (const auto* operation : {&volume.read(), &volume.write()}) {
    row.push_back(fmt::format("{:.0f}", operation->requests_per_second()));
    row.push_back(format_size(static_cast<uint64_t>(operation->bytes_per_second())));
    row.push_back(format_latency(operation->mean_latency_ns()));
  }
  if (volume.is_stalled()) row.back() = "stalled";
  row.push_back(volume.slow_hosts().empty() ? "-" : absl::StrJoin(volume.slow_hosts(), ","));
  row.push_back(volume.vm_name().empty() ? "-" : volume.vm_name());
  row.push_back(volume.labels().empty() ? "-" : absl::StrJoin(volume.labels(), ","));
  return row;
}

}  // namespace

absl::StatusOr<proto::RankVolumesRequest::Key> parse_ranking_key(const std::string& text) {
  proto::RankVolumesRequest::Key key{};
  if (proto::RankVolumesRequest::Key_Parse("KEY_" + absl::AsciiStrToUpper(text), &key)) return key;
  return absl::InvalidArgumentError("expected requests, bytes or latency, found '" + text + "'");
}

CommandResult rank_volumes(PlacementClient& client, const TopArguments& arguments) {
  proto::RankVolumesRequest request;
  request.set_host(arguments.host);
  request.set_key(arguments.key);
  request.mutable_label_selectors()->Add(arguments.label_selectors.begin(),
                                         arguments.label_selectors.end());
  request.set_limit(arguments.limit);
  request.set_interval_ms(std::min<uint64_t>(arguments.interval / 1ms, UINT32_MAX));
  REMORA_ASSIGN_OR_RETURN(const auto ranking, client.call_idempotent(rpc::kRankVolumes, request));

  Json volumes = Json::array();
  Table table{{"VOLUME", "OWNER", "READS/S", "BYTES/S", "LATENCY", "WRITES/S", "BYTES/S", "LATENCY",
               "SLOW MEMBERS", "VM", "LABELS"}};
  for (const proto::VolumeLoad& volume : ranking.volumes()) {
    volumes.push_back({{"name", volume.name()},
                       {"owner", volume.owner()},
                       {"vm_name", make_string_or_null(volume.vm_name())},
                       {"labels", make_labels_json(volume.labels())},
                       {"read", make_operation_json(volume.read())},
                       {"write", make_operation_json(volume.write())},
                       {"is_stalled", volume.is_stalled()},
                       {"slow_hosts", volume.slow_hosts()}});
    table.push_back(make_row(volume));
  }
  if (arguments.shows_allocated_bytes)
    REMORA_RETURN_IF_ERROR(add_allocated_bytes(client, volumes, table));
  std::string text = fmt::format("{}\n{} of {}.\n", format_table(table, 2), ranking.volumes_size(),
                                 format_count(ranking.volume_count(), "attached volume"));
  if (const auto& hosts = ranking.unmeasured_hosts(); !hosts.empty()) {
    constexpr int kMaxNamedHostCount = 10;
    text += fmt::format("No answer from {}.\n", hosts.size() > kMaxNamedHostCount
                                                    ? format_count(hosts.size(), "host")
                                                    : absl::StrJoin(hosts, ", "));
  }
  return Output{{{"volumes", std::move(volumes)},
                 {"volume_count", ranking.volume_count()},
                 {"unmeasured_hosts", ranking.unmeasured_hosts()}},
                text};
}

}  // namespace remora::cli
