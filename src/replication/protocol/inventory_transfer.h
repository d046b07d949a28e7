// Sends a host's inventory in pages, since its records can exceed an RPC frame. All pages are
// ranges of one serialized inventory, so the receiver sees the stores at one time.
#pragma once

#include <list>
#include <string>

#include "proto/recovery.pb.h"
#include "rpc/channel.h"
#include "rpc/server.h"

namespace remora {

inline constexpr size_t kInventoryPageBytes = kMiB;
inline constexpr Duration kInventoryTimeout = 5s;  // For each page.

// The host's side. Retains an inventory until its last page is requested.
class InventorySender {
 public:
  // A further transfer ends the oldest one, and so does kIdleTimeout without a request.
  static constexpr size_t kMaxTransferCount = 4;
  static constexpr Duration kIdleTimeout = 60s;

  explicit InventorySender(EventLoop& loop) : loop_(loop), timer_(loop) {}

  // Replies with `inventory` itself if it fits one page, or if `request` accepts no pages.
  void start_transfer(const proto::InventoryRequest& request, const proto::Inventory& inventory,
                      rpc::Responder responder);
  // Fails with kNotFound if the transfer has ended.
  void send_page(uint64_t transfer_id, uint64_t offset, rpc::Responder responder);

 private:
  struct Transfer {
    uint64_t id = 0;
    std::string content;
  };

  EventLoop& loop_;
  std::list<Transfer> transfers_;  // The oldest is first.
  Timer timer_;
};

// Returns the whole inventory or an error. Destroying `channel` drops `done`.
void fetch_inventory(rpc::Channel& channel, const proto::Generation& next_generation,
                     ResultCallback<proto::Inventory> done);

}  // namespace remora
