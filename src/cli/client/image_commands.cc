#include "cli/client/image_commands.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <random>

#include "backup/volume_follower.h"
#include "base/status_macros.h"
#include "cli/client/export_checksum.h"
#include "cli/client/image_checks.h"
#include "cli/client/image_file.h"
#include "cli/client/progress_bar.h"
#include "cli/client/qemu_img.h"
#include "client/nbd_writer.h"
#include "config/sizes.h"
#include "metadata/volume_settings.h"
#include "network/sockets.h"
#include "os/interrupt.h"
#include "os/partial_file.h"
#include "proto/host_control.pb.h"
#include "proto/volumes.pb.h"

namespace remora::cli {
namespace {

namespace fs = std::filesystem;

// The command may be suspended while its volume is deleted and the name reused, so its requests
// carry these ids.
struct Transfer {
  uint64_t id;
  uint64_t volume_id;
};

// qemu-img reads `descriptor_path`, which refers to `file` even if its path is deleted or replaced.
struct SourceImage : ImageInfo {
  ImageFile file;
  std::string descriptor_path;
  uint64_t data_bytes = 0;
};

absl::Status replace_descriptor_path(const absl::Status& status, const ImageArguments& arguments,
                                     const SourceImage& image) {
  return {status.code(),
          absl::StrReplaceAll(status.message(), {{image.descriptor_path, arguments.path}})};
}

// Confirms that the preceding checks of `file.path` apply to `file.descriptor`.
absl::Status check_not_replaced(const ImageFile& file) {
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
  REMORA_ASSIGN_OR_RETURN(ImageFile opened_file, open_image(arguments.path));
  const std::string format = get_stated_format(arguments);
  REMORA_ASSIGN_OR_RETURN(ImageInfo image, inspect_image(fs::absolute(arguments.path), format));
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
    REMORA_RETURN_IF_ERROR(check_qcow2_image(arguments.path));
  } else if (arguments.format.empty()) {
    const absl::Status status = check_raw_image(arguments.path);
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
                          measure_image_data(fs::absolute(arguments.path), image));
  return SourceImage{std::move(image), std::move(opened_file), descriptor_path, data_bytes};
}

absl::StatusOr<VerifiedExport> open_verified_export(const std::string& path) {
  REMORA_ASSIGN_OR_RETURN(const auto chain, read_export_chain(path));
  return verify_export(chain);
}

// QEMU does not update an export's checksum, so only the user can tell a write from corruption.
absl::Status verify_modified_export(const ImageArguments& arguments, const SourceImage& image) {
  if (image.format != "qcow2" || arguments.allows_modified_export) return absl::OkStatus();
  const auto file = read_modified_export_header(image.descriptor_path);
  absl::Status status = file.status();
  if (file.ok() && file->has_value()) status = verify_export({&**file, 1}).status();
  if (!absl::IsDataLoss(status)) return replace_descriptor_path(status, arguments, image);
  return absl::DataLossError(
      fmt::format("{} has been opened for writing since its export, and does not match its "
                  "checksum; if it was changed on purpose, pass --allow-modified",
                  arguments.path));
}

absl::StatusOr<std::string> attach_for_transfer(PlacementClient& client,
                                                const ImageArguments& arguments,
                                                const Transfer& transfer) {
  proto::AttachVolumeRequest request;
  request.set_name(arguments.name);
  request.set_host(arguments.host);
  request.set_volume_id(transfer.volume_id);
  request.set_transfer_id(transfer.id);
  REMORA_ASSIGN_OR_RETURN(const auto info, client.call_idempotent(rpc::kAttachVolume, request));
  return info.nbd_uri();
}

// Leaves any other attachment alone.
absl::Status detach_transfer(PlacementClient& client, const std::string& name, uint64_t id) {
  proto::DetachVolumeRequest request;
  request.set_name(name);
  request.set_transfer_id(id);
  return client.call_idempotent(rpc::kDetachVolume, request).status();
}

absl::Status copy_image(const std::string& title, const std::vector<std::string>& conversion) {
  ProgressBar bar(title);
  absl::Status status = convert_image(conversion, [&](double fraction) {
    bar.set_fraction(fraction);
    return is_interrupted() ? absl::CancelledError("interrupted") : absl::OkStatus();
  });
  if (status.ok()) bar.set_fraction(1);
  return status;
}

// qemu-img has the same exit status for this failure as for any other.
absl::Status check_socket_access(const std::string& uri, const std::string& host) {
  const absl::Status status = open_unix_connection(get_nbd_socket(uri)).status();
  return status.ok() ? status : describe_connection_failure(status, host);
}

// Errors name `arguments.path` instead of `image.descriptor_path`.
absl::Status copy_source(const std::string& title, const ImageArguments& arguments,
                         const SourceImage& image, const std::vector<std::string>& target_options,
                         const std::string& target) {
  std::vector<std::string> conversion = target_options;
  conversion.insert(conversion.end(), {"-f", image.format, "-n", "--target-is-zero", "-W",
                                       image.descriptor_path, target});
  return replace_descriptor_path(copy_image(title, conversion), arguments, image);
}

absl::Status copy_to_zeroed_volume(const std::string& title, const ImageArguments& arguments,
                                   const SourceImage& image, const std::string& uri) {
  REMORA_RETURN_IF_ERROR(check_socket_access(uri, arguments.host));
  return copy_source(title, arguments, image, {"-O", "raw"}, uri);
}

// Finds what only reading the data shows, such as a corrupt compressed cluster or a bad sector.
absl::Status read_whole_image(const ImageArguments& arguments, const SourceImage& image) {
  return copy_source("Verifying", arguments, image, {"--target-image-opts"},
                     fmt::format("driver=null-co,size={}", image.size_bytes));
}

absl::Status copy_export_to_zeroed_volume(const ImageArguments& arguments,
                                          const VerifiedExport& source, const std::string& uri) {
  absl::StatusOr<NbdWriter> writer = NbdWriter::open_export(uri, arguments.name);
  if (!writer.ok()) return describe_connection_failure(writer.status(), arguments.host);
  REMORA_RETURN_IF_ERROR(copy_export(source, "Restoring", [&](BlockIndex first_block, Bytes data) {
    const uint64_t offset_bytes = first_block.value() * kBlockBytes;
    const std::string_view text(reinterpret_cast<const char*>(data.data()), data.size());
    return writer->start_write(offset_bytes,
                               text.substr(0, source.file.point.size_bytes - offset_bytes));
  }));
  return writer->wait_for_writes();
}

absl::Status fill_volume(PlacementClient& client, const ImageArguments& arguments,
                         const Transfer& transfer, ContentWriter write_volume) {
  REMORA_ASSIGN_OR_RETURN(const std::string uri, attach_for_transfer(client, arguments, transfer));
  REMORA_RETURN_IF_ERROR(write_volume(uri, transfer.id));
  proto::VolumeUpdate update;
  update.set_name(arguments.name);
  update.set_volume_id(transfer.volume_id);
  update.set_restore_transfer_id(transfer.id);
  update.set_finishes_import(true);
  return client.call_idempotent(rpc::kFinishImport, update).status();
}

absl::Status discard_volume(PlacementClient& client, const std::string& name,
                            const Transfer& transfer) {
  REMORA_RETURN_IF_ERROR(detach_transfer(client, name, transfer.id));
  proto::NamedVolumeRequest request;
  request.set_name(name);
  request.set_volume_id(transfer.volume_id);
  request.set_requires_importing(true);
  return client.call_once(rpc::kDeleteVolume, request).status();
}

// Its error assumes that the copy has succeeded.
absl::Status finish_transfer(PlacementClient& client, const std::string& name,
                             const Transfer& transfer) {
  const absl::Status status = detach_transfer(client, name, transfer.id);
  if (status.ok()) return absl::OkStatus();
  return absl::UnknownError(
      fmt::format("the copy is complete, but volume '{}' is still attached: {}", name,
                  std::string(status.message())));
}

// Ends the attachment of a failed transfer, which may exist even if the attach has failed.
void abort_transfer(PlacementClient& client, const std::string& name, const Transfer& transfer) {
  const absl::Status status = detach_transfer(client, name, transfer.id);
  if (status.ok() || absl::IsNotFound(status)) return;
  print_diagnostic(fmt::format(
      "remora: volume {} may still be attached; check with `volume show`, and detach it: {}", name,
      std::string(status.message())));
}

Transfer make_transfer(const proto::VolumeStatus& volume) {
  std::random_device device;
  return {std::uniform_int_distribution<uint64_t>(1)(device), volume.volume_id()};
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

absl::Status copy_volume_to_file(PlacementClient& client, const ImageArguments& arguments,
                                 const Transfer& transfer, PartialFile& file) {
  REMORA_ASSIGN_OR_RETURN(const std::string uri, attach_for_transfer(client, arguments, transfer));
  // A transfer may attach an incomplete volume, and a restore may have failed since the last check.
  REMORA_ASSIGN_OR_RETURN(const auto volume, get_volume_status(client, arguments.name));
  if (volume.is_importing()) return backup::make_importing_error(arguments.name);
  REMORA_RETURN_IF_ERROR(check_socket_access(uri, arguments.host));
  REMORA_RETURN_IF_ERROR(copy_image(
      "Exporting", {"-f", "raw", "-O", arguments.format, uri, file.get_temporary_path()}));
  if (arguments.format == "qcow2") {
    REMORA_ASSIGN_OR_RETURN(const auto image, inspect_image(file.get_temporary_path(), "qcow2"));
    REMORA_RETURN_IF_ERROR(write_export_header(file, {.point = {.size_bytes = image.size_bytes}},
                                               /*base=*/{}, /*owner_process_id=*/0));
  }
  return absl::OkStatus();
}

}  // namespace

std::string get_stated_format(const ImageArguments& arguments) {
  if (!arguments.format.empty()) return arguments.format;
  const fs::path extension = fs::path(arguments.path).extension();
  return extension == ".qcow2" || extension == ".raw" ? extension.string().substr(1) : "";
}

Output describe_transfer(const ImageArguments& arguments, const std::string& format,
                         uint64_t size_bytes, const char* pattern) {
  return {{{"name", arguments.name},
           {"path", arguments.path},
           {"format", format},
           {"size_bytes", size_bytes}},
          fmt::format(fmt::runtime(pattern), arguments.name, format_size(size_bytes), format,
                      arguments.path)};
}

absl::Status describe_connection_failure(const absl::Status& status, const std::string& host) {
  return absl::FailedPreconditionError(
      fmt::format("{}\nRun the command on the machine of host {}, with access to its sockets.",
                  std::string(status.message()), host));
}

absl::Status check_detach_quorum(PlacementClient& client, const proto::VolumeStatus& volume) {
  std::set<std::string> hosts;
  for (const auto& member : volume.members()) {
    if (member.is_reachable()) hosts.insert(member.host());
  }
  if (hosts.size() >= kCopyCount) return absl::OkStatus();
  // Any host that is up can get a spare.
  REMORA_ASSIGN_OR_RETURN(const auto response, client.list_hosts("", /*awaits_reports=*/true));
  for (const proto::HostStatus& host : response.hosts()) {
    if (host.is_up() && host.capacity_bytes() != 0) hosts.insert(host.name());
  }
  if (hosts.size() >= kCopyCount) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("volume '{}' could not be detached afterwards: that needs {} hosts with a "
                  "working store, found {}",
                  volume.name(), kCopyCount, hosts.size()));
}

absl::Status import_content(PlacementClient& client, const ImageArguments& arguments,
                            uint64_t size_bytes, ContentWriter write_volume, uint64_t data_bytes) {
  defer_termination_signals();
  proto::CreateVolumeRequest request;
  request.set_name(arguments.name);
  request.set_size_bytes(size_bytes);
  request.set_host(arguments.host);
  request.set_is_importing(true);
  request.set_data_bytes(data_bytes);
  REMORA_ASSIGN_OR_RETURN(const auto volume, client.call_once(rpc::kCreateVolume, request));

  const Transfer transfer = make_transfer(volume);
  absl::Status status = fill_volume(client, arguments, transfer, write_volume);
  if (status.ok()) return finish_transfer(client, arguments.name, transfer);
  if (const absl::Status cleanup = discard_volume(client, arguments.name, transfer);
      !cleanup.ok() && !absl::IsNotFound(cleanup)) {
    print_diagnostic(
        fmt::format("remora: volume {} remains; detach and delete it if its state is importing: {}",
                    arguments.name, std::string(cleanup.message())));
  }
  return status;
}

absl::Status modify_content(PlacementClient& client, const ImageArguments& arguments,
                            const proto::VolumeStatus& volume, uint64_t size_bytes,
                            absl::FunctionRef<absl::StatusOr<uint64_t>()> verify_source,
                            ContentWriter write_volume) {
  REMORA_RETURN_IF_ERROR(check_detach_quorum(client, volume));
  defer_termination_signals();
  const Transfer transfer = make_transfer(volume);
  bool is_modified = false;
  absl::Status status =
      fill_volume(client, arguments, transfer, [&](const std::string& uri, uint64_t transfer_id) {
        // A command on the wrong machine must fail before it changes the volume.
        if (const auto writer = NbdWriter::open_export(uri, arguments.name); !writer.ok()) {
          return describe_connection_failure(writer.status(), arguments.host);
        }
        REMORA_ASSIGN_OR_RETURN(const uint64_t data_bytes, verify_source());
        proto::VolumeUpdate update;
        update.set_data_bytes(data_bytes);
        update.set_name(arguments.name);
        update.set_restore_transfer_id(transfer.id);
        if (size_bytes > volume.size_bytes()) update.set_size_bytes(size_bytes);
        REMORA_RETURN_IF_ERROR(client.call_idempotent(rpc::kStartRestore, update).status());
        is_modified = true;
        return write_volume(uri, transfer_id);
      });
  if (status.ok()) return finish_transfer(client, arguments.name, transfer);
  abort_transfer(client, arguments.name, transfer);
  if (is_modified) {
    print_diagnostic(
        fmt::format("remora: volume {} is incomplete; repeat the command", arguments.name));
  }
  return status;
}

absl::StatusOr<proto::VolumeStatus> get_volume_status(PlacementClient& client,
                                                      const std::string& name) {
  proto::NamedVolumeRequest request;
  request.set_name(name);
  return client.call_idempotent(rpc::kShowVolume, request);
}

CommandResult import_volume(PlacementClient& client, const ImageArguments& arguments) {
  REMORA_ASSIGN_OR_RETURN(const SourceImage image, inspect_source(arguments));
  if (image.format == "qcow2") {
    REMORA_RETURN_IF_ERROR(verify_modified_export(arguments, image));
    const absl::Status status = read_export_header(arguments.path).status();
    if (!absl::IsInvalidArgument(status) && !absl::IsFailedPrecondition(status))
      REMORA_RETURN_IF_ERROR(open_verified_export(arguments.path).status());
    REMORA_RETURN_IF_ERROR(check_not_replaced(image.file));
  }
  const auto write_volume = [&](const std::string& uri, uint64_t /*transfer_id*/) {
    return copy_to_zeroed_volume("Importing", arguments, image, uri);
  };
  REMORA_RETURN_IF_ERROR(
      import_content(client, arguments, image.size_bytes, write_volume, image.data_bytes));
  return describe_transfer(arguments, image.format, image.size_bytes,
                           "Imported volume {} ({}) from the {} image {}.\n");
}

CommandResult restore_volume(PlacementClient& client, const ImageArguments& arguments) {
  const auto volume = get_volume_status(client, arguments.name);
  if (!volume.ok() && !absl::IsNotFound(volume.status())) return volume.status();
  if (volume.ok()) REMORA_RETURN_IF_ERROR(check_overwrite(arguments, *volume));

  SourceImage image{};
  std::vector<ExportFile> chain;
  std::optional<VerifiedExport> source;
  if (get_stated_format(arguments) == "qcow2" &&
      !absl::IsInvalidArgument(read_export_header(arguments.path).status())) {
    REMORA_ASSIGN_OR_RETURN(chain, read_export_chain(arguments.path));
    image.format = "qcow2";
    image.size_bytes = chain.front().point.size_bytes;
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
    REMORA_ASSIGN_OR_RETURN(source, verify_export(chain));
    return source->data_bytes;
  };
  if (!volume.ok()) {
    REMORA_ASSIGN_OR_RETURN(image.data_bytes, verify_source());
  }
  const auto write_volume = [&](const std::string& uri, uint64_t /*transfer_id*/) -> absl::Status {
    if (volume.ok()) {
      REMORA_ASSIGN_OR_RETURN(NbdWriter writer, NbdWriter::open_export(uri, arguments.name));
      REMORA_RETURN_IF_ERROR(writer.start_zeroing(0, writer.get_size_bytes()));
      REMORA_RETURN_IF_ERROR(writer.wait_for_writes());
    }
    return source ? copy_export_to_zeroed_volume(arguments, *source, uri)
                  : copy_to_zeroed_volume("Restoring", arguments, image, uri);
  };
  REMORA_RETURN_IF_ERROR(volume.ok() ? modify_content(client, arguments, *volume, image.size_bytes,
                                                      verify_source, write_volume)
                                     : import_content(client, arguments, image.size_bytes,
                                                      write_volume, image.data_bytes));
  return describe_transfer(arguments, image.format, image.size_bytes,
                           "Restored volume {} ({}) from the {} image {}.\n");
}

absl::Status export_through_socket(PlacementClient& client, const ImageArguments& arguments,
                                   const proto::VolumeStatus& volume) {
  REMORA_ASSIGN_OR_RETURN(const auto file,
                          PartialFile::create(arguments.path, arguments.may_overwrite));
  const Transfer transfer = make_transfer(volume);
  absl::Status status = copy_volume_to_file(client, arguments, transfer, *file);
  if (!status.ok()) {
    abort_transfer(client, arguments.name, transfer);
    return status;
  }
  status = detach_transfer(client, arguments.name, transfer.id);
  if (status.ok() || absl::IsNotFound(status)) return file->publish();
  return absl::UnknownError(
      fmt::format("{} was not written, because volume '{}' is still attached: {}", arguments.path,
                  arguments.name, std::string(status.message())));
}

}  // namespace remora::cli
