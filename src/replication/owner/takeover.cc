#include "replication/owner/takeover.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/error.h"
#include "metadata/host_stores.h"
#include "replication/record/record_changes.h"
#include "replication/record/witnesses.h"

namespace remora {
namespace {

// How long a seal that has enough replies waits for members that have neither replied nor failed.
constexpr Duration kStragglerTimeout = 200ms;
constexpr Duration kFetchTimeout = 5s;

}  // namespace

Takeover::Takeover(HostContext& host, const proto::VolumeRecord& record, const MemberLinks& links,
                   const WitnessQuorum& witnesses, WriteStream& stream,
                   Callback<void()> on_copy_start)
    : host_(host),
      record_(record),
      links_(links),
      witnesses_(witnesses),
      stream_(stream),
      on_copy_start_(std::move(on_copy_start)),
      timer_(host.loop) {}

bool Takeover::has_replied(const MemberLink& link) const {
  return link.session.report && !ignored_members_.contains(link.address.replica_id);
}

bool Takeover::is_store_lost(const MemberLink& link) const {
  return link.is_reported_lost ||
         metadata::has_lost_store(host_.directory.get_host(link.member.host()), link.member);
}

bool Takeover::is_missing(const MemberLink& link) const {
  return !has_replied(link) && !link.member.is_excluded();
}

// Each commit that the record does not show is on three hosts, so one of them has replied unless
// three are missing. A reply that is not intact may come from a store that was rolled back, so its
// host counts as missing too, for as long as waiting can bring another reply.
bool Takeover::has_enough_replies() const {
  std::set<std::string_view> counted_hosts;
  std::set<std::string_view> missing_hosts;
  std::set<std::string_view> suspect_hosts;
  bool has_confirmed_reply = false;
  bool can_missing_member_reply = false;
  for (const auto& link : links_) {
    const ReplicaId id = link->address.replica_id;
    if (link->member.is_excluded()) continue;
    counted_hosts.insert(link->member.host());
    if (is_missing(*link)) {
      missing_hosts.insert(link->member.host());
      can_missing_member_reply |=
          !is_store_lost(*link) && !ignored_members_.contains(id) && !link->is_abandoned;
    } else {
      if (!link->session.report->is_intact) suspect_hosts.insert(link->member.host());
      has_confirmed_reply |= !link->session.report->is_unconfirmed;
    }
  }
  int suspect_count = 0;
  for (const std::string_view host : suspect_hosts) {
    if (!missing_hosts.contains(host)) ++suspect_count;
  }
  // Only a trusted reply can show that a record with fewer than three counted members is outdated.
  const auto missing_limit = std::min<ptrdiff_t>(kCopyCount, std::ssize(counted_hosts));
  // etcd may have been restored while all these hosts were off, so that none has noticed. With all
  // witnesses, one that replies would have the later record.
  if (!has_confirmed_reply && !has_all_witnesses(record_))
    suspect_count = std::max(suspect_count, 1);
  // With a recorded end, the replies only have to show that etcd is not outdated.
  if (is_opened_epoch_closed(record_)) suspect_count = std::min(suspect_count, 1);
  return std::ssize(missing_hosts) + (can_missing_member_reply ? suspect_count : 0) < missing_limit;
}

bool Takeover::has_stragglers() const {
  return links_.select([](const MemberLink& link) {
    return link.state == MemberLink::State::kNew && !link.member.is_excluded();
  }) != 0;
}

// A straggler's reply may suffice, and the placement service may abandon an awaited member.
bool Takeover::is_awaited(const MemberLink& link) const {
  return !end_ && is_missing(link) && !has_stragglers() && !has_enough_replies();
}

void Takeover::advance_seal() {
  if (end_ || !has_enough_replies() || !witnesses_.is_sealed()) return;
  if (!seal_time_) {
    seal_time_ = host_.loop.get_time();
    timer_.start(kStragglerTimeout, [this] { advance_seal(); });
  }
  if (has_stragglers() && timer_.is_running()) return;
  fetch_records();
}

void Takeover::fetch_records() {
  std::vector<const ReplicaReport*> reports;
  for (const auto& link : links_) {
    if (has_replied(*link)) reports.push_back(&*link->session.report);
  }
  end_ = find_stream_end(record_, reports);
  // The owner's limit on uncommitted records bounds these.
  pending_fetch_count_ = 0;
  for (size_t index = 0; index < end_->adopted.size(); ++index) {
    if (!fetched_records_.contains(end_->adopted[index])) fetch_record(index);
  }
  if (pending_fetch_count_ == 0) start_copying();
}

void Takeover::fetch_record(size_t index) {
  const StreamEnd::TailRecord record = end_->adopted[index];
  const MemberLink& holder = **std::ranges::min_element(links_, {}, [&](const auto& link) {
    const bool has_record = has_replied(*link) && has_tail_record(*link->session.report, record);
    return std::tuple(!has_record, failure_counts_[link->address.replica_id], !link->is_local);
  });
  ++pending_fetch_count_;
  proto::ReadTailRequest request;
  *request.mutable_replica() =
      metadata::make_replica_address(holder.address.volume_id, holder.member);
  request.set_sender_epoch(stream_.get_epoch().value());
  request.set_epoch(record.epoch.value());
  request.set_sequence(record.sequence.value());
  holder.channel->call_with_data(
      rpc::kReadTail, request, kFetchTimeout,
      fetch_lifetime_.guard([this, index, holder_id = holder.address.replica_id](
                                absl::StatusOr<proto::ReadTailResponse> response, Bytes data) {
        const absl::Status status =
            response.ok() ? store_record(index, *response, data) : response.status();
        if (status.ok()) {
          if (--pending_fetch_count_ == 0) start_copying();
          return;
        }
        // Any sufficient set of replies is a valid seal, so choose the end again.
        spdlog::warn("volume {}: reading the tail of replica {:016x} failed: {}", record_.name(),
                     holder_id, format_status(status));
        if (absl::IsDataLoss(status)) ignored_members_.insert(holder_id);
        ++failure_counts_[holder_id];
        fetch_lifetime_.reset();
        timer_.start(kRetryDelay, [this] {
          end_.reset();
          // A read error may pass.
          if (!has_enough_replies()) ignored_members_.clear();
          advance_seal();
        });
      }));
}

absl::Status Takeover::store_record(size_t index, const proto::ReadTailResponse& response,
                                    Bytes data) {
  const auto descriptor = RecordDescriptor::decode(view_text(response.record()), data,
                                                   get_chunk_count(record_.size_bytes()));
  if (!descriptor.ok()) return descriptor.status();
  if (descriptor->header.epoch != end_->adopted[index].epoch ||
      descriptor->header.sequence != end_->adopted[index].sequence) {
    return absl::InvalidArgumentError("the member returned another record");
  }
  fetched_records_[end_->adopted[index]] = {*descriptor, Buffer::copy_from(data)};
  return absl::OkStatus();
}

void Takeover::start_copying() {
  is_copying_ = true;
  stream_.start(stream_.get_epoch(), end_->committed);
  for (const StreamEnd::TailRecord& adopted : end_->adopted) {
    FetchedRecord& record = fetched_records_.at(adopted);
    stream_.append(record.descriptor, std::move(record.data));
  }
  fetched_records_.clear();
  on_copy_start_();
}

}  // namespace remora
