#include "images/export_chain.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>

#include <set>

#include "base/status_macros.h"
#include "os/files.h"
#include "os/system_error.h"

namespace remora::images {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kBackingFormatExtension = 0xe279'2aca;
constexpr uint32_t kExportExtension = 0x726d'7261;    // "rmra": ExportFile's `point` and `base`.
constexpr uint32_t kIdentityExtension = 0x726d'7269;  // "rmri": an IdentityExtension.
// QEMU clears the autoclear bits that it does not know when it opens an image for writing, but not
// when it reopens one, as `qemu-img commit` does.
constexpr uint64_t kUnmodifiedFeature = uint64_t{1} << 63;
constexpr size_t kExtensionAlignment = 8;
constexpr size_t kMaxBackingNameBytes = 1023;
constexpr size_t kMaxHeaderBytes = 4096;
constexpr std::string_view kBackingFormat = "qcow2";

struct ExtensionHeader {
  nbd::BigEndian<uint32_t> type;
  nbd::BigEndian<uint32_t> length_bytes;
};

struct IdentityExtension {
  ExportIdentity identity;
  uint64_t header_checksum = 0;
};

uint64_t compute_header_checksum(const ExportFile& file, const ExportIdentity& identity) {
  return compute_checksum(view_struct(identity),
                          compute_checksum(view_struct(std::array{file.point, file.base})));
}

size_t get_padded_size(size_t size_bytes) {
  return divide_rounding_up(size_bytes, kExtensionAlignment) * kExtensionAlignment;
}

void append_extension(uint32_t type, Bytes content, std::string& extensions) {
  append_bytes(view_struct(ExtensionHeader{type, static_cast<uint32_t>(content.size())}),
               extensions);
  append_bytes(content, extensions);
  extensions.resize(get_padded_size(extensions.size()));
}

// Returns the content of the last extension of that type, as QEMU uses it, or an empty view.
Bytes find_extension(Bytes extensions, uint32_t type) {
  Bytes content;
  while (const auto header = consume_struct<ExtensionHeader>(extensions)) {
    const size_t padded_bytes = get_padded_size(header->length_bytes);
    if (header->type == 0 || padded_bytes > extensions.size()) break;
    if (header->type == type) content = extensions.first(header->length_bytes);
    extensions = extensions.subspan(padded_bytes);
  }
  return content;
}

bool has_protocol_prefix(const std::string& name) { return name.find(':') < name.find('/'); }

Bytes get_extensions(const Qcow2Header& header, std::string_view start) {
  return view_text(start.substr(std::min<size_t>(header.header_length, start.size())));
}

std::optional<ExportFile> decode_extensions(const Qcow2Header& header, Bytes extensions) {
  Bytes content = find_extension(extensions, kExportExtension);
  const auto points = consume_struct<std::array<backup::ExportPoint, 2>>(content);
  if (!points) return std::nullopt;
  ExportFile file{.header = header, .point = points->front(), .base = points->back()};
  content = find_extension(extensions, kIdentityExtension);
  if (const auto extension = consume_struct<IdentityExtension>(content)) {
    if (extension->header_checksum != compute_header_checksum(file, extension->identity))
      return std::nullopt;
    file.identity = extension->identity;
  }
  return file;
}

std::optional<ExportFile> decode_export_header(const Qcow2Header& header, std::string_view start) {
  if ((header.incompatible_features & Qcow2Header::kDataFileFeature) != 0 ||
      header.backing_file_size > kMaxBackingNameBytes ||
      header.backing_file_offset > start.size() - kMaxBackingNameBytes) {
    return std::nullopt;
  }
  const Bytes extensions = get_extensions(header, start);
  std::optional<ExportFile> file = decode_extensions(header, extensions);
  if (!file || file->is_overlay() != (header.backing_file_offset != 0)) return std::nullopt;
  if (!file->is_overlay()) return file;
  file->backing_name = start.substr(header.backing_file_offset, header.backing_file_size);
  if (file->backing_name.empty() || has_protocol_prefix(file->backing_name) ||
      file->backing_name.find('\0') != std::string::npos ||
      !std::ranges::equal(find_extension(extensions, kBackingFormatExtension),
                          view_text(kBackingFormat))) {
    return std::nullopt;
  }
  return file;
}

// Resolves the directory, so that paths do not grow along a chain. As in QEMU, a file that is a
// symbolic link names its own base relative to the link.
fs::path get_base_path(const ExportFile& overlay) {
  const fs::path path = overlay.path.parent_path() / overlay.backing_name;
  std::error_code error;
  const fs::path directory = fs::canonical(path.parent_path(), error);
  return error ? path : directory / path.filename();
}

}  // namespace

absl::Status make_corrupt_header_error(const fs::path& path) {
  return absl::DataLossError(fmt::format("the header of the export {} is corrupt", path.string()));
}

absl::Status make_invalid_base_error(const fs::path& path) {
  return absl::InvalidArgumentError(fmt::format(
      "{} is not a qcow2 image that `volume export` wrote without --host", path.string()));
}

absl::StatusOr<std::string> encode_export_header(const ExportFile& file) {
  const std::string name = (has_protocol_prefix(file.backing_name) ? "./" : "") + file.backing_name;
  if (name.size() > kMaxBackingNameBytes) {
    return absl::InvalidArgumentError(fmt::format("the path from {} to its base exceeds {} bytes",
                                                  file.path.string(), kMaxBackingNameBytes));
  }
  std::string extensions;
  if (!name.empty())
    append_extension(kBackingFormatExtension, view_text(kBackingFormat), extensions);
  append_extension(kExportExtension, view_struct(std::array{file.point, file.base}), extensions);
  if (file.identity) {
    const IdentityExtension extension{*file.identity,
                                      compute_header_checksum(file, *file.identity)};
    append_extension(kIdentityExtension, view_struct(extension), extensions);
  }
  append_extension(0, {}, extensions);
  Qcow2Header header = file.header;
  header.header_length = sizeof header;
  header.autoclear_features = kUnmodifiedFeature;
  header.backing_file_offset = name.empty() ? 0 : sizeof header + extensions.size();
  header.backing_file_size = static_cast<uint32_t>(name.size());
  std::string encoded;
  append_bytes(view_struct(header), encoded);
  return encoded + extensions + name;
}

namespace {

bool is_unmodified(const Qcow2Header& header) {
  return (header.autoclear_features & kUnmodifiedFeature) != 0;
}

struct ImageStart {
  std::string content;
  Qcow2Header header;  // Decoded from `content`.

  bool is_version_3() const { return header.magic == Qcow2Header::kMagic && header.version == 3; }
};

absl::StatusOr<ImageStart> read_image_start(const fs::path& path) {
  REMORA_ASSIGN_OR_RETURN(const FileDescriptor descriptor, open_file(path, O_RDONLY | O_NONBLOCK));
  ImageStart start{.content = std::string(kMaxHeaderBytes, '\0')};
  if (pread(descriptor.get(), start.content.data(), start.content.size(), 0) < 0) {
    return make_errno_status("cannot read {}", path.string());
  }
  Bytes bytes = view_text(start.content);
  start.header = consume_struct<Qcow2Header>(bytes).value_or(Qcow2Header());
  return start;
}

// Also accepts an export that has been opened for writing.
absl::StatusOr<ExportFile> read_header_unchecked(const fs::path& path) {
  REMORA_ASSIGN_OR_RETURN(const ImageStart start, read_image_start(path));
  if (!start.is_version_3()) return make_invalid_base_error(path);
  std::optional<ExportFile> file = decode_export_header(start.header, start.content);
  if (!file) {
    return is_unmodified(start.header) ? make_corrupt_header_error(path)
                                       : make_invalid_base_error(path);
  }
  file->path = path;
  return *std::move(file);
}

}  // namespace

absl::StatusOr<std::optional<ExportFile>> read_modified_export_header(const fs::path& path) {
  REMORA_ASSIGN_OR_RETURN(const ImageStart start, read_image_start(path));
  const Bytes extensions = get_extensions(start.header, start.content);
  if (!start.is_version_3() || is_unmodified(start.header) ||
      find_extension(extensions, kIdentityExtension).empty()) {
    return std::nullopt;
  }
  std::optional<ExportFile> file = decode_extensions(start.header, extensions);
  if (!file || !file->identity) return make_corrupt_header_error(path);
  file->path = path;
  return file;
}

absl::StatusOr<ExportFile> read_export_header(const fs::path& path) {
  REMORA_ASSIGN_OR_RETURN(ExportFile file, read_header_unchecked(path));
  if (is_unmodified(file.header)) return file;
  // No overlay depends on an export through a socket, so a guest may use it as an ordinary image.
  if (!file.can_be_base()) return make_invalid_base_error(path);
  return absl::FailedPreconditionError(
      fmt::format("{} has been opened for writing since its export; to use its content, convert "
                  "it with qemu-img",
                  path.string()));
}

absl::StatusOr<std::vector<ExportFile>> read_export_chain(const fs::path& path) {
  std::vector<ExportFile> chain;
  REMORA_ASSIGN_OR_RETURN(chain.emplace_back(),
                          read_export_header(fs::weakly_canonical(fs::absolute(path))));
  std::set<fs::path> paths{chain.front().path};
  while (!chain.back().backing_name.empty()) {
    const ExportFile& overlay = chain.back();
    const auto base = read_export_header(get_base_path(overlay));
    if (!base.ok() || base->point != overlay.base || !paths.insert(base->path).second) {
      return absl::FailedPreconditionError(fmt::format(
          "{} needs its base, the export with sequence={}: {}", overlay.path.string(),
          overlay.base.sequence,
          absl::Utf8SafeCHexEscape(base.ok() ? base->path.string() + " is another export"
                                             : std::string(base.status().message()))));
    }
    chain.push_back(*base);
  }
  return chain;
}

}  // namespace remora::images
