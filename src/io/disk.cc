#include "io/disk.h"

#include <memory>

namespace remora {

void Disk::transfer_in_bulk(BulkTransfer transfer, Completion done) {
  struct Progress {
    size_t pending_count = 0;
    std::function<void()> task;
    Completion done;
    IoError error = IoError::kNone;
  };
  const auto progress = std::make_shared<Progress>(
      Progress{transfer.extents.size(), std::move(transfer.task), std::move(done)});
  const auto finish_extent = [progress](IoError error) {
    if (error != IoError::kNone) progress->error = error;
    if (--progress->pending_count > 0) return;
    if (progress->error == IoError::kNone) progress->task();
    progress->done(progress->error);
  };
  for (auto& [offset_bytes, buffer] : transfer.extents) {
    transfer.is_write ? write(offset_bytes, std::move(buffer), Durability::kVolatile, finish_extent)
                      : read(offset_bytes, std::move(buffer), finish_extent);
  }
}

}  // namespace remora
