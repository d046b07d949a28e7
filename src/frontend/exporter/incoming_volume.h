#pragma once

#include <map>
#include <mutex>
#include <string>

#include "frontend/common/export_context.h"

namespace remora {

// One export of a libvirt domain that migrates to this host. The domain's first write makes its
// source stale, so it waits until all the domain's volumes have left the source. NBD would
// otherwise switch over only the written volume. That includes volumes without a client: after a
// crash, QEMU reconnects an NBD disk only for a request.
class IncomingVolume {
 public:
  // Shared by the threads of all exports. It outlives them.
  class Registry {
    friend IncomingVolume;
    std::mutex mutex_;
    std::map<AttachmentId, IncomingVolume*> volumes_;
  };

  IncomingVolume(Registry& registry, EventLoop& loop, AttachmentId id, ExportContext& context);
  ~IncomingVolume();

  // Call it at each preparation for a domain.
  void set_domain_uuid(const std::string& uuid);
  // Call it when the count or ExportContext::is_awaiting_switchover may have changed.
  void update_state(size_t connection_count);

 private:
  struct Address {
    EventLoop* loop;
    AttachmentId id;
    bool operator==(const Address&) const = default;
  };

  // Runs `task` on the volume's thread, with null if the volume is no longer registered.
  static void post_task(Registry& registry, Address address, Callback<void(IncomingVolume*)> task);
  static void post_reply(Registry& registry, Address requester);
  void await_first_mutation();
  void handle_first_mutation();
  void request_switchovers();
  void cancel_requests();
  void handle_request(Address requester);
  void handle_cancellation(Address requester);

  Registry& registry_;
  EventLoop& loop_;
  const AttachmentId id_;
  ExportContext& context_;
  std::string domain_uuid_;  // Guarded by the registry's mutex.
  std::vector<Address> requesters_;
  std::vector<Address> requested_volumes_;
  size_t missing_reply_count_ = 0;
  size_t connection_count_ = 0;
  Timer retry_timer_{loop_};
  bool has_barrier_ = false;
  bool has_watcher_barrier_ = false;
  bool has_started_guest_ = false;
};

}  // namespace remora
