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
};

// One run of `remora metadata recover`:
// 1. Survey: finds the hosts, and checks that each answers. Changes nothing.
// 2. Freezes the generation. The revision of that write is a lock for the remaining steps.
// 3. Seal: each host fences every running epoch and reports its replicas. Guests now wait.
// 4. Writes the rebuilt keys, and opens the next generation.
// A run that fails or is killed after step 1 leaves the metadata frozen, and is simply repeated.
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
  void finish_round();
  void skip_unneeded_hosts();
  std::string describe_missing_hosts() const;
  void retry_round(const absl::Status& cause, Duration deadline_extension = {});
  void freeze_generation();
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
  size_t pending_count_ = 0;  // Of inventory requests, and then of transactions.
  size_t previous_host_count_ = 0;
  Inventories inventories_;
  RebuiltMetadata rebuilt_;

  Revision lock_revision_ = 0;
  uint64_t generation_ = 0;  // The one that the hosts are sealed for.
  size_t surveyed_volume_count_ = 0;
  std::deque<Transaction> transactions_;
  rpc::HostChannels channels_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace remora::recovery
