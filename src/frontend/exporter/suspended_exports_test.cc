#include "frontend/exporter/suspended_exports.h"

#include <gtest/gtest.h>

#include "network/sockets.h"

namespace remora {
namespace {

TEST(SuspendedExportsTest, PassesMoreThanTheLimitOfAProtobufMessage) {
  constexpr size_t kExportCount = 33;
  const auto make_data = [](uint64_t value) {
    return std::string(32 * kMiB, static_cast<char>(value));
  };
  SuspendedExports exports;
  for (uint64_t id = 1; id <= kExportCount; ++id) {
    exports[AttachmentId(id)].nbd_connections.emplace_back().stream = {
        open_socket_pair().value().first, make_data(id), make_data(id + 1)};
  }
  exports = unpack_restart_state(*pack_restart_state({std::move(exports)}).value()).value().exports;
  EXPECT_EQ(exports.size(), kExportCount);
  for (const auto& [id, suspended] : exports) {
    const SocketStream::State& stream = suspended.nbd_connections.at(0).stream;
    EXPECT_TRUE(stream.input == make_data(id.value()));
    EXPECT_TRUE(stream.output == make_data(id.value() + 1));
  }
}

}  // namespace
}  // namespace remora
