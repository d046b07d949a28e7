#pragma once

#include <map>
#include <memory>
#include <vector>

#include "metadata/command_token.h"
#include "placement/state/command_deadline.h"

namespace remora::placement {

// Grants and revokes one leader's tokens (metadata/command_token.h). A token is revoked at its
// command's deadline, and before its call's failure is reported. Destruction drops the callbacks;
// the end of the term ends the tokens.
class CommandTokens {
 public:
  // The callbacks are LeaderElection's get_key_revision(), get_leased_revision() and get_lease().
  CommandTokens(EventLoop& loop, KeyValueStore& store, Callback<Revision()> get_leader_revision,
                Callback<Revision()> get_leased_revision, Callback<LeaseId()> get_lease)
      : loop_(loop),
        store_(store),
        get_leader_revision_(std::move(get_leader_revision)),
        get_leased_revision_(std::move(get_leased_revision)),
        get_lease_(std::move(get_lease)) {}

  // Calls send(token, reply), unless etcd grants no token before `deadline`. `done` receives what
  // `reply` does, but an error only after an attempt to revoke the token.
  template <class Response, class Function>
  void call_with_token(CommandDeadline deadline, Function send, ResultCallback<Response> done) {
    const std::shared_ptr<Slot> slot = allocate_slot(deadline);
    grant_token(slot, [this, slot, send = std::move(send),
                       done = std::move(done)](const absl::Status& status) mutable {
      if (!status.ok()) return done(status);
      send(slot->token,
           ResultCallback<Response>(lifetime_.guard(
               [this, slot, done = std::move(done)](absl::StatusOr<Response> result) mutable {
                 if (!result.ok()) {
                   return revoke_token(
                       slot, [error = result.status(), done = std::move(done)](
                                 const absl::Status& /*status*/) mutable { done(error); });
                 }
                 release_slot(*slot);
                 done(std::move(result));
               })));
    });
  }
  // KeyValueStore::execute() with a token. Fails with kUnavailable if the token has ended.
  void execute_transaction(CommandDeadline deadline, Transaction transaction,
                           ResultCallback<TransactionResult> done);

  // Gives the error of a command an unknown outcome if one of its tokens may still be valid.
  absl::Status annotate_failure(uint64_t command_id, const absl::Status& error) const;
  // Succeeds once etcd can apply no transaction of a command that has failed, expired or lost its
  // client. `done` runs inside this call if there is none.
  void await_revocations(StatusCallback done);

 private:
  enum class SlotState : uint8_t { kGranting, kValid, kRevoking, kReleased };
  struct Slot {
    Slot(EventLoop& loop, CommandDeadline command_deadline)
        : deadline(command_deadline), expiry_timer(loop) {}

    CommandDeadline deadline;
    Timer expiry_timer;
    SlotState state = SlotState::kGranting;
    proto::CommandToken token;
    std::vector<StatusCallback> revocation_waiters;
  };

  std::shared_ptr<Slot> allocate_slot(CommandDeadline deadline);
  void release_slot(Slot& slot);
  void grant_token(const std::shared_ptr<Slot>& slot, StatusCallback done);
  void send_grant(const std::shared_ptr<Slot>& slot, StatusCallback done);
  // `done` receives the result of the next attempt. The attempts continue until one succeeds.
  void revoke_token(const std::shared_ptr<Slot>& slot, StatusCallback done);
  void send_revocation(const std::shared_ptr<Slot>& slot);

  EventLoop& loop_;
  KeyValueStore& store_;
  Callback<Revision()> get_leader_revision_;
  Callback<Revision()> get_leased_revision_;
  Callback<LeaseId()> get_lease_;
  std::vector<std::shared_ptr<Slot>> slots_;           // By index. Null if free.
  std::map<size_t, proto::CommandToken> idle_tokens_;  // Still valid, by free index.
  Lifetime lifetime_;
};

}  // namespace remora::placement
