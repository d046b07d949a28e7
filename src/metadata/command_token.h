// A token makes the transactions of a command revocable after they have been sent. It is valid
// while both its slot's key and kTermKey have the revisions that it names, so it also ends
// with the leader's lease or term. See journal/command-tokens.md.
#pragma once

#include "io/key_value_store.h"
#include "proto/records.pb.h"

namespace remora::metadata {

// If it is applied, its revision completes `token`, and every earlier token of the slot ends.
Transaction make_token_grant(const proto::CommandToken& token, LeaseId leader_lease);
// Whether or not it is applied, its result proves that `token` has ended. etcd accepts it under a
// space alarm.
Transaction make_token_revocation(const proto::CommandToken& token);

// Appends the conditions under which `token` is valid.
void require_token(Transaction& transaction, const proto::CommandToken& token);
// `result` is that of a transaction whose last conditions are those of `token`.
bool has_token_ended(const TransactionResult& result, const proto::CommandToken& token);

}  // namespace remora::metadata
