#pragma once

#include <bitset>
#include <optional>

#include "base/slot_pool.h"
#include "frontend/common/export_context.h"
#include "frontend/common/write_progress.h"
#include "frontend/vhost_user_blk/block_request.h"
#include "frontend/vhost_user_blk/committed_range_table.h"

namespace remora::vhost {

// Runs one connection's requests on the device. A write's data is copied out of guest memory once,
// before the device sees it, so the guest cannot change it under its checksum.
class RequestExecutor {
 public:
  using RequestSlot = uint32_t;

  // A longer read or write reaches the device in several parts, each of which needs capacity.
  static constexpr uint64_t kMaxPartBytes = kMiB;
  // What the in-flight record can count. A request that would exceed it has longer parts.
  static constexpr uint64_t kMaxPartCount = 254;

  // The result of starting one part.
  struct Progress {
    size_t payload_bytes = 0;
    std::optional<RequestSlot> unfinished_request;  // For submit_next_part().
  };

  class Listener {
   public:
    virtual ~Listener() = default;
    virtual uint32_t get_queue_index() const = 0;
    // The mutation's first `completed_part_count` parts have taken effect.
    virtual void handle_progress(uint16_t head_index, uint8_t completed_part_count) = 0;
    // The request's data and status are in guest memory. May run inside execute_request().
    virtual void handle_completion(uint16_t head_index, uint32_t written_bytes) = 0;
  };

  // `committed_ranges` is not used after abandon_requests().
  RequestExecutor(ExportContext& context, GuestMemory& memory,
                  CommittedRangeTable& committed_ranges)
      : context_(context), memory_(memory), committed_ranges_(committed_ranges) {}

  CommittedRangeTable& get_committed_ranges() { return committed_ranges_; }

  // Call it once a request is visible. If it returns false, the export's update is scheduled when
  // that may have changed.
  // Recovered mutations have twice the limits, so that the reads that await them leave capacity.
  bool check_capacity(std::optional<RequestSlot> unfinished_request);
  // If true, execute_request() accepts a recovered chain without check_capacity().
  bool can_recover_request() const;
  bool is_recovered_mutation(RequestSlot slot) const {
    return requests_[slot].chain.is_recovered && requests_[slot].block.is_mutation();
  }
  // Both require check_capacity(). `listener` stays valid until the completion or
  // abandon_requests(). execute_request() submits no part of a recovered chain. A takeover may have
  // adopted a recovered mutation, so overlapping reads wait until it completes.
  Progress execute_request(DescriptorChain chain, Listener& listener);
  Progress submit_next_part(RequestSlot slot);
  // Makes the mutations in flight orphans. Guest memory is not accessed again.
  void abandon_requests();
  bool is_idle() const { return parts_.size() == 0; }

 private:
  struct Request {
    BlockRequest block;
    DescriptorChain chain;
    Listener* listener;
    uint64_t submitted_bytes = 0;
    uint64_t completed_bytes = 0;
    bool has_failed = false;
    std::bitset<kMaxPartCount + 1> completed_parts;  // The last bit stays clear.
    WriteProgress write_progress;
  };
  struct Part {
    RequestSlot request_slot;
    uint64_t offset_bytes;  // Within the request.
    uint64_t length_bytes;
    Buffer read_data;
    Buffer write_data{};
  };

  bool awaits_read_barrier(RequestSlot slot) const {
    return context_.read_barrier_count > 0 && !requests_[slot].block.is_mutation();
  }
  // Returns null if the device commits the mutation atomically.
  WriteProgress track_commits(const BlockRequest& block, CommittedRangeTable::RequestKey key);
  void submit_part(Part part, Buffer write_data);
  void handle_device_completion(SlotPool<Part>::Slot slot, IoError error);
  static void record_progress(Request& request, const Part& part);
  // Finishes the request after its last part.
  void complete_bytes(RequestSlot slot, uint64_t length_bytes);
  void unblock_reads(RequestSlot slot);
  void log_rejection(const absl::Status& cause);
  void reject_request(const DescriptorChain& chain, Listener& listener, const absl::Status& cause);
  void finish_request(const DescriptorChain& chain, Listener& listener, RequestStatus status,
                      uint64_t data_bytes = 0);

  ExportContext& context_;
  GuestMemory& memory_;
  CommittedRangeTable& committed_ranges_;
  SlotPool<Request> requests_;
  SlotPool<Part> parts_;  // In flight on the device.
  size_t bytes_in_flight_ = 0;
  size_t mutations_in_flight_ = 0;
  bool is_capacity_awaited_ = false;
  bool is_abandoned_ = false;
  bool has_logged_rejection_ = false;  // A guest must not be able to fill the log.
  Lifetime lifetime_;
};

}  // namespace remora::vhost
