#pragma once

#include <deque>
#include <string>

#include "recovery/rebuild.h"
#include "rpc/host_channels.h"

namespace remora::recovery {

struct RecoveryOptions {
  Snapshot backup;  // May be empty.
  Declarations declarations;
  bool skips_unrecoverable = false;  // Otherwise an unrecoverable volume is an error.
  bool is_dry_run = false;
  // If not zero, the run repeats the one that froze the generation at this revision of etcd, and
  // fails if another one has started since.
  Revision resumed_revision = 0;
};

// One run of `remora metadata recover`:
// 1. Survey: finds the hosts, and checks that each answers. Changes nothing.
// 2. Freezes the generation. The revision of that write is a lock for the remaining steps.
// 3. Seal: each host fences every running epoch and reports its replicas. Guests now wait.
// 4. Writes the rebuilt keys, and opens the next generation.
// A run that fails or is killed after step 1 leaves the metadata frozen, and is simply repeated:
// by the operator, or by a RecoveryResumer once the run's lease has expired.
class MetadataRecovery {
 public:
  // `store` has no GenerationGuard. `network` has an administrator's certificate.
  MetadataRecovery(EventLoop& loop, Network& network, KeyValueStore& store,
                   RecoveryOptions options);

  // `on_seal` runs just before step 3.
  void start(ResultCallback<proto::RecoveryReport> done, Callback<void()> on_seal = [] {});

 private:
  bool is_sealing() const { return lock_revision_ != 0; }
  void start_round();
  void collect_inventories();
  void request_next_inventory();
  void finish_round();
  void update_rebuilt_metadata();
  void skip_failed_hosts();
  std::map<std::string, absl::Status> list_missing_hosts() const;
  std::string describe_missing_hosts() const;
  void retry_round(const absl::Status& cause);
  void acquire_lease();
  void renew_lease(LeaseId lease);
  void freeze_generation(LeaseId lease);
  void plan_transactions();
  void write_next_transaction();
  void open_generation();
  void execute_with_retries(Transaction transaction, Callback<void(const TransactionResult&)> done);
  void finish(absl::StatusOr<proto::RecoveryReport> result);

  EventLoop& loop_;
  KeyValueStore& store_;
  RecoveryOptions options_;
  ResultCallback<proto::RecoveryReport> done_;
  Callback<void()> on_seal_;
  SnapshotReader reader_;
  Instant deadline_;  // Of the survey, and then of the seal.

  Snapshot etcd_;
  std::map<std::string, std::string> addresses_;  // By host.
  std::map<std::string, absl::Status> host_failures_;
  std::deque<std::string> unasked_hosts_;  // In this round.
  size_t pending_count_ = 0;               // Of inventory requests, and then of transactions.
  size_t previous_host_count_ = 0;
  Inventories inventories_;
  RebuiltMetadata rebuilt_;
  Duration rebuild_duration_{};

  Revision lock_revision_ = 0;
  proto::Generation generation_;  // The one that the hosts are sealed for.
  bool has_skipped_sealed_host_ = false;
  std::deque<Transaction> transactions_;
  rpc::HostChannels channels_;
  Timer timer_;
  Timer lease_timer_{loop_};
  Lifetime lifetime_;
};

}  // namespace remora::recovery
