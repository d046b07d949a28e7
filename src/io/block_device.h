// The boundary between a frontend (NBD or vhost-user-blk) and an attached volume.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/callback.h"
#include "base/interval_set.h"
#include "base/types.h"
#include "io/event_loop.h"
#include "io/io_error.h"

namespace remora {

struct AllocationExtent {
  uint64_t size_bytes = 0;
  bool is_hole = false;  // Holds no data and reads as zeros.
};

// What a frontend knows of its guest's execution. NBD knows nothing.
enum class GuestEvent : uint8_t {
  kStarted,       // The guest runs on this host, for the first time on this connection.
  kPaused,        // It has stopped, with no request in flight.
  kResumed,       // It runs again after kPaused on the same connection.
  kDisconnected,  // The connection has closed, after kStarted.
};

struct AbandonedWrite {
  Buffer data;                   // Empty for zeros.
  bool may_await_reply = false;  // The client has only announced its disconnection.
  bool is_repeated = false;      // The connection has closed after that announcement.
};

// The blocks in which a write has taken effect.
struct CommittedBlocks {
  BlockSet blocks;
  Callback<void(BlockIndex begin, BlockIndex end)> on_commit{};

  void add_range(BlockIndex begin, BlockIndex end) {
    blocks.add(begin, end);
    if (on_commit) on_commit(begin, end);
  }
};
using WriteProgress = std::shared_ptr<CommittedBlocks>;

struct TrackedWrite {
  uint64_t offset_bytes = 0;
  uint64_t size_bytes = 0;
  Buffer data;  // Empty for zeros.
  WriteProgress progress;
};

// Ranges are non-empty, sector-aligned and inside the device: the frontend checks that, and bounds
// the requests in flight. A completed write is durable, so there is no flush. Overlapping requests
// that are in flight together take effect in any order. A request waits for as long as the volume
// is unavailable; it fails only with kNotOwner or, for a read, kDamaged.
class BlockDevice {
 public:
  using Completion = Callback<void(IoError)>;
  using ExtentsCompletion = Callback<void(IoError, std::vector<AllocationExtent>)>;

  virtual ~BlockDevice() = default;

  virtual uint64_t get_size_bytes() const = 0;
  virtual bool is_read_only() const { return false; }
  virtual void read(uint64_t offset_bytes, Buffer destination, Completion done) = 0;
  // The device may keep `data` after completion, so nobody may modify it again.
  virtual void write(uint64_t offset_bytes, Buffer data, Completion done) = 0;
  // Zeroes the range and frees its whole blocks. Serves both discard and write-zeroes.
  virtual void write_zeroes(uint64_t offset_bytes, uint64_t size_bytes, Completion done) = 0;
  // Skips the blocks in `request.progress`, and adds each other one before a read can return it.
  // The default suits a device whose writes are atomic.
  virtual void write_with_progress(TrackedWrite request, Completion done) {
    if (request.data.size() == 0)
      return write_zeroes(request.offset_bytes, request.size_bytes, std::move(done));
    write(request.offset_bytes, std::move(request.data), std::move(done));
  }
  // Describes a non-empty prefix of the range, as consecutive extents.
  virtual void get_extents(uint64_t offset_bytes, uint64_t size_bytes, ExtentsCompletion done) = 0;
  // Lets the volume follow the guest: see Attachment.
  virtual void handle_guest_event(GuestEvent event) = 0;
  // The guest is stopped until the requests in flight complete, so no I/O limit may delay them.
  virtual void expedite_requests() {}
  // True from expedite_requests() until the limits have covered those requests. A frontend that
  // calls it must take no new request meanwhile.
  virtual bool has_exceeded_limits() { return false; }
  // Call it for each write in flight whose client has disconnected. The write may now fail
  // instead of waiting for space or for a switchover, and have a partial effect. Completes nothing
  // at once.
  virtual void abandon_write(const AbandonedWrite& /*write*/) {}
  // Reads that overlap the range wait between these two calls. Ranges may repeat.
  virtual void block_reads(uint64_t /*offset_bytes*/, uint64_t /*size_bytes*/) {}
  virtual void unblock_reads(uint64_t /*offset_bytes*/, uint64_t /*size_bytes*/) {}
};

struct ExportAddresses {
  std::string nbd_uri;
  std::string vhost_user_socket;
};

struct SuspendedAttachment {
  VolumeId volume_id;       // Zero if unknown.
  std::string state;        // A serialized AttachmentRestartState.
  uint64_t size_bytes = 0;  // Set only by Exporter::list_suspended_attachments().
};

// One attachment's sockets. Destruction closes them and their connections; completions of requests
// still in flight are then ignored.
class Export {
 public:
  virtual ~Export() = default;
  virtual ExportAddresses get_addresses() const = 0;
  virtual size_t get_connection_count() const = 0;
  // Runs `done`, possibly at once, when a client's next request would reach the device: after the
  // writes of closed connections. Destruction drops it.
  virtual void await_barriers(Callback<void()> done) { done(); }
  // Tells the clients that can be told that the device has grown.
  virtual void handle_resize() {}
  // Replaces the `volume_name` of Exporter::create_export() for new connections.
  virtual void set_name(const std::string& /*volume_name*/) {}
  // The first call must precede the return to the event loop, which starts to serve the export.
  virtual void set_serial(const std::string& /*serial*/) {}
  // Closes the export to all guests but the libvirt domain that reserves it. Idempotent.
  virtual void restrict_to_domain() {}
  // The result of `reader` is passed to the next daemon together with the connections. The
  // destructor may call it.
  virtual void set_attachment_reader(Callback<SuspendedAttachment()> /*reader*/) {}
  // Call the result whenever that of `reader` may have changed. It may outlive the export.
  virtual Callback<void()> create_attachment_listener() {
    return [] {};
  }
};

// Of the libvirt domain for which an attachment's sockets are reserved.
enum class DomainState : uint8_t { kNone, kWithoutProcess, kRunning };

class Exporter {
 public:
  virtual ~Exporter() = default;
  // Called on `loop`, to which the export then belongs.
  // The addresses depend only on the arguments, so they survive a restart. `device` outlives the
  // export.
  virtual absl::StatusOr<std::unique_ptr<Export>> create_export(EventLoop& loop,
                                                                const std::string& volume_name,
                                                                AttachmentId attachment_id,
                                                                BlockDevice& device) = 0;
  // The attachment need not have an export.
  virtual DomainState get_domain_state(AttachmentId /*id*/) const { return DomainState::kNone; }
  // Those whose connections the previous daemon has passed on, and no export has continued yet.
  virtual std::map<AttachmentId, SuspendedAttachment> list_suspended_attachments() const {
    return {};
  }
  virtual void close_suspended_connections(VolumeId /*volume_id*/) {}
};

}  // namespace remora
