#pragma once

#include <string>
#include <utility>

#include "frontend/common/guest_start.h"
#include "io/block_device.h"

namespace remora {

// State that the sessions of one export share, whatever their protocol.
struct ExportContext {
  std::string name;
  BlockDevice& device;
  // Asks the owner to call update_sessions() on each of the export's servers, once control has
  // returned to the event loop.
  Callback<void()> schedule_update;
  Callback<void(GuestStart)> report_start = [](GuestStart /*start*/) {};
  std::string serial = name;
  // False in the connection keeper, which answers control messages and executes no request.
  bool executes_requests = true;
  // The device's size may be outdated until a migration to it has switched over.
  bool is_awaiting_switchover = false;
  // Mutations in flight whose client has disconnected. The client may resend them on another
  // connection and then overwrite them, so no request reaches the device until this is zero.
  size_t orphaned_mutation_count = 0;
  // Servers at their limit of closed connections with reads in flight. No further read reaches the
  // device until this is zero. Mutations do, because those reads may be waiting for them.
  size_t read_barrier_count = 0;
  // True if the client of one of several connections has closed it, and its session has not handled
  // that yet. A session calls it between receiving a request and executing it. If it is true, the
  // request may be newer than the close or belong to that connection, and waits for an update.
  Callback<bool()> has_unhandled_close = [] { return false; };
  Callback<void()> on_first_mutation{};  // May set a barrier.
  // True while that mutation may not be the guest's: see kGuestStartFifoSuffix.
  Callback<bool()> must_delay_first_mutation = [] { return false; };

  bool has_current_size() const { return executes_requests && !is_awaiting_switchover; }
  void announce_mutation() {
    if (on_first_mutation) std::exchange(on_first_mutation, {})();
  }

  // A barrier delays new requests, and counts as one orphaned mutation. The caller keeps `is_set`.
  void update_barrier(bool& is_set, bool should_be_set) {
    update_count(orphaned_mutation_count, is_set, should_be_set);
  }
  void update_read_barrier(bool& is_set, bool should_be_set) {
    update_count(read_barrier_count, is_set, should_be_set);
  }

 private:
  void update_count(size_t& count, bool& is_set, bool should_be_set) {
    if (std::exchange(is_set, should_be_set) == should_be_set) return;
    is_set ? ++count : --count;
    schedule_update();
  }
};

}  // namespace remora
