#include "placement/commands/volume_verification.h"

#include <algorithm>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "metadata/snapshots.h"
#include "placement/commands/member_refresher.h"
#include "placement/commands/slice_comparison.h"
#include "placement/state/continuation.h"
#include "proto/conversions.h"

namespace remora::placement {
namespace {

constexpr size_t kParallelRangeCount = 8;
constexpr int kMaxProblemCount = 32;

class Verification : public std::enable_shared_from_this<Verification> {
 public:
  Verification(Context context, ReadLimiter& limiter, SliceReader& reader,
               proto::VolumeRecord record, CommandDeadline deadline,
               ResultCallback<proto::VerifyVolumeResponse> done)
      : context_(context),
        limiter_(limiter),
        reader_(reader),
        deadline_(deadline),
        record_(std::move(record)),
        done_(std::move(done)) {
    for (const proto::Member& member : record_.members()) {
      if (member.role() == proto::ROLE_FULL) members_.push_back(&member);
    }
    for (Sequence previous; const proto::Snapshot& snapshot : record_.snapshots()) {
      const Sequence sequence(snapshot.sequence());
      if (sequence > previous && snapshot.deletion_id() == 0)
        views_.push_back({&snapshot, std::exchange(previous, sequence)});
    }
  }

  std::weak_ptr<bool> get_cancellation_flag() const { return is_cancelled_; }

  // Gives each further view a cursor, while fewer than kParallelRangeCount exist.
  void start_views() {
    const BlockIndex end_block = get_first_block(ChunkIndex(get_chunk_count(record_.size_bytes())));
    while (cursors_.size() < kParallelRangeCount && view_index_ < views_.size() && can_continue())
      enqueue_read(cursors_.emplace_back(Cursor{BlockIndex(), end_block, &views_[view_index_++]}));
    if (cursors_.empty()) finish();
  }

 private:
  // The current blocks, or those of a snapshot that the previous one lacks.
  struct View {
    const proto::Snapshot* snapshot = nullptr;
    Sequence previous_sequence;
    std::set<const proto::Member*> lacking_members{};  // A deletion may explain them.
  };
  // A position in one range. Members end their slices at different blocks, so each keeps its slice
  // until the position reaches that slice's end.
  struct Cursor {
    BlockIndex block;
    BlockIndex end_block;
    View* view = nullptr;
    std::map<ReplicaId, Slice> slices{};
  };

  bool can_continue() const { return !is_incomplete_ && errors_.size() < members_.size(); }

  void advance_cursor(Cursor& cursor) {
    if (cursor.block < cursor.end_block && can_continue()) {
      if (cursors_.size() < kParallelRangeCount) split_range(cursor);
      return enqueue_read(cursor);
    }
    cursors_.remove_if([&](const Cursor& other) { return &other == &cursor; });
    start_views();
  }

  // One slice covers any number of empty chunks, so only a range that needs several is divided.
  void split_range(Cursor& cursor) {
    const ChunkIndex first_chunk = get_chunk(cursor.block);
    const uint64_t chunk_count = get_chunk(cursor.end_block) - first_chunk;
    if (chunk_count < 2) return;
    const BlockIndex middle_block = get_first_block(first_chunk + chunk_count / 2);
    enqueue_read(cursors_.emplace_back(Cursor{middle_block, cursor.end_block, cursor.view}));
    cursor.end_block = middle_block;
    std::erase_if(cursor.slices,
                  [&](const auto& entry) { return entry.second.get_end_block() > middle_block; });
  }

  void enqueue_read(Cursor& cursor) {
    std::vector<uint64_t> store_ids;
    store_ids.reserve(members_.size());
    for (const proto::Member* member : members_) store_ids.push_back(member->store_id());
    auto start = [self = shared_from_this(), &cursor](Callback<void()> release_slot) {
      self->compare_next_slices(cursor, std::move(release_slot));
    };
    limiter_.enqueue_read({std::move(store_ids), std::move(start)});
  }

  void compare_next_slices(Cursor& cursor, Callback<void()> release_slot) {
    if (*is_cancelled_ || deadline_.is_client_disconnected()) {
      is_incomplete_ = true;
      for (const proto::Member* member : members_) limiter_.finish_store_read(member->store_id());
      release_slot();
      return advance_cursor(cursor);
    }
    run_in_parallel(
        members_,
        [&](const proto::Member* member, const auto& finish) {
          read_slice(cursor, *member, [this, member, finish] {
            limiter_.finish_store_read(member->store_id());
            finish();
          });
        },
        [self = shared_from_this(), &cursor, release_slot = std::move(release_slot)]() mutable {
          release_slot();
          self->compare_prefix(cursor);
          self->advance_cursor(cursor);
        });
  }

  void read_slice(Cursor& cursor, const proto::Member& member, Callback<void()> done,
                  bool is_retry = false) {
    const ReplicaId id(member.replica_id());
    if (errors_.contains(id) || cursor.slices.contains(id)) return done();
    proto::FillRequest request;
    *request.mutable_source() = metadata::make_replica_address(VolumeId(record_.id()), member);
    request.set_first_block(cursor.block.value());
    request.set_end_block(cursor.end_block.value());
    request.set_chunk_count(get_chunk_count(record_.size_bytes()));
    request.set_omit_data(true);
    if (cursor.view->snapshot != nullptr) {
      request.set_snapshot(cursor.view->snapshot->sequence());
      *request.mutable_known_versions() =
          encode_intervals(SequenceSet(Sequence(1), cursor.view->previous_sequence + 1));
    }
    reader_.read_slice(
        member, request,
        [this, &cursor, &member, is_retry, done = std::move(done)](auto response) mutable {
          // An idle connection to a host that lost power fails only when it is used.
          if (absl::IsFailedPrecondition(response.status()) && !is_retry) {
            return read_slice(cursor, member, std::move(done), true);
          }
          store_slice(cursor, member, std::move(response));
          done();
        });
  }

  void store_slice(Cursor& cursor, const proto::Member& member,
                   absl::StatusOr<proto::FillResponse> response) {
    // Hosts create the replicas during the first attachment.
    if (absl::IsNotFound(response.status()) && record_.opened_epoch() == 0) {
      response.emplace().set_end_block(cursor.end_block.value());
    }
    if (absl::IsOutOfRange(response.status()) && cursor.view->snapshot != nullptr) {
      cursor.view->lacking_members.insert(&member);
      return;
    }
    absl::StatusOr<Slice> slice =
        response.ok() ? decode_slice(member.host(), *response, cursor.block, cursor.end_block)
                      : response.status();
    const ReplicaId id(member.replica_id());
    if (slice.ok()) {
      cursor.slices[id] = *std::move(slice);
    } else {
      errors_.emplace(
          id, fmt::format("the copy on {} {} at or after block {}: {}", member.host(),
                          absl::IsDataLoss(slice.status()) ? "is damaged" : "cannot be read",
                          cursor.block, std::string(slice.status().message())));
    }
  }

  void compare_prefix(Cursor& cursor) {
    BlockIndex end_block = cursor.end_block;
    std::vector<const Slice*> slices;
    for (const auto& [id, slice] : cursor.slices) {
      slices.push_back(&slice);
      end_block = std::min(end_block, slice.get_end_block());
    }
    Comparison comparison = compare_slices(slices, cursor.block, end_block);
    result_.set_verified_bytes(result_.verified_bytes() +
                               comparison.data_block_count * kBlockBytes);
    for (std::string& problem : comparison.problems) {
      if (result_.problems_size() < kMaxProblemCount) result_.add_problems(std::move(problem));
    }
    cursor.block = end_block;
    std::erase_if(cursor.slices,
                  [&](const auto& entry) { return entry.second.get_end_block() == end_block; });
  }

  void report_missing_snapshots(const proto::VolumeRecord& current) {
    for (const proto::Member* member : members_) {
      const auto view = std::ranges::find_if(views_, [&](const View& other) {
        return other.lacking_members.contains(member) &&
               metadata::find_snapshot(current, other.snapshot->id()) != nullptr;
      });
      if (view == views_.end()) continue;
      result_.add_problems(
          fmt::format("the copy on {} lacks snapshot {}", member->host(), view->snapshot->name()));
    }
  }

  void finish() {
    if (is_incomplete_) {
      if (!*is_cancelled_) return done_(absl::CancelledError("the client has disconnected"));
      return done_(absl::AbortedError(fmt::format(
          "a later verification of volume '{}' has replaced this one", record_.name())));
    }
    context_.catalog.read_volume(VolumeId(record_.id()), [self = shared_from_this()](auto volume) {
      if (!volume.ok()) return self->done_(volume.status());
      for (const proto::Member* member : self->members_) {
        const ReplicaId id(member->replica_id());
        if (!self->errors_.contains(id)) {
          self->result_.add_hosts(member->host());
        } else if (metadata::find_member(volume->record, id) != nullptr) {
          self->result_.add_problems(self->errors_.at(id));
        }
      }
      self->report_missing_snapshots(volume->record);
      self->done_(std::move(self->result_));
    });
  }

  Context context_;
  ReadLimiter& limiter_;
  SliceReader& reader_;
  CommandDeadline deadline_;  // Only its connection matters.
  proto::VolumeRecord record_;
  ResultCallback<proto::VerifyVolumeResponse> done_;
  std::vector<const proto::Member*> members_;
  std::vector<View> views_{View()};
  size_t view_index_ = 0;  // The first one that has had no cursor.
  const std::shared_ptr<bool> is_cancelled_ = std::make_shared<bool>(false);
  bool is_incomplete_ = false;
  std::list<Cursor> cursors_;                // Each has a read that is queued or pending.
  std::map<ReplicaId, std::string> errors_;  // The first of each member, which is not read again.
  proto::VerifyVolumeResponse result_;
};

}  // namespace

void verify_copies(Context context, ReadLimiter& limiter, SliceReader& reader,
                   RunningVerifications& running, const VersionedVolume& volume,
                   CommandDeadline deadline, ResultCallback<proto::VerifyVolumeResponse> done) {
  std::erase_if(running, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<bool>& flag = running[VolumeId(volume.record.id())];
  if (const auto is_cancelled = flag.lock()) *is_cancelled = true;
  const auto verification = std::make_shared<Verification>(context, limiter, reader, volume.record,
                                                           deadline, std::move(done));
  flag = verification->get_cancellation_flag();
  // The verification itself reports a member that does not answer.
  refresh_members(context, volume,
                  [verification](const absl::Status&) { verification->start_views(); });
}

}  // namespace remora::placement
