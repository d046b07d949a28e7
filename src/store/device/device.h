#pragma once

#include <set>

#include "base/slot_pool.h"
#include "io/disk.h"
#include "io/event_loop.h"
#include "store/contract/store.h"
#include "store/device/background_queue.h"
#include "store/device/hang_detector.h"
#include "store/format/geometry.h"
#include "store/format/map_database.h"

namespace remora::store {

// A store's access to its data file and map database. The first failed mutation takes it out of
// service: nothing more is written, and every later completion receives kDeviceFailed. Destruction
// drops all completions. Those of up to 24 bytes cause no allocation.
//
// A full file system is no failure: writes and map updates wait until it has space.
class Device {
 public:
  Device(EventLoop& loop, Disk& disk, MapDatabase& database)
      : loop_(loop),
        disk_(disk),
        database_(database),
        background_(loop),
        retry_timer_(loop),
        map_timer_(loop) {}

  EventLoop& get_loop() const { return loop_; }
  const absl::Status& get_health() const { return health_; }
  IoError get_error() const { return health_.ok() ? IoError::kNone : IoError::kDeviceFailed; }
  bool is_failed() const { return !health_.ok(); }
  StoreActivity& get_activity() { return activity_; }
  // Takes the device out of service if a file of the map was deleted, without which nothing in the
  // data file is durable. A synced write() calls it before it completes.
  void detect_deleted_map();
  // True if the data file or the map database has stopped completing requests. Call it
  // periodically.
  bool detect_hang();
  void set_failure_listener(Callback<void()> listener) { failure_listener_ = std::move(listener); }
  // Off at first, because opening and closing a store must end.
  void set_writes_wait_for_space(bool waits_for_space) { waits_for_space_ = waits_for_space; }
  bool is_map_full() const { return is_map_full_; }
  int64_t get_map_headroom_bytes() const { return database_.get_headroom_bytes(); }
  bool is_waiting_for_space() const { return is_map_full_ || !blocked_writes_.empty(); }
  // `listener` runs periodically while the map database waits for space.
  void set_full_map_listener(Callback<void()> listener) {
    full_map_listener_ = std::move(listener);
  }
  bool has_blocked_synced_write() const;  // Or one of a batch.
  // `listener` runs periodically while a write waits for space.
  void set_blocked_write_listener(Callback<void()> listener) {
    blocked_write_listener_ = std::move(listener);
  }
  // Keeps the first `status` that is not OK.
  void record_status(const absl::Status& status);
  // Takes the device out of service. `done` runs once no request or job is pending, so it may
  // destroy this object, the disk and the database without blocking.
  void close(Callback<void()> done);

  template <class Function>
  void defer(Function function) {
    loop_.defer(lifetime_.guard(std::move(function)));
  }

  BackgroundQueue& get_background_queue() { return background_; }

  // A failed read may be one bad sector. Only failures at many addresses in a row take the device
  // out of service. Concurrent ones count once, because the kernel may have merged their requests.
  template <class Function>
  void read(Address address, Buffer buffer, Function done) {
    activity_.read_bytes += buffer.size();
    disk_requests_.record_start();
    ++pending_read_count_;
    disk_.read(address.value() * kBlockBytes, std::move(buffer),
               lifetime_.guard([this, address, done = std::move(done)](IoError error) mutable {
                 count_completion();
                 count_read_result(address, error);
                 done(error);
               }));
  }

  void write(Address address, Buffer buffer, Disk::Durability durability, Disk::Completion done);
  // One of a batch's writes. The caller calls detect_deleted_map() after the last.
  void write_batch_part(Address address, Buffer buffer, Disk::Durability durability,
                        Disk::Completion done);

  // As read() and an unsynced write(), but through the BackgroundQueue.
  void read_in_background(Address address, const Buffer& buffer, Disk::Completion done);
  // With a `task`, this is a Disk::BulkTransfer.
  void write_in_background(Address address, const Buffer& buffer, std::function<void()> task,
                           Disk::Completion done);
  // A Disk::BulkTransfer, which is one request of the BackgroundQueue. A failure is not counted.
  void read_in_bulk(std::vector<Disk::Extent> extents, std::function<void()> task,
                    Disk::Completion done);

  void sync(Disk::Completion done);
  // These two may fail with kNoSpace, which leaves the device in service. XFS needs space to punch
  // a hole.
  void try_deallocate(Address address, uint64_t block_count, Disk::Completion done);
  void allocate(Address address, uint64_t block_count, Disk::Completion done);
  void deallocate(Address address, uint64_t block_count, Disk::Completion done);
  // A failure leaves the device in service.
  void discard(Address address, uint64_t block_count, Disk::Completion done);
  // A failure leaves the device in service. The caller repeats the read in a job.
  template <class Function>
  void read_page_extent(const PageExtent& extent, Function done) {
    map_reads_.record_start();
    database_.read_page_extent(
        extent, lifetime_.guard([this, done = std::move(done)](IoError error) mutable {
          map_reads_.record_completion();
          notify_if_closed();
          done(is_failed() ? get_error() : error);
        }));
  }
  // A job that fails takes the device out of service.
  void read_map(MapDatabase::ReadJob job, Disk::Completion done);
  // read_map() for a job whose previous result an update has invalidated. No update completes
  // before `done` has run, so consecutive checkpoints cannot starve a read.
  void repeat_map_read(MapDatabase::ReadJob job, Disk::Completion done);
  void update_map(MapDatabase::UpdateJob job, Disk::Completion done);

 private:
  struct Write {
    Address address;
    Buffer buffer;
    Disk::Durability durability{};
    bool is_batch_part = false;
    Disk::Completion done;
    std::function<void()> task{};  // Of a Disk::BulkTransfer.
  };
  using WriteSlot = SlotPool<Write>::Slot;

  void submit_write(Write write);
  void finish_write(Write write, IoError error);
  void poll_map_space();
  template <class Function>
  Disk::Completion wrap_disk_completion(Function done) {
    disk_requests_.record_start();
    return lifetime_.guard([this, done = std::move(done)](IoError error) mutable {
      count_completion();
      done(record_result(error));
    });
  }
  Disk::Completion wrap_space_completion(Disk::Completion done);
  Disk::Completion wrap_background_completion(uint64_t size_bytes, Disk::Completion done);
  StatusCallback wrap_map_completion(HangDetector& jobs, Disk::Completion done);
  // Returns the error for the completion of a mutation.
  IoError record_result(IoError error);
  void notify_if_closed();
  bool reject_if_failed(Disk::Completion& done);
  void count_completion() {
    disk_requests_.record_completion();
    notify_if_closed();
  }
  void count_read_result(Address address, IoError error);

  EventLoop& loop_;
  Disk& disk_;
  MapDatabase& database_;
  BackgroundQueue background_;
  SlotPool<Write> writes_;
  std::vector<Write> blocked_writes_;  // They found the file system full.
  Timer retry_timer_;
  Timer map_timer_;  // Runs while an update is pending.
  bool waits_for_space_ = false;
  bool is_map_full_ = false;
  Callback<void()> full_map_listener_;
  Callback<void()> blocked_write_listener_;
  absl::Status health_;
  StoreActivity activity_;
  std::set<Address> unreadable_addresses_;  // Since the last successful read.
  uint64_t pending_read_count_ = 0;         // Of read().
  uint64_t concurrent_read_count_ = 0;      // Those that remain since the last counted failure.
  HangDetector disk_requests_{5s};
  // One job makes many requests. Reads of a frozen map succeed, so updates are counted separately.
  HangDetector map_reads_{15s};
  HangDetector map_updates_{15s};
  uint64_t repeated_read_count_ = 0;  // In flight.
  Callback<void()> delayed_update_completion_;
  Callback<void()> failure_listener_;
  Callback<void()> on_closed_;
  Lifetime lifetime_;
};

}  // namespace remora::store
