#include "cli/client/image_commands.h"

#include <fmt/core.h>

#include "config/sizes.h"
#include "transfer/image_import.h"
#include "transfer/volume_export.h"

namespace remora::cli {
namespace {

// `pattern` formats the name, the size, the format and the path.
Output describe_transfer(const ImageArguments& arguments, const std::string& format,
                         uint64_t size_bytes, const char* pattern) {
  return {{{"name", arguments.name},
           {"path", arguments.path},
           {"format", format},
           {"size_bytes", size_bytes}},
          fmt::format(fmt::runtime(pattern), arguments.name, format_size(size_bytes), format,
                      arguments.path)};
}

Output describe_export(const ExportedImage& entry) {
  return describe_transfer(entry.image, entry.image.format, entry.size_bytes,
                           entry.base_path.empty()
                               ? "Exported volume {} ({}) to the {} image {}.\n"
                               : "Exported the changes of volume {} ({}) to the {} overlay {}.\n");
}

Output describe_exports(const std::vector<ExportedImage>& exports) {
  Json volumes = Json::array();
  std::string text;
  for (const ExportedImage& entry : exports) {
    Output output = describe_export(entry);
    if (!entry.result) return output;  // An export through a socket has one volume.
    output.json.update({{"base_path", make_string_or_null(entry.base_path)},
                        {"sequence", entry.result->point.sequence.value()},
                        {"copied_bytes", entry.result->copied_bytes},
                        {"streamed_bytes", entry.result->streamed_bytes},
                        {"pass_count", entry.result->pass_count}});
    volumes.push_back(output.json);
    text += output.text;
  }
  Json json = volumes.front();
  json["volumes"] = volumes;
  return {json, text};
}

}  // namespace

CommandResult import_volume(PlacementClient& client, const ImageArguments& arguments) {
  REMORA_ASSIGN_OR_RETURN(const ImportResult image, import_image(client, arguments));
  return describe_transfer(arguments, image.format, image.size_bytes,
                           "Imported volume {} ({}) from the {} image {}.\n");
}

CommandResult restore_volume(PlacementClient& client, const ImageArguments& arguments) {
  REMORA_ASSIGN_OR_RETURN(const ImportResult image, restore_image(client, arguments));
  return describe_transfer(arguments, image.format, image.size_bytes,
                           "Restored volume {} ({}) from the {} image {}.\n");
}

CommandResult export_volumes(PlacementClient& client,
                             const std::filesystem::path& cluster_directory,
                             const ExportArguments& arguments) {
  const std::vector<std::string>& words = arguments.names_and_paths;
  if (words.size() % 2 != 0) {
    return absl::InvalidArgumentError(
        fmt::format("expected pairs of NAME and FILE, but '{}' has no FILE", words.back()));
  }
  std::vector<ImageArguments> requests;
  for (size_t index = 0; index < words.size(); index += 2) {
    requests.push_back({words[index], words[index + 1], arguments.host, arguments.format,
                        arguments.may_overwrite});
  }
  REMORA_ASSIGN_OR_RETURN(const auto exports,
                          export_images(client, cluster_directory, requests, arguments.base_paths));
  return describe_exports(exports);
}

CommandResult merge_export(const std::string& path) {
  REMORA_ASSIGN_OR_RETURN(const auto base_paths, merge_export_chain(path));
  Output output{{{"path", path}, {"merged_paths", Json::array()}},
                fmt::format("{} is now a full export.\n", path)};
  for (const std::filesystem::path& base_path : base_paths) {
    output.json["merged_paths"].push_back(base_path.string());
    output.text += fmt::format("It no longer needs {}.\n", base_path.string());
  }
  return output;
}

}  // namespace remora::cli
