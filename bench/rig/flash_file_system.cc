#include "bench/rig/flash_file_system.h"

#include <fcntl.h>
#include <linux/fuse.h>

#include <bit>
#include <climits>

#include "base/types.h"

namespace remora::bench {
namespace {

// Every change passes through the kernel, so its cached attributes never become stale.
constexpr double kCacheTimeoutSeconds = 86'400;
constexpr unsigned kQueueDepth = 4096;
// Bounds how long the copy of one request delays the others.
constexpr unsigned kMaxRequestBytes = 128 * kKiB;

}  // namespace

// The kernel has already checked names, types and permissions.
struct FlashFileSystem::Handlers {
  static FlashFileSystem& get_file_system(fuse_req_t request) {
    return *static_cast<FlashFileSystem*>(fuse_req_userdata(request));
  }

  static void handle_init(void* /*file_system*/, fuse_conn_info* connection) {
    connection->want = FUSE_CAP_ASYNC_READ | FUSE_CAP_ASYNC_DIO;
    connection->max_write = kMaxRequestBytes;
    connection->max_background = kQueueDepth;
    connection->congestion_threshold = kQueueDepth;
  }

  static void send_entry(fuse_req_t request, fuse_ino_t number) {
    const fuse_entry_param entry = get_file_system(request).acquire_reference(number);
    fuse_reply_entry(request, &entry);
  }

  static void handle_lookup(fuse_req_t request, fuse_ino_t parent, const char* name) {
    if (const fuse_ino_t number = get_file_system(request).find_entry(parent, name)) {
      send_entry(request, number);
    } else {
      fuse_reply_err(request, ENOENT);
    }
  }

  static void handle_forget(fuse_req_t request, fuse_ino_t number, uint64_t lookup_count) {
    FlashFileSystem& self = get_file_system(request);
    self.inodes_.at(number).lookup_count -= lookup_count;
    self.delete_inode_if_unused(number);
    fuse_reply_none(request);
  }

  static void handle_getattr(fuse_req_t request, fuse_ino_t number, fuse_file_info* /*file*/) {
    const struct stat attributes = get_file_system(request).get_attributes(number);
    fuse_reply_attr(request, &attributes, kCacheTimeoutSeconds);
  }

  static void handle_setattr(fuse_req_t request, fuse_ino_t number, struct stat* attributes,
                             int field_mask, fuse_file_info* file) {
    Inode& inode = get_file_system(request).inodes_.at(number);
    if ((field_mask & FUSE_SET_ATTR_SIZE) != 0) inode.content.set_size(attributes->st_size);
    if ((field_mask & FUSE_SET_ATTR_MODE) != 0) inode.mode = attributes->st_mode;
    handle_getattr(request, number, file);
  }

  static void handle_link(fuse_req_t request, fuse_ino_t number, fuse_ino_t parent,
                          const char* name) {
    get_file_system(request).add_entry(parent, name, number);
    send_entry(request, number);
  }

  static void handle_mkdir(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode) {
    handle_link(request, get_file_system(request).create_inode(S_IFDIR | mode), parent, name);
  }

  static void handle_mknod(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                           dev_t /*device*/) {
    handle_link(request, get_file_system(request).create_inode(mode), parent, name);
  }

  // Without the second flag, which libfuse 3.14 cannot set, a write holds the file's lock
  // exclusively. Overwrites on XFS, ext4 and block devices run in parallel.
  static void handle_open(fuse_req_t request, fuse_ino_t /*number*/, fuse_file_info* /*file*/) {
    const fuse_open_out reply{.open_flags = FOPEN_DIRECT_IO | FOPEN_PARALLEL_DIRECT_WRITES};
    fuse_reply_buf(request, reinterpret_cast<const char*>(&reply), sizeof reply);
  }

  static bool has_children(const FlashFileSystem& self, fuse_ino_t parent, const char* name) {
    const fuse_ino_t number = self.find_entry(parent, name);
    return number != 0 && !self.inodes_.at(number).entries.empty();
  }

  static void handle_remove(fuse_req_t request, fuse_ino_t parent, const char* name) {
    FlashFileSystem& self = get_file_system(request);
    const int error_number = has_children(self, parent, name) ? ENOTEMPTY : 0;
    if (error_number == 0) self.remove_entry(parent, name);
    fuse_reply_err(request, error_number);
  }

  static void handle_rename(fuse_req_t request, fuse_ino_t parent, const char* name,
                            fuse_ino_t new_parent, const char* new_name, unsigned flags) {
    FlashFileSystem& self = get_file_system(request);
    int error_number = has_children(self, new_parent, new_name) ? ENOTEMPTY : 0;
    if ((flags & ~RENAME_NOREPLACE) != 0) error_number = EINVAL;
    if (error_number == 0) {
      self.add_entry(new_parent, new_name, self.find_entry(parent, name));
      self.remove_entry(parent, name);
    }
    fuse_reply_err(request, error_number);
  }

  // An open directory is a snapshot of its entries, so that deletions do not shift its offsets.
  using Listing = std::vector<std::pair<std::string, struct stat>>;

  static void handle_opendir(fuse_req_t request, fuse_ino_t number, fuse_file_info* file) {
    const FlashFileSystem& self = get_file_system(request);
    auto listing = std::make_unique<Listing>();
    for (const auto& [name, child] : self.inodes_.at(number).entries) {
      listing->emplace_back(name, self.get_attributes(child));
    }
    file->fh = std::bit_cast<uint64_t>(listing.release());
    fuse_reply_open(request, file);
  }

  static void handle_readdir(fuse_req_t request, fuse_ino_t /*number*/, size_t size_bytes,
                             off_t index, fuse_file_info* file) {
    const Listing& listing = *std::bit_cast<Listing*>(file->fh);
    std::vector<char> buffer(size_bytes);
    size_t used_bytes = 0;
    for (; index < std::ssize(listing); ++index) {
      const auto& [name, attributes] = listing[index];
      const size_t entry_bytes =
          fuse_add_direntry(request, buffer.data() + used_bytes, size_bytes - used_bytes,
                            name.c_str(), &attributes, index + 1);
      if (entry_bytes > size_bytes - used_bytes) break;
      used_bytes += entry_bytes;
    }
    fuse_reply_buf(request, buffer.data(), used_bytes);
  }

  static void handle_releasedir(fuse_req_t request, fuse_ino_t /*number*/, fuse_file_info* file) {
    const std::unique_ptr<Listing> listing(std::bit_cast<Listing*>(file->fh));
    fuse_reply_err(request, 0);
  }

  static void handle_statfs(fuse_req_t request, fuse_ino_t /*number*/) {
    const ExtentPool& pool = get_file_system(request).pool_;
    const struct statvfs usage = {.f_bsize = kBlockBytes,
                                  .f_frsize = kBlockBytes,
                                  .f_blocks = pool.get_size_bytes() / kBlockBytes,
                                  .f_bfree = pool.get_free_bytes() / kBlockBytes,
                                  .f_bavail = pool.get_free_bytes() / kBlockBytes,
                                  .f_namemax = NAME_MAX};
    fuse_reply_statfs(request, &usage);
  }

  // Reserves nothing. Holes cannot be punched.
  static void handle_fallocate(fuse_req_t request, fuse_ino_t number, int mode, off_t offset_bytes,
                               off_t length_bytes, fuse_file_info* /*file*/) {
    MemoryFile& content = get_file_system(request).inodes_.at(number).content;
    if (mode == 0) {
      content.set_size(std::max<uint64_t>(content.get_size_bytes(), offset_bytes + length_bytes));
    }
    fuse_reply_err(request, (mode & ~FALLOC_FL_KEEP_SIZE) == 0 ? 0 : EOPNOTSUPP);
  }

  static void handle_read(fuse_req_t request, fuse_ino_t number, size_t size_bytes,
                          off_t offset_bytes, fuse_file_info* /*file*/) {
    FlashFileSystem& self = get_file_system(request);
    ++self.read_count_;
    self.pending_replies_.insert({self.model_.schedule_read(Clock::now(), size_bytes),
                                  {request, &self.inodes_.at(number).content,
                                   static_cast<uint64_t>(offset_bytes), size_bytes}});
  }

  static void handle_write(fuse_req_t request, fuse_ino_t number, const char* data,
                           size_t size_bytes, off_t offset_bytes, fuse_file_info* /*file*/) {
    FlashFileSystem& self = get_file_system(request);
    const Clock::time_point end_time = self.model_.schedule_write(Clock::now(), size_bytes);
    if (!self.inodes_.at(number).content.write_range(offset_bytes, {data, size_bytes})) {
      fuse_reply_err(request, ENOSPC);
      return;
    }
    self.written_bytes_ += size_bytes;
    self.pending_replies_.insert({end_time, {.request = request, .length_bytes = size_bytes}});
  }

  // Without a handler, the kernel completes fsync() by itself: every write is already durable.
  static constexpr fuse_lowlevel_ops kOperations = {.init = handle_init,
                                                    .lookup = handle_lookup,
                                                    .forget = handle_forget,
                                                    .getattr = handle_getattr,
                                                    .setattr = handle_setattr,
                                                    .mknod = handle_mknod,
                                                    .mkdir = handle_mkdir,
                                                    .unlink = handle_remove,
                                                    .rmdir = handle_remove,
                                                    .rename = handle_rename,
                                                    .link = handle_link,
                                                    .open = handle_open,
                                                    .read = handle_read,
                                                    .write = handle_write,
                                                    .opendir = handle_opendir,
                                                    .readdir = handle_readdir,
                                                    .releasedir = handle_releasedir,
                                                    .statfs = handle_statfs,
                                                    .fallocate = handle_fallocate};
};

FlashFileSystem::FlashFileSystem(uint64_t size_bytes, bool has_delays)
    : has_delays_(has_delays), pool_(size_bytes) {
  inodes_.at(create_inode(S_IFDIR | S_IRWXU)).link_count = 1;
}

FlashFileSystem::~FlashFileSystem() {
  if (session_ == nullptr) return;
  fuse_session_unmount(session_);
  fuse_session_destroy(session_);
  std::free(request_buffer_.mem);
}

absl::Status FlashFileSystem::mount_at(const std::string& directory) {
  fuse_args arguments = {};
  fuse_opt_add_arg(&arguments, "remora-rig");
  session_ = fuse_session_new(&arguments, &Handlers::kOperations, sizeof(fuse_lowlevel_ops), this);
  fuse_opt_free_args(&arguments);
  if (session_ == nullptr || fuse_session_mount(session_, directory.c_str()) != 0 ||
      fcntl(fuse_session_fd(session_), F_SETFL, O_NONBLOCK) != 0) {
    return absl::UnavailableError("cannot mount a FUSE file system at " + directory);
  }
  return absl::OkStatus();
}

void FlashFileSystem::poll_requests() {
  if (fuse_session_receive_buf(session_, &request_buffer_) > 0) {
    fuse_session_process_buf(session_, &request_buffer_);
  }
  const Clock::time_point limit = has_delays_ ? Clock::now() : Clock::time_point::max();
  for (auto next = pending_replies_.begin(); next != pending_replies_.end() && next->first <= limit;
       next = pending_replies_.erase(next)) {
    const auto& [request, read_file, offset_bytes, length_bytes] = next->second;
    if (read_file == nullptr) {
      fuse_reply_write(request, length_bytes);
    } else {
      const std::vector<iovec> parts = read_file->view_range(offset_bytes, length_bytes);
      fuse_reply_iov(request, parts.data(), static_cast<int>(parts.size()));
    }
  }
}

Json FlashFileSystem::get_counters() const {
  return {{"read_count", read_count_.load()}, {"written_bytes", written_bytes_.load()}};
}

fuse_ino_t FlashFileSystem::create_inode(mode_t mode) {
  return inodes_.try_emplace(next_inode_number_++, pool_, mode).first->first;
}

void FlashFileSystem::delete_inode_if_unused(fuse_ino_t number) {
  const Inode& inode = inodes_.at(number);
  if (inode.link_count == 0 && inode.lookup_count == 0) inodes_.erase(number);
}

void FlashFileSystem::add_entry(fuse_ino_t parent, const char* name, fuse_ino_t number) {
  ++inodes_.at(number).link_count;
  remove_entry(parent, name);
  inodes_.at(parent).entries[name] = number;
}

void FlashFileSystem::remove_entry(fuse_ino_t parent, const char* name) {
  const auto entry = inodes_.at(parent).entries.extract(name);
  if (entry.empty()) return;
  --inodes_.at(entry.mapped()).link_count;
  delete_inode_if_unused(entry.mapped());
}

fuse_ino_t FlashFileSystem::find_entry(fuse_ino_t parent, const char* name) const {
  const auto& entries = inodes_.at(parent).entries;
  const auto entry = entries.find(name);
  return entry == entries.end() ? 0 : entry->second;
}

struct stat FlashFileSystem::get_attributes(fuse_ino_t number) const {
  const Inode& inode = inodes_.at(number);
  struct stat attributes = {};
  attributes.st_ino = number;
  attributes.st_mode = inode.mode;
  attributes.st_nlink = inode.link_count;
  attributes.st_size = static_cast<off_t>(inode.content.get_size_bytes());
  attributes.st_blocks = attributes.st_size / S_BLKSIZE;
  return attributes;
}

fuse_entry_param FlashFileSystem::acquire_reference(fuse_ino_t number) {
  ++inodes_.at(number).lookup_count;
  return {.ino = number,
          .attr = get_attributes(number),
          .attr_timeout = kCacheTimeoutSeconds,
          .entry_timeout = kCacheTimeoutSeconds};
}

}  // namespace remora::bench
