#include "transfer/source_image.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include "base/status_macros.h"
#include "images/export_checksum.h"
#include "images/image_checks.h"
#include "metadata/volume_settings.h"

namespace remora {
namespace {

namespace fs = std::filesystem;

absl::Status replace_descriptor_path(const absl::Status& status, const ImageArguments& arguments,
                                     const SourceImage& image) {
  return {status.code(),
          absl::StrReplaceAll(status.message(), {{image.descriptor_path, arguments.path}})};
}

}  // namespace

absl::Status check_not_replaced(const images::ImageFile& file) {
  struct stat opened{};
  struct stat current{};
  if (fstat(file.descriptor.get(), &opened) == 0 && stat(file.path.c_str(), &current) == 0 &&
      opened.st_dev == current.st_dev && opened.st_ino == current.st_ino) {
    return absl::OkStatus();
  }
  return absl::AbortedError(fmt::format("{} was deleted or replaced during its check", file.path));
}

// A guest can write any header to its raw image, so the content never selects another format.
absl::StatusOr<SourceImage> inspect_source(const ImageArguments& arguments) {
  const fs::file_status file = fs::status(arguments.path);
  if (!fs::is_regular_file(file) && !fs::is_block_file(file)) {
    return absl::InvalidArgumentError(
        fmt::format("{} {}", arguments.path,
                    fs::exists(file) ? "is not a file or a block device" : "does not exist"));
  }
  REMORA_ASSIGN_OR_RETURN(images::ImageFile opened_file, images::open_image(arguments.path));
  const std::string format = get_stated_format(arguments);
  REMORA_ASSIGN_OR_RETURN(images::ImageInfo image,
                          images::inspect_image(fs::absolute(arguments.path), format));
  if (format.empty() && image.format != "raw") {
    return absl::InvalidArgumentError(
        fmt::format("{} has a {} header, which a raw image can also contain; pass --format qcow2 "
                    "or --format raw, or convert it with qemu-img",
                    arguments.path, image.format));
  }
  if (!image.referenced_file.empty()) {
    return absl::InvalidArgumentError(
        fmt::format("{} refers to the file '{}'; use `volume restore` for an incremental export, "
                    "or merge a trusted chain with qemu-img convert",
                    arguments.path, absl::CHexEscape(image.referenced_file)));
  }
  if (image.is_encrypted) {
    return absl::InvalidArgumentError(
        fmt::format("{} is encrypted; decrypt it with qemu-img convert", arguments.path));
  }
  if (image.format == "qcow2") {
    REMORA_RETURN_IF_ERROR(images::check_qcow2_image(arguments.path));
  } else if (arguments.format.empty()) {
    const absl::Status status = images::check_raw_image(arguments.path);
    if (absl::IsInvalidArgument(status)) {
      return absl::InvalidArgumentError(std::string(status.message()) +
                                        ". To import its bytes unchanged, pass --format raw");
    }
    REMORA_RETURN_IF_ERROR(status);
  }
  REMORA_RETURN_IF_ERROR(metadata::validate_volume_size(image.size_bytes));
  REMORA_RETURN_IF_ERROR(check_not_replaced(opened_file));
  const fs::path descriptor_path =
      fs::canonical("/proc/self/fd") / std::to_string(opened_file.descriptor.get());
  REMORA_ASSIGN_OR_RETURN(const uint64_t data_bytes,
                          images::measure_image_data(fs::absolute(arguments.path), image));
  return SourceImage{std::move(image), std::move(opened_file), descriptor_path, data_bytes};
}

// QEMU does not update an export's checksum, so only the user can tell a write from corruption.
absl::Status verify_modified_export(const ImageArguments& arguments, const SourceImage& image) {
  if (image.format != "qcow2" || arguments.allows_modified_export) return absl::OkStatus();
  const auto file = images::read_modified_export_header(image.descriptor_path);
  absl::Status status = file.status();
  if (file.ok() && file->has_value()) status = images::verify_export({&**file, 1}).status();
  if (!absl::IsDataLoss(status)) return replace_descriptor_path(status, arguments, image);
  return absl::DataLossError(
      fmt::format("{} has been opened for writing since its export, and does not match its "
                  "checksum; if it was changed on purpose, pass --allow-modified",
                  arguments.path));
}

absl::Status copy_source(const std::string& title, const ImageArguments& arguments,
                         const SourceImage& image, const std::vector<std::string>& target_options,
                         const std::string& target) {
  std::vector<std::string> conversion = target_options;
  conversion.insert(conversion.end(), {"-f", image.format, "-n", "--target-is-zero", "-W",
                                       image.descriptor_path, target});
  return replace_descriptor_path(images::convert_with_progress_bar(title, conversion), arguments,
                                 image);
}

absl::Status read_whole_image(const ImageArguments& arguments, const SourceImage& image) {
  return copy_source("Verifying", arguments, image, {"--target-image-opts"},
                     fmt::format("driver=null-co,size={}", image.size_bytes));
}

}  // namespace remora
