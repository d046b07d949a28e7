// Reliable byte streams: mutual TLS over TCP between hosts, and Unix sockets to guests.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/bytes.h"
#include "base/callback.h"

namespace remora {

class EventLoop;

enum class PeerRole : uint8_t {
  kNone,
  kReadOnly,
  kHypervisor,
  kHost,
  kAdministrator,
  kVolumeManager
};

std::string_view get_role_name(PeerRole role);
// Returns kNone for an unknown name.
PeerRole parse_role_name(std::string_view name);

// From the peer's verified certificate. Unix sockets have an empty name and role kNone.
struct PeerIdentity {
  std::string name;
  PeerRole role = PeerRole::kNone;
  bool is_authorized = false;  // A thread of this process, which has checked its caller's role.
};

// Any of these methods may destroy the stream.
class StreamHandler {
 public:
  virtual ~StreamHandler() = default;

  // `input` is all received and unconsumed bytes, contiguous, valid during the call. Returns how
  // many were consumed. The rest is presented again when more arrives or on resume_input(), so the
  // handler bounds the stream's buffer by rejecting oversized messages.
  virtual size_t handle_input(Bytes input) = 0;
  // The count of queued output bytes has returned to zero.
  virtual void handle_output_drained() {}
  // The last call. The peer closed the stream, or it failed, or it could not be established.
  // Also called while input is paused; unconsumed input is then dropped.
  virtual void handle_close(absl::Status reason) = 0;
};

// Destruction closes the stream, after writing the queued output that the socket accepts at once.
class Stream {
 public:
  virtual ~Stream() = default;

  // Must be called once, before control returns to the event loop. `handler` outlives the stream.
  virtual void start(StreamHandler& handler) = 0;
  // Copies `bytes` to the output queue, which is flushed once per event loop iteration. The caller
  // bounds the queue. Allowed before the stream is established, and ignored after it is closed.
  virtual void write(Bytes bytes) = 0;
  // Announces the size of a message that the next writes form, which a stream may keep contiguous.
  virtual void reserve_output(size_t /*size_bytes*/) {}
  // As write(), but may keep a reference instead of a copy, so nobody may modify `buffer` again.
  virtual void write_buffer(const Buffer& buffer) { write(buffer.bytes()); }
  // An in-process stream passes buffers by reference beside its bytes, as a Unix socket passes
  // descriptors. attach_buffers() attaches them to the last byte written, which must have been
  // written in the same callback. Nobody may modify them again.
  virtual bool can_attach_buffers() const { return false; }
  virtual void attach_buffers(std::span<const Buffer> /*buffers*/) {}
  // For handle_input(), after each message: appends to `buffers` those attached to the input before
  // its last `unconsumed_bytes`.
  virtual void take_attached_buffers(size_t /*unconsumed_bytes*/,
                                     std::vector<Buffer>& /*buffers*/) {}
  // While output is held, writes start no flush. A stream without system calls may ignore this.
  virtual void hold_output(bool /*is_held*/) {}
  // Marks the packets that a TCP stream sends. `dscp` is 0 to 63.
  virtual void set_dscp(int /*dscp*/) {}
  virtual size_t get_queued_bytes() const = 0;
  // Returns true if the peer's host has not acknowledged all output. The stream's destruction then
  // discards that output, which would otherwise still be retransmitted.
  virtual bool prepare_reset() { return false; }
  virtual void pause_input() = 0;
  virtual void resume_input() = 0;
  // Valid from the first handle_input().
  virtual const PeerIdentity& get_peer() const = 0;
  // These two move an established stream to another event loop. detach() ends its use of the
  // current loop and handler, outside any call of that handler. Any thread may then destroy the
  // stream, or call attach(), start() and resume_input(). Its input and output are kept.
  virtual void detach() = 0;
  virtual void attach(EventLoop& loop) = 0;
};

// Destruction stops listening, and removes a Unix socket's path. Accepted streams stay open.
class Listener {
 public:
  virtual ~Listener() = default;
  // "IP:PORT" with the port that was bound, or the socket's path.
  virtual std::string get_address() const = 0;
};

class Network {
 public:
  // Runs once per accepted stream.
  using AcceptCallback = Callback<void(std::unique_ptr<Stream>)>;

  virtual ~Network() = default;

  // `address` is "IP:PORT"; port 0 selects a free port. Peers need this cluster's certificate.
  virtual absl::StatusOr<std::unique_ptr<Listener>> listen(const std::string& address,
                                                           AcceptCallback on_accept) = 0;
  // Replaces a stale socket at `path`. Only this process's user can connect, and the group of a
  // setgid directory.
  virtual absl::StatusOr<std::unique_ptr<Listener>> listen_unix(const std::string& path,
                                                                AcceptCallback on_accept) = 0;
  // The stream closes, with nothing sent, unless the peer's certificate names `peer_name`.
  virtual std::unique_ptr<Stream> connect(const std::string& address,
                                          const std::string& peer_name) = 0;
};

}  // namespace remora
