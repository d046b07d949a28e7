#pragma once

#include <vector>

#include "frontend/common/export_context.h"
#include "frontend/common/request_limits.h"

namespace remora::nbd {

// Bounds the requests and the memory of all connections of one volume together.
class VolumeBudget {
 public:
  struct Usage {
    size_t request_count = 0;
    size_t size_bytes = 0;
  };

  // Twice the limits of a connection, so that one whose client has stopped blocks no other.
  static constexpr Usage kLimit{2 * kMaxRequestsInFlight, 2 * kMaxBufferedBytes};
  // What each connection may use even while the volume is at its limit.
  static constexpr Usage kReservation{1, 128 * kKiB};

  // One connection's part of the budget.
  class Account {
   public:
    explicit Account(VolumeBudget& budget) : budget_(budget) {}
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;

    // Returns whether another request with `size_bytes` fits. If not, the account waits, and the
    // export's update is scheduled when that may have changed. Other accounts leave capacity for
    // the one that has waited longest.
    bool admit_request(size_t size_bytes);
    void stop_waiting();
    void set_usage(Usage usage);

   private:
    VolumeBudget& budget_;
    Usage usage_;
    size_t awaited_bytes_ = 0;
  };

  explicit VolumeBudget(ExportContext& context) : context_(context) {}

 private:
  ExportContext& context_;
  Usage usage_;
  std::vector<Account*> waiting_accounts_;  // Oldest first.
};

}  // namespace remora::nbd
