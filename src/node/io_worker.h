#pragma once

#include "metadata/cross_thread_store.h"
#include "metadata/generation_guard.h"
#include "node/bulk_relay.h"
#include "node/rewrite_throttle.h"
#include "node/volume_commands.h"
#include "proto/copy_limits.pb.h"
#include "replication/member/member_service.h"
#include "replication/snapshot/ancestor_cache.h"

namespace remora {

// What a host's I/O threads share. They use the control thread's objects only by posting to it.
struct WorkerContext {
  const HostContext& control;
  metadata::GenerationGuard& guard;
  rpc::Server& server;  // The control thread's, which routes every new connection.
  BulkRelay& bulk_relay;
  Exporter& exporter;
  CopyRates copy_rates;
};

// Everything on one I/O thread: some of the host's attachments, and the members of some of its
// stores. Thread ownership: that thread, also for construction and destruction.
class IoWorker {
 public:
  struct Events {
    Callback<void()> on_attachments_loaded;
    // Some of the commit latencies of this thread's guests, for the copy rates. A store that is not
    // copying gets only those that it needs for its reference, and to know that there are guests.
    Callback<void(std::vector<Duration>, bool is_for_all_stores)> on_commit_latencies;
    Callback<bool(Instant now)> is_any_thread_copying;
    // Leads to acquire_rewrite() of one thread, so that the host has one rate.
    Callback<void(const Rewrite&, Rewrite::StartCallback)> pace_rewrite;
    // This thread copies until then.
    std::atomic<Instant>& copy_end_time;
  };

  IoWorker(const WorkerContext& context, NodeThread thread, Events events);

  AttachmentTable& get_attachments() { return attachments_; }
  void set_store_conditions(StoreConditions stores) { host_.stores = std::move(stores); }
  // `store` belongs to this thread, and stays valid until remove_store().
  void add_store(Store& store, StoreContinuity continuity);
  void remove_store(StoreId id) { members_.erase(id); }
  MemberService& get_members(StoreId id) { return members_.at(id); }
  // Continues a detached connection to a volume of this thread, or to one of its stores. Closes
  // it if that store has been removed.
  void adopt_connection(const rpc::Route& route, std::unique_ptr<Stream> stream);
  void acquire_rewrite(const Rewrite& rewrite, Rewrite::StartCallback start);
  void record_commit_latencies(std::span<const Duration> latencies);
  // Returns the number of stores whose fills are waiting, or have progressed since the last call.
  int limit_copies(const proto::StoreCopyLimits& limits);

  // These two return this thread's part.
  proto::HostReport make_report() const;
  struct Statistics {
    GuestCounters guests;
    uint64_t ancestor_read_bytes = 0;
    uint64_t ancestor_fetched_bytes = 0;
    std::vector<proto::AttachmentStatistics> attachments;
    std::map<StoreId, proto::StoreStatistics> stores;
  };
  Statistics make_statistics() const;

 private:
  std::unique_ptr<Stream> connect_to_host(const std::string& name, rpc::TrafficClass traffic_class);
  void record_commit(Instant issue_time);

  const WorkerContext context_;
  Network& network_;
  Events events_;
  std::vector<Duration> commit_latencies_;
  Instant next_latency_batch_time_ = Instant::min();
  Instant next_shared_batch_time_ = Instant::min();  // The next one for all stores is due then.
  Timer latency_timer_;
  RewriteThrottle rewrite_throttle_;
  metadata::CrossThreadStore key_values_;
  rpc::HostChannels channels_;
  HostContext host_;
  std::map<StoreId, MemberService> members_;
  std::map<StoreId, uint64_t> filled_bytes_;  // At the last limit_copies().
  rpc::Server volume_server_;
  AncestorCache ancestor_cache_{host_, volume_server_};
  AttachmentTable attachments_;
  VolumeCommands commands_;
};

}  // namespace remora
