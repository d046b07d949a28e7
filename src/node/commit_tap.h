#pragma once

#include <map>

#include "base/buffer.h"
#include "base/ring_buffer.h"
#include "io/event_loop.h"
#include "proto/backup.pb.h"
#include "replication/protocol/wire.h"

namespace remora {

// Buffers one epoch's committed records, with their commit times, until every export has read them.
// It never delays a write: at a limit it drops its slowest reader.
// Thread ownership: the volume's thread.
class CommitTap {
 public:
  static constexpr uint64_t kMaxBufferedBytes = 128 * kMiB;
  static constexpr uint64_t kMaxResponseBytes = kMiB;
  static constexpr Duration kReaderTimeout = 10s;

  explicit CommitTap(EventLoop& loop) : loop_(loop) {}

  // The reader gets the records that are added from now on, which follow `commit_point`.
  void add_reader(uint64_t reader_id, Sequence commit_point);
  void add_record(const RecordDescriptor& record, const Buffer& data);
  // Sets `records` and `has_more` of `response`, and returns the records' data.
  absl::StatusOr<std::vector<Buffer>> read_records(const proto::ReadTapRequest& request,
                                                   proto::ReadTapResponse& response);
  // Drops the readers that have sent no request for kReaderTimeout.
  void drop_idle_readers();

  bool has_readers() const { return !readers_.empty(); }
  uint64_t get_buffered_bytes() const { return buffered_bytes_; }

 private:
  struct Entry {
    RecordDescriptor record;
    Buffer data;
    Instant commit_time;

    uint64_t get_size_bytes() const { return sizeof(Entry) + data.size(); }
  };
  struct Reader {
    Sequence position;
    Instant request_time;
  };

  void discard_read_entries();

  EventLoop& loop_;
  RingBuffer<Entry> entries_;
  uint64_t buffered_bytes_ = 0;
  std::map<uint64_t, Reader> readers_;
};

}  // namespace remora
