#include "backup/volume_follower.h"

#include "base/status_macros.h"
#include "metadata/volume_records.h"

namespace remora::backup {
namespace {

constexpr Duration kTapPollInterval = 5ms;
constexpr Duration kTapTimeout = 10s;
constexpr Duration kReopenDelay = 100ms;
constexpr Duration kRecordReadInterval = 1s;
// Each overflow adds this to the delay between passes, so that they outlast a burst of writes.
constexpr Duration kOverflowDelay = 1s;
constexpr int kMaxOverflowCount = 20;

}  // namespace

absl::Status make_importing_error(const std::string& volume_name) {
  return absl::FailedPreconditionError(
      fmt::format("the import of volume '{}' has not finished", volume_name));
}

VolumeFollower::VolumeFollower(ExportContext& context, ExportTarget target)
    : context_(context),
      target_(std::move(target)),
      merger_(*target_.image, target_.base),
      slices_(context, *this),
      result_{.point = target_.base},
      stream_timer_(context.loop) {
  open_stream();
}

void VolumeFollower::read_record(ResultCallback<proto::VolumeRecord> done) {
  next_record_read_time_ = Instant::max();
  auto handle_sources =
      [this, done = std::move(done)](const absl::StatusOr<proto::VolumeSources>& sources) mutable {
        next_record_read_time_ = context_.loop.get_time() + kRecordReadInterval;
        absl::Status status = sources.status();
        if (absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status)) return done(status);
        if (status.ok() && VolumeId(sources->record().id()) != target_.base.volume_id) {
          status = absl::NotFoundError(
              fmt::format("volume '{}' was deleted during the export", target_.volume_name));
        } else if (status.ok() && sources->record().is_importing()) {
          status = make_importing_error(target_.volume_name);
        }
        if (status.ok()) status = slices_.set_sources(*sources);
        if (!status.ok()) return context_.fatal_error.Update(status);
        for (const auto& host : sources->hosts()) context_.addresses[host.name()] = host.address();
        done(sources->record());
      };
  context_.find_sources(target_.volume_name, lifetime_.guard(std::move(handle_sources)));
}

void VolumeFollower::handle_missing_sources() {
  if (context_.loop.get_time() >= next_record_read_time_) read_record([](const auto&) {});
}

void VolumeFollower::open_stream() {
  read_record([this](const absl::StatusOr<proto::VolumeRecord>& record) {
    if (!record.ok()) return handle_stream_failure(record.status());
    result_.point.epoch = Epoch(record->opened_epoch());
    result_.point.size_bytes = record->size_bytes();
    result_.owner_process_id =
        record->epoch() == record->opened_epoch() ? record->owner_process_id() : 0;
    has_internal_owner_ = record->has_attachment() && metadata::get_owner(*record).is_internal();
    record->has_attachment() ? open_tap(*record)
                             : start_pass(*record, Sequence(record->last_end()));
  });
}

void VolumeFollower::open_tap(const proto::VolumeRecord& record) {
  tap_channel_ = context_.channels.share_channel(
      metadata::get_owner(record).host(),
      {rpc::Route::Target::kVolume, rpc::TrafficClass::kCopy, record.id()});
  tap_request_.Clear();
  tap_request_.set_volume_id(record.id());
  tap_request_.set_reader_id(context_.loop.draw_random());
  call_tap([this, record](const proto::ReadTapResponse& response, Bytes) {
    if (response.epoch() != record.opened_epoch()) {
      return handle_stream_failure(absl::AbortedError("its owner is changing"));
    }
    tap_request_.set_epoch(response.epoch());
    if (!metadata::get_owner(record).is_internal())
      guest_host_ = metadata::get_owner(record).host();
    start_pass(record, Sequence(response.commit_point()));
  });
}

void VolumeFollower::start_pass(const proto::VolumeRecord& record, Sequence position) {
  const ExportPoint& base = target_.base;
  const ExportPoint& point = result_.point;
  const Sequence base_epoch_end = base.epoch < point.epoch ? Sequence(record.last_end()) : position;
  if (base.epoch > point.epoch || base.sequence > base_epoch_end ||
      base.size_bytes > point.size_bytes) {
    return reject_base(
        fmt::format("the volume never had epoch={} with sequence={} and size_bytes={}", base.epoch,
                    base.sequence, base.size_bytes));
  }
  if (is_rolled_back(record)) {
    return context_.fatal_error.Update(absl::FailedPreconditionError(
        fmt::format("volume '{}' was rolled back during the export, from epoch={} and sequence={}",
                    target_.volume_name, pass_epoch_, merger_.get_position())));
  }
  if (position < merger_.get_highest_version()) {
    return handle_stream_failure(absl::AbortedError("its owner has been fenced"));
  }
  const Sequence known_through = merger_.get_position();
  merger_.start_pass(position);
  pass_epoch_ = point.epoch;
  pass_owner_process_id_ = result_.owner_process_id;
  has_stream_failed_ = false;
  context_.last_pass_start_time = context_.loop.get_time();
  if (tap_channel_) poll_tap();
  const auto copy_blocks = [this, known_through, position] {
    state_ = State::kCopying;
    // A volume that was never attached has no replicas to ask.
    if (known_through == position) return finish_pass();
    slices_.read_range(get_block_range(), known_through, [this] { finish_pass(); });
  };
  if (++result_.pass_count > 1 || base.sequence == Sequence()) return copy_blocks();
  compare_base(copy_blocks);
}

bool VolumeFollower::is_rolled_back(const proto::VolumeRecord& record) const {
  if (result_.pass_count == 0) return false;
  const Epoch epoch(record.opened_epoch());
  if (epoch > pass_epoch_) return Sequence(record.last_end()) < merger_.get_position();
  return epoch < pass_epoch_ || (pass_owner_process_id_ != 0 && result_.owner_process_id != 0 &&
                                 pass_owner_process_id_ != result_.owner_process_id);
}

BlockSet::Interval VolumeFollower::get_block_range() const {
  return {{}, get_first_block(ChunkIndex(get_chunk_count(get_size_bytes())))};
}

// Only an epoch that still has the base's daemon proves a common history. The newest write is
// compared even then, because a snapshot of the hosts' memory would preserve the daemon.
void VolumeFollower::compare_base(Callback<void()> done) {
  const ExportPoint& base = target_.base;
  BlockSet::Interval range = get_block_range();
  if (base.epoch == result_.point.epoch && result_.owner_process_id != 0 &&
      result_.owner_process_id == target_.base_owner_process_id) {
    range = {base.newest_write.block, base.newest_write.block + 1};
  }
  state_ = State::kCheckingBase;
  comparison_ = std::make_unique<BaseComparison>(*target_.base_image, base.sequence, range.end,
                                                 target_.parent_image);
  slices_.read_checksums(range, std::move(done));
}

bool VolumeFollower::handle_slice(BlockIndex first_block, const proto::FillResponse& slice,
                                  Bytes data) {
  if (!merger_.can_apply_slice(slice)) return false;
  if (state_ == State::kCopying) {
    result_.copied_bytes += data.size();
    context_.fatal_error.Update(merger_.apply_slice(slice, data));
    return true;
  }
  // A block that the comparison skips must be overwritten in the image.
  merger_.record_versions(slice);
  context_.fatal_error.Update(comparison_->add_slice(first_block, slice));
  if (const auto block = comparison_->get_differing_block()) {
    reject_base(fmt::format("they differ in block {}, which has no write after sequence={}", *block,
                            target_.base.sequence));
  }
  return true;
}

void VolumeFollower::reject_base(const std::string& cause) {
  context_.fatal_error.Update(absl::FailedPreconditionError(fmt::format(
      "the base is from another history of volume '{}', or was modified: {}; make a full export",
      target_.volume_name, cause)));
}

void VolumeFollower::finish_pass() {
  // Without a tap, a newer block shows that the volume has been attached since.
  if (!has_stream_failed_ && (tap_channel_ || merger_.is_consistent())) {
    state_ = State::kFollowing;
    return;
  }
  state_ = State::kOpening;
  stream_timer_.start(kReopenDelay + overflow_count_ * kOverflowDelay, [this] { open_stream(); });
}

void VolumeFollower::call_tap(Callback<void(const proto::ReadTapResponse&, Bytes)> on_success) {
  auto handle_reply =
      [this, request_time = context_.loop.get_time(), on_success = std::move(on_success)](
          const absl::StatusOr<proto::ReadTapResponse>& response, Bytes data) mutable {
        if (!response.ok()) return handle_stream_failure(response.status());
        if (response->is_importing())
          return handle_stream_failure(absl::AbortedError("a restore has begun"));
        result_.point.size_bytes = response->size_bytes();
        host_time_ns_ = response->time_ns();
        host_time_request_time_ = request_time;
        on_success(*response, data);
      };
  tap_channel_->call_with_data(rpc::kReadTap, tap_request_, kTapTimeout,
                               stream_lifetime_.guard(std::move(handle_reply)));
}

// Replaces any running or scheduled poll.
void VolumeFollower::poll_tap() {
  stream_lifetime_.reset();
  stream_timer_.cancel();
  tap_request_.set_after_sequence(merger_.get_position().value());
  call_tap(std::bind_front(&VolumeFollower::handle_records, this));
}

void VolumeFollower::handle_records(const proto::ReadTapResponse& response, Bytes data) {
  result_.streamed_bytes += data.size();
  context_.fatal_error.Update(merger_.apply_records(view_text(response.records()), data));
  if (response.has_more()) {
    context_.lagging_volumes.insert(target_.base.volume_id);
    return poll_tap();
  }
  context_.lagging_volumes.erase(target_.base.volume_id);
  if (is_stopping()) return confirm_stop();
  stream_timer_.start(kTapPollInterval, [this] { poll_tap(); });
}

void VolumeFollower::handle_stream_failure(const absl::Status& status) {
  const std::string cause = fmt::format("cannot follow volume '{}': {}", target_.volume_name,
                                        std::string(status.message()));
  context_.stall_cause = cause;
  if (has_internal_owner_) {
    context_.stall_cause +=
        "; it has no guest, so if its members stay down, copy it with `volume salvage --output`";
  }
  if (absl::IsResourceExhausted(status) && ++overflow_count_ == kMaxOverflowCount) {
    context_.fatal_error.Update(absl::ResourceExhaustedError(fmt::format(
        "{}, in {} passes; write to a faster disk, or slow the guest with `volume limit`", cause,
        overflow_count_)));
  }
  context_.lagging_volumes.erase(target_.base.volume_id);
  tap_channel_.reset();
  guest_host_.clear();
  has_stream_failed_ = true;
  if (state_ != State::kCheckingBase && state_ != State::kCopying) finish_pass();
}

bool VolumeFollower::can_stop() const {
  return state_ == State::kFollowing && merger_.is_consistent() &&
         (guest_host_.empty() || host_time_request_time_ >= context_.last_pass_start_time);
}

void VolumeFollower::stop_before(int64_t time_ns) {
  state_ = State::kStopping;
  // An internal attachment writes nothing, so it only has to be in the same epoch still.
  if (!guest_host_.empty()) tap_request_.set_before_time_ns(time_ns);
  tap_channel_ ? poll_tap() : confirm_stop();
}

// A fenced owner may still answer for its tap. A takeover records its epoch before it serves, so a
// later read of the record shows whether another owner had committed a write by then.
void VolumeFollower::confirm_stop() {
  read_record(stream_lifetime_.guard([this](const absl::StatusOr<proto::VolumeRecord>& record) {
    if (!record.ok()) return handle_stream_failure(record.status());
    if (tap_channel_ && record->opened_epoch() != tap_request_.epoch()) {
      return handle_stream_failure(absl::AbortedError("its owner has changed"));
    }
    if (!tap_channel_ &&
        (record->has_attachment() || Sequence(record->last_end()) != merger_.get_position())) {
      return handle_stream_failure(absl::AbortedError("it was attached during the pass"));
    }
    state_ = State::kStopped;
  }));
}

void VolumeFollower::cancel_stop() {
  if (!is_stopping() && !is_stopped()) return;
  state_ = State::kFollowing;
  tap_request_.clear_before_time_ns();
  tap_channel_ ? poll_tap() : stream_lifetime_.reset();
}

absl::StatusOr<ExportResult> VolumeFollower::finish_image() {
  result_.point.sequence = merger_.get_position();
  result_.point.newest_write = merger_.get_newest_write();
  REMORA_RETURN_IF_ERROR(target_.image->finish_image(result_.point));
  return result_;
}

uint64_t VolumeFollower::get_scanned_bytes() const {
  return result_.pass_count > 1 || state_ >= State::kFollowing
             ? get_size_bytes()
             : std::min(slices_.get_scanned_bytes(), get_size_bytes());
}

}  // namespace remora::backup
