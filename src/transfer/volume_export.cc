#include "transfer/volume_export.h"

#include "backup/clone_image_writer.h"
#include "client/cluster_access.h"
#include "images/export_checksum.h"
#include "images/qcow2_writer.h"
#include "images/raw_writer.h"
#include "metadata/names.h"
#include "metadata/snapshots.h"
#include "network/tls_network.h"
#include "os/interrupt.h"
#include "os/progress_bar.h"
#include "transfer/volume_transfer.h"

namespace remora {
namespace {

namespace fs = std::filesystem;

using ExportResults = absl::StatusOr<std::vector<backup::ExportResult>>;

constexpr Duration kProgressInterval = 100ms;

struct VolumeExport {
  ImageArguments image;
  proto::VolumeStatus volume;
  images::ExportFile description;
  std::string base_path;
  std::vector<images::ExportFile> base_chain;
  images::VerifiedExport base;
  std::string snapshot_name;
  // That snapshot, or else a clone's parent.
  std::unique_ptr<backup::SnapshotImage> snapshot;
  uint64_t snapshot_bytes = 0;  // Copied from `snapshot`.
  std::unique_ptr<PartialFile> file;
  std::unique_ptr<backup::ImageWriter> writer;
};

absl::Status add_volume(PlacementClient& client, ImageArguments image,
                        std::vector<VolumeExport>& exports) {
  proto::SnapshotName source;
  source.set_volume(image.name);
  if (image.name.find('@') != std::string::npos) {
    REMORA_ASSIGN_OR_RETURN(source, metadata::parse_snapshot_name(image.name));
  }
  REMORA_RETURN_IF_ERROR(metadata::validate_volume_name(source.volume()));
  if (image.path == "-")
    return absl::InvalidArgumentError(
        "an export needs a seekable file, not stdout; pass ./- for a file of that name");
  if (!exports.empty() && exports.front().snapshot_name.empty() != source.name().empty())
    return absl::InvalidArgumentError(
        "snapshots and volumes have no common point in time; export them separately");
  const fs::path path = fs::weakly_canonical(fs::absolute(image.path));
  for (const VolumeExport& other : exports) {
    if (other.image.name != image.name && other.description.path != path) continue;
    return absl::InvalidArgumentError(fmt::format(
        "{} is named twice", other.image.name == image.name ? "volume " + image.name : image.path));
  }
  image.format = get_stated_format(image);
  if (image.format.empty()) image.format = "raw";
  REMORA_ASSIGN_OR_RETURN(const auto volume, get_volume_status(client, source.volume()));
  if (volume.is_importing() && source.name().empty())
    return backup::make_importing_error(image.name);
  exports.push_back(
      {.image = std::move(image),
       .volume = volume,
       .description = {.path = path, .base = {.volume_id = VolumeId(volume.volume_id())}},
       .snapshot_name = source.name()});
  return absl::OkStatus();
}

absl::Status add_base(const std::string& path, std::vector<VolumeExport>& exports) {
  REMORA_ASSIGN_OR_RETURN(const auto chain, images::read_export_chain(path));
  for (const images::ExportFile& file : chain) {
    for (const VolumeExport& entry : exports) {
      if (entry.description.path != fs::canonical(file.path)) continue;
      return absl::InvalidArgumentError(
          fmt::format("cannot replace {}, which is part of the base {}", entry.image.path, path));
    }
  }
  const images::ExportFile& base = chain.front();
  if (!base.can_be_base()) return images::make_invalid_base_error(path);
  const auto entry =
      std::ranges::find(exports, base.point.volume_id,
                        [](const VolumeExport& other) { return other.description.base.volume_id; });
  if (entry == exports.end()) {
    return absl::FailedPreconditionError(fmt::format(
        "the base {} is an export of another volume, with id {:016x}", path, base.point.volume_id));
  }
  if (!entry->base_path.empty()) {
    return absl::InvalidArgumentError(fmt::format("volume '{}' has two bases: {} and {}",
                                                  entry->image.name, entry->base_path, path));
  }
  if (entry->image.format != "qcow2") {
    return absl::InvalidArgumentError(
        fmt::format("{} would be raw, but an incremental export is a qcow2 overlay; name it "
                    "*.qcow2, or pass --format qcow2",
                    entry->image.path));
  }
  entry->base_path = path;
  entry->base_chain = chain;
  entry->description.base = base.point;
  entry->description.backing_name =
      base.path.lexically_relative(entry->description.path.parent_path());
  return images::encode_export_header(entry->description).status();
}

absl::Status open_snapshot(ClusterAccess& access, VolumeExport& entry) {
  if (entry.snapshot_name.empty() && entry.volume.parent().empty()) return absl::OkStatus();
  REMORA_ASSIGN_OR_RETURN(const auto sources, access.find_sources(entry.volume.name(), VolumeId()));
  metadata::Ancestors layers = metadata::get_ancestors(sources.record());
  if (!entry.snapshot_name.empty()) {
    REMORA_ASSIGN_OR_RETURN(layers, metadata::list_layers(sources.record(), entry.snapshot_name));
    // Without a volume id, the file cannot be the base of an incremental export.
    entry.description.base = {};
    entry.description.point = {.size_bytes = layers[0].size_bytes()};
  }
  if (!layers.empty()) entry.snapshot = std::make_unique<backup::SnapshotImage>(access, layers);
  return absl::OkStatus();
}

absl::StatusOr<backup::ExportTarget> create_image(VolumeExport& entry) {
  REMORA_ASSIGN_OR_RETURN(entry.file,
                          PartialFile::create(entry.image.path, entry.image.may_overwrite));
  if (entry.image.format == "raw") {
    entry.writer = std::make_unique<images::RawWriter>(*entry.file);
  } else {
    entry.writer = std::make_unique<images::Qcow2Writer>(
        *entry.file, images::Qcow2Layout{.is_overlay = !entry.base_chain.empty()});
  }
  if (!entry.base_chain.empty()) {
    REMORA_ASSIGN_OR_RETURN(entry.base, images::verify_export(entry.base_chain));
  }
  const auto write_blocks = [&](BlockIndex first_block, Bytes data) {
    entry.snapshot_bytes += data.size();
    return entry.writer->write_blocks(first_block, data);
  };
  if (!entry.snapshot_name.empty()) {
    REMORA_RETURN_IF_ERROR(
        entry.snapshot->read_blocks(entry.snapshot->get_all_blocks(), write_blocks));
  } else if (entry.snapshot && entry.base_chain.empty()) {
    REMORA_ASSIGN_OR_RETURN(BlockSet damaged_blocks,
                            entry.snapshot->read_intact_blocks(write_blocks));
    entry.writer = std::make_unique<backup::CloneImageWriter>(
        std::move(entry.writer), std::move(damaged_blocks), entry.volume.parent());
  }
  return backup::ExportTarget{
      .volume_name = entry.image.name,
      .base = entry.description.base,
      .image = entry.writer.get(),
      .base_image = &entry.base.reader,
      .base_owner_process_id =
          entry.base.file.identity.value_or(images::ExportIdentity()).owner_process_id,
      .parent_image = entry.snapshot.get()};
}

absl::Status publish_images(std::vector<VolumeExport>& exports,
                            const std::vector<backup::ExportResult>& results) {
  std::vector<PartialFile*> files;
  for (size_t index = 0; index < exports.size(); ++index) {
    VolumeExport& entry = exports[index];
    files.push_back(entry.file.get());
    if (entry.image.format == "raw") continue;
    entry.description.point = results[index].point;
    REMORA_RETURN_IF_ERROR(images::write_export_header(*entry.file, entry.description, entry.base,
                                                       results[index].owner_process_id));
  }
  return PartialFile::publish_files(files);
}

ExportResults run_export_job(PlacementClient& client, const fs::path& cluster_directory,
                             const std::vector<backup::ExportTarget>& targets) {
  REMORA_ASSIGN_OR_RETURN(const auto config,
                          load_client_config(cluster_directory / kClientConfigName));
  REMORA_ASSIGN_OR_RETURN(const auto reactor, Reactor::create());
  REMORA_ASSIGN_OR_RETURN(const auto network, create_network(*reactor, config.tls));
  // `client` blocks, so its calls run between the runs of `reactor`.
  std::vector<std::pair<std::string, ResultCallback<proto::VolumeSources>>> lookups;
  std::set<std::string> requested_names;
  std::optional<ExportResults> results;
  backup::ExportJob job(
      *reactor, *network,
      [&](const std::string& name, ResultCallback<proto::VolumeSources> done) {
        lookups.emplace_back(name, std::move(done));
        reactor->stop();
      },
      targets,
      [&](ExportResults job_results) {
        results = std::move(job_results);
        reactor->stop();
      });
  ProgressBar bar("Exporting");
  Timer progress_timer(*reactor);
  while (!results) {
    if (is_interrupted()) return absl::CancelledError("interrupted");
    for (auto& [name, done] : std::exchange(lookups, {})) {
      proto::VolumeSourcesRequest request;
      request.set_name(name);
      request.set_is_repeated(!requested_names.insert(name).second);
      const auto start_time = std::chrono::steady_clock::now();
      auto sources = client.call_idempotent(rpc::kFindVolumeSources, request);
      if (!sources.ok()) job.add_stall_duration(std::chrono::steady_clock::now() - start_time);
      done(std::move(sources));
    }
    bar.set_fraction(job.get_completed_fraction());
    progress_timer.start(kProgressInterval, [&] { reactor->stop(); });
    reactor->run();
  }
  if (results->ok()) bar.set_fraction(1);
  return *std::move(results);
}

}  // namespace

absl::StatusOr<std::vector<ExportedImage>> export_images(
    PlacementClient& client, const fs::path& cluster_directory,
    const std::vector<ImageArguments>& requests, const std::vector<std::string>& base_paths) {
  REMORA_ASSIGN_OR_RETURN(
      const auto access,
      ClusterAccess::create(client, proto::VolumeSourcesRequest::COMMAND_EXPORT));
  std::vector<VolumeExport> exports;
  for (const ImageArguments& image : requests)
    REMORA_RETURN_IF_ERROR(add_volume(client, image, exports));
  const bool has_snapshots = !exports.front().snapshot_name.empty();
  if (has_snapshots && !base_paths.empty())
    return absl::InvalidArgumentError(
        "--base does not apply to a snapshot; use `snapshot send --since`");
  for (const std::string& path : base_paths) REMORA_RETURN_IF_ERROR(add_base(path, exports));

  defer_termination_signals();
  if (const VolumeExport& first = exports.front(); !has_snapshots && !first.image.host.empty() &&
                                                   exports.size() == 1 && first.base_path.empty() &&
                                                   first.volume.owner().empty()) {
    const absl::Status status = check_detach_quorum(client, first.volume);
    if (absl::IsFailedPrecondition(status)) {
      return absl::FailedPreconditionError(std::string(status.message()) +
                                           ". An export without --host needs no detach");
    }
    REMORA_RETURN_IF_ERROR(status);
    REMORA_RETURN_IF_ERROR(export_through_socket(client, first.image, first.volume));
    return std::vector{
        ExportedImage{.image = first.image, .size_bytes = first.volume.size_bytes()}};
  }
  std::vector<backup::ExportTarget> targets;
  for (VolumeExport& entry : exports) {
    REMORA_RETURN_IF_ERROR(open_snapshot(*access, entry));
    REMORA_ASSIGN_OR_RETURN(targets.emplace_back(), create_image(entry));
  }
  std::vector<backup::ExportResult> results;
  if (has_snapshots) {
    for (const VolumeExport& entry : exports) {
      REMORA_RETURN_IF_ERROR(entry.writer->finish_image(entry.description.point));
      results.push_back({.point = entry.description.point});
    }
  } else {
    REMORA_ASSIGN_OR_RETURN(results, run_export_job(client, cluster_directory, targets));
  }
  REMORA_RETURN_IF_ERROR(publish_images(exports, results));
  std::vector<ExportedImage> exported;
  exported.reserve(exports.size());
  for (size_t index = 0; index < exports.size(); ++index) {
    results[index].copied_bytes += exports[index].snapshot_bytes;
    exported.push_back({exports[index].image, exports[index].base_path,
                        results[index].point.size_bytes, results[index]});
  }
  return exported;
}

absl::StatusOr<std::vector<fs::path>> merge_export_chain(const std::string& path) {
  REMORA_ASSIGN_OR_RETURN(const auto chain, images::read_export_chain(path));
  defer_termination_signals();
  REMORA_ASSIGN_OR_RETURN(const auto source, images::verify_export(chain));
  images::ExportFile description = source.file;
  description.base = {.volume_id = description.point.volume_id};
  description.backing_name.clear();
  REMORA_ASSIGN_OR_RETURN(const auto file,
                          PartialFile::create(description.path, /*may_overwrite=*/true));
  images::Qcow2Writer writer(*file, images::Qcow2Layout{});
  REMORA_RETURN_IF_ERROR(images::copy_export(
      source, "Merging", std::bind_front(&images::Qcow2Writer::write_blocks, &writer)));
  REMORA_RETURN_IF_ERROR(writer.finish_image(description.point));
  REMORA_RETURN_IF_ERROR(images::write_export_header(
      *file, description, /*base=*/{},
      description.identity.value_or(images::ExportIdentity()).owner_process_id));
  REMORA_RETURN_IF_ERROR(file->publish());
  std::vector<fs::path> base_paths;
  for (const images::ExportFile& base : std::span(chain).subspan(1))
    base_paths.push_back(base.path);
  return base_paths;
}

}  // namespace remora
