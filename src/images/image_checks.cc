#include "images/image_checks.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <endian.h>
#include <zlib.h>
#include <zstd.h>

#include <array>

#include "base/bytes.h"
#include "base/status_macros.h"
#include "base/types.h"
#include "images/export_chain.h"
#include "images/image_file.h"

namespace remora::images {
namespace {

using namespace std::string_view_literals;

template <class Value>
Value load_value(std::string_view data, size_t offset_bytes) {
  Value value;
  copy_bytes(view_text(data.substr(offset_bytes, sizeof value)), view_mutable_struct(value).data());
  return value;
}

struct Signature {
  const char* description;
  std::string_view magic;  // Empty if only the extension identifies the format.
  size_t offset_bytes = 0;
  const char* extension = nullptr;
};

constexpr auto kSignatures = std::to_array<Signature>({
    {"gzip data", "\x1f\x8b\x08"},
    {"compress (.Z) data", "\x1f\x9d"},
    {"bzip2 data", "BZh"},
    {"xz data", "\3757zXZ\0"sv},
    {"lzma data", "\x5d\0\0"sv},
    {"lzip data", "LZIP"},
    {"lzop data", "\x89LZO"},
    {"lz4 data", "\x04\x22\x4d\x18"},
    {"lz4 data", "\x02\x21\x4c\x18"},
    {"zstd data", "\x28\xb5\x2f\xfd"},
    {"zstd data", "\x2a\x4d\x18", 1},  // A skippable frame, as pzstd writes.
    {"brotli data", "", 0, ".br"},
    {"a tar or OVA archive", "ustar", 257},
    {"a tar archive", "", 0, ".tar"},
    {"an OVA archive", "", 0, ".ova"},
    {"a zip archive", "PK\x03\x04"},
    {"a zip archive", "PK\x07\x08"},
    {"a 7z archive", "7z\xbc\xaf\x27\x1c"},
    {"a RAR archive", "Rar!\x1a\x07"},
    {"a cpio archive", "07070"},
    {"a cpio archive", "\xc7\x71"},
    {"an ar archive", "!<arch>\n"},
    {"a cabinet archive", "MSCF"},
    {"a WIM archive", "MSWIM"},
    {"a VMA archive", "VMA\0"sv},
    {"a Git LFS pointer", "version https://git-lfs"},
});

constexpr size_t kMaxSectorBytes = 4096;

// Returns the start of `header` up to the first NUL character, without a byte order mark. Of
// UTF-16, only the ASCII characters remain.
std::string decode_text(std::string_view header) {
  const bool is_big_endian = header.starts_with("\xfe\xff");
  if (!is_big_endian && !header.starts_with("\xff\xfe")) {
    if (header.starts_with("\xef\xbb\xbf")) header.remove_prefix(3);
    return std::string(header.substr(0, header.find('\0')));
  }
  std::string text;
  for (size_t offset_bytes = 2; offset_bytes + 2 <= header.size(); offset_bytes += 2) {
    const auto value = load_value<uint16_t>(header, offset_bytes);
    const uint16_t code_unit = is_big_endian ? be16toh(value) : le16toh(value);
    if (code_unit == 0) break;
    if (code_unit < 0x80) text.push_back(static_cast<char>(code_unit));
  }
  return text;
}

// Returns nullptr unless `header` starts with markup. Boot code and random data can start with '<',
// so an unknown tag counts only in text without control characters that also has an end tag.
const char* describe_markup(std::string_view header) {
  std::string text = absl::AsciiStrToLower(decode_text(header));
  absl::StripLeadingAsciiWhitespace(&text);
  if (text.starts_with("<?xml")) return "an XML document";
  if (text.starts_with("<!doctype") || text.starts_with("<html")) return "an HTML document";
  const bool is_binary = std::ranges::any_of(text, [](unsigned char character) {
    return absl::ascii_iscntrl(character) && !absl::ascii_isspace(character);
  });
  const bool has_markup =
      text.starts_with("<!--") || (text.starts_with('<') && absl::StrContains(text, "</"));
  return has_markup && !is_binary ? "an HTML or XML document" : nullptr;
}

// Returns nullptr if the file may be a disk image.
const char* describe_file_type(const std::string& path, std::string_view header) {
  for (const auto& [description, magic, offset_bytes, extension] : kSignatures) {
    if (magic.empty() ? absl::EndsWithIgnoreCase(path, extension)
                      : header.substr(offset_bytes).starts_with(magic)) {
      return description;
    }
  }
  return describe_markup(header);
}

// Offsets count from the start of a partition.
constexpr auto kPartitionSignatures = std::to_array<Signature>({
    {"FAT, NTFS or an extended partition", "\x55\xaa", 510},
    {"ext4", "\x53\xef", 1080},
    {"XFS", "XFSB"},
    {"Btrfs", "_BHRfS_M", 65600},
    {"LVM", "LABELONE", 512},
    {"LUKS", "LUKS\xba\xbe"},
    {"swap", "SWAPSPACE2", 4086},
});

// An MBR does not record its sector size. Returns the one at which a partition begins with a known
// signature, or else the smallest.
absl::StatusOr<uint64_t> infer_sector_bytes(const ImageFile& file,
                                            const std::vector<uint64_t>& first_sectors) {
  for (const uint64_t sector_bytes : {uint64_t{kSectorBytes}, uint64_t{kMaxSectorBytes}}) {
    for (const uint64_t first_sector : first_sectors) {
      for (const Signature& signature : kPartitionSignatures) {
        REMORA_ASSIGN_OR_RETURN(
            const std::string magic,
            file.read_range(first_sector * sector_bytes + signature.offset_bytes,
                            signature.magic.size()));
        if (magic == signature.magic) return sector_bytes;
      }
    }
  }
  return kSectorBytes;
}

// `header` holds the first two sectors. The offset of a GPT's header is the sector size.
absl::Status check_partitions(const ImageFile& file, std::string_view header) {
  for (size_t sector_bytes = kSectorBytes; sector_bytes <= kMaxSectorBytes; sector_bytes *= 2) {
    if (!header.substr(sector_bytes).starts_with("EFI PART")) continue;
    const auto backup_sector = load_value<uint64_t>(header, sector_bytes + 32);
    return file.check_end("the backup of its GPT", (backup_sector + 1) * sector_bytes);
  }
  if (header.substr(510, 2) != "\x55\xaa") return absl::OkStatus();
  uint64_t end_sector = 0;
  std::vector<uint64_t> first_sectors;
  for (size_t entry_offset = 446; entry_offset < 510; entry_offset += 16) {
    // An invalid boot flag shows a file system's boot sector, which has the signature of an MBR.
    if ((header[entry_offset] & 0x7f) != 0) return absl::OkStatus();
    if (header[entry_offset + 4] == 0) continue;  // The entry is unused.
    const uint64_t first_sector = load_value<uint32_t>(header, entry_offset + 8);
    first_sectors.push_back(first_sector);
    end_sector =
        std::max(end_sector, first_sector + load_value<uint32_t>(header, entry_offset + 12));
  }
  REMORA_ASSIGN_OR_RETURN(const uint64_t sector_bytes, infer_sector_bytes(file, first_sectors));
  return file.check_end("a partition", end_sector * sector_bytes);
}

// Names and offsets follow QEMU's specification of qcow2. `qemu-img check` does not suffice: it
// accepts a file that ends inside its last cluster.
class Qcow2Check {
 public:
  Qcow2Check(const ImageFile& file, const Qcow2Header& header)
      : file_(file),
        cluster_bits_(header.cluster_bits),
        virtual_size_bytes_(header.size),
        l1_entry_count_(header.l1_size),
        l1_offset_(header.l1_table_offset),
        incompatible_features_(header.version >= 3 ? uint64_t{header.incompatible_features} : 0) {}

  absl::Status check_l1_table() const {
    if ((incompatible_features_ & Qcow2Header::kCorruptFeature) != 0) {
      return absl::DataLossError(fmt::format(
          "QEMU has marked {} as corrupt; repair it with `qemu-img check -r all`", file_.path));
    }
    REMORA_ASSIGN_OR_RETURN(const std::string table, read_table(l1_offset_, l1_entry_count_ * 8));
    for (uint64_t index = 0; index < l1_entry_count_; ++index) {
      const uint64_t l2_offset = load_entry(table, index * 8) & Qcow2Layout::kOffsetMask;
      if (l2_offset != 0) REMORA_RETURN_IF_ERROR(check_l2_table(index, l2_offset));
    }
    return absl::OkStatus();
  }

 private:
  static uint64_t load_entry(std::string_view data, size_t offset_bytes) {
    return be64toh(load_value<uint64_t>(data, offset_bytes));
  }

  uint64_t get_cluster_bytes() const { return uint64_t{1} << cluster_bits_; }

  absl::StatusOr<std::string> read_table(uint64_t offset_bytes, uint64_t length_bytes) const {
    return file_.read_part("a cluster table", offset_bytes, length_bytes);
  }

  absl::Status check_l2_table(uint64_t l1_index, uint64_t offset_bytes) const {
    REMORA_ASSIGN_OR_RETURN(const std::string table, read_table(offset_bytes, get_cluster_bytes()));
    const bool has_subclusters = (incompatible_features_ & Qcow2Header::kExtendedL2Feature) != 0;
    const uint64_t entry_bytes = has_subclusters ? 16 : 8;
    const uint64_t entry_count = table.size() / entry_bytes;
    for (uint64_t index = 0; index < entry_count; ++index) {
      const uint64_t guest_offset = (l1_index * entry_count + index) << cluster_bits_;
      if (guest_offset >= virtual_size_bytes_) break;
      const uint64_t entry = load_entry(table, index * entry_bytes);
      if ((entry & Qcow2Layout::kCompressedFlag) != 0) {
        REMORA_RETURN_IF_ERROR(
            check_compressed_cluster(entry & (Qcow2Layout::kCompressedFlag - 1)));
        continue;
      }
      uint32_t allocation_bitmap = (entry & Qcow2Layout::kZeroFlag) != 0 ? 0 : UINT32_MAX;
      if (has_subclusters) allocation_bitmap = load_entry(table, index * entry_bytes + 8);
      if ((entry & Qcow2Layout::kOffsetMask) == 0 || allocation_bitmap == 0) continue;
      const uint64_t length_bytes =
          std::min(get_cluster_bytes() / 32 * std::bit_width(allocation_bitmap),
                   virtual_size_bytes_ - guest_offset);
      REMORA_RETURN_IF_ERROR(
          file_.check_end("a data cluster", (entry & Qcow2Layout::kOffsetMask) + length_bytes));
    }
    return absl::OkStatus();
  }

  absl::Status check_compressed_cluster(uint64_t descriptor) const {
    const uint32_t offset_bits = 70 - cluster_bits_;
    const uint64_t offset_bytes = descriptor & ((uint64_t{1} << offset_bits) - 1);
    const uint64_t end_sector = offset_bytes / kSectorBytes + (descriptor >> offset_bits) + 1;
    absl::Status status = file_.check_end("a compressed cluster", end_sector * kSectorBytes);
    if (status.ok() || offset_bytes >= file_.size_bytes) return status;
    // The descriptor rounds up to a sector, and an intact file may end with the stream.
    REMORA_ASSIGN_OR_RETURN(std::string data,
                            file_.read_range(offset_bytes, file_.size_bytes - offset_bytes));
    return is_complete_stream(std::move(data)) ? absl::OkStatus() : status;
  }

  bool is_complete_stream(std::string data) const {
    if ((incompatible_features_ & Qcow2Header::kZstdFeature) != 0) {
      return ZSTD_isError(ZSTD_findFrameCompressedSize(data.data(), data.size())) == 0;
    }
    std::vector<Bytef> cluster(get_cluster_bytes());
    z_stream stream{.next_in = reinterpret_cast<Bytef*>(data.data()),
                    .avail_in = static_cast<uInt>(data.size()),
                    .next_out = cluster.data(),
                    .avail_out = static_cast<uInt>(cluster.size())};
    const bool is_complete =
        inflateInit2(&stream, -MAX_WBITS) == Z_OK && inflate(&stream, Z_FINISH) == Z_STREAM_END;
    inflateEnd(&stream);
    return is_complete;
  }

  const ImageFile& file_;
  uint32_t cluster_bits_;
  uint64_t virtual_size_bytes_;
  uint64_t l1_entry_count_;
  uint64_t l1_offset_;
  uint64_t incompatible_features_;
};

}  // namespace

absl::Status check_raw_image(const std::string& path) {
  REMORA_ASSIGN_OR_RETURN(const ImageFile file, open_image(path));
  REMORA_ASSIGN_OR_RETURN(const std::string header, file.read_range(0, 2 * kMaxSectorBytes));
  if (const char* description = describe_file_type(path, header); description != nullptr) {
    return absl::InvalidArgumentError(
        fmt::format("{} is {}, not a disk image; decompress, extract or download the image first",
                    path, description));
  }
  // A shorter file may lack the signature of its format. The caller refuses an empty one.
  if (file.size_bytes != 0)
    REMORA_RETURN_IF_ERROR(file.check_end("the first sector", kSectorBytes));
  return check_partitions(file, header);
}

absl::Status check_qcow2_image(const std::string& path) {
  REMORA_ASSIGN_OR_RETURN(const ImageFile file, open_image(path));
  REMORA_RETURN_IF_ERROR(file.check_end("the header", sizeof(Qcow2Header)));
  REMORA_ASSIGN_OR_RETURN(const std::string header, file.read_range(0, sizeof(Qcow2Header)));
  return Qcow2Check(file, load_value<Qcow2Header>(header, 0)).check_l1_table();
}

}  // namespace remora::images
