#pragma once

#include <map>
#include <string>
#include <vector>

#include "io/key_value_store.h"
#include "simulation/io/scheduler.h"

namespace remora::sim {

// The state of one simulated etcd cluster. Its methods take effect at once, so a test can use them
// to prepare and inspect keys. Code under test uses SimulatedKeyValueStore.
class KeyValueService {
 public:
  // Receives one revision's changes. A deleted key has revision zero.
  using Observer = Callback<void(const std::vector<KeyValue>&)>;

  explicit KeyValueService(Scheduler& scheduler) : scheduler_(scheduler) {}

  KeyValue read(const std::string& key) const;
  std::vector<KeyValue> read_prefix(const std::string& prefix) const;  // By ascending key.
  // Rejects what etcd rejects: a repeated key, more than 128 operations, or an expired lease.
  absl::StatusOr<TransactionResult> execute(const Transaction& transaction);
  Revision get_revision() const { return revision_; }

  LeaseId grant_lease(Duration time_to_live);
  absl::Status renew_lease(LeaseId lease);
  // Deletes the lease and its keys, as its expiry does.
  void revoke_lease(LeaseId lease);

  // During an outage, requests time out, watches are silent and no lease expires. Its end renews
  // every lease, as the election of an etcd leader does.
  void set_available(bool is_available);
  bool is_available() const { return is_available_; }

  // Models the restore of a backup: keys and the revision return to an earlier state, leases end,
  // and watches start again. A default Backup is a new etcd.
  struct Backup {
    Revision revision = 1;
    std::vector<KeyValue> entries;
  };
  Backup take_backup() const;
  void restore_backup(const Backup& backup);
  // Sets TransactionResult::is_restored, also for a transaction whose observer calls this.
  void set_restored(bool is_restored) { is_restored_ = is_restored; }

  // Whether the client of the running transaction had seen the revision decrease when it sent it.
  void set_rollback_known(bool is_known) { is_rollback_known_ = is_known; }
  bool is_rollback_known() const { return is_rollback_known_; }

  // When the client of the running transaction sent it.
  void set_send_time(Duration time) { send_time_ = time; }
  Duration get_send_time() const { return send_time_; }

  // `observer` runs inside each later modification until it is removed, and must not modify keys.
  // A restore calls it with no changes. Modifications of no key under `prefix` are omitted.
  uint64_t add_observer(Observer observer, const std::string& prefix = "");
  void remove_observer(uint64_t id);

 private:
  struct Entry {
    std::string value;
    Revision revision = 0;
    LeaseId lease = 0;
  };
  struct Lease {
    Duration time_to_live{};
    Duration deadline{};
  };

  absl::Status validate_transaction(const Transaction& transaction) const;
  void apply_mutations(const Transaction& transaction);
  void notify_observers(const std::vector<KeyValue>& changes);
  void extend_lease(LeaseId id, Lease& lease);

  Scheduler& scheduler_;
  Revision revision_ = 1;
  std::map<std::string, Entry> entries_;
  std::map<LeaseId, Lease> leases_;
  LeaseId last_lease_id_ = 0;
  std::map<uint64_t, Observer> observers_;
  std::multimap<std::string, uint64_t, std::less<>> observer_ids_by_prefix_;
  uint64_t last_observer_id_ = 0;
  bool is_available_ = true;
  bool is_restored_ = false;
  bool is_rollback_known_ = false;
  Duration send_time_{};
  Lifetime lifetime_;
};

}  // namespace remora::sim
