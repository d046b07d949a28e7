#include "node/node.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "base/parallel.h"
#include "metadata/keys.h"
#include "node/host_reporter.h"
#include "node/peer_connector.h"
#include "node/request_router.h"
#include "node/store_replacer.h"
#include "node/tombstone_watcher.h"

namespace remora {
namespace {

// Stores that open within this notice a rollback of etcd before a takeover changes the records. A
// larger one joins later, so that the outage of this host's guests does not depend on its size.
constexpr Duration kServiceDelay = 50ms;
// A hung device, or one that is being written out, does not keep the host from being ready.
constexpr Duration kReadinessTimeout = 30s;
constexpr Duration kCheckpointTimeout = 5s;
constexpr Duration kCloseTimeout = 3s;
constexpr Duration kStopPollInterval = 5ms;
// Waiting for longer would cost more than the lease that it saves.
constexpr Duration kLeaseReleaseTimeout = 500ms;

}  // namespace

// Everything that needs the boot count. Later members use earlier ones.
struct Node::Services {
  explicit Services(Node& node)
      : channels(node.loop_, node.network_,
                 [&node](const std::string& name) { return node.hosts_.get_address(name); }),
        connector(node.loop_, node.hosts_, channels, node.options_.host_name),
        host{node.loop_,
             node.key_values_,
             channels,
             node.hosts_,
             node.options_.host_name,
             node.stores_.get_boot_count(),
             node.options_.process_ids},
        store_replacer(host, node.stores_, server),
        bulk_relay(node.threads_.bulk, node.options_.copy_dscp),
        workers(
            {host, node.key_values_, server, bulk_relay, node.exporter_, node.options_.copy_rates},
            node.threads_, node.stores_.get_directory_count(),
            [&node] {
              node.are_attachments_loaded_ = true;
              node.notify_if_ready();
            }),
        router(node.loop_, workers, bulk_relay, server),
        tombstones(host, workers,
                   [&node](ReplicaId id) { node.stores_.get_writer().delete_tombstone(id); }),
        reporter(host, node.stores_, workers, server, node.options_.poll_core_wait) {
    host.renew_store_label = std::bind_front(&StoreSet::renew_label, &node.stores_);
    workers.update_stores(node.stores_.get_stores());
    node.recovery_.add_handler(server, &workers);
  }

  rpc::Server server;
  rpc::HostChannels channels;
  PeerConnector connector;
  HostContext host;
  StoreReplacer store_replacer;
  BulkRelay bulk_relay;
  WorkerSet workers;
  RequestRouter router;
  TombstoneWatcher tombstones;
  HostReporter reporter;
};

Node::Node(NodeThreads threads, KeyValueStore& key_values,
           std::span<DataDirectory* const> directories, Exporter& exporter, NodeOptions options)
    : threads_(std::move(threads)),
      exporter_(exporter),
      options_(std::move(options)),
      batching_store_(loop_, key_values),
      key_values_(loop_, batching_store_, "host " + options_.host_name,
                  [this] { handle_metadata_disruption(); }),
      hosts_(key_values_, [this] { notify_if_ready(); }),
      duplicate_check_(loop_, network_, batching_store_, directories,
                       {options_.host_name, options_.listen_address, options_.replaced_address}),
      stores_(
          loop_, key_values_, options_.host_name, directories, [this] { handle_store_change(); },
          options_.acknowledged_watermarks, options_.restart_proofs),
      removed_hosts_(
          key_values_, metadata::kRemovedHostPrefix,
          [this](const std::string& /*key*/, const auto* /*previous*/, const auto* current) {
            if (current == nullptr) return;
            stores_.add_removed_host(current->record.revision(), current->record.name());
          },
          [] {}),
      recovery_(loop_, key_values, key_values_, hosts_, stores_, exporter_,
                [this] { return make_host_record(); }),
      timer_(loop_) {}

Node::~Node() = default;

void Node::start(StartKind kind, StatusCallback done) {
  on_ready_ = std::move(done);
  if (kind == StartKind::kPlannedRestart) return open_stores(kind);
  duplicate_check_.start([this, kind](const absl::Status& status) {
    if (!is_stopping_) status.ok() ? open_stores(kind) : finish_start(status);
  });
}

void Node::open_stores(StartKind kind) {
  stores_.start(
      /*has_guests=*/kind == StartKind::kPlannedRestart, [this, kind](const absl::Status& status) {
        if (!status.ok()) return finish_start(status);
        if (services_ || is_stopping_) return;
        timer_.start(kind == StartKind::kPlannedRestart ? Duration::zero() : kServiceDelay,
                     [this] { start_services(); });
      });
}

void Node::handle_store_change() {
  if (services_) {
    services_->workers.update_stores(stores_.get_stores());
    services_->tombstones.retry_deletions();
  }
  if (is_stopping_) return;
  if (const absl::Status status = stores_.check_configuration();
      on_ready_ && stores_.is_opening_complete() && !status.ok()) {
    finish_start(status);
  } else if (services_) {
    for (size_t index = 0; index < services_->workers.get_count(); ++index) {
      services_->workers.post_task(
          index, [](IoWorker& worker) { worker.get_attachments().send_heartbeats(); });
    }
    register_host();
  } else if (stores_.is_opening_complete()) {
    start_services();
  }
}

void Node::start_services() {
  timer_.start(kReadinessTimeout, [this] { notify_if_ready(); });
  if (const absl::Status status = start_listener(); !status.ok()) return finish_start(status);
  services_ = std::make_unique<Services>(*this);
  recovery_server_.reset();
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
  record.set_zone(options_.zone);
  record.set_boot_count(services_ ? services_->host.boot_count : 0);
  for (const auto& [id, store] : stores_.get_stores()) {
    record.add_store_ids(id.value());
    record.add_store_capacity_bytes(store != nullptr ? store->get_summary().usage.capacity_bytes
                                                     : 0);
  }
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

void Node::collect_statistics(ResultCallback<proto::HostStatistics> done) const {
  if (!services_) return done(absl::UnavailableError("the host is starting"));
  services_->reporter.collect_statistics(std::move(done));
}

void Node::notify_if_ready() {
  if (on_ready_ && !is_stopping_ && unregistered_count_ == 0 && are_attachments_loaded_ &&
      hosts_.is_loaded() && (stores_.is_opening_complete() || !timer_.is_running())) {
    finish_start(absl::OkStatus());
  }
}

void Node::finish_start(const absl::Status& status) {
  if (is_stopping_) return;
  timer_.cancel();
  is_stopping_ = !status.ok();
  if (on_ready_) std::exchange(on_ready_, {})(status);
}

void Node::stop(Callback<void()> done, Callback<bool()> must_keep_serving) {
  is_stopping_ = true;
  on_stopped_ = std::move(done);
  must_keep_serving_ = std::move(must_keep_serving);
  const auto write_checkpoint = [](const auto& entry, const auto& finish) {
    if (entry.second == nullptr) return finish();
    entry.second->run_task(std::mem_fn(&Store::write_checkpoint),
                           [finish](const absl::Status&) { finish(); });
  };
  run_in_parallel(stores_.get_stores(), write_checkpoint,
                  schedule_stop_step(&Node::close_stores, kCheckpointTimeout));
}

// Guests continue on the other members and the spare, so that the process has little left to
// release while they wait.
void Node::close_stores() {
  stores_.close_stores(
      [this, finish_step = schedule_stop_step(&Node::release_leases, kCloseTimeout)]() mutable {
        has_closed_stores_ = true;
        finish_step();
      });
}

void Node::release_leases() {
  if (!services_) return stop_services();
  if (must_keep_serving_ && must_keep_serving_()) {
    return timer_.start(kStopPollInterval, [this] { release_leases(); });
  }
  const auto release = [this](size_t index, const auto& finish) {
    services_->workers.post_task(index,
                                 [done = bind_to_loop(loop_, finish)](IoWorker& worker) mutable {
                                   worker.get_attachments().release_leases(std::move(done));
                                 });
  };
  auto finish_step = schedule_stop_step(&Node::stop_services, kLeaseReleaseTimeout);
  std::vector<size_t> worker_indexes(services_->workers.get_count());
  std::iota(worker_indexes.begin(), worker_indexes.end(), 0);
  run_in_parallel(worker_indexes, release, [this, finish_step = std::move(finish_step)]() mutable {
    stores_.await_final_watermark(std::move(finish_step));
  });
}

void Node::stop_services() {
  listener_.reset();
  on_stopped_();
}

void Node::destroy_thread_state(size_t worker_index) {
  if (services_) services_->workers.destroy_worker(worker_index);
}

Callback<void()> Node::schedule_stop_step(void (Node::*step)(), Duration timeout) {
  const auto run_step = [this, step] {
    stop_step_lifetime_.reset();
    (this->*step)();
  };
  timer_.start(timeout, run_step);
  // The step may destroy the caller.
  return stop_step_lifetime_.guard([this, run_step] { timer_.start(Duration::zero(), run_step); });
}

}  // namespace remora
