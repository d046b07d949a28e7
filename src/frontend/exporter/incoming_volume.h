#pragma once

#include <map>
#include <mutex>
#include <string>

#include "frontend/common/export_context.h"
#include "io/switchover_listener.h"

namespace remora {

// One export of a libvirt domain that migrates to this host. The domain's first write makes its
// source stale. So it waits until all the domain's volumes have switched over, and then until the
// migration of each is final. It fails if the source has kept or regained one of them.
// That includes volumes without a client: after a crash, QEMU reconnects an NBD disk only for a
// request.
class IncomingVolume {
 public:
  // Shared by the threads of all exports. It outlives them.
  class Registry {
    friend IncomingVolume;
    std::mutex mutex_;
    std::map<AttachmentId, IncomingVolume*> volumes_;
  };

  // `is_reserved` returns false once the hook has released this instance of the domain.
  IncomingVolume(Registry& registry, EventLoop& loop, AttachmentId id, ExportContext& context,
                 Callback<bool()> is_reserved);
  ~IncomingVolume();

  // See SwitchoverListener.
  void set_attachment(IncomingAttachment& attachment) { attachment_ = &attachment; }
  void handle_preparation(const std::string& domain_uuid);
  void handle_earlier_switchover(const std::string& domain_uuid);
  bool admit_writes();
  // Call it when the count or ExportContext::is_awaiting_switchover may have changed.
  void update_state(size_t connection_count);

 private:
  enum class Stage : uint8_t {
    kAdmitting,  // Writes proceed.
    kRestarted,  // The migration may have become final before the daemon's restart.
    kAwaitingWrite,
    kSwitching,   // Waits for the switchover of all volumes.
    kFinalizing,  // Waits for IncomingAttachment::finalize_migration() on all volumes.
  };
  struct Address {
    EventLoop* loop;
    AttachmentId id;
  };
  struct Request {
    Address requester;
    uint64_t round;
  };

  // Runs `task` on the volume's thread, with null if the volume is no longer registered.
  static void post_task(Registry& registry, Address address, Callback<void(IncomingVolume*)> task);
  static void post_reply(Registry& registry, Request request, bool is_aborted);

  void register_domain(const std::string& domain_uuid);
  std::vector<Address> list_domain_volumes() const;
  void await_first_mutation();
  void handle_first_mutation();
  void set_stage(Stage stage);
  void start_round(Stage stage);
  void handle_reply(uint64_t round, bool is_aborted);
  void cancel_round();

  bool is_aborted();
  void handle_request(Request request, Stage stage);
  void handle_cancellation(AttachmentId requester_id);

  Registry& registry_;
  EventLoop& loop_;
  const AttachmentId id_;
  ExportContext& context_;
  Callback<bool()> is_reserved_;
  IncomingAttachment* attachment_ = nullptr;
  std::string domain_uuid_;  // Guarded by the registry's mutex.
  size_t connection_count_ = 0;

  // As the written volume.
  Stage stage_ = Stage::kAdmitting;
  uint64_t round_ = 0;
  size_t missing_reply_count_ = 0;
  Timer retry_timer_{loop_};
  bool has_barrier_ = false;
  bool has_watcher_barrier_ = false;

  // As one of the domain's volumes.
  std::vector<Request> switchover_requests_;
  std::vector<Request> finalization_requests_;
  bool has_started_guest_ = false;
  bool is_final_ = false;  // Stays true during a takeover.
  Lifetime lifetime_;
};

}  // namespace remora
