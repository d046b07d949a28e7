// The header of the qcow2 images that `volume export` writes, and chains of them. Blocks.
#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <filesystem>
#include <vector>

#include "backup/image_writer.h"
#include "frontend/nbd/protocol.h"

namespace remora::images {

// Names follow QEMU's specification of qcow2.
struct Qcow2Header {
  static constexpr uint32_t kMagic = 0x5146'49fb;
  static constexpr uint64_t kCorruptFeature = 1 << 1;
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

// The tables of an export. Those of an overlay have subclusters.
struct Qcow2Layout {
  static constexpr uint64_t kOffsetMask = 0x00ff'ffff'ffff'fe00;
  static constexpr uint64_t kZeroFlag = 1;
  static constexpr uint64_t kCompressedFlag = uint64_t{1} << 62;
  static constexpr uint64_t kSubclusterCount = 32;
  static constexpr uint64_t kSubclusterBytes = 512;

  // Returns the allocation bits of a range within an overlay's cluster.
  static uint64_t get_subcluster_bits(uint64_t offset_bytes, uint64_t length_bytes) {
    return ((uint64_t{1} << (length_bytes / kSubclusterBytes)) - 1)
           << (offset_bytes / kSubclusterBytes);
  }

  // 16 KiB is the smallest cluster that can have subclusters.
  uint32_t get_cluster_bits() const { return is_overlay ? 14 : 16; }
  uint64_t get_cluster_bytes() const { return uint64_t{1} << get_cluster_bits(); }
  uint64_t get_entry_word_count() const { return is_overlay ? 2 : 1; }
  // The part of the volume that one L2 table maps.
  uint64_t get_l2_range_bytes() const {
    return get_cluster_bytes() / (get_entry_word_count() * sizeof(uint64_t)) * get_cluster_bytes();
  }
  uint64_t get_incompatible_features() const {
    return is_overlay ? Qcow2Header::kExtendedL2Feature : 0;
  }

  bool is_overlay = false;
};

// It is stored in qcow2 images, so its layout is fixed.
struct ExportIdentity {
  uint64_t content_checksum = 0;  // See export_checksum.h.
  uint64_t owner_process_id = 0;  // See backup::ExportResult.
};

struct ExportFile {
  std::filesystem::path path;
  Qcow2Header header;
  backup::ExportPoint point;  // An export through a socket knows only `size_bytes`.
  backup::ExportPoint base;   // That of the backing file.
  std::string backing_name;   // Relative to the directory of `path`. Empty in a full export.
  std::optional<ExportIdentity> identity;  // Absent in an export of release 0.4.0.

  bool can_be_base() const { return point.volume_id != VolumeId(); }
  bool is_overlay() const { return base.size_bytes != 0; }
};

absl::Status make_corrupt_header_error(const std::filesystem::path& path);
absl::Status make_invalid_base_error(const std::filesystem::path& path);

// Returns the start of the image: the header, its extensions and the backing file's name.
absl::StatusOr<std::string> encode_export_header(const ExportFile& file);
// Fails with kInvalidArgument unless an export wrote the image, with kFailedPrecondition if it has
// been opened for writing since, and with kDataLoss if its header is corrupt.
absl::StatusOr<ExportFile> read_export_header(const std::filesystem::path& path);
// Returns nullopt unless `path` is an export with a checksum that QEMU has opened for writing
// since. Ignores the backing file, which `qemu-img rebase` may have merged into it.
absl::StatusOr<std::optional<ExportFile>> read_modified_export_header(
    const std::filesystem::path& path);
// Returns the image and its backing files, newest first. Each must be the export on which its
// overlay was based, so an image cannot name any other file of this machine.
absl::StatusOr<std::vector<ExportFile>> read_export_chain(const std::filesystem::path& path);

}  // namespace remora::images
