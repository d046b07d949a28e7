// Fills a volume from an image file. Runs on the machine of `arguments.host`, and blocks.
#pragma once

#include "client/placement_client.h"
#include "transfer/image_arguments.h"

namespace remora {

// Describes the image.
struct ImportResult {
  std::string format;
  uint64_t size_bytes = 0;
};

// Creates the volume, and deletes it after a failure.
absl::StatusOr<ImportResult> import_image(PlacementClient& client, const ImageArguments& arguments);
// Like an import, but follows an export's backing files, and can overwrite a volume.
absl::StatusOr<ImportResult> restore_image(PlacementClient& client,
                                           const ImageArguments& arguments);

}  // namespace remora
