#include "frontend/exporter/socket_exporter.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include "frontend/common/guest_start.h"
#include "frontend/common/testing/memory_device.h"
#include "frontend/vhost_user_blk/testing/test_client.h"
#include "io/switchover_listener.h"
#include "network/sockets.h"
#include "os/files.h"
#include "os/temporary_directory.h"
#include "reactor/test_support.h"

namespace remora {
namespace {

constexpr uint32_t kLargeReadBytes = 4 * kMiB;  // Exceeds a socket's buffer.

class SocketExporterTest : public testing::Test {
 protected:
  SocketExporterTest() { start_daemon({}); }

  void start_daemon(RestartState state, AttachmentId id = AttachmentId(1)) {
    exporter.reset();
    store = (state.connection_store ? ConnectionStore::open(state.connection_store)
                                    : ConnectionStore::create())
                .value();
    exporter.emplace(directory.get_path("sockets"), *store, std::move(state.exports));
    ASSERT_TRUE(exporter->load_connections().ok());
    volume = exporter->create_export(*reactor, "db", id, device).value();
  }
  SharedDescriptor stop_daemon() {
    exporter->prepare_restart();
    volume.reset();
    return exporter->pack_suspended_connections().value();
  }
  // The requests at the device are lost, as those that a takeover does not adopt.
  void restart_daemon() {
    const SharedDescriptor stored = stop_daemon();
    device.error = IoError::kNotOwner;
    device.resume();
    device.error = IoError::kNone;
    start_daemon(unpack_restart_state(*stored).value());
  }
  void wait_for_pending_count(size_t count) {
    ASSERT_TRUE(run_until(*reactor, [&] { return device.get_pending_count() == count; }));
  }

  void connect_nbd() {
    nbd_socket = open_unix_connection(directory.get_path("sockets/0000000000000001.sock")).value();
    send_nbd(view_struct(nbd::BigEndian<uint32_t>(3)));  // Fixed newstyle, without zeros.
    send_nbd(view_struct(nbd::OptionHeader{.option = nbd::Option::kExportName}));
    receive_nbd(18 + 10);
  }
  void send_nbd(Bytes bytes) const {
    ASSERT_TRUE(send_with_descriptors(nbd_socket.get(), bytes, {}).ok());
  }
  void send_nbd_request(nbd::Command command, uint64_t offset_bytes, uint32_t length_bytes,
                        const std::string& data = "") const {
    send_nbd(view_struct(nbd::RequestHeader{
        .command = command, .offset_bytes = offset_bytes, .length_bytes = length_bytes}));
    if (!data.empty()) send_nbd(view_text(data));
  }
  // Returns less if the connection is closed.
  std::string receive_nbd(size_t size_bytes) {
    std::string data(size_bytes, '\0');
    size_t offset = 0;
    EXPECT_TRUE(run_until(*reactor, [&] {
      const ssize_t count =
          recv(nbd_socket.get(), &data[offset], size_bytes - offset, MSG_DONTWAIT);
      offset += std::max<ssize_t>(count, 0);
      return offset == size_bytes || count == 0;
    }));
    return data.substr(0, offset);
  }
  std::string receive_nbd_reply(size_t data_bytes = 0) {
    const std::string reply = receive_nbd(16 + data_bytes);
    EXPECT_EQ(reply.substr(0, 8), std::string("\x67\x44\x66\x98\0\0\0\0", 8));
    return reply.substr(16);
  }

  void connect_vhost() {
    guest.connect(open_unix_connection(volume->get_addresses().vhost_user_socket).value());
    guest.start_rings();
  }
  void submit_guest_request(uint16_t slot, vhost::Command command) {
    const vhost::GuestRing::Segment segment{guest.get_data_address(), kSectorBytes};
    guest.memory.bytes[segment.guest_address] = std::byte{'v'};
    ring.add_request(slot, {command, 0, slot}, {&segment, 1});
    ring.notify_device();
  }
  uint16_t receive_guest_completion() {
    EXPECT_TRUE(run_until(*reactor, [&] { return ring.has_completion(); }));
    const auto completion = ring.take_completion().value();
    EXPECT_EQ(completion.status, vhost::RequestStatus::kOk);
    return completion.slot;
  }

  TemporaryDirectory directory{"/tmp"};
  std::unique_ptr<Reactor> reactor = Reactor::create().value();
  MemoryDevice device{*reactor, kLargeReadBytes};
  std::unique_ptr<ConnectionStore> store;
  std::optional<SocketExporter> exporter;
  std::unique_ptr<Export> volume;
  FileDescriptor nbd_socket;
  // Its descriptors need two messages.
  vhost::TestClient guest{{.queue_count = 130, .memory_bytes = 80 * kMiB},
                          [this] { run_for(*reactor, 100us); }};
  vhost::GuestRing& ring = guest.rings.back();
};

class DelayedFirstWriteTest : public SocketExporterTest {
 protected:
  void SetUp() override {
    dynamic_cast<SwitchoverListener&>(*volume).handle_preparation();
    ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);
    fifo = open_file(path, O_RDWR | O_NONBLOCK).value();
    device.is_paused = true;
    connect_nbd();
    send_nbd_request(nbd::Command::kWrite, 0, 512, std::string(512, 'a'));
    size_t retry_count = 0;
    ASSERT_TRUE(run_until(*reactor, [&] {
      for (char byte = 0; read(fifo.get(), &byte, 1) > 0;) ++retry_count;
      return retry_count >= 3;
    }));
    ASSERT_EQ(device.get_pending_count(), 0);
  }

  const std::string path =
      directory.get_path(std::string("sockets/0000000000000001.sock") + kGuestStartFifoSuffix);
  FileDescriptor fifo;
};

TEST_F(DelayedFirstWriteTest, ExecutesOnlyOnceTheFifoIsRemoved) {
  fifo = {};
  const Instant end_time = reactor->get_time() + 50ms;
  ASSERT_TRUE(run_until(*reactor, [&] { return reactor->get_time() >= end_time; }));
  EXPECT_EQ(device.get_pending_count(), 0);
  ASSERT_EQ(unlink(path.c_str()), 0);
  wait_for_pending_count(1);
  device.resume();
  receive_nbd_reply();
}

TEST_F(DelayedFirstWriteTest, IsDroppedIfItsClientHasDisconnected) {
  nbd_socket = {};
  ASSERT_EQ(unlink(path.c_str()), 0);
  ASSERT_TRUE(run_until(*reactor, [&] { return volume->get_connection_count() == 0; }));
  EXPECT_EQ(device.get_pending_count(), 0);
  connect_nbd();
  send_nbd_request(nbd::Command::kWrite, 0, 512, std::string(512, 'b'));
  wait_for_pending_count(1);
}

TEST_F(SocketExporterTest, RestartRepeatsUnansweredAndPartialNbdWrites) {
  connect_nbd();
  device.is_paused = true;
  send_nbd_request(nbd::Command::kWrite, 0, 512, std::string(512, 'a'));
  send_nbd_request(nbd::Command::kWrite, 512, 512, std::string(100, 'b'));
  wait_for_pending_count(1);
  restart_daemon();
  restart_daemon();
  const std::string rest(412, 'c');
  send_nbd(view_text(rest));
  receive_nbd_reply();
  receive_nbd_reply();
  send_nbd_request(nbd::Command::kRead, 0, 1024);
  EXPECT_EQ(receive_nbd_reply(1024), std::string(512, 'a') + std::string(100, 'b') + rest);
}

TEST_F(SocketExporterTest, RestartFinishesAPartialNbdReply) {
  for (size_t index = 0; index < device.contents.size(); ++index)
    device.contents[index] = index % 251;
  connect_nbd();
  send_nbd_request(nbd::Command::kRead, 0, kLargeReadBytes);
  receive_nbd_reply();
  restart_daemon();
  EXPECT_TRUE(receive_nbd(kLargeReadBytes) == device.contents);
  EXPECT_EQ(device.request_count, 1);
}

TEST_F(SocketExporterTest, RestartKeepsRingsTheirLogAndAPendingStop) {
  connect_vhost();
  const vhost::MemoryFile log(4096);
  guest.start_logging(log);
  device.is_paused = true;
  submit_guest_request(0, vhost::Command::kWrite);
  submit_guest_request(1, vhost::Command::kRead);
  wait_for_pending_count(2);
  device.complete_request(0);
  EXPECT_EQ(receive_guest_completion(), 0);
  guest.request_stop(guest.rings.size() - 1);
  run_for(*reactor, 1ms);

  restart_daemon();
  EXPECT_EQ(guest.receive().value().parse<vhost::RingState>()->value, 2);
  EXPECT_EQ(receive_guest_completion(), 1);
  EXPECT_FALSE(ring.has_completion());
  EXPECT_EQ(log.bytes[guest.get_data_address() / vhost::kLogPageBytes / 8], std::byte{1});
}

TEST_F(SocketExporterTest, RestartDoesNotStartStoppedRings) {
  connect_vhost();
  guest.stop_rings();
  submit_guest_request(0, vhost::Command::kWrite);
  restart_daemon();
  guest.synchronize();
  EXPECT_EQ(device.request_count, 0);
  EXPECT_THAT(device.guest_events, testing::ElementsAre(GuestEvent::kStarted, GuestEvent::kPaused,
                                                        GuestEvent::kDisconnected,
                                                        GuestEvent::kStarted, GuestEvent::kPaused));
  guest.start_rings();
  EXPECT_EQ(receive_guest_completion(), 0);
}

TEST_F(SocketExporterTest, RestartDiscardsTheRestOfAnInvalidNbdWrite) {
  connect_nbd();
  send_nbd_request(nbd::Command::kWrite, 0, 612, std::string(100, 'a'));
  run_for(*reactor, 5ms);
  restart_daemon();
  ASSERT_EQ(volume->get_connection_count(), 1);
  const std::string rest(512, 'b');
  send_nbd(view_text(rest));
  EXPECT_EQ(receive_nbd(16).at(7), EINVAL);
  EXPECT_EQ(device.request_count, 0);
  send_nbd_request(nbd::Command::kRead, 0, 512);
  EXPECT_EQ(receive_nbd_reply(512), std::string(512, '\0'));
}

TEST_F(SocketExporterTest, RestartContinuesAPartialMessage) {
  const auto socket = open_unix_connection(volume->get_addresses().vhost_user_socket).value();
  const vhost::MessageHeader header{vhost::RequestType::kSetFeatures,
                                    vhost::kFlagVersion | vhost::kFlagNeedsReply, sizeof(uint64_t)};
  std::string request;
  append_bytes(view_struct(header), request);
  request.append(sizeof(uint64_t), '\0');
  for (size_t offset = 0; offset < request.size(); ++offset) {
    ASSERT_TRUE(
        send_with_descriptors(socket.get(), view_text(request).subspan(offset, 1), {}).ok());
    ASSERT_TRUE(run_until(*reactor, [&] { return volume->get_connection_count() == 1; }));
    run_for(*reactor, 1ms);
    restart_daemon();
  }
  vhost::MessageReader reader;
  EXPECT_TRUE(
      run_until(*reactor, [&] { return reader.read_message(socket.get()).value().has_value(); }));
}

TEST_F(SocketExporterTest, ConnectionsNeverPassToAnotherAttachment) {
  connect_nbd();
  const SharedDescriptor stored = stop_daemon();
  start_daemon(unpack_restart_state(*stored).value(), AttachmentId(2));
  EXPECT_EQ(volume->get_connection_count(), 0);
  EXPECT_EQ(unpack_restart_state(*exporter->pack_suspended_connections().value())->exports.size(),
            1);
  EXPECT_EQ(receive_nbd(1), "");
  EXPECT_TRUE(unpack_restart_state(*stored).value().exports.empty());
}

TEST_F(SocketExporterTest, OrphanedNbdWriteDelaysVhostUserRequests) {
  connect_nbd();
  device.is_paused = true;
  send_nbd_request(nbd::Command::kWrite, 0, 512, std::string(512, 'n'));
  wait_for_pending_count(1);
  nbd_socket = {};
  connect_vhost();
  submit_guest_request(0, vhost::Command::kWrite);
  guest.synchronize();
  EXPECT_EQ(device.request_count, 1);
  device.resume();
  receive_guest_completion();
  EXPECT_EQ(device.contents[0], 'v');
}

TEST_F(SocketExporterTest, OrphanedNbdWriteDelaysRemoteReads) {
  connect_nbd();
  device.is_paused = true;
  send_nbd_request(nbd::Command::kWrite, 0, 512, std::string(512, 'n'));
  wait_for_pending_count(1);
  int admitted_count = 0;
  volume->await_barriers([&] { ++admitted_count; });
  EXPECT_EQ(admitted_count, 1);
  nbd_socket = {};
  volume->await_barriers([&] { ++admitted_count; });  // Before the session has seen the close.
  run_for(*reactor, 5ms);
  volume->await_barriers([&] { ++admitted_count; });
  EXPECT_EQ(admitted_count, 1);
  device.resume();
  EXPECT_TRUE(run_until(*reactor, [&] { return admitted_count == 3; }));
}

// The daemon finds the new request before it finds the close of the old connection.
class ClosedConnectionTest : public SocketExporterTest {
 protected:
  ClosedConnectionTest() {
    connect_nbd();
    old_socket = std::move(nbd_socket);
    connect_nbd();
  }

  void send_old_write() {
    std::swap(old_socket, nbd_socket);
    send_nbd_request(nbd::Command::kWrite, 0, 512, std::string(512, 'o'));
    std::swap(old_socket, nbd_socket);
  }
  // Its header makes the new connection the first in epoll's ready list.
  void send_new_write_after(const std::function<void()>& close_connection) {
    send_nbd_request(nbd::Command::kWrite, 0, 512);
    close_connection();
    const std::string data(512, 'n');
    send_nbd(view_text(data));
    run_for(*reactor, 5ms);
  }

  FileDescriptor old_socket;
};

TEST_F(ClosedConnectionTest, UnreadWriteDoesNotFollowALaterWrite) {
  device.is_paused = true;
  send_new_write_after([this] {
    send_old_write();
    old_socket = {};
  });
  while (device.get_pending_count() > 0) device.complete_request(0);
  device.resume();
  receive_nbd_reply();
  EXPECT_EQ(device.contents[0], 'n');
}

TEST_F(ClosedConnectionTest, NbdWriteInFlightDoesNotFollowALaterWrite) {
  device.is_paused = true;
  send_old_write();
  wait_for_pending_count(1);
  run_for(*reactor, 1ms);
  send_new_write_after([this] { old_socket = {}; });
  device.resume();
  receive_nbd_reply();
  EXPECT_EQ(device.contents[0], 'n');
}

TEST_F(ClosedConnectionTest, VhostUserWriteInFlightDoesNotFollowALaterWrite) {
  connect_vhost();
  device.is_paused = true;
  submit_guest_request(0, vhost::Command::kWrite);
  wait_for_pending_count(1);
  send_new_write_after([this] { guest.disconnect(); });
  device.resume();
  receive_nbd_reply();
  EXPECT_EQ(device.contents[0], 'n');
}

}  // namespace
}  // namespace remora
