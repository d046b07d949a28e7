// The checksum of the content that a chain of exports restores. It is a sum over the nonzero
// blocks, so it does not depend on the files' layout, and an overlay's follows from its base's.
// Blocks.
#pragma once

#include "images/export_reader.h"
#include "os/partial_file.h"

namespace remora::images {

struct VerifiedExport {
  ExportFile file;  // The newest of the chain.
  ExportReader reader;
  uint64_t checksum = 0;
  uint64_t data_bytes = 0;  // Of the nonzero blocks.
};

// Reads all content of `chain`, from read_export_chain(). Fails with kDataLoss if it does not match
// the newest checksum in the chain.
absl::StatusOr<VerifiedExport> verify_export(std::span<const ExportFile> chain);
// Visits all nonzero blocks, with a progress bar. Then fails if they differ from the verified ones.
absl::Status copy_export(const VerifiedExport& source, const std::string& title,
                         backup::ImageReader::BlockVisitor visit);
// Adds `description`, the checksum and `owner_process_id` to the header of the complete qcow2 image
// in `file`. For a full export, `base` is default-constructed.
absl::Status write_export_header(PartialFile& file, ExportFile description,
                                 const VerifiedExport& base, uint64_t owner_process_id);

}  // namespace remora::images
