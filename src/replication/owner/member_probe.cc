#include "replication/owner/member_probe.h"

#include <fmt/format.h>

#include "proto/peer.pb.h"
#include "replication/owner/member_links.h"
#include "replication/record/witnesses.h"
#include "rpc/call_failure.h"

namespace remora {
namespace {

// A member that refuses the connection may be in a planned restart.
constexpr Duration kProbeRetryDelay = 20ms;

bool spans_domains(HostContext& host, const proto::VolumeRecord& record,
                   const std::set<std::string>& reached_hosts) {
  MemberLinks links(host);
  links.update(record);
  return links.spans_domains(links.select([&](const MemberLink& link) {
    return reached_hosts.contains(link.member.host());
  }),
                             links.select([](const MemberLink&) { return true; }));
}

}  // namespace

MemberProbe::MemberProbe(HostContext& host, proto::VolumeRecord record, Goal goal,
                         StatusCallback done)
    : host_(host), record_(std::move(record)), goal_(goal), done_(std::move(done)) {
  if (goal == Goal::kCommitWithLocalMember) reached_hosts_.insert(host.host_name);
  timeout_timer_.start(kTimeout, [this] { finish_probe(make_timeout_error()); });
  for (int index = 0; index < record_.members_size(); ++index) call_member(index);
}

void MemberProbe::call_member(int index) {
  const auto handle_reply = [this, index](const absl::StatusOr<proto::Empty>& reply) {
    const std::string& host = record_.members(index).host();
    const bool is_store_usable = is_usable(reply.status());
    if (is_store_usable || !rpc::is_call_failure(reply.status())) answered_hosts_.insert(host);
    if (is_store_usable) {
      reached_hosts_.insert(host);
      if (is_goal_met()) finish_probe(absl::OkStatus());
      return;
    }
    failed_indexes_.push_back(index);
    if (retry_timer_.is_running()) return;
    retry_timer_.start(kProbeRetryDelay, [this] {
      for (const int failed_index : std::exchange(failed_indexes_, {})) call_member(failed_index);
    });
  };
  proto::InspectReplicaRequest request;
  request.mutable_replica()->set_store_id(record_.members(index).store_id());
  host_.share_channel(record_.members(index))
      ->call(rpc::kCheckStore, request, kTimeout, lifetime_.guard(handle_reply));
}

// A host of version 0.5.0 lacks the method. A seal does not wait for a lost store.
bool MemberProbe::is_usable(const absl::Status& store_status) const {
  return store_status.ok() || absl::IsUnimplemented(store_status) ||
         (goal_ == Goal::kSeal && absl::IsFailedPrecondition(store_status) &&
          !rpc::is_call_failure(store_status));
}

std::set<std::string_view> MemberProbe::list_silent_hosts() const {
  std::set<std::string_view> silent_hosts;
  for (const proto::Member& member : record_.members()) {
    if (!has_reached(member.host())) silent_hosts.insert(member.host());
  }
  return silent_hosts;
}

bool MemberProbe::is_goal_met() const {
  // A recovery can leave fewer members than a quorum, and no owner reaches more than all.
  if (list_silent_hosts().empty()) return true;
  std::set<std::string_view> witness_hosts;
  bool has_full_member = false;
  for (const proto::Member& member : record_.members()) {
    if (!has_reached(member.host())) continue;
    has_full_member |= member.role() == proto::ROLE_FULL;
    if (member.is_witness()) witness_hosts.insert(member.host());
  }
  if (!has_full_member) return false;
  if (goal_ != Goal::kSeal)
    return std::ssize(reached_hosts_) >= kCopyCount &&
           spans_domains(host_, record_, reached_hosts_);
  const int silent_host_count = count_member_hosts(record_, [this](const proto::Member& member) {
    return is_possible_witness(record_, member) && !has_reached(member.host());
  });
  return silent_host_count < kCopyCount && witness_hosts.size() >= record_.witness_quorum();
}

absl::Status MemberProbe::make_timeout_error() const {
  return make_typed_error(
      absl::StatusCode::kFailedPrecondition, kMembersUnreachable,
      fmt::format("host {} cannot serve volume {}, because it cannot reach the members on {}",
                  host_.host_name, record_.name(), fmt::join(list_silent_hosts(), ", ")));
}

void MemberProbe::finish_probe(const absl::Status& status) {
  lifetime_.reset();
  retry_timer_.cancel();
  timeout_timer_.cancel();
  std::exchange(done_, {})(status);
}

}  // namespace remora
