#include "transfer/image_import.h"

#include <fmt/core.h>

#include "base/status_macros.h"
#include "client/nbd_writer.h"
#include "images/export_checksum.h"
#include "os/command_output.h"
#include "transfer/source_image.h"
#include "transfer/volume_transfer.h"

namespace remora {
namespace {

absl::StatusOr<images::VerifiedExport> open_verified_export(const std::string& path) {
  REMORA_ASSIGN_OR_RETURN(const auto chain, images::read_export_chain(path));
  return images::verify_export(chain);
}

absl::Status verify_imported_image(const ImageArguments& arguments, const SourceImage& image) {
  if (image.format != "qcow2") return absl::OkStatus();
  REMORA_RETURN_IF_ERROR(verify_modified_export(arguments, image));
  const absl::Status status = images::read_export_header(arguments.path).status();
  if (!absl::IsInvalidArgument(status) && !absl::IsFailedPrecondition(status))
    REMORA_RETURN_IF_ERROR(open_verified_export(arguments.path).status());
  return check_not_replaced(image.file);
}

absl::Status copy_to_zeroed_volume(const std::string& title, const ImageArguments& arguments,
                                   const SourceImage& image, const std::string& uri) {
  return copy_source(title, arguments, image, {"-O", "raw"}, uri);
}

absl::Status copy_export_to_zeroed_volume(const ImageArguments& arguments,
                                          const images::VerifiedExport& source,
                                          const std::string& uri) {
  absl::StatusOr<NbdWriter> writer = NbdWriter::open_export(uri, arguments.name);
  if (!writer.ok()) return describe_connection_failure(writer.status(), arguments.host);
  REMORA_RETURN_IF_ERROR(
      images::copy_export(source, "Restoring", [&](BlockIndex first_block, Bytes data) {
        const uint64_t offset_bytes = first_block.value() * kBlockBytes;
        const std::string_view text(reinterpret_cast<const char*>(data.data()), data.size());
        return writer->start_write(offset_bytes,
                                   text.substr(0, source.file.point.size_bytes - offset_bytes));
      }));
  return writer->wait_for_writes();
}

absl::Status check_overwrite(const ImageArguments& arguments, const proto::VolumeStatus& volume) {
  if (!arguments.may_overwrite) {
    return absl::AlreadyExistsError(fmt::format(
        "volume '{}' already exists; pass --overwrite to replace its content", arguments.name));
  }
  if (!volume.owner().empty()) {
    return absl::FailedPreconditionError(fmt::format(
        "volume '{}' is attached to host '{}'; stop its guest, and restore it once it is detached",
        arguments.name, volume.owner()));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<ImportResult> import_image(PlacementClient& client,
                                          const ImageArguments& arguments) {
  REMORA_ASSIGN_OR_RETURN(const SourceImage image, inspect_source(arguments));
  const auto write_volume = [&](const std::string& uri, uint64_t /*transfer_id*/) -> absl::Status {
    REMORA_RETURN_IF_ERROR(verify_imported_image(arguments, image));
    return copy_to_zeroed_volume("Importing", arguments, image, uri);
  };
  REMORA_RETURN_IF_ERROR(
      import_content(client, arguments, {image.size_bytes, image.data_bytes}, write_volume));
  return ImportResult{image.format, image.size_bytes};
}

absl::StatusOr<ImportResult> restore_image(PlacementClient& client,
                                           const ImageArguments& arguments) {
  const auto volume = get_volume_status(client, arguments.name);
  if (!volume.ok() && !absl::IsNotFound(volume.status())) return volume.status();
  if (volume.ok()) REMORA_RETURN_IF_ERROR(check_overwrite(arguments, *volume));

  SourceImage image{};
  std::vector<images::ExportFile> chain;
  std::optional<images::VerifiedExport> source;
  if (get_stated_format(arguments) == "qcow2" &&
      !absl::IsInvalidArgument(images::read_export_header(arguments.path).status())) {
    REMORA_ASSIGN_OR_RETURN(chain, images::read_export_chain(arguments.path));
    image.format = "qcow2";
    image.size_bytes = chain.front().point.size_bytes;
    REMORA_ASSIGN_OR_RETURN(const auto reader, images::ExportReader::open_chain(chain));
    REMORA_ASSIGN_OR_RETURN(image.data_bytes, reader.count_allocated_bytes());
    const VolumeId exported_id = chain.front().point.volume_id;
    if (volume.ok() && exported_id != VolumeId() && exported_id != VolumeId(volume->volume_id())) {
      print_diagnostic(
          fmt::format("remora: warning: {} is an export of another volume, with id {:016x}; "
                      "interrupt the verification to keep the content of volume {}",
                      arguments.path, exported_id, arguments.name));
    }
  } else {
    REMORA_ASSIGN_OR_RETURN(image, inspect_source(arguments));
  }
  const auto verify_source = [&]() -> absl::StatusOr<uint64_t> {
    if (chain.empty()) {
      REMORA_RETURN_IF_ERROR(verify_modified_export(arguments, image));
      if (volume.ok()) REMORA_RETURN_IF_ERROR(read_whole_image(arguments, image));
      return image.data_bytes;
    }
    if (!source) {
      REMORA_ASSIGN_OR_RETURN(source, images::verify_export(chain));
    }
    return source->data_bytes;
  };
  const auto write_volume = [&](const std::string& uri, uint64_t /*transfer_id*/) -> absl::Status {
    if (!volume.ok()) REMORA_RETURN_IF_ERROR(verify_source().status());
    return source ? copy_export_to_zeroed_volume(arguments, *source, uri)
                  : copy_to_zeroed_volume("Restoring", arguments, image, uri);
  };
  REMORA_RETURN_IF_ERROR(volume.ok()
                             ? modify_content(client, arguments, *volume, image.size_bytes,
                                              verify_source, /*zeroes_volume=*/true, write_volume)
                             : import_content(client, arguments,
                                              {image.size_bytes, image.data_bytes, verify_source},
                                              write_volume));
  return ImportResult{image.format, image.size_bytes};
}

}  // namespace remora
