#pragma once

#include <map>
#include <mutex>
#include <string>

#include "frontend/common/export_context.h"
#include "io/switchover_listener.h"

namespace remora {

// Delays the first write of a libvirt domain that has migrated to this host, which makes its source
// stale. It waits until all volumes of get_incoming_list_path() have switched over, and then until
// the migration of each is final. It fails if the source has kept or regained one of them, and
// waits while one has no export. That includes volumes without a client: after a crash, QEMU
// reconnects an NBD disk only for a request.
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

  void set_socket_directory(std::string directory) { socket_directory_ = std::move(directory); }
  // See SwitchoverListener.
  void set_attachment(IncomingAttachment& attachment) { attachment_ = &attachment; }
  bool admit_writes();
  // Call it when the count or ExportContext::is_awaiting_switchover may have changed.
  void update_state(size_t connection_count);

 private:
  enum class Stage : uint8_t {
    kAdmitting,  // Writes proceed.
    kAwaitingWrite,
    kSwitching,   // Waits for the switchover of all volumes.
    kFinalizing,  // Waits for IncomingAttachment::finalize_migration() on all volumes.
  };
  enum class Reply : uint8_t { kDone, kAborted, kNoExport };
  struct Request {
    AttachmentId requester_id;
    uint64_t round;
  };

  // Runs `task` on the volume's thread. Without that volume, it gets null, and may run at once.
  static void post_task(Registry& registry, AttachmentId id, Callback<void(IncomingVolume*)> task);
  static void post_reply(Registry& registry, Request request, Reply reply);

  std::string get_list_path(AttachmentId id) const;
  void await_first_mutation();
  void handle_first_mutation();
  void set_stage(Stage stage);
  void start_switchovers();
  void schedule_switchovers();
  void start_round(Stage stage);
  void handle_reply(uint64_t round, Reply reply);
  void cancel_round();

  Reply make_reply() const;
  void handle_request(Request request, Stage stage);
  void handle_cancellation(AttachmentId requester_id);

  Registry& registry_;
  EventLoop& loop_;
  const AttachmentId id_;
  ExportContext& context_;
  std::string socket_directory_;
  IncomingAttachment* attachment_ = nullptr;
  size_t connection_count_ = 0;

  // As the written volume.
  Stage stage_ = Stage::kAwaitingWrite;
  std::vector<AttachmentId> listed_ids_;
  uint64_t round_ = 0;
  size_t missing_reply_count_ = 0;
  Timer watcher_timer_{loop_};
  Timer round_timer_{loop_};
  bool has_logged_wait_ = false;
  bool has_barrier_ = false;
  bool has_watcher_barrier_ = false;

  // As one of the domain's volumes.
  std::map<AttachmentId, Request> switchover_requests_;  // The last of each requester.
  std::vector<Request> finalization_requests_;
  bool has_started_guest_ = false;
  Lifetime lifetime_;
};

}  // namespace remora
