#include "placement/state/etcd_probe.h"

#include "metadata/keys.h"
#include "metadata/read_transaction.h"

namespace remora::placement {
namespace {

constexpr Duration kProbeTimeout = 2s;
constexpr Duration kResultLifetime = 2s;

}  // namespace

Transaction make_probe_transaction() {
  return {.conditions = {{metadata::kGenerationKey, metadata::kImpossibleRevision}},
          .puts = {{metadata::kGenerationKey, ""}}};
}

void EtcdProbe::check_etcd(bool allows_cached, StatusCallback done) {
  if (allows_cached && loop_.get_time() < result_expiry_) return done(result_);
  waiters_.push_back(std::move(done));
  if (waiters_.size() > 1) return;
  timer_.start(kProbeTimeout,
               [this] { finish_probe(absl::DeadlineExceededError("no answer within 2 s")); });
  store_.execute(make_probe_transaction(), probe_lifetime_.guard([this](const auto& result) {
    finish_probe(result.status());
  }));
}

void EtcdProbe::finish_probe(const absl::Status& status) {
  timer_.cancel();
  probe_lifetime_.reset();
  result_ = status;
  result_expiry_ = loop_.get_time() + kResultLifetime;
  for (StatusCallback& waiter : std::exchange(waiters_, {})) waiter(status);
}

}  // namespace remora::placement
