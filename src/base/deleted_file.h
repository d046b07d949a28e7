#pragma once

#include <fcntl.h>
#include <sys/stat.h>

namespace remora {

// True if the open file has no name any more, so that its content ends with the process. Does not
// block. Asks for no timestamp, which would make the next write update it.
inline bool is_file_deleted(int descriptor) {
  struct statx attributes{};
  return statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE | STATX_NLINK,
               &attributes) == 0 &&
         S_ISREG(attributes.stx_mode) && (attributes.stx_mask & STATX_NLINK) != 0 &&
         attributes.stx_nlink == 0;
}

}  // namespace remora
