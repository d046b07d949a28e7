#include "bench/load/state_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <limits>

#include "base/status_macros.h"
#include "bench/load/json.h"

namespace remora::bench {
namespace {

constexpr int kFormatVersion = 1;

// Each extent is the array [first_sector, sector_count, write_number...].
VolumeSnapshot parse_snapshot(const Json& json) {
  VolumeSnapshot snapshot{json.at("size_bytes"), json.at("volume_tag"), json.at("last_tick"), {}};
  for (const Json& fields : json.at("extents")) {
    VolumeSnapshot::Extent extent{fields.at(0), fields.at(1), {}};
    for (size_t index = 2; index < fields.size(); ++index) {
      extent.write_numbers.emplace_back(fields[index].get<uint64_t>());
    }
    snapshot.extents.push_back(std::move(extent));
  }
  return snapshot;
}

bool is_consistent(const VolumeSnapshot& snapshot) {
  const uint64_t sector_count = snapshot.size_bytes / kSectorBytes;
  return snapshot.volume_tag != 0 && snapshot.last_tick < std::numeric_limits<int64_t>::max() / 2 &&
         std::ranges::all_of(
             snapshot.extents,
             [&](const VolumeSnapshot::Extent& extent) {
               return extent.first_sector <= sector_count &&
                      extent.sector_count <= sector_count - extent.first_sector &&
                      !extent.write_numbers.empty() &&
                      std::ranges::max(extent.write_numbers).value() <= snapshot.last_tick;
             });
}

}  // namespace

absl::Status write_state_file(const std::filesystem::path& path, const VolumeSnapshot& snapshot) {
  Json json = {{"format_version", kFormatVersion},
               {"size_bytes", snapshot.size_bytes},
               {"volume_tag", snapshot.volume_tag},
               {"last_tick", snapshot.last_tick}};
  Json& extents = json["extents"] = Json::array();
  for (const VolumeSnapshot::Extent& extent : snapshot.extents) {
    Json& fields = extents.emplace_back(Json::array({extent.first_sector, extent.sector_count}));
    for (const WriteNumber number : extent.write_numbers) fields.push_back(number.value());
  }
  const std::string temporary_path = path.string() + ".tmp";
  REMORA_RETURN_IF_ERROR(write_json_file(temporary_path, json));
  if (std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return absl::ErrnoToStatus(errno, "cannot replace " + path.string());
  }
  return absl::OkStatus();
}

absl::StatusOr<VolumeSnapshot> read_state_file(const std::filesystem::path& path,
                                               uint64_t size_bytes) {
  std::ifstream file(path);
  if (!file) return absl::ErrnoToStatus(errno, "cannot read " + path.string());
  const auto make_error = [&](std::string_view cause) {
    return absl::InvalidArgumentError(fmt::format("state file {}: {}", path.string(), cause));
  };
  try {
    const Json json = Json::parse(file);
    if (json.at("format_version") != kFormatVersion) {
      return make_error("unsupported format_version=" + format_json(json.at("format_version")));
    }
    VolumeSnapshot snapshot = parse_snapshot(json);
    if (snapshot.size_bytes != size_bytes) {
      return make_error(fmt::format("size_bytes={} differs from the volume's size_bytes={}",
                                    snapshot.size_bytes, size_bytes));
    }
    if (!is_consistent(snapshot)) return make_error("a value is out of range");
    return snapshot;
  } catch (const std::exception& error) {
    return make_error(error.what());
  }
}

}  // namespace remora::bench
