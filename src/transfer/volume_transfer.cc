#include "transfer/volume_transfer.h"

#include <fmt/core.h>

#include <random>

#include "backup/volume_follower.h"
#include "base/status_macros.h"
#include "client/nbd_writer.h"
#include "client/volume_deletion.h"
#include "images/export_checksum.h"
#include "images/qemu_img.h"
#include "network/sockets.h"
#include "os/command_output.h"
#include "os/interrupt.h"
#include "os/partial_file.h"
#include "proto/host_control.pb.h"
#include "proto/volumes.pb.h"

namespace remora {
namespace {

// The command may be suspended while its volume is deleted and the name reused, so its requests
// carry these ids.
struct Transfer {
  uint64_t id;
  uint64_t volume_id;
};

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

absl::Status fill_volume(PlacementClient& client, const ImageArguments& arguments,
                         const Transfer& transfer, ContentWriter write_volume) {
  REMORA_ASSIGN_OR_RETURN(const std::string uri, attach_for_transfer(client, arguments, transfer));
  // A command on the wrong machine must fail before it reads its source or changes the volume.
  REMORA_RETURN_IF_ERROR(check_socket_access(uri, arguments.host));
  REMORA_RETURN_IF_ERROR(write_volume(uri, transfer.id));
  proto::VolumeUpdate update;
  update.set_name(arguments.name);
  update.set_volume_id(transfer.volume_id);
  update.set_restore_transfer_id(transfer.id);
  update.set_finishes_import(true);
  return client.call_idempotent(rpc::kFinishImport, update).status();
}

absl::StatusOr<proto::VolumeStatus> create_target(PlacementClient& client,
                                                  const ImageArguments& arguments,
                                                  const ImportedContent& content) {
  proto::CreateVolumeRequest request;
  request.set_name(arguments.name);
  request.set_size_bytes(content.size_bytes);
  request.set_host(arguments.host);
  request.set_is_importing(true);
  request.set_data_bytes(content.max_data_bytes);
  request.set_is_salvage(content.is_salvage);
  auto volume = client.call_once(rpc::kCreateVolume, request);
  if (!absl::IsResourceExhausted(volume.status()) || !content.count_data_bytes) return volume;
  REMORA_ASSIGN_OR_RETURN(const uint64_t data_bytes, content.count_data_bytes());
  request.set_data_bytes(data_bytes);
  return client.call_once(rpc::kCreateVolume, request);
}

absl::Status zero_volume(const std::string& uri, const std::string& name) {
  REMORA_ASSIGN_OR_RETURN(NbdWriter writer, NbdWriter::open_export(uri, name));
  REMORA_RETURN_IF_ERROR(writer.start_zeroing(0, writer.get_size_bytes()));
  return writer.wait_for_writes();
}

// Until its first attachment, another command can take a new volume for one whose import was
// killed.
absl::Status ensure_target_is_empty(PlacementClient& client, const proto::VolumeStatus& created,
                                    const std::string& uri) {
  REMORA_ASSIGN_OR_RETURN(const auto volume, get_volume_status(client, created.name()));
  if (!volume.is_importing() || !volume.snapshots().empty()) {
    return absl::AlreadyExistsError(
        fmt::format("another command has written volume '{}'", created.name()));
  }
  return volume.epoch() == created.epoch() + 1 ? absl::OkStatus()
                                               : zero_volume(uri, created.name());
}

absl::Status discard_volume(PlacementClient& client, const std::string& name,
                            const Transfer& transfer) {
  REMORA_RETURN_IF_ERROR(detach_transfer(client, name, transfer.id));
  proto::NamedVolumeRequest request;
  request.set_name(name);
  request.set_volume_id(transfer.volume_id);
  request.set_requires_importing(true);
  return request_volume_deletion(client, request);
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

absl::Status copy_volume_to_file(PlacementClient& client, const ImageArguments& arguments,
                                 const Transfer& transfer, PartialFile& file) {
  REMORA_ASSIGN_OR_RETURN(const std::string uri, attach_for_transfer(client, arguments, transfer));
  // A transfer may attach an incomplete volume, and a restore may have failed since the last check.
  REMORA_ASSIGN_OR_RETURN(const auto volume, get_volume_status(client, arguments.name));
  if (volume.is_importing()) return backup::make_importing_error(arguments.name);
  REMORA_RETURN_IF_ERROR(check_socket_access(uri, arguments.host));
  REMORA_RETURN_IF_ERROR(images::convert_with_progress_bar(
      "Exporting", {"-f", "raw", "-O", arguments.format, uri, file.get_temporary_path()}));
  if (arguments.format == "qcow2") {
    REMORA_ASSIGN_OR_RETURN(const auto image,
                            images::inspect_image(file.get_temporary_path(), "qcow2"));
    REMORA_RETURN_IF_ERROR(images::write_export_header(file,
                                                       {.point = {.size_bytes = image.size_bytes}},
                                                       /*base=*/{}, /*owner_process_id=*/0));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status describe_connection_failure(const absl::Status& status, const std::string& host) {
  return absl::FailedPreconditionError(
      fmt::format("{}\nRun the command on the machine of host {}, with access to its sockets.",
                  std::string(status.message()), host));
}

// qemu-img has the same exit status for this failure as for any other.
absl::Status check_socket_access(const std::string& uri, const std::string& host) {
  const absl::Status status = open_unix_connection(get_nbd_socket(uri)).status();
  return status.ok() ? status : describe_connection_failure(status, host);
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
                            const ImportedContent& content, ContentWriter write_volume) {
  defer_termination_signals();
  REMORA_ASSIGN_OR_RETURN(const auto volume, create_target(client, arguments, content));

  const Transfer transfer = make_transfer(volume);
  absl::Status status =
      fill_volume(client, arguments, transfer,
                  [&](const std::string& uri, uint64_t transfer_id) -> absl::Status {
                    REMORA_RETURN_IF_ERROR(ensure_target_is_empty(client, volume, uri));
                    return write_volume(uri, transfer_id);
                  });
  if (status.ok()) return finish_transfer(client, arguments.name, transfer);
  if (const absl::Status cleanup = discard_volume(client, arguments.name, transfer);
      !cleanup.ok() && !absl::IsNotFound(cleanup)) {
    print_diagnostic(
        fmt::format("remora: volume {} remains; if it is importing and has no snapshot, detach and "
                    "delete it: {}",
                    arguments.name, std::string(cleanup.message())));
  }
  return status;
}

absl::Status modify_content(PlacementClient& client, const ImageArguments& arguments,
                            const proto::VolumeStatus& volume, uint64_t size_bytes,
                            absl::FunctionRef<absl::StatusOr<uint64_t>()> verify_source,
                            bool zeroes_volume, ContentWriter write_volume, uint64_t stream_id) {
  REMORA_RETURN_IF_ERROR(check_detach_quorum(client, volume));
  defer_termination_signals();
  const Transfer transfer = make_transfer(volume);
  bool is_modified = false;
  absl::Status status = fill_volume(
      client, arguments, transfer,
      [&](const std::string& uri, uint64_t transfer_id) -> absl::Status {
        REMORA_ASSIGN_OR_RETURN(const uint64_t data_bytes, verify_source());
        proto::VolumeUpdate update;
        update.set_data_bytes(data_bytes);
        update.set_name(arguments.name);
        update.set_restore_transfer_id(transfer.id);
        if (size_bytes > volume.size_bytes()) update.set_size_bytes(size_bytes);
        update.set_discards_content(zeroes_volume);
        update.set_stream_id(stream_id);
        REMORA_RETURN_IF_ERROR(client.call_idempotent(rpc::kStartRestore, update).status());
        is_modified = true;
        if (zeroes_volume) REMORA_RETURN_IF_ERROR(zero_volume(uri, arguments.name));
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

}  // namespace remora
