#include "metadata/command_token.h"

#include <fmt/core.h>

#include "metadata/keys.h"

namespace remora::metadata {
namespace {

std::string get_slot_key(const proto::CommandToken& token) {
  return fmt::format("{}placement/commands/{}", kOrderPrefix, token.slot_index());
}

}  // namespace

Transaction make_token_grant(const proto::CommandToken& token, LeaseId leader_lease) {
  return {.conditions = {{kLeaderKey, token.leader_revision()}},
          .puts = {{.key = get_slot_key(token), .lease = leader_lease}}};
}

Transaction make_token_revocation(const proto::CommandToken& token) {
  return {.conditions = {{get_slot_key(token), token.slot_revision()}},
          .deletes = {get_slot_key(token)}};
}

void require_token(Transaction& transaction, const proto::CommandToken& token) {
  transaction.conditions.push_back({get_slot_key(token), token.slot_revision()});
  transaction.conditions.push_back({kTermKey, token.leader_revision()});
}

bool has_token_ended(const TransactionResult& result, const proto::CommandToken& token) {
  const auto& current = result.current;
  return !result.is_applied && (current.at(current.size() - 2).revision != token.slot_revision() ||
                                current.back().revision != token.leader_revision());
}

}  // namespace remora::metadata
