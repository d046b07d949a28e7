#pragma once

#include <memory>
#include <string>

#include "io/block_device.h"
#include "io/key_value_store.h"
#include "metadata/batching_store.h"
#include "node/duplicate_host_check.h"
#include "node/node_threads.h"
#include "node/recovery_service.h"
#include "node/restart_evidence.h"
#include "proto/statistics.pb.h"
#include "replication/member/copy_rate_controller.h"
#include "replication/protocol/host_context.h"

namespace remora {

struct NodeOptions {
  std::string host_name;
  std::string domain;
  std::string zone;
  std::string listen_address;
  std::string replaced_address;  // See DuplicateHostCheck.
  // Bounds of the rate at which each store sends background copies, and receives them.
  CopyRates copy_rates{.min_bytes_per_second = 64 * kMiB, .max_bytes_per_second = 4 * kGiB};
  int copy_dscp = 0;  // Marks the packets of their connections.
  ProcessIds process_ids{};
  // Empty, or one element for each data directory, in memory that outlives the process: each is
  // zero, or exactly as the previous daemon left it. See RestartEvidence.
  std::span<StoreWatermark> acknowledged_watermarks{};
  std::span<RestartProof> restart_proofs{};  // The same.
  // Optional. Returns HostReport.core_wait.
  std::function<std::string()> poll_core_wait{};
};

// One host: its replicas, its attachments and their RPC services. The daemon and the simulator run
// the same Node. The arguments outlive it. Thread ownership: the control thread. The other threads
// have stopped before it is destroyed.
class Node {
 public:
  // In a planned restart, guests wait on the connections that the previous process has passed on.
  enum class StartKind : uint8_t { kBoot, kPlannedRestart };

  Node(NodeThreads threads, KeyValueStore& key_values, std::span<DataDirectory* const> directories,
       Exporter& exporter, NodeOptions options);
  ~Node();

  // Opens the stores, registers the host and takes its attachments back. Attachments wait only
  // briefly for the stores, and not at all in a planned restart. Waits for as long as etcd is
  // unavailable. `done` runs when the host answers requests, and its stores are open or out of
  // service.
  void start(StartKind kind, StatusCallback done);
  // A clean shutdown, after which the stores open quickly and takeovers wait for no lease. Serves
  // guests until the stores are closed, or a timeout, and then for as long as `must_keep_serving`
  // returns true. Without that callback, its duration is bounded. Afterwards the node may only be
  // destroyed.
  void stop(Callback<void()> done, Callback<bool()> must_keep_serving = {});
  bool has_closed_stores() const { return has_closed_stores_; }
  // Destroys the exports and everything else of an I/O thread. Called there, after its loop has
  // stopped.
  void destroy_thread_state(size_t worker_index);

  // Empty before start() has read the host's watermark.
  const HostStores& get_stores() const { return stores_.get_stores(); }
  std::vector<proto::StoreReport> make_store_reports() const { return stores_.make_reports(); }
  bool is_opening_stores() const { return !stores_.is_opening_complete(); }

  // Copies the counters. Fails with kUnavailable until the host answers requests.
  void collect_statistics(ResultCallback<proto::HostStatistics> done) const;

 private:
  struct Services;

  void open_stores(StartKind kind);
  void handle_store_change();
  void start_services();
  absl::Status start_listener();
  void handle_metadata_disruption();
  proto::HostRecord make_host_record() const;
  void register_host();
  void notify_if_ready();
  void finish_start(const absl::Status& status);
  void close_stores();
  void release_leases();
  void stop_services();
  // Runs `step` after the returned function has been called, or after `timeout`.
  Callback<void()> schedule_stop_step(void (Node::*step)(), Duration timeout);

  const NodeThreads threads_;
  EventLoop& loop_ = threads_.control.loop;
  Network& network_ = threads_.control.network;
  Exporter& exporter_;
  const NodeOptions options_;
  metadata::BatchingStore batching_store_;
  metadata::GenerationGuard key_values_;
  metadata::HostDirectory hosts_;
  StatusCallback on_ready_;
  Callback<void()> on_stopped_;
  Callback<bool()> must_keep_serving_;
  DuplicateHostCheck duplicate_check_;
  StoreSet stores_;
  metadata::RecordCache<proto::RemovedHost> removed_hosts_;
  RecoveryService recovery_;
  std::unique_ptr<Services> services_;
  // Answers instead of the services while they wait for a recovery.
  std::optional<rpc::Server> recovery_server_;
  std::unique_ptr<Listener> listener_;
  Timer timer_;  // The timeout of start(), or of a step of stop().
  Lifetime stop_step_lifetime_;
  bool is_stopping_ = false;
  bool has_closed_stores_ = false;
  int unregistered_count_ = 0;  // Pending writes of the host record.
  bool are_attachments_loaded_ = false;
};

}  // namespace remora
