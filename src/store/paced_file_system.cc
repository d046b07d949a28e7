#include "store/paced_file_system.h"

#include <rocksdb/file_system.h>

#include <algorithm>

#include "base/types.h"

namespace remora {
namespace {

constexpr size_t kSliceBytes = 64 * kKiB;

class PacedFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  using FSWritableFileOwnerWrapper::FSWritableFileOwnerWrapper;

  rocksdb::IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& options,
                           rocksdb::IODebugContext* context) override {
    rocksdb::IOStatus status;
    for (std::string_view rest = data.ToStringView(); status.ok() && !rest.empty();) {
      const std::string_view slice = rest.substr(0, kSliceBytes - (size_bytes_ % kSliceBytes));
      rest.remove_prefix(slice.size());
      size_bytes_ += slice.size();
      status = target()->Append(slice, options, context);
      if (status.ok() && size_bytes_ % kSliceBytes == 0) {
        status = target()->RangeSync(size_bytes_ - kSliceBytes, kSliceBytes, options, context);
      }
    }
    return status;
  }

  rocksdb::IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& options,
                           const rocksdb::DataVerificationInfo& /*verification*/,
                           rocksdb::IODebugContext* context) override {
    return Append(data, options, context);
  }

 private:
  uint64_t size_bytes_ = 0;
};

class PacedFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  PacedFileSystem() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  const char* Name() const override { return "PacedFileSystem"; }

  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* context) override {
    rocksdb::FileOptions strict_options = options;
    strict_options.strict_bytes_per_sync = true;  // RangeSync() waits for the previous one.
    rocksdb::IOStatus status = target()->NewWritableFile(path, strict_options, file, context);
    if (status.ok()) *file = std::make_unique<PacedFile>(std::move(*file));
    return status;
  }
};

}  // namespace

std::unique_ptr<rocksdb::Env> create_paced_environment() {
  return rocksdb::NewCompositeEnv(std::make_shared<PacedFileSystem>());
}

}  // namespace remora
