#include "replication/owner/heartbeats.h"

namespace remora {
namespace {

// Returns the highest sequence through which the complete full members span domains. Above it, a
// spare may have the only copy outside their domain or zone.
Sequence find_spanning_sequence(const MemberLinks& links, uint64_t min_round) {
  const MemberMask full_members = links.select(std::mem_fn(&MemberLink::is_full));
  const auto get_complete_through = [&](const MemberLink& link) {
    const bool is_copy = link.is_full() && link.has_counted_report(min_round);
    return is_copy && !link.session.report->is_damaged ? link.session.report->covered_through
                                                       : Sequence();
  };
  Sequence highest;
  for (const auto& link : links) {
    const Sequence through = get_complete_through(*link);
    const MemberMask complete_members = links.select(
        [&](const MemberLink& other) { return get_complete_through(other) >= through; });
    if (links.spans_domains(complete_members, full_members)) highest = std::max(highest, through);
  }
  return highest;
}

}  // namespace

uint64_t Heartbeats::start_round() {
  ++round_;
  for (const auto& link : links_) request_heartbeat(*link);
  return round_;
}

Sequence Heartbeats::get_complete_through() const {
  return find_trim_sequence(links_.list_evidence(/*min_round=*/0));
}

bool Heartbeats::is_converged() const {
  return links_.select([](const MemberLink& link) {
    if (link.state == MemberLink::State::kFailed) return false;
    const auto& report = link.session.report;
    return !report || report->is_unconfirmed || link.is_becoming_witness() ||
           !(link.is_spare() ? report->is_empty() : link.session.is_complete);
  }) == 0;
}

bool Heartbeats::is_opening_stored() const {
  return links_.has_quorum([](const MemberLink& link) { return link.session.has_applied_ends; }) ||
         links_.select([](const MemberLink& link) {
           return link.is_streaming() && !link.session.has_applied_ends;
         }) == 0;
}

bool Heartbeats::lacks_direct_successor(const MemberLink& link) const {
  const auto& report = link.session.report;
  return direct_successor_ && (!report || report->direct_successor.reserved_epoch() !=
                                              direct_successor_->reserved_epoch());
}

bool Heartbeats::is_direct_successor_stored() const {
  return !direct_successor_ || links_.has_quorum([this](const MemberLink& link) {
    return !lacks_direct_successor(link);
  });
}

void Heartbeats::request_heartbeat(MemberLink& link) {
  link.session.is_heartbeat_requested = link.session.is_heartbeat_running;
  if (std::exchange(link.session.is_heartbeat_running, true)) return;
  if (link.first_round == 0) link.first_round = round_;
  const proto::HeartbeatRequest request = issue_request(link);
  link.channel->call(rpc::kHeartbeat, request, kHeartbeatTimeout,
                     link.session_lifetime.guard(
                         [this, &link, request, round = round_, send_time = loop_.get_time()](
                             absl::StatusOr<proto::ReplicaReport> message) {
                           if (!message.ok())
                             return listener_.handle_link_failure(link, message.status());
                           auto report = ReplicaReport::decode(*message);
                           if (!report.ok())
                             return listener_.handle_link_failure(link, report.status());
                           link.lease_start = send_time;
                           link.session.report_round = round;
                           handle_reply(link, request, *std::move(report));
                         }));
}

proto::HeartbeatRequest Heartbeats::issue_request(const MemberLink& link) {
  proto::HeartbeatRequest request = make_request(link);
  highest_trim_ = std::max(highest_trim_, Sequence(request.trim_through()));
  return request;
}

proto::HeartbeatRequest Heartbeats::make_request(const MemberLink& link) const {
  const RequestHeader header = stream_.make_header(link);
  proto::HeartbeatRequest request;
  *request.mutable_replica() = metadata::make_replica_address(link.address.volume_id, link.member);
  request.set_sender_epoch(header.sender_epoch.value());
  request.set_commit_point(header.commit_point.value());
  request.set_opened_epoch(record_.opened_epoch());
  *request.mutable_ends() = record_.ends();
  request.set_role(link.member.role());
  if (link.session.stored_revision != record_revision_ || lacks_direct_successor(link)) {
    *request.mutable_record()->mutable_record() = record_;
    request.mutable_record()->set_revision(record_revision_);
    if (direct_successor_)
      *request.mutable_record()->mutable_direct_successor() = *direct_successor_;
  }
  // A takeover only seals. It cannot know yet what a member should have.
  if (Epoch(record_.opened_epoch()) != header.sender_epoch) return request;
  if (link.session.has_applied_ends) {
    request.set_confirm_boot_count(link.session.report->boot_count);
    request.set_confirm_through(link.session.confirm_through.value());
  }
  if (link.is_spare()) {
    // A new spare may reuse a retained replica, which a report from before its listing must not
    // drop.
    const Sequence through = std::min(find_trim_sequence(links_.list_evidence(link.first_round)),
                                      find_spanning_sequence(links_, link.first_round));
    request.set_trim_through(through.value());
    if (link.session.report && link.session.report->is_damaged) {
      *request.mutable_fill() = make_fill_order(link);
      request.mutable_fill()->clear_through_sequence();
    }
  } else if (link.is_streaming()) {
    *request.mutable_fill() = make_fill_order(link);
  }
  return request;
}

proto::FillOrder Heartbeats::make_fill_order(const MemberLink& target) const {
  proto::FillOrder order;
  // Whatever the stream will send of these sequences precedes the order on the same connection.
  const Sequence through = std::min(stream_.get_commit_point(), target.session.next_sequence - 1);
  order.set_through_sequence(through.value());
  const bool serves_guest =
      target.is_local || target.member.host() == record_.successor().attachment().host();
  // At the start of an epoch, no other full member has shown yet that it is complete.
  const MemberMask complete_members = links_.select([&](const MemberLink& link) {
    const bool is_unknown = &link != &target && link.state != MemberLink::State::kFailed &&
                            !link.session.has_answered_fill_order;
    return link.session.is_complete || (link.is_full() && is_unknown);
  });
  if (!links_.has_quorum(complete_members)) {
    order.set_purpose(proto::FILL_PURPOSE_REPAIR);
    order.set_is_critical(links_.count_hosts(complete_members) <= 1);
  } else if (serves_guest) {
    order.set_purpose(proto::FILL_PURPOSE_LOCALITY);
  }
  // Far copies come first, which spares the disk that serves the guest's reads.
  enum class Rank : uint8_t { kCompleteRemote, kCompleteLocal, kPartial };
  for (const Rank rank : {Rank::kCompleteRemote, Rank::kCompleteLocal, Rank::kPartial}) {
    for (const auto& link : links_) {
      const auto& report = link->session.report;
      if (link.get() == &target || !report || (link->is_spare() && report->is_empty())) continue;
      const Rank complete_rank = link->is_local ? Rank::kCompleteLocal : Rank::kCompleteRemote;
      if (rank == (link->session.is_complete ? complete_rank : Rank::kPartial)) {
        *order.add_sources() = link->member;
      }
    }
    if (order.preferred_source_count() == 0) order.set_preferred_source_count(order.sources_size());
  }
  const auto& report = target.session.report;
  if (serves_guest && !target.session.is_complete && report && report->needs_hot_chunks &&
      report->covered_through < report->commit_point) {
    for (const ChunkIndex chunk : heat_.rank_chunks()) order.add_hot_chunks(chunk.value());
  }
  return order;
}

void Heartbeats::handle_reply(MemberLink& link, const proto::HeartbeatRequest& request,
                              ReplicaReport report) {
  MemberLink::Session& session = link.session;
  // The restart may have dropped or damaged a record whose acknowledgement would still count.
  if (session.report && session.report->boot_count != report.boot_count &&
      session.acknowledged_sequence > stream_.get_commit_point()) {
    return listener_.handle_link_failure(link, absl::UnavailableError("it has restarted"));
  }
  const bool is_first_report = !session.report;
  if (!session.has_applied_ends || session.report->boot_count != report.boot_count) {
    session.confirm_through = stream_.get_last_sequence();
  }
  // The member may have restarted between two requests, with a store that was rolled back.
  if (session.report && session.report->boot_count != report.boot_count)
    session.stored_revision = 0;
  session.relayed_revision = 0;
  session.has_applied_ends = request.opened_epoch() == request.sender_epoch();
  // Only a request with a fill order shows that the member has durably stopped accepting trims.
  session.is_complete =
      request.has_fill() && request.role() != proto::ROLE_SPARE && !report.is_damaged &&
      report.get_complete_through() >= Sequence(request.fill().through_sequence());
  session.has_answered_fill_order |= request.has_fill();
  link.is_reported_lost = link.is_abandoned = false;  // The store may have been readmitted.
  const bool was_nearly_full = std::exchange(link.is_nearly_full, report.is_nearly_full);
  link.append_window_bytes = report.append_window_bytes;
  session.report = std::move(report);
  session.is_heartbeat_running = false;
  if (request.has_record()) session.stored_revision = request.record().revision();
  // A member stores the record of an opened epoch before any of its writes.
  const bool is_late_seal =
      !session.has_applied_ends && record_.opened_epoch() == request.sender_epoch();
  if (!link.is_streaming() && !is_late_seal) {
    stream_.start_link(link);
    stream_.handle_link_change();
  } else if (link.is_nearly_full != was_nearly_full) {
    stream_.handle_link_change();
  }
  if (is_first_report) {
    // The member now has a fill order to receive, and the others have another source. Failed
    // members wait for the periodic round: two that accept heartbeats but no appends would restart
    // each other.
    ++round_;
    for (const auto& each : links_) {
      if (each.get() == &link || each->state != MemberLink::State::kFailed)
        request_heartbeat(*each);
    }
  } else if (session.is_heartbeat_requested) {
    request_heartbeat(link);
  }
  listener_.handle_report();
}

}  // namespace remora
