#include "placement/state/command_tokens.h"

#include <algorithm>

#include "base/error.h"
#include "base/parallel.h"

namespace remora::placement {
namespace {

constexpr Duration kRetryDelay = 100ms;

}  // namespace

// The lowest free index is used, so the number of keys is that of the most concurrent commands.
std::shared_ptr<CommandTokens::Slot> CommandTokens::allocate_slot(CommandDeadline deadline) {
  const size_t index = std::ranges::find(slots_, nullptr) - slots_.begin();
  if (index == slots_.size()) slots_.emplace_back();
  slots_[index] = std::make_shared<Slot>(loop_, deadline);
  slots_[index]->token.set_slot_index(index);
  // An idle token has ended if the leader key is vacant. A new grant waits for the key's claim.
  if (const auto idle = idle_tokens_.extract(index);
      idle && idle.mapped().leader_revision() == get_leased_revision_())
    slots_[index]->token = idle.mapped();
  return slots_[index];
}

// A call that has succeeded has no transaction in flight, so the next one can use its token.
void CommandTokens::release_slot(Slot& slot) {
  if (slot.state == SlotState::kValid) idle_tokens_[slot.token.slot_index()] = slot.token;
  if (std::exchange(slot.state, SlotState::kReleased) == SlotState::kReleased) return;
  slot.expiry_timer.cancel();
  slots_[slot.token.slot_index()].reset();
  for (StatusCallback& waiter : std::exchange(slot.revocation_waiters, {}))
    waiter(absl::OkStatus());
}

void CommandTokens::grant_token(const std::shared_ptr<Slot>& slot, StatusCallback done) {
  if (const absl::Status expiry = slot->deadline.check(); !expiry.ok()) {
    release_slot(*slot);
    return done(expiry);
  }
  if (slot->token.slot_revision() == 0) return send_grant(slot, std::move(done));
  slot->state = SlotState::kValid;
  slot->expiry_timer.start(slot->deadline.get_time() - loop_.get_time(),
                           lifetime_.guard([this, index = slot->token.slot_index()] {
                             revoke_token(slots_[index], [](const absl::Status& /*status*/) {});
                           }));
  done(absl::OkStatus());
}

void CommandTokens::send_grant(const std::shared_ptr<Slot>& slot, StatusCallback done) {
  slot->token.set_leader_revision(get_leader_revision_());
  auto handle_result = [this, slot, done = std::move(done)](
                           const absl::StatusOr<TransactionResult>& result) mutable {
    if (!result.ok()) {
      release_slot(*slot);
      return done(absl::UnavailableError(result.status().message()));
    }
    // After an outage of etcd, the leader has to claim its key again.
    if (result->is_applied) slot->token.set_slot_revision(result->revision);
    loop_.start_timer(loop_.get_time() + (result->is_applied ? Duration::zero() : kRetryDelay),
                      lifetime_.guard([this, slot, done = std::move(done)]() mutable {
                        grant_token(slot, std::move(done));
                      }));
  };
  store_.execute(metadata::make_token_grant(slot->token, get_lease_()),
                 lifetime_.guard(std::move(handle_result)));
}

absl::Status CommandTokens::annotate_failure(uint64_t command_id, const absl::Status& error) const {
  const auto is_of_command = [&](const auto& slot) {
    return slot && slot->deadline.get_command_id() == command_id;
  };
  if (std::ranges::none_of(slots_, is_of_command)) return error;
  return set_outcome(
      set_message(error, std::string(error.message()) +
                             "; the command can take effect until etcd answers again"),
      ErrorOutcome::kUnknown);
}

void CommandTokens::revoke_token(const std::shared_ptr<Slot>& slot, StatusCallback done) {
  if (slot->state == SlotState::kReleased) return done(absl::OkStatus());
  slot->revocation_waiters.push_back(std::move(done));
  if (std::exchange(slot->state, SlotState::kRevoking) == SlotState::kValid) send_revocation(slot);
}

void CommandTokens::send_revocation(const std::shared_ptr<Slot>& slot) {
  if (slot->state == SlotState::kReleased) return;
  store_.execute(metadata::make_token_revocation(slot->token),
                 lifetime_.guard([this, slot](const absl::StatusOr<TransactionResult>& result) {
                   if (result.ok()) return release_slot(*slot);
                   loop_.start_timer(loop_.get_time() + kRetryDelay,
                                     lifetime_.guard([this, slot] { send_revocation(slot); }));
                   for (StatusCallback& waiter : std::exchange(slot->revocation_waiters, {}))
                     waiter(result.status());
                 }));
}

void CommandTokens::await_revocations(StatusCallback done) {
  std::vector<std::shared_ptr<Slot>> ended_slots;
  std::ranges::copy_if(slots_, std::back_inserter(ended_slots), [](const auto& slot) {
    return slot && (slot->state == SlotState::kRevoking ||
                    (slot->state == SlotState::kValid && !slot->deadline.check().ok()));
  });
  const auto status = std::make_shared<absl::Status>();
  const auto await_revocation = [&](const std::shared_ptr<Slot>& slot, const auto& finish) {
    revoke_token(slot, [status, finish](const absl::Status& result) {
      status->Update(result);
      finish();
    });
  };
  run_in_parallel(ended_slots, await_revocation,
                  [status, done = std::move(done)]() mutable { done(*status); });
}

void CommandTokens::execute_transaction(CommandDeadline deadline, Transaction transaction,
                                        ResultCallback<TransactionResult> done) {
  auto send = [this, transaction = std::move(transaction)](
                  const proto::CommandToken& token,
                  ResultCallback<TransactionResult> reply) mutable {
    metadata::require_token(transaction, token);
    store_.execute(std::move(transaction), [token, reply = std::move(reply)](
                                               absl::StatusOr<TransactionResult> result) mutable {
      if (result.ok() && metadata::has_token_ended(*result, token))
        result = absl::UnavailableError("the command expired before it reached etcd");
      reply(std::move(result));
    });
  };
  call_with_token(deadline, std::move(send), std::move(done));
}

}  // namespace remora::placement
