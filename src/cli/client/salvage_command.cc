#include "cli/client/salvage_command.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include "base/error.h"
#include "cli/client/volume_commands.h"
#include "config/sizes.h"

namespace remora::cli {
namespace {

constexpr size_t kMaxPrintedRangeCount = 20;

void describe_members(const recovery::SalvageSurvey& survey, Output& output) {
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
  for (const auto& survivor : survey.survivors) add_member(survivor.member, "");
  for (const proto::Member& member : survey.redundant_members) add_member(member, "");
  for (const auto& [member, cause] : survey.missing_members) add_member(member, cause);
  output.text += format_table(rows);
}

void describe_ranges(const recovery::SalvageSurvey& survey, const char* key, const char* title,
                     const BlockSet& blocks, Output& output) {
  Json& ranges = output.json[key] = Json::array();
  std::string lines;
  uint64_t total_bytes = 0;
  for (const auto& [begin, end] : blocks.intervals()) {
    const uint64_t offset_bytes = begin.value() * kBlockBytes;
    const uint64_t end_bytes = std::min(end.value() * kBlockBytes, survey.size_bytes);
    total_bytes += end_bytes - offset_bytes;
    ranges.push_back({{"offset_bytes", offset_bytes}, {"length_bytes", end_bytes - offset_bytes}});
    if (ranges.size() > kMaxPrintedRangeCount) continue;
    lines += fmt::format("  bytes {} to {}\n", offset_bytes, end_bytes - 1);
  }
  if (ranges.size() > kMaxPrintedRangeCount) {
    lines += fmt::format("  --json lists all {} ranges\n", ranges.size());
  }
  output.text += fmt::format("{}: {}\n{}", title,
                             blocks.empty() ? "nothing" : format_size(total_bytes), lines);
}

Output describe_result(const SalvageArguments& arguments, const SalvageResult& result) {
  const recovery::SalvageSurvey& survey = result.survey;
  const std::string target =
      arguments.target_name.empty() ? arguments.output_path : "volume " + arguments.target_name;
  Output output{
      {{"name", arguments.name},
       {"is_dry_run", arguments.is_dry_run},
       {"size_bytes", survey.size_bytes},
       {"salvaged_bytes", result.salvaged_bytes},
       {"end_sequence", survey.end.value()},
       {"may_lack_later_writes", survey.may_lack_later_writes}},
      fmt::format(fmt::runtime(arguments.is_dry_run ? "Would salvage {} of volume {}.\n"
                                                    : "Salvaged {} of volume {} to {}.\n"),
                  format_size(result.salvaged_bytes), arguments.name, target)};
  describe_members(survey, output);
  output.text += fmt::format(
      "The last write found has sequence {}. {}\n", survey.end,
      survey.is_snapshot             ? "It ends snapshot " + arguments.snapshot_name + "."
      : survey.may_lack_later_writes ? "Later writes may have been acknowledged, and are missing."
                                     : "No later write was acknowledged.");
  if (survey.is_snapshot && survey.may_lack_later_writes)
    output.text += "The volume is unproven, so a later snapshot may have replaced this one.\n";
  describe_ranges(survey, "outdated_ranges", "May be outdated", get_blocks(survey.outdated_chunks),
                  output);
  describe_ranges(survey, "unreadable_ranges", "Unreadable", result.unreadable_blocks, output);
  const bool has_all_writes = !survey.may_lack_later_writes && survey.outdated_chunks.empty() &&
                              result.unreadable_blocks.empty();
  std::vector<std::string> defects;
  if (!has_all_writes) defects.emplace_back("may lack acknowledged writes");
  if (survey.record.is_importing()) {
    defects.emplace_back("has the content of an unfinished import or restore");
    output.text +=
        "An import or restore has not finished, so any block may differ from its image.\n";
  }
  output.json["is_importing"] = survey.record.is_importing();
  output.json["is_complete"] = defects.empty();
  if (!defects.empty()) {
    output.status = absl::DataLossError(fmt::format(
        "the salvage of volume '{}' {}{}", arguments.name, absl::StrJoin(defects, " and "),
        arguments.is_dry_run ? "" : "; what was found is kept in " + target));
  }
  // Replaces kDataLoss, after which a script may continue with the deletion.
  if (const absl::Status& error = result.recording_status; !error.ok()) {
    output.status = set_message(
        error, fmt::format("the salvage of volume '{}' is kept in {}, but may not be recorded: {}; "
                           "repeat it before `volume delete --force`, which could otherwise "
                           "destroy writes that it lacks",
                           arguments.name, target, std::string(error.message())));
  }
  return output;
}

}  // namespace

CommandResult salvage_volume(PlacementClient& client, const SalvageArguments& arguments) {
  if (!arguments.is_dry_run && arguments.target_name.empty() && arguments.output_path.empty()) {
    return absl::InvalidArgumentError("expected --to, --output or --dry-run");
  }
  REMORA_ASSIGN_OR_RETURN(const SalvageResult result, run_salvage(client, arguments));
  return describe_result(arguments, result);
}

}  // namespace remora::cli
