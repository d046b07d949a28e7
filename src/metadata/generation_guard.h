#pragma once

#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "metadata/encoding.h"
#include "metadata/generation.h"
#include "proto/recovery.pb.h"

namespace remora::metadata {

// Decodes kGenerationKey. A malformed value is frozen, so that a recovery replaces it.
Versioned<proto::Generation> decode_generation(const KeyValue& entry);

// A daemon's view of etcd, in which an etcd that has lost data is unavailable.
//
// Each read and transaction also checks the generation key, atomically, and revisions include the
// generation. etcd has lost data if its revision is below that of an earlier result, if a
// condition finds a key older than expected, or if its generation has the known number with another
// id. etcd can return a stale read, so a read that shows a loss is repeated through its Raft log.
// If that confirms the loss, the guard freezes the generation, which also stops the daemons that
// cannot tell. Until a recovery opens the next one, requests fail with kUnavailable and watches are
// silent; afterwards each watch starts with a snapshot.
class GenerationGuard final : public KeyValueStore {
 public:
  // `on_disruption` runs regularly while get_status() is an error, and when the generation changes.
  // `store` and this object outlive the watches.
  GenerationGuard(EventLoop& loop, KeyValueStore& store, std::string daemon_name,
                  Callback<void()> on_disruption);

  // Says why etcd must not be used. OK during a mere outage.
  const absl::Status& get_status() const { return status_; }
  // True from a change of the generation until each watch that existed then has delivered its
  // snapshot.
  bool has_outdated_watches() const;
  // The last open generation that a request has found.
  uint64_t get_generation() const { return generation_.record.number(); }
  const proto::Generation& get_generation_record() const { return generation_.record; }
  uint64_t get_required_generation() const { return required_generation_; }
  // From now on a lower generation counts as a loss of data, also for requests in flight.
  void require_generation(uint64_t generation);
  // Treats it as a loss of data unless the first of `keys` that exists has at least `revision`.
  // `source` names who knows of that revision.
  void require_revision(const std::vector<std::string>& keys, Revision revision, std::string source,
                        StatusCallback done);

  // For a loss of data that the caller has found in the value of `key` at `revision`. Does nothing
  // if that value turns out to be stale.
  void report_loss(const std::string& key, Revision revision, const std::string& cause);

  void read(const std::string& key, ResultCallback<KeyValue> done) override;
  void read_page(const std::string& prefix, const std::string& first_key, size_t max_key_count,
                 ResultCallback<std::vector<KeyValue>> done) override;
  void execute(Transaction transaction, ResultCallback<TransactionResult> done) override;
  std::unique_ptr<Watch> watch(const std::string& prefix,
                               Callback<void(const WatchUpdate&)> on_update) override;
  void grant_lease(Duration time_to_live, ResultCallback<LeaseId> done) override {
    store_.grant_lease(time_to_live, std::move(done));
  }
  void renew_lease(LeaseId lease, StatusCallback done) override {
    store_.renew_lease(lease, std::move(done));
  }

 private:
  class GuardedWatch;
  struct Request {
    Transaction transaction;
    Revision min_key_revision = 0;  // These two are those of require_revision().
    std::string source;
    ResultCallback<TransactionResult> done;
    Versioned<proto::Generation> assumed_generation;
    Revision min_store_revision = 0;
  };

  void send_request(Request request);
  void handle_result(Request request, TransactionResult result);
  void handle_confirmed_loss(const std::string& cause);
  std::string describe_loss(const Request& request, const TransactionResult& result,
                            const proto::Generation& generation) const;
  void freeze_generation(Versioned<proto::Generation>& generation, const std::string& cause);
  void write_freeze(const Versioned<proto::Generation>& generation);
  void suspend_use(const std::string& cause);
  void accept_generation(const Versioned<proto::Generation>& generation);
  void poll_generation();

  EventLoop& loop_;
  KeyValueStore& store_;
  const std::string daemon_name_;
  Callback<void()> on_disruption_;
  Versioned<proto::Generation> generation_;  // With etcd's own revision.
  // Replaces the generation of the same revision until etcd has answered write_freeze().
  std::optional<Versioned<proto::Generation>> pending_freeze_;
  uint64_t required_generation_ = 0;
  Revision newest_revision_ = 0;  // Of the linearizable results.
  absl::Status status_;
  std::list<GuardedWatch*> watches_;
  Timer poll_timer_;
  Timer freeze_timer_{loop_};
  Lifetime lifetime_;
  std::unique_ptr<Watch> generation_watch_;
};

}  // namespace remora::metadata
