#include "disk/file_holes.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "base/types.h"

namespace remora {

uint64_t count_hole_bytes(const FileDescriptor& file) {
  struct stat attributes{};
  if (fstat(file.get(), &attributes) != 0) return 0;
  const uint64_t size_bytes = attributes.st_size;
  return size_bytes - std::min<uint64_t>(size_bytes, attributes.st_blocks * kSectorBytes);
}

BlockSet allocate_holes(const FileDescriptor& file, uint64_t min_free_bytes) {
  BlockSet hole_blocks;
  const uint64_t hole_bytes = count_hole_bytes(file);
  if (hole_bytes == 0) return hole_blocks;
  struct statvfs file_system{};
  const bool has_space = fstatvfs(file.get(), &file_system) == 0 &&
                         file_system.f_bavail * file_system.f_frsize >= hole_bytes + min_free_bytes;
  const off_t size_bytes = lseek(file.get(), 0, SEEK_END);
  for (off_t begin = lseek(file.get(), 0, SEEK_HOLE); begin >= 0 && begin < size_bytes;) {
    off_t end = lseek(file.get(), begin, SEEK_DATA);
    if (end <= begin) end = size_bytes;
    if (!has_space || fallocate(file.get(), FALLOC_FL_KEEP_SIZE, begin, end - begin) != 0) {
      hole_blocks.add(BlockIndex(begin / kBlockBytes),
                      BlockIndex(divide_rounding_up(end, kBlockBytes)));
    }
    begin = lseek(file.get(), end, SEEK_HOLE);
  }
  return hole_blocks;
}

}  // namespace remora
