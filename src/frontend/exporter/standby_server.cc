#include "frontend/exporter/standby_server.h"

#include <future>

#include "frontend/exporter/socket_export.h"

namespace remora {
namespace {

// Has only a size. It gets no request, because of ExportContext::executes_requests.
class UnavailableDevice final : public BlockDevice {
 public:
  explicit UnavailableDevice(uint64_t size_bytes) : size_bytes_(size_bytes) {}

  uint64_t get_size_bytes() const override { return size_bytes_; }
  void read(uint64_t /*offset_bytes*/, Buffer /*destination*/, Completion /*done*/) override {}
  void write(uint64_t /*offset_bytes*/, Buffer /*data*/, Completion /*done*/) override {}
  void write_zeroes(uint64_t /*offset_bytes*/, uint64_t /*size_bytes*/,
                    Completion /*done*/) override {}
  void get_extents(uint64_t /*offset_bytes*/, uint64_t /*size_bytes*/,
                   ExtentsCompletion /*done*/) override {}
  void handle_guest_event(GuestEvent /*event*/) override {}

 private:
  const uint64_t size_bytes_;
};

}  // namespace

class StandbyServer::Connection {
 public:
  Connection(Reactor& reactor, const std::string& socket_path,
             vhost::ConnectionRecord::Pointer record)
      : device_(record->load_attachment().attachment.size_bytes),
        context_{
            .name = socket_path,
            .device = device_,
            .schedule_update =
                [this, &reactor] { reactor.defer(lifetime_.guard([this] { session_.update(); })); },
            .report_start = std::bind_front(report_guest_start, socket_path),
            .executes_requests = false},
        session_(reactor, context_, /*registry=*/nullptr, std::move(record),
                 vhost::MappingBudget::create()) {}
  ~Connection() { session_.release_record(); }

  vhost::Session& get_session() { return session_; }

 private:
  Lifetime lifetime_;
  UnavailableDevice device_;
  ExportContext context_;
  vhost::Session session_;
};

StandbyServer::StandbyServer(Reactor& reactor, std::string socket_directory)
    : reactor_(reactor), socket_directory_(std::move(socket_directory)) {}

StandbyServer::~StandbyServer() = default;

void StandbyServer::add_connection(vhost::ConnectionRecord::Pointer record) {
  const AttachmentId id = record->get_attachment_id();
  const std::string socket_path =
      get_socket_prefix(socket_directory_, id) + SocketExport::kVhostUserSuffix;
  connections_.emplace(id, std::make_unique<Connection>(reactor_, socket_path, std::move(record)));
}

std::vector<vhost::ConnectionRecord::Pointer> StandbyServer::take_connections(AttachmentId id) {
  std::vector<vhost::ConnectionRecord::Pointer> records;
  while (const auto entry = connections_.extract(id)) {
    if (auto record = entry.mapped()->get_session().release_record())
      records.push_back(std::move(record));
  }
  return records;
}

bool StandbyServer::has_connections() const {
  return std::ranges::any_of(
      connections_, [](const auto& entry) { return entry.second->get_session().is_connected(); });
}

StandbyThread::StandbyThread(std::unique_ptr<Reactor> reactor, std::string socket_directory,
                             Records records)
    : reactor_(std::move(reactor)) {
  for (auto& record : records) {
    const AttachmentId id = record->get_attachment_id();
    waiting_records_[id].push_back(std::move(record));
  }
  thread_ = std::jthread(&StandbyThread::run_thread, this, std::move(socket_directory));
}

void StandbyThread::run_thread(const std::string& socket_directory) {
  pthread_setname_np(pthread_self(), "standby");
  server_.emplace(*reactor_, socket_directory);
  Timer timer(*reactor_);
  timer.start(kStandbyDelay, [this] {
    for (auto& [id, records] : std::exchange(waiting_records_, {})) {
      for (auto& record : records) server_->add_connection(std::move(record));
    }
  });
  reactor_->run();
  server_.reset();
}

StandbyThread::Records StandbyThread::take_connections(AttachmentId id) {
  std::packaged_task<Records()> task([this, id] {
    auto entry = waiting_records_.extract(id);
    return entry ? std::move(entry.mapped()) : server_->take_connections(id);
  });
  std::future<Records> records = task.get_future();
  reactor_->post(std::move(task));
  return records.get();
}

}  // namespace remora
