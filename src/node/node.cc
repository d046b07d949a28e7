#include "node/node.h"

#include <spdlog/spdlog.h>

#include "metadata/batching_store.h"
#include "metadata/host_stores.h"
#include "metadata/volume_settings.h"
#include "node/corrupt_store_replacer.h"
#include "node/handover_service.h"
#include "node/statistics.h"
#include "node/volume_commands.h"
#include "replication/member/member_service.h"

namespace remora {
namespace {

// Small stores open within this, which spares their volumes a catch-up. A large one joins later, so
// that the pause of this host's guests does not depend on its size.
constexpr Duration kServiceDelay = 50ms;
// A hung device, or one that is being written out, does not keep the host from being ready.
constexpr Duration kReadinessTimeout = 30s;
constexpr Duration kCheckpointTimeout = 5s;
constexpr Duration kAttestationTimeout = 100ms;

}  // namespace

// Everything that needs the boot count. Later members use earlier ones.
struct Node::Services {
  explicit Services(Node& node)
      : key_values(node.loop_, node.key_values_),
        directory(node.key_values_, [&node] { node.notify_if_ready(); }),
        channels(node.loop_, node.network_,
                 [this](const std::string& name) { return directory.get_address(name); }),
        host{node.loop_,
             key_values,
             channels,
             directory,
             node.options_.host_name,
             node.stores_.get_stores(),
             node.stores_.get_boot_count()},
        members(host, node.options_.copy_rates, server,
                [&node](ReplicaId id) { node.stores_.get_writer().delete_tombstone(id); }),
        replacer(host, node.stores_),
        attachments(host, node.exporter_,
                    [&node] {
                      node.are_attachments_loaded_ = true;
                      node.notify_if_ready();
                    }),
        commands(host, attachments, server) {
    channels.set_local_host(host.host_name, server);
    add_handover_handlers(attachments, server);
    node.recovery_.add_handler(server);
    server.add_handler(rpc::kGetHostReport, [this, &stores = node.stores_](
                                                const proto::Empty&, rpc::Responder responder) {
      responder.reply(make_report(stores));
    });
    server.add_handler(
        rpc::kGetVolumeActivity, [this](const auto& request, rpc::Responder responder) {
          const auto activity = attachments.get_activity(request.volume());
          activity.ok() ? responder.reply(*activity) : responder.fail(activity.status());
        });
  }

  proto::HostReport make_report(const StoreSet& stores) const {
    proto::HostReport report;
    metadata::set_store_reports(report, stores.make_reports());
    members.fill_report(report);
    attachments.fill_report(report);
    return report;
  }

  metadata::BatchingStore key_values;
  metadata::HostDirectory directory;
  rpc::Server server;
  rpc::HostChannels channels;
  HostContext host;
  MemberService members;
  CorruptStoreReplacer replacer;
  AttachmentTable attachments;
  VolumeCommands commands;
};

Node::Node(EventLoop& loop, Network& network, KeyValueStore& key_values,
           std::span<DataDirectory* const> directories, Exporter& exporter, NodeOptions options)
    : loop_(loop),
      network_(network),
      exporter_(exporter),
      options_(std::move(options)),
      key_values_(loop, key_values, "host " + options_.host_name,
                  [this] { handle_metadata_disruption(); }),
      stores_(loop, key_values_, options_.host_name, directories,
              [this] { handle_store_change(); }),
      recovery_(key_values, key_values_, stores_, [this] { return make_host_record(); }),
      store_timer_(loop) {}

Node::~Node() = default;

void Node::start(StatusCallback done) {
  on_ready_ = std::move(done);
  stores_.start([this](const absl::Status& status) {
    if (!status.ok()) return finish_start(status);
    if (!services_ && !is_stopping_)
      store_timer_.start(kServiceDelay, [this] { start_services(); });
  });
}

void Node::handle_store_change() {
  if (services_) services_->members.update_stores();
  if (is_stopping_) return;
  if (const absl::Status status = stores_.check_configuration();
      on_ready_ && stores_.is_settled() && !status.ok()) {
    finish_start(status);
  } else if (services_) {
    register_host();
  } else if (stores_.is_settled()) {
    start_services();
  }
}

void Node::start_services() {
  store_timer_.start(kReadinessTimeout, [this] { notify_if_ready(); });
  services_ = std::make_unique<Services>(*this);
  recovery_server_.reset();
  if (const absl::Status status = start_listener(); !status.ok()) {
    services_.reset();
    return finish_start(status);
  }
  spdlog::info("host {}: boot {}, listening on {}", options_.host_name, services_->host.boot_count,
               listener_->get_address());
  register_host();
}

absl::Status Node::start_listener() {
  if (listener_) return absl::OkStatus();
  auto listener = network_.listen(options_.listen_address, [this](std::unique_ptr<Stream> stream) {
    (services_ ? services_->server : *recovery_server_).accept(std::move(stream));
  });
  if (!listener.ok()) return listener.status();
  listener_ = *std::move(listener);
  return absl::OkStatus();
}

void Node::handle_metadata_disruption() {
  if (is_stopping_) return;
  if (key_values_.get_status().ok()) {
    if (services_) register_host();
    return;
  }
  if (!services_ && !recovery_server_) recovery_.add_handler(recovery_server_.emplace());
  const absl::Status status = start_listener();
  status.ok() ? recovery_.publish_address() : finish_start(status);
}

proto::HostRecord Node::make_host_record() const {
  proto::HostRecord record;
  record.set_name(options_.host_name);
  record.set_address(listener_->get_address());
  record.set_domain(options_.domain);
  record.set_protocol_version(metadata::kProtocolVersion);
  record.set_boot_count(services_ ? services_->host.boot_count : 0);
  for (const auto& [id, store] : stores_.get_stores()) record.add_store_ids(id.value());
  return record;
}

// Also when only a store's state has changed: the placement service then asks for a report at once.
void Node::register_host() {
  ++unregistered_count_;
  stores_.get_writer().write_host_record(make_host_record(), [this] {
    --unregistered_count_;
    notify_if_ready();
  });
}

absl::StatusOr<proto::HostStatistics> Node::get_statistics() const {
  if (!services_) return absl::UnavailableError("the host is starting or stopping");
  proto::HostStatistics statistics;
  statistics.set_name(options_.host_name);
  services_->attachments.fill_statistics(statistics);
  for (const proto::StoreReport& report : stores_.make_reports()) {
    proto::StoreStatistics& store = *statistics.add_stores();
    if (const MemberContext* context = services_->members.find_context(StoreId(report.id()))) {
      store = describe_store(*context);
    }
    store.set_path(report.path());
    store.set_is_failed(!report.failure().empty());
  }
  return statistics;
}

void Node::notify_if_ready() {
  if (on_ready_ && !is_stopping_ && unregistered_count_ == 0 && are_attachments_loaded_ &&
      services_->directory.is_loaded() && (stores_.is_settled() || !store_timer_.is_running())) {
    finish_start(absl::OkStatus());
  }
}

void Node::finish_start(const absl::Status& status) {
  if (is_stopping_) return;
  store_timer_.cancel();
  is_stopping_ = !status.ok();
  if (on_ready_) std::exchange(on_ready_, {})(status);
}

void Node::stop(Callback<void()> done) {
  is_stopping_ = true;
  on_stopped_ = std::move(done);
  wait_for_stores([](Store& store, auto done) { store.write_checkpoint(std::move(done)); },
                  kCheckpointTimeout, [this] { release_leases(); });
}

void Node::release_leases() {
  if (!services_) return stop_services();
  // The completion comes from inside the services.
  services_->attachments.release_leases(
      [this] { store_timer_.start(Duration::zero(), [this] { stop_services(); }); });
}

void Node::stop_services() {
  listener_.reset();
  services_.reset();
  wait_for_stores([](Store& store, auto done) { store.attest_log(std::move(done)); },
                  kAttestationTimeout, std::move(on_stopped_));
}

template <class Function>
void Node::wait_for_stores(Function start, Duration timeout, Callback<void()> done) {
  const auto finish = [this, done = std::make_shared<Callback<void()>>(std::move(done))] {
    store_wait_.reset();
    (*done)();
  };
  const auto pending_count = std::make_shared<int>(0);
  for (const auto& [id, store] : stores_.get_stores()) {
    if (store == nullptr) continue;
    ++*pending_count;
    start(*store, store_wait_.guard([=, this](const auto& /*result*/) {
      if (--*pending_count == 0) store_timer_.start(Duration::zero(), finish);
    }));
  }
  store_timer_.start(*pending_count == 0 ? Duration::zero() : timeout, finish);
}

}  // namespace remora
