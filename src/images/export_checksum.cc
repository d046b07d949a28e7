#include "images/export_checksum.h"

#include <isa-l/crc64.h>

#include "base/status_macros.h"
#include "os/progress_bar.h"

namespace remora::images {
namespace {

using BlockVisitor = backup::ImageReader::BlockVisitor;

// Part of the format. An odd factor is invertible, so it preserves each difference of a CRC, and it
// makes the sum depend on the position of each block.
uint64_t sum_block_checksums(BlockIndex block, Bytes data) {
  uint64_t sum = 0;
  for (; !data.empty(); ++block, data = data.subspan(kBlockBytes)) {
    const auto* bytes = reinterpret_cast<const unsigned char*>(data.data());
    sum += crc64_ecma_refl(block.value(), bytes, kBlockBytes) * (2 * block.value() + 1);
  }
  return sum;
}

absl::Status ignore_blocks(BlockIndex /*first_block*/, Bytes /*data*/) { return absl::OkStatus(); }

absl::StatusOr<uint64_t> read_checksum(const ExportReader& reader, const BlockSet& blocks,
                                       BlockVisitor visit = ignore_blocks) {
  uint64_t checksum = 0;
  REMORA_RETURN_IF_ERROR(reader.read_blocks(blocks, [&](BlockIndex first_block, Bytes data) {
    checksum += sum_block_checksums(first_block, data);
    return visit(first_block, data);
  }));
  return checksum;
}

absl::StatusOr<uint64_t> read_content_checksum(const VerifiedExport& source,
                                               const std::string& title, BlockVisitor visit) {
  const BlockIndex end_block(divide_rounding_up(source.file.point.size_bytes, kBlockBytes));
  ProgressBar bar(title);
  ChunkIndex current_chunk;
  auto checksum = read_checksum(
      source.reader, BlockSet({}, end_block), [&](BlockIndex first_block, Bytes data) {
        if (std::exchange(current_chunk, get_chunk(first_block)) != get_chunk(first_block)) {
          bar.set_fraction(static_cast<double>(first_block.value()) /
                           static_cast<double>(end_block.value()));
        }
        return visit(first_block, data);
      });
  if (checksum.ok()) bar.set_fraction(1);
  return checksum;
}

absl::StatusOr<VerifiedExport> read_export(std::span<const ExportFile> chain) {
  VerifiedExport result{.file = chain.front()};
  REMORA_ASSIGN_OR_RETURN(result.reader, ExportReader::open_chain(chain));
  const auto count_bytes = [&](BlockIndex /*first_block*/, Bytes data) {
    result.data_bytes += data.size();
    return absl::OkStatus();
  };
  REMORA_ASSIGN_OR_RETURN(result.checksum, read_content_checksum(result, "Verifying", count_bytes));
  const std::optional<ExportIdentity>& identity = result.file.identity;
  if (!identity || identity->content_checksum == result.checksum) return result;
  return absl::DataLossError(fmt::format(
      "{}{} is corrupt or has been written since its export: the content has checksum={:016x}, "
      "expected {:016x}; to use it regardless, convert it with qemu-img",
      result.file.path.string(), chain.size() > 1 ? " or one of its bases" : "", result.checksum,
      identity->content_checksum));
}

}  // namespace

absl::StatusOr<VerifiedExport> verify_export(std::span<const ExportFile> chain) {
  // Release 0.4.0 writes no checksum, and may have extended a chain that has one.
  const auto newest_with_checksum =
      std::ranges::find_if(chain, [](const ExportFile& file) { return file.identity.has_value(); });
  if (newest_with_checksum != chain.begin() && newest_with_checksum != chain.end())
    REMORA_RETURN_IF_ERROR(read_export({newest_with_checksum, chain.end()}).status());
  return read_export(chain);
}

absl::Status copy_export(const VerifiedExport& source, const std::string& title,
                         BlockVisitor visit) {
  REMORA_ASSIGN_OR_RETURN(const uint64_t checksum, read_content_checksum(source, title, visit));
  if (checksum == source.checksum) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("the content of {} changed during the copy: checksum={:016x}, expected {:016x}",
                  source.file.path.string(), checksum, source.checksum));
}

absl::Status write_export_header(PartialFile& file, ExportFile description,
                                 const VerifiedExport& base, uint64_t owner_process_id) {
  REMORA_RETURN_IF_ERROR(file.read_at(0, view_mutable_struct(description.header)));
  ExportFile partial_description = description;
  partial_description.path = file.get_temporary_path();
  REMORA_ASSIGN_OR_RETURN(const auto reader, ExportReader::open_chain({&partial_description, 1}));
  uint64_t checksum = base.checksum;
  const auto replace_blocks = [&](const BlockSet& blocks) -> absl::Status {
    REMORA_ASSIGN_OR_RETURN(const uint64_t added_checksum, read_checksum(reader, blocks));
    REMORA_ASSIGN_OR_RETURN(const uint64_t replaced_checksum, read_checksum(base.reader, blocks));
    checksum += added_checksum - replaced_checksum;
    return absl::OkStatus();
  };
  REMORA_RETURN_IF_ERROR(reader.list_blocks(replace_blocks));
  description.identity = ExportIdentity{checksum, owner_process_id};
  REMORA_ASSIGN_OR_RETURN(const std::string encoded, encode_export_header(description));
  return file.write_at(0, view_text(encoded));
}

}  // namespace remora::images
