// One host's device: a FUSE file system in memory that bypasses the page cache, and completes each
// read and write when a FlashModel says so. Thread ownership: one thread, except for
// get_counters().
#pragma once

#include <absl/status/status.h>
#include <fuse_lowlevel.h>

#include <atomic>
#include <map>
#include <memory>
#include <string>

#include "bench/load/json.h"
#include "bench/rig/flash_model.h"
#include "bench/rig/memory_file.h"

namespace remora::bench {

class FlashFileSystem {
 public:
  // Without `has_delays`, requests complete at once.
  FlashFileSystem(uint64_t size_bytes, bool has_delays);
  FlashFileSystem(const FlashFileSystem&) = delete;
  FlashFileSystem& operator=(const FlashFileSystem&) = delete;
  ~FlashFileSystem();

  absl::Status mount_at(const std::string& directory);
  // Accepts at most one request, and sends the replies that are due. Never blocks.
  void poll_requests();
  Json get_counters() const;

 private:
  struct Handlers;

  struct Inode {
    Inode(ExtentPool& pool, mode_t initial_mode) : content(pool), mode(initial_mode) {}

    MemoryFile content;
    mode_t mode;
    std::map<std::string, fuse_ino_t> entries;
    uint64_t link_count = 0;
    uint64_t lookup_count = 0;  // The kernel's references, which outlast its open files.
  };

  struct PendingReply {
    fuse_req_t request = nullptr;
    const MemoryFile* read_file = nullptr;  // Null for a write.
    uint64_t offset_bytes = 0;
    uint64_t length_bytes = 0;
  };

  fuse_ino_t create_inode(mode_t mode);
  void delete_inode_if_unused(fuse_ino_t number);
  // Both replace or remove the entry that `name` had.
  void add_entry(fuse_ino_t parent, const char* name, fuse_ino_t number);
  void remove_entry(fuse_ino_t parent, const char* name);
  // Zero if there is no such entry.
  fuse_ino_t find_entry(fuse_ino_t parent, const char* name) const;
  struct stat get_attributes(fuse_ino_t number) const;
  fuse_entry_param acquire_reference(fuse_ino_t number);

  const bool has_delays_;
  FlashModel model_;
  ExtentPool pool_;
  std::map<fuse_ino_t, Inode> inodes_;
  fuse_ino_t next_inode_number_ = FUSE_ROOT_ID;
  std::multimap<Clock::time_point, PendingReply> pending_replies_;
  fuse_session* session_ = nullptr;
  fuse_buf request_buffer_ = {};
  std::atomic<uint64_t> read_count_ = 0;
  std::atomic<uint64_t> written_bytes_ = 0;
};

}  // namespace remora::bench
