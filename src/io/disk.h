#pragma once

#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "base/buffer.h"
#include "base/callback.h"
#include "io/io_error.h"

namespace remora {

// A sparse file or a block device, accessed with O_DIRECT. Offsets and sizes are multiples of
// kBlockBytes. Operations run concurrently and complete in any order; each transfers its whole
// range or fails. The disk holds a reference to each buffer until the operation completes.
// After a power loss, each sector written since its last sync holds either old or new data.
class Disk {
 public:
  using Completion = Callback<void(IoError)>;
  enum class Durability : uint8_t {
    kVolatile,
    kSynced,  // This write, and no other, is durable on completion (RWF_DSYNC).
  };

  struct Extent {
    uint64_t offset_bytes = 0;
    Buffer buffer;
  };
  struct BulkTransfer {
    bool is_write = false;        // It is then volatile, and has one extent.
    std::vector<Extent> extents;  // Not empty.
    // Runs if all extents were transferred. It may run on another thread, until the disk is
    // destroyed, so it must own everything that it accesses.
    std::function<void()> task;
  };

  virtual ~Disk() = default;

  virtual uint64_t get_size_bytes() const = 0;
  virtual void read(uint64_t offset_bytes, Buffer buffer, Completion done) = 0;
  virtual void write(uint64_t offset_bytes, Buffer buffer, Durability durability,
                     Completion done) = 0;
  // For copies: a disk may spare its event loop the system calls and the task, and take longer.
  // It then has about kMaxTransferBlocks of the transfer in flight at a time.
  // After a failed read, only read() shows which extent is unreadable.
  virtual void transfer_in_bulk(BulkTransfer transfer, Completion done);
  // Makes every operation durable that completed before this call.
  virtual void sync(Completion done) = 0;
  // Reserves the range in the file system, so that writing it needs no further space. Changes no
  // content. Like write(), fails with kNoSpace if the file system is full.
  virtual void allocate(uint64_t offset_bytes, uint64_t size_bytes, Completion done) = 0;
  // Returns the range to the file system. It then reads as zeros, as a new file does.
  virtual void deallocate(uint64_t offset_bytes, uint64_t size_bytes, Completion done) = 0;
  // Tells a block device that the range is unused. Its contents are then unspecified.
  virtual void discard(uint64_t offset_bytes, uint64_t size_bytes, Completion done) {
    deallocate(offset_bytes, size_bytes, std::move(done));
  }
};

}  // namespace remora
