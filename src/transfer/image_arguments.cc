#include "transfer/image_arguments.h"

#include <filesystem>

namespace remora {

std::string get_stated_format(const ImageArguments& arguments) {
  if (!arguments.format.empty()) return arguments.format;
  const std::filesystem::path extension = std::filesystem::path(arguments.path).extension();
  return extension == ".qcow2" || extension == ".raw" ? extension.string().substr(1) : "";
}

}  // namespace remora
