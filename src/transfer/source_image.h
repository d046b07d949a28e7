// Checks and reads the raw or qcow2 image of an import or a restore, with qemu-img. Blocks.
#pragma once

#include "images/image_file.h"
#include "images/qemu_img.h"
#include "transfer/image_arguments.h"

namespace remora {

// qemu-img reads `descriptor_path`, which refers to `file` even if its path is deleted or replaced.
struct SourceImage : images::ImageInfo {
  images::ImageFile file;
  std::string descriptor_path;
  uint64_t data_bytes = 0;
};

// Fails with kInvalidArgument for an image that qemu-img might convert to wrong content.
absl::StatusOr<SourceImage> inspect_source(const ImageArguments& arguments);
// Confirms that the preceding checks of `file.path` apply to `file.descriptor`.
absl::Status check_not_replaced(const images::ImageFile& file);
// Fails with kDataLoss if `image` is an export that QEMU has changed, unless `arguments` allow
// that.
absl::Status verify_modified_export(const ImageArguments& arguments, const SourceImage& image);
// Finds what only reading the data shows, such as a corrupt compressed cluster or a bad sector.
absl::Status read_whole_image(const ImageArguments& arguments, const SourceImage& image);
// `target` must read as zeros. Errors name `arguments.path` instead of `image.descriptor_path`.
absl::Status copy_source(const std::string& title, const ImageArguments& arguments,
                         const SourceImage& image, const std::vector<std::string>& target_options,
                         const std::string& target);

}  // namespace remora
