#pragma once

#include <memory>
#include <optional>

#include "replication/attachment/read_path.h"
#include "replication/snapshot/snapshot_reader.h"

namespace remora {

// A snapshot as a read-only device. Writes fail with kNotOwner, and so do reads while it has no
// reader.
class SnapshotDevice final : public BlockDevice {
 public:
  SnapshotDevice(EventLoop& loop, std::unique_ptr<SnapshotReader> reader, uint64_t size_bytes)
      : loop_(loop), size_bytes_(size_bytes) {
    set_reader(std::move(reader));
  }

  // `reader` may be null.
  void set_reader(std::unique_ptr<SnapshotReader> reader);
  bool has_reader() const { return source_.has_value(); }

  uint64_t get_size_bytes() const override { return size_bytes_; }
  bool is_read_only() const override { return true; }
  void read(uint64_t offset_bytes, Buffer destination, Completion done) override {
    reads_.read(offset_bytes, destination, std::move(done));
    schedule_failure();
  }
  void get_extents(uint64_t offset_bytes, uint64_t size_bytes, ExtentsCompletion done) override {
    reads_.get_extents(offset_bytes, size_bytes, std::move(done));
    schedule_failure();
  }
  void write(uint64_t /*offset_bytes*/, Buffer /*data*/, Completion done) override {
    refuse_write(std::move(done));
  }
  void write_zeroes(uint64_t /*offset_bytes*/, uint64_t /*size_bytes*/, Completion done) override {
    refuse_write(std::move(done));
  }
  void handle_guest_event(GuestEvent /*event*/) override {}

 private:
  class Source final : public BlockReader {
   public:
    explicit Source(std::unique_ptr<SnapshotReader> reader) : reader_(std::move(reader)) {}
    void read(const ReadQuery& query, BlockReader::Completion done) override;

   private:
    std::unique_ptr<SnapshotReader> reader_;
  };

  void refuse_write(Completion done);
  // Of all reads, unless there is a reader.
  void schedule_failure();

  EventLoop& loop_;
  const uint64_t size_bytes_;
  std::optional<Source> source_;
  ReadPath reads_;
  Lifetime lifetime_;
};

}  // namespace remora
