#pragma once

#include "base/buffer.h"
#include "base/ring_buffer.h"
#include "replication/owner/fair_share.h"
#include "replication/owner/member_links.h"

namespace remora {

// Sends one owner's records to its members and commits each, in order, on three hosts that
// satisfy MemberLinks::can_commit().
//
// Full and incoming members get every record. Spares get the uncommitted ones while fewer than
// three of the others keep up, so a slow or dead member costs milliseconds and needs no failure
// detector. A member that falls too far behind skips records, and a fill repairs the gap.
class WriteStream {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // The commit point advanced. Three hosts accepted a request sent at or after `issue_time`.
    virtual void handle_commit(Instant issue_time) = 0;
    virtual void handle_nearly_full_member() = 0;  // After its reply to an append.
    virtual void handle_link_failure(MemberLink& link, const absl::Status& status) = 0;
  };

  // Receives each record as it commits, before the guest's write completes. Calls nothing here.
  using CommitObserver = Callback<void(const RecordDescriptor&, const Buffer& data)>;

  WriteStream(EventLoop& loop, MemberLinks& links, FairShare& share, Listener& listener)
      : loop_(loop), links_(links), share_(share), listener_(listener), hedge_timer_(loop) {}

  // Continues after `commit_point`. Until publish_commits() members are told no commit point,
  // because a takeover's copies are not final before it has recorded its end.
  void start(Epoch epoch, Sequence commit_point);
  void publish_commits() { is_publishing_commits_ = true; }
  void set_commit_observer(CommitObserver observer) { commit_observer_ = std::move(observer); }

  // The stamp (record.h) of the records from now on. `stamp` is at most the last sequence.
  void raise_snapshot_stamp(Sequence stamp) { snapshot_stamp_ = std::max(snapshot_stamp_, stamp); }
  Sequence get_snapshot_stamp() const { return snapshot_stamp_; }
  // Later records are sent, but do not commit. kEndOfStream removes the limit.
  void set_commit_limit(Sequence limit) {
    commit_limit_ = limit;
    advance_commit_point();
  }

  Epoch get_epoch() const { return epoch_; }
  Sequence get_commit_point() const { return commit_point_; }
  Sequence get_last_sequence() const { return first_sequence_ + entries_.size() - 1; }
  uint64_t get_uncommitted_bytes() const { return uncommitted_bytes_; }
  RequestHeader make_header(const MemberLink& link) const;

  // False while the uncommitted records are at their limit. Call it only while a write waits.
  // append() does not enforce it.
  bool has_capacity();
  // Appends a record whose sequence follows the last one. An iteration's records are sent together.
  void append(const RecordDescriptor& record, Buffer data);
  // Appends a record of this epoch, and returns its sequence.
  Sequence append_new(RecordHeader header, Buffer data);
  // Returns find_block() of the newest uncommitted record that writes `block`.
  std::optional<Buffer> find_uncommitted_block(BlockIndex block) const;

  // Starts sending the uncommitted and all later records to `link`.
  void start_link(MemberLink& link);
  // Discards acknowledgements: these members were removed, or may have lost what they had.
  void forget_members(MemberMask members);
  // Call after a link's role, state or is_counted has changed.
  void handle_link_change();

 private:
  struct Entry {
    RecordDescriptor record;
    Buffer data;
    Instant issue_time;
    MemberMask acknowledged = 0;
  };

  // The records of one frame.
  struct Batch {
    Sequence first_sequence;
    uint16_t record_count = 0;
    bool is_timed = false;
    uint32_t cost_bytes = 0;
  };
  static_assert(sizeof(Batch) == 16, "a larger one would make its completion allocate");

  Entry& get_entry(Sequence sequence) { return entries_[sequence - first_sequence_]; }
  MemberMask select_copies() const;  // The members other than spares that receive every record.
  // Returns the fewest spares that complete a quorum, preferably in other domains than its copies.
  MemberMask select_spares() const;
  bool is_receiving(const MemberLink& link) const;
  // Returns whether a frame to `link` may wait for later ones, because no commit needs it.
  bool may_hold_frame(const MemberLink& link) const;
  void send_records(MemberLink& link);
  void send_batch(MemberLink& link, Sequence end);
  void handle_reply(MemberLink& link, Batch batch, const absl::Status& status, Bytes body);
  bool is_durable(const Entry& entry) const;
  void advance_commit_point();
  void discard_entries();
  void schedule_hedge_check();
  void start_hedge_timer();
  bool are_others_silent(MemberMask answered);
  void check_for_late_members();
  MemberMask find_congested_members();

  EventLoop& loop_;
  MemberLinks& links_;
  FairShare& share_;
  Listener& listener_;
  CommitObserver commit_observer_;
  Epoch epoch_;
  bool is_publishing_commits_ = false;
  Sequence commit_point_;
  Sequence commit_limit_ = kEndOfStream;
  Sequence snapshot_stamp_;

  // The uncommitted records, after the committed ones that a slow member has yet to be sent.
  RingBuffer<Entry> entries_;
  Sequence first_sequence_{1};
  uint64_t entry_bytes_ = 0;
  uint64_t uncommitted_bytes_ = 0;

  bool is_member_missing_ = false;
  // Nearly full members receive no data while the others make a quorum, so that they stop growing.
  MemberMask skipped_members_ = 0;
  MemberMask late_members_ = 0;  // At the last check. Empty if three copies had answered.
  bool are_most_slow_ = false;   // At the last check, one spare could not have completed a quorum.
  Sequence hedge_check_sequence_;  // Members that have not acknowledged it at the check are late.
  Instant commit_time_{};          // Of the last commit.
  Duration mean_commit_latency_ = 1ms;
  Timer hedge_timer_;

  int unsent_count_ = 0;        // The records of this iteration. Unless zero, a send is scheduled.
  double mean_batch_size_ = 0;  // Of that count.

  std::vector<std::byte> batch_body_;  // These two are members only to keep their capacity.
  std::vector<Buffer> batch_data_;
  Lifetime lifetime_;
};

// Returns what a record writes to `block`: empty for zeros, and nothing if it writes elsewhere.
std::optional<Buffer> find_block(const RecordHeader& header, const Buffer& data, BlockIndex block);

}  // namespace remora
