#pragma once

#include "replication/owner/read_heat.h"
#include "replication/owner/write_stream.h"

namespace remora {

// Exchanges state between an owner and its members. A heartbeat tells a member the epoch, commit
// point, epoch ends, the record, its role, and what to fill or trim. The reply is a durable report,
// renews the read lease, and resumes the stream after a failure. A member has one heartbeat running
// at a time.
class Heartbeats {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void handle_report() = 0;
    virtual void handle_link_failure(MemberLink& link, const absl::Status& status) = 0;
  };

  Heartbeats(EventLoop& loop, const proto::VolumeRecord& record, const Revision& record_revision,
             MemberLinks& links, WriteStream& stream, const ReadHeat& heat, Listener& listener)
      : loop_(loop),
        record_(record),
        record_revision_(record_revision),
        links_(links),
        stream_(stream),
        heat_(heat),
        listener_(listener) {}

  // Sends every member a heartbeat as soon as possible. Returns the round's number: a report with
  // at least that MemberLink::Session::report_round was requested after this call.
  uint64_t start_round();
  // Returns the member's next heartbeat, which counts as sent.
  proto::HeartbeatRequest issue_request(const MemberLink& link);
  // Members store `successor` with the record, so that a takeover finds it without etcd.
  void set_direct_successor(std::optional<proto::Successor> successor) {
    direct_successor_ = std::move(successor);
  }
  // True if three hosts have stored it, or there is none.
  bool is_direct_successor_stored() const;

  // Returns the sequence through which three full members are durably complete.
  Sequence get_complete_through() const;
  // Returns the highest trim that was sent to a spare, which may still receive it.
  Sequence get_highest_trim() const { return highest_trim_; }
  // True if every reachable member is complete or trimmed, confirmed, and a witness.
  bool is_converged() const;
  // True if three hosts, or all that receive the stream, have stored a record of the opened epoch.
  bool is_opening_stored() const;

 private:
  bool lacks_direct_successor(const MemberLink& link) const;
  void request_heartbeat(MemberLink& link);
  proto::HeartbeatRequest make_request(const MemberLink& link) const;
  proto::FillOrder make_fill_order(const MemberLink& target) const;
  void handle_reply(MemberLink& link, const proto::HeartbeatRequest& request, ReplicaReport report);

  EventLoop& loop_;
  const proto::VolumeRecord& record_;
  const Revision& record_revision_;
  MemberLinks& links_;
  WriteStream& stream_;
  const ReadHeat& heat_;
  Listener& listener_;
  uint64_t round_ = 0;
  Sequence highest_trim_;
  std::optional<proto::Successor> direct_successor_;
};

}  // namespace remora
