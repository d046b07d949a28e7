// Runs qemu-img, which is searched in PATH. Blocks. Paths are absolute, so that it takes none of
// them for an option or a protocol. The child ends with this process.
#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <filesystem>
#include <string>
#include <vector>

namespace remora::images {

struct ImageInfo {
  std::string format;
  uint64_t size_bytes = 0;
  std::string referenced_file;  // A backing file or an external data file, or empty.
  bool is_encrypted = false;
};

// Probes the format if `format` is empty. Opens no backing file.
absl::StatusOr<ImageInfo> inspect_image(const std::filesystem::path& path,
                                        const std::string& format);

// Returns the data of `image`, including the zeros that its file stores.
absl::StatusOr<uint64_t> measure_image_data(const std::filesystem::path& path,
                                            const ImageInfo& image);

// Receives the completed fraction, at least every 100 ms. An error kills qemu-img.
using ProgressHandler = absl::FunctionRef<absl::Status(double)>;

// Runs `qemu-img convert` with `arguments`.
absl::Status convert_image(const std::vector<std::string>& arguments, ProgressHandler on_progress);
// The same with a ProgressBar named `title`. Fails with kCancelled once is_interrupted().
absl::Status convert_with_progress_bar(const std::string& title,
                                       const std::vector<std::string>& arguments);

}  // namespace remora::images
