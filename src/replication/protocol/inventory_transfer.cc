#include "replication/protocol/inventory_transfer.h"

#include <algorithm>
#include <limits>

namespace remora {
namespace {

// `content` holds the pages before the one that `request` selects.
void fetch_page(rpc::Channel& channel, proto::InventoryRequest request, std::string content,
                ResultCallback<proto::Inventory> done) {
  auto handle_reply = [&channel, request, content = std::move(content),
                       done = std::move(done)](absl::StatusOr<proto::Inventory> reply) mutable {
    if (!reply.ok() || (!reply->has_page() && content.empty())) return done(std::move(reply));
    const proto::Inventory::Page& page = reply->page();
    content += page.content();
    if (!page.content().empty() && content.size() < page.total_bytes()) {
      // A daemon of version 0.5.0 ignores the other fields, and must not seal again.
      request.clear_next_generation();
      request.set_transfer_id(page.transfer_id());
      request.set_offset(content.size());
      return fetch_page(channel, std::move(request), std::move(content), std::move(done));
    }
    proto::Inventory inventory;
    if (page.content().empty() || content.size() != page.total_bytes() ||
        !inventory.ParseFromString(content)) {
      return done(absl::DataLossError(
          fmt::format("the inventory's pages are malformed: received_bytes={}, total_bytes={}",
                      content.size(), page.total_bytes())));
    }
    done(std::move(inventory));
  };
  channel.call(rpc::kGetInventory, request, kInventoryTimeout, std::move(handle_reply));
}

}  // namespace

void InventorySender::start_transfer(const proto::InventoryRequest& request,
                                     const proto::Inventory& inventory, rpc::Responder responder) {
  // Protocol Buffers would serialize it as an empty message, which lists no replica.
  const size_t total_bytes = inventory.ByteSizeLong();
  if (std::cmp_greater(total_bytes, std::numeric_limits<int>::max())) {
    return responder.fail(absl::ResourceExhaustedError(
        fmt::format("inventory_bytes={} exceeds the limit of 2 GiB", total_bytes)));
  }
  if (!request.accepts_pages() || total_bytes <= kInventoryPageBytes)
    return responder.reply(inventory);
  if (transfers_.size() == kMaxTransferCount) transfers_.pop_front();
  // Random, so that a restarted daemon does not continue its predecessor's transfer.
  const uint64_t id = std::max<uint64_t>(loop_.draw_random(), 1);
  transfers_.push_back({id, inventory.SerializeAsString()});
  send_page(id, 0, std::move(responder));
}

void InventorySender::send_page(uint64_t transfer_id, uint64_t offset, rpc::Responder responder) {
  const auto transfer = std::ranges::find(transfers_, transfer_id, &Transfer::id);
  if (transfer == transfers_.end() || offset >= transfer->content.size()) {
    return responder.fail(absl::NotFoundError(fmt::format(
        "the host has no inventory page for transfer_id={:x}, offset={}", transfer_id, offset)));
  }
  proto::Inventory reply;
  proto::Inventory::Page& page = *reply.mutable_page();
  page.set_transfer_id(transfer_id);
  page.set_total_bytes(transfer->content.size());
  page.set_content(transfer->content.substr(offset, kInventoryPageBytes));
  if (offset + page.content().size() == page.total_bytes()) transfers_.erase(transfer);
  timer_.start(kIdleTimeout, [this] { transfers_.clear(); });
  responder.reply(reply);
}

void fetch_inventory(rpc::Channel& channel, const proto::Generation& next_generation,
                     ResultCallback<proto::Inventory> done) {
  proto::InventoryRequest request;
  *request.mutable_next_generation() = next_generation;
  request.set_accepts_pages(true);
  fetch_page(channel, std::move(request), {}, std::move(done));
}

}  // namespace remora
