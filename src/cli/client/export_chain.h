// The header of the qcow2 images that `volume export` writes, and chains of them. Blocks.
#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <filesystem>
#include <vector>

#include "backup/image_writer.h"
#include "frontend/nbd/protocol.h"

namespace remora::cli {

// Names follow QEMU's specification of qcow2.
struct Qcow2Header {
  static constexpr uint32_t kMagic = 0x5146'49fb;
  static constexpr uint64_t kDataFileFeature = 1 << 2;
  static constexpr uint64_t kZstdFeature = 1 << 3;
  static constexpr uint64_t kExtendedL2Feature = 1 << 4;

  nbd::BigEndian<uint32_t> magic = kMagic;
  nbd::BigEndian<uint32_t> version = 3;
  nbd::BigEndian<uint64_t> backing_file_offset;
  nbd::BigEndian<uint32_t> backing_file_size;
  nbd::BigEndian<uint32_t> cluster_bits;
  nbd::BigEndian<uint64_t> size;
  nbd::BigEndian<uint32_t> crypt_method;
  nbd::BigEndian<uint32_t> l1_size;
  nbd::BigEndian<uint64_t> l1_table_offset;
  nbd::BigEndian<uint64_t> refcount_table_offset;
  nbd::BigEndian<uint32_t> refcount_table_clusters;
  nbd::BigEndian<uint32_t> nb_snapshots;
  nbd::BigEndian<uint64_t> snapshots_offset;
  // The remaining fields are absent in version 2.
  nbd::BigEndian<uint64_t> incompatible_features;
  nbd::BigEndian<uint64_t> compatible_features;
  nbd::BigEndian<uint64_t> autoclear_features;
  nbd::BigEndian<uint32_t> refcount_order = 4;
  nbd::BigEndian<uint32_t> header_length = 104;
};
static_assert(sizeof(Qcow2Header) == 104);

struct ExportFile {
  std::filesystem::path path;
  backup::ExportPoint point;
  backup::ExportPoint base;  // That of the backing file.
  std::string backing_name;  // Relative to the directory of `path`. Empty in a full export.
};

// Returns the start of the image: `header`, its extensions and the backing file's name.
absl::StatusOr<std::string> encode_export_header(Qcow2Header header, const ExportFile& file);
// Fails unless an export wrote the image, and nothing has opened it for writing since.
absl::StatusOr<ExportFile> read_export_header(const std::filesystem::path& path);
// Returns the image and its backing files, newest first. Each must be the export on which its
// overlay was based, so an image cannot name any other file of this machine.
absl::StatusOr<std::vector<ExportFile>> read_export_chain(const std::filesystem::path& path);

}  // namespace remora::cli
