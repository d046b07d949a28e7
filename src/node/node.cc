#include "node/node.h"

#include <spdlog/spdlog.h>

#include "metadata/host_stores.h"
#include "metadata/volume_settings.h"
#include "node/handover_service.h"
#include "node/volume_commands.h"
#include "replication/member/member_service.h"

namespace remora {

// Everything that needs a verified store. Later members use earlier ones.
struct Node::Services {
  explicit Services(Node& node)
      : directory(node.key_values_, [&node] { node.notify_if_ready(); }),
        server(node.loop_),
        channels(node.loop_, node.network_,
                 [this](const std::string& name) { return directory.get_address(name); }),
        host{node.loop_,
             node.key_values_,
             channels,
             directory,
             node.options_.host_name,
             node.store_.get_watermark().store_id,
             node.store_.get_watermark().boot_count},
        members(host, node.store_, node.options_.copy_rates, server,
                [&node](ReplicaId id) { node.boot_.delete_tombstone(id); }),
        attachments(host, node.exporter_,
                    [&node] {
                      node.are_attachments_loaded_ = true;
                      node.notify_if_ready();
                    }),
        commands(host, attachments, server) {
    channels.set_local_host(host.host_name, server);
    add_handover_handlers(attachments, server);
    server.add_handler(rpc::kGetHostReport,
                       [this, &store = node.store_](const proto::Empty&, rpc::Responder responder) {
                         responder.reply(make_report(store));
                       });
  }

  proto::HostReport make_report(const Store& store) const {
    proto::HostReport report;
    proto::StoreReport store_report;
    store_report.set_id(host.store_id.value());
    store_report.set_failure(std::string(store.get_health().message()));
    store_report.set_capacity_bytes(store.get_usage().capacity_bytes);
    store_report.set_live_bytes(store.get_usage().live_bytes);
    store_report.set_is_copy_blocked(!store.get_usage().has_space_for_copies());
    metadata::set_store_reports(report, {store_report});
    members.fill_report(report);
    attachments.fill_report(report);
    return report;
  }

  metadata::HostDirectory directory;
  rpc::Server server;
  rpc::HostChannels channels;
  HostContext host;
  MemberService members;
  AttachmentTable attachments;
  VolumeCommands commands;
  std::unique_ptr<Listener> listener;
};

Node::Node(EventLoop& loop, Network& network, KeyValueStore& key_values, Store& store,
           Exporter& exporter, NodeOptions options)
    : loop_(loop),
      network_(network),
      key_values_(key_values),
      store_(store),
      exporter_(exporter),
      options_(std::move(options)),
      boot_(loop, key_values, store, options_.host_name) {}

Node::~Node() = default;

void Node::start(StatusCallback done) {
  on_ready_ = std::move(done);
  boot_.verify_store(
      [this](const absl::Status& status) { status.ok() ? start_services() : on_ready_(status); });
}

void Node::start_services() {
  services_ = std::make_unique<Services>(*this);
  auto listener = network_.listen(options_.listen_address, [this](std::unique_ptr<Stream> stream) {
    services_->server.accept(std::move(stream));
  });
  if (!listener.ok()) {
    services_.reset();
    return on_ready_(listener.status());
  }
  services_->listener = *std::move(listener);

  proto::HostRecord record;
  record.set_name(options_.host_name);
  record.set_address(services_->listener->get_address());
  record.set_domain(options_.domain);
  record.set_protocol_version(metadata::kProtocolVersion);
  record.set_boot_count(services_->host.boot_count);
  record.add_store_ids(services_->host.store_id.value());
  spdlog::info("host {}: boot {} of store {:016x}, listening on {}", record.name(),
               record.boot_count(), record.store_ids(0), record.address());
  boot_.register_host(std::move(record), [this] {
    is_registered_ = true;
    notify_if_ready();
  });
}

void Node::notify_if_ready() {
  if (on_ready_ && is_registered_ && are_attachments_loaded_ && services_->directory.is_loaded()) {
    std::exchange(on_ready_, {})(absl::OkStatus());
  }
}

}  // namespace remora
