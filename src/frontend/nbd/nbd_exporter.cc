#include "frontend/nbd/nbd_exporter.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <list>
#include <utility>

#include "frontend/nbd/session.h"

namespace remora {
namespace {

// Keeps RFC 3986's unreserved characters, and "/", which is valid in both a path and a query.
std::string encode_uri_component(std::string_view text) {
  constexpr std::string_view kPlainPunctuation = "-._~/";
  std::string encoded;
  for (const char character : text) {
    if (absl::ascii_isalnum(character) ||
        kPlainPunctuation.find(character) != std::string_view::npos) {
      encoded += character;
    } else {
      encoded += fmt::format("%{:02X}", static_cast<uint8_t>(character));
    }
  }
  return encoded;
}

class NbdExport final : public Export {
 public:
  NbdExport(EventLoop& loop, std::string name, std::string socket_path, BlockDevice& device)
      : loop_(loop),
        socket_path_(std::move(socket_path)),
        context_{std::move(name), device, [this] { schedule_update(); }} {}

  absl::Status listen(Network& network) {
    auto listener = network.listen_unix(
        socket_path_, [this](std::unique_ptr<Stream> stream) { accept(std::move(stream)); });
    if (!listener.ok()) return listener.status();
    listener_ = std::move(*listener);
    return absl::OkStatus();
  }

  std::string get_uri() const override {
    return fmt::format("nbd+unix:///{}?socket={}", encode_uri_component(context_.name),
                       encode_uri_component(socket_path_));
  }

  size_t get_connection_count() const override {
    return std::ranges::count_if(sessions_, &nbd::Session::is_connected);
  }

 private:
  void accept(std::unique_ptr<Stream> stream) {
    if (sessions_.size() >= kMaxNbdConnections) {
      spdlog::warn("refusing an NBD connection of volume {}: connection_count={} is the limit",
                   context_.name, sessions_.size());
      return;
    }
    sessions_.emplace_back(context_, std::move(stream));
  }

  void schedule_update() {
    if (std::exchange(is_update_scheduled_, true)) return;
    loop_.defer(lifetime_.guard([this] { update_sessions(); }));
  }

  void update_sessions() {
    is_update_scheduled_ = false;
    sessions_.remove_if(std::mem_fn(&nbd::Session::is_finished));
    for (nbd::Session& session : sessions_) session.resume_input();
  }

  EventLoop& loop_;
  const std::string socket_path_;
  nbd::ExportContext context_;
  std::list<nbd::Session> sessions_;
  std::unique_ptr<Listener> listener_;
  bool is_update_scheduled_ = false;
  Lifetime lifetime_;
};

class NbdExporter final : public Exporter {
 public:
  NbdExporter(EventLoop& loop, Network& network, std::string socket_directory)
      : loop_(loop), network_(network), socket_directory_(std::move(socket_directory)) {}

  absl::StatusOr<std::unique_ptr<Export>> create_export(const std::string& volume_name,
                                                        AttachmentId attachment_id,
                                                        BlockDevice& device) override {
    auto result = std::make_unique<NbdExport>(
        loop_, volume_name, fmt::format("{}/{:016x}.sock", socket_directory_, attachment_id),
        device);
    if (absl::Status status = result->listen(network_); !status.ok()) return status;
    return result;
  }

 private:
  EventLoop& loop_;
  Network& network_;
  const std::string socket_directory_;
};

}  // namespace

std::unique_ptr<Exporter> create_nbd_exporter(EventLoop& loop, Network& network,
                                              std::string socket_directory) {
  return std::make_unique<NbdExporter>(loop, network, std::move(socket_directory));
}

}  // namespace remora
