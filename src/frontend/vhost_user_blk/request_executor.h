#pragma once

#include "base/slot_pool.h"
#include "frontend/common/export_context.h"
#include "frontend/vhost_user_blk/block_request.h"

namespace remora::vhost {

// Runs one connection's requests on the device. A write's data is copied out of guest memory once,
// before the device sees it, so the guest cannot change it under its checksum.
class RequestExecutor {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // The request's data and status are in guest memory. May run inside execute_request().
    virtual void handle_completion(uint16_t head_index, uint32_t written_bytes) = 0;
  };

  RequestExecutor(ExportContext& context, GuestMemory& memory)
      : context_(context), memory_(memory) {}

  // If it returns false, the export's update is scheduled when that may have changed.
  bool check_capacity();
  // Requires check_capacity(). Returns the bytes of payload. `listener` stays valid until the
  // completion or abandon_requests().
  size_t execute_request(DescriptorChain chain, Listener& listener);
  // Makes the mutations in flight orphans. Guest memory is not accessed again.
  void abandon_requests();
  bool is_idle() const { return requests_.size() == 0; }

 private:
  struct Request {
    BlockRequest block;
    DescriptorChain chain;
    Buffer read_data;
    Listener* listener;
  };

  void submit_request(Request request, Buffer write_data);
  void complete_request(SlotPool<Request>::Slot slot, IoError error);
  void reject_request(const DescriptorChain& chain, Listener& listener, const absl::Status& cause);
  void finish_request(const DescriptorChain& chain, Listener& listener, RequestStatus status,
                      Bytes data = {});

  ExportContext& context_;
  GuestMemory& memory_;
  SlotPool<Request> requests_;
  size_t bytes_in_flight_ = 0;
  size_t mutations_in_flight_ = 0;
  bool is_capacity_awaited_ = false;
  bool is_abandoned_ = false;
  bool has_logged_rejection_ = false;  // A guest must not be able to fill the log.
  Lifetime lifetime_;
};

}  // namespace remora::vhost
