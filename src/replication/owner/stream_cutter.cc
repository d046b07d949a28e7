#include "replication/owner/stream_cutter.h"

#include "metadata/snapshots.h"
#include "replication/record/witnesses.h"

namespace remora {
namespace {

// How long the placement service has to record a cut. Safety does not depend on it.
constexpr Duration kCutLifetime = 10s;
constexpr Duration kMaxHoldTimeout = 40ms;

}  // namespace

absl::Status StreamCutter::check_members() const {
  if (links_.can_commit(std::mem_fn(&MemberLink::is_streaming))) return absl::OkStatus();
  return absl::UnavailableError(fmt::format("volume '{}' reaches members on fewer than {} hosts",
                                            writer_.get_volume().record.name(), kCopyCount));
}

void StreamCutter::run_step(const proto::CutStepRequest& request, Completion done) {
  switch (request.step()) {
    case proto::CutStepRequest::STEP_HOLD:
      if (hold_) return done(absl::AbortedError("another snapshot holds the stream"));
      hold_ = Hold{request.cut_id(), cut_stream()};
      stream_.set_commit_limit(hold_->sequence);
      hold_timer_.start(std::min<Duration>(request.hold_timeout_ms() * 1ms, kMaxHoldTimeout),
                        [this] { end_hold(); });
      return done(proto::StreamCut());
    case proto::CutStepRequest::STEP_FINISH:
      if (!hold_ || hold_->cut_id != request.cut_id()) {
        return done(absl::AbortedError(fmt::format(
            "the volumes were not all cut within hold_timeout_ms={}", request.hold_timeout_ms())));
      }
      finish_cut(hold_->sequence, std::move(done));
      return end_hold();
    default:
      if (absl::Status status = check_members(); !status.ok()) return done(status);
      if (request.step() != proto::CutStepRequest::STEP_CUT) return done(proto::StreamCut());
      finish_cut(cut_stream(), std::move(done));
  }
}

Sequence StreamCutter::cut_stream() {
  last_cut_ = stream_.get_last_sequence();
  last_cut_expiry_time_ = loop_.get_time() + kCutLifetime;
  stream_.raise_snapshot_stamp(last_cut_);
  return last_cut_;
}

// After a handover, the record must first show this epoch.
void StreamCutter::finish_cut(Sequence sequence, Completion done) {
  writer_.await_changes(
      [this, sequence, done = std::move(done)](const absl::Status& status) mutable {
        if (!status.ok()) return done(status);
        cuts_.push_back({sequence, std::move(done)});
        advance_cuts();
      });
}

void StreamCutter::end_hold() {
  hold_.reset();
  stream_.set_commit_limit(kEndOfStream);
}

// The replies prove that the epoch was current after the cut, and let the members serve the
// snapshot even if the owner fails now.
void StreamCutter::advance_cuts() {
  for (Cut& cut : std::exchange(cuts_, {})) {
    if (cut.round == 0 && stream_.get_commit_point() >= cut.sequence)
      cut.round = heartbeats_.start_round();
    const auto has_answered = [&](const MemberLink& link) {
      return link.session.report_round >= cut.round;
    };
    if (cut.round == 0 || !links_.has_quorum(has_answered)) {
      cuts_.push_back(std::move(cut));
      continue;
    }
    proto::StreamCut result;
    result.set_epoch(stream_.get_epoch().value());
    result.set_sequence(cut.sequence.value());
    cut.done(result);
  }
}

void StreamCutter::handle_report() {
  advance_cuts();
  delete_unused_cuts();
}

// Three witnesses have stored each confirmed change, which a rollback of etcd may have lost.
bool StreamCutter::are_snapshots_proven() const {
  const proto::VolumeRecord& record = writer_.get_volume().record;
  return is_record_proven(record, [&](const proto::Member& member) {
    const MemberLink* link = links_.find_link(ReplicaId(member.replica_id()));
    return link != nullptr && link->session.report &&
           link->session.report->snapshots_version == record.snapshots_version();
  });
}

// The swap also prevents a late addition of these cuts.
void StreamCutter::delete_unused_cuts() {
  const proto::VolumeRecord& record = writer_.get_volume().record;
  const bool is_last_cut_pending =
      last_cut_ > Sequence(record.snapshot_stamp()) && loop_.get_time() < last_cut_expiry_time_;
  if (!writer_.is_idle() || is_last_cut_pending) return;
  for (const auto& link : links_) {
    const Sequence cut = link->session.report ? link->session.report->last_snapshot : Sequence();
    if (cut <= Sequence(record.snapshots_decided_through()) || cut >= stream_.get_commit_point() ||
        std::ranges::count(record.snapshots(), cut.value(), &proto::Snapshot::sequence) != 0) {
      continue;
    }
    if (!are_snapshots_proven()) return;
    return writer_.submit_change(
        [cut](proto::VolumeRecord& next) {
          metadata::decide_snapshots_below(next, cut.value() + 1);
          return absl::OkStatus();
        },
        [](const absl::Status&) {});
  }
}

}  // namespace remora
