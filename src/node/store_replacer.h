#pragma once

#include "node/erase_check.h"
#include "node/member_scan.h"
#include "node/store_set.h"
#include "rpc/server.h"

namespace remora {

// Decides when a host gives up a store that is out of service: by itself once members on other
// hosts prove that no write is lost with it, or on an operator's command.
//
// A defective store answers nothing from before it asks, so two stores are never discarded on the
// strength of each other's copies. Thread ownership: the host's event loop.
class StoreReplacer {
 public:
  // Answers kHostDiscardStore and kHostReadmitStore on `server`. The arguments outlive this object.
  StoreReplacer(HostContext& host, StoreSet& stores, rpc::Server& server);

 private:
  void check_stores();
  void discard_if_redundant(const DefectiveStore& store, Callback<void()> done);
  void discard_if_present(const DefectiveStore& store);
  void check_redundancy(const DefectiveStore& store, Redundancy required, StatusCallback done);
  void check_replicas(const DefectiveStore& store, Redundancy required, StatusCallback done);
  absl::StatusOr<std::vector<DefectiveStore>> find_stores(const proto::StoreRequest& request) const;
  void discard_stores(std::vector<DefectiveStore> stores, bool is_forced, StatusCallback done);
  absl::Status readmit_store(const proto::StoreRequest& request);

  HostContext& host_;
  StoreSet& stores_;
  const Instant start_time_;
  std::vector<ListedMember> scanned_members_;  // This host's, at the last scan.
  std::set<std::string> inspected_paths_;      // Those with a pending check_directory().
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace remora
