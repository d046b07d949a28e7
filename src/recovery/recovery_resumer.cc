#include "recovery/recovery_resumer.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "metadata/generation_guard.h"
#include "metadata/keys.h"
#include "metadata/read_transaction.h"

namespace remora::recovery {
namespace {

constexpr Duration kCheckInterval = 5s;

}  // namespace

RecoveryResumer::RecoveryResumer(EventLoop& loop, Network& network, KeyValueStore& store)
    : loop_(loop), network_(network), store_(store), timer_(loop) {
  schedule_check();
}

void RecoveryResumer::schedule_check() {
  timer_.start(kCheckInterval, [this] {
    recovery_.reset();
    store_.execute(
        metadata::make_read_transaction({metadata::kGenerationKey, metadata::kRecoveryLeaseKey}),
        lifetime_.guard([this](const absl::StatusOr<TransactionResult>& result) {
          result.ok() ? handle_keys(result->current.at(0), result->current.at(1))
                      : schedule_check();
        }));
  });
}

// Acts on the second check, so that a command whose lease has expired in an outage can finish.
void RecoveryResumer::handle_keys(const KeyValue& generation_entry, const KeyValue& lease_entry) {
  const proto::Generation generation = metadata::decode_generation(generation_entry).record;
  const bool is_abandoned = generation.has_running_recovery() && lease_entry.revision == 0;
  const Revision revision = is_abandoned ? generation_entry.revision : 0;
  if (std::exchange(abandoned_revision_, revision) != revision || !is_abandoned)
    return schedule_check();
  spdlog::warn("`remora metadata recover` has ended after its freeze; repeating it");
  const auto& lost_hosts = generation.running_recovery().lost_hosts();
  RecoveryOptions options{
      .declarations = {.lost_hosts = {lost_hosts.begin(), lost_hosts.end()}},
      .skips_unrecoverable = generation.running_recovery().skips_unrecoverable(),
      .resumed_revision = revision};
  recovery_.emplace(loop_, network_, store_, std::move(options))
      .start([this](const absl::StatusOr<proto::RecoveryReport>& report) {
        if (report.ok()) {
          spdlog::warn(
              "the repeated recovery has finished; run the command again if it had --backup or "
              "--accept-unproven: {}",
              report->ShortDebugString());
        } else {
          spdlog::error("the repeated recovery has failed: {}", format_status(report.status()));
        }
        schedule_check();
      });
}

}  // namespace remora::recovery
