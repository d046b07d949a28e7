#pragma once

#include <string>

namespace remora {

// A volume, and the image file that its content is copied to or from.
struct ImageArguments {
  std::string name;
  std::string path;
  std::string host;
  std::string format;  // "raw", "qcow2", or empty to go by the file's extension.
  bool may_overwrite = false;
  bool allows_modified_export = false;
};

// Returns an empty string if neither the option nor the extension names a format.
std::string get_stated_format(const ImageArguments& arguments);

}  // namespace remora
