#include "node/store_replacer.h"

#include <spdlog/spdlog.h>

#include "base/parallel.h"
#include "base/status_macros.h"
#include "replication/protocol/command_deadline.h"

namespace remora {
namespace {

using enum DefectiveStore::Kind;

constexpr Duration kCheckInterval = 1s;
// A mount that is slightly late costs neither a scan nor a format.
constexpr Duration kMountTimeout = 10s;
// A device that hangs while it is opened does not keep its store listed for ever.
constexpr Duration kOpeningTimeout = 10min;

// Returns nothing if only an operator discards such a store.
std::optional<Redundancy> find_required_redundancy(DefectiveStore::Kind kind) {
  switch (kind) {
    case kMissing:  // It may return intact.
      return kRedundancyForMissingStore;
    case kCorrupt:  // A restart makes most of it readable.
    case kLost:
    case kUnverified:  // These may be intact.
      return kRedundancyForReadableStore;
    case kDamaged:
    case kRolledBack:  // These cannot serve, and two of them must not wait for each other.
      return kRedundancyForUnusableStore;
    case kFailed:
      break;
  }
  return std::nullopt;
}

}  // namespace

StoreReplacer::StoreReplacer(HostContext& host, StoreSet& stores, rpc::Server& server)
    : host_(host), stores_(stores), start_time_(host.loop.get_time()), timer_(host.loop) {
  server.add_handler(rpc::kHostDiscardStore, [this](const auto& request, rpc::Responder responder) {
    auto found = find_stores(request);
    if (!found.ok()) return responder.fail(found.status());
    discard_stores(*std::move(found), request.is_forced(),
                   [responder = std::move(responder)](const absl::Status& status) mutable {
                     responder.finish(status);
                   });
  });
  server.add_handler(rpc::kHostReadmitStore, [this](const auto& request, rpc::Responder responder) {
    responder.finish(readmit_store(request));
  });
  timer_.start(kCheckInterval, [this] { check_stores(); });
}

void StoreReplacer::check_stores() {
  run_in_parallel(stores_.list_defective_stores(),
                  std::bind_front(&StoreReplacer::discard_if_redundant, this),
                  [this] { timer_.start(kCheckInterval, [this] { check_stores(); }); });
}

void StoreReplacer::discard_if_redundant(const DefectiveStore& store, Callback<void()> done) {
  const std::optional<Redundancy> required = find_required_redundancy(store.kind);
  const Duration timeout = stores_.is_opening_complete() ? kMountTimeout : kOpeningTimeout;
  if (!required || (store.kind == kMissing && host_.loop.get_time() < start_time_ + timeout)) {
    return done();
  }
  auto finish = [this, store, done = std::move(done)](const absl::Status& status) mutable {
    if (status.ok()) {
      discard_if_present(store);
    } else if (store.kind != kMissing) {
      stores_.set_retention_reason(store.path, std::string(status.message()));
    }
    done();
  };
  check_redundancy(store, *required, std::move(finish));
}

// An intact store whose file system was unmounted looks corrupt. The device may hang, so the other
// stores do not wait for this check.
void StoreReplacer::discard_if_present(const DefectiveStore& store) {
  if (store.kind == kMissing) return stores_.discard_store(store, [](const absl::Status&) {});
  if (!inspected_paths_.insert(store.path).second) return;
  const Instant deadline = host_.loop.get_time() + kCheckInterval;
  stores_.check_directory(store.path, lifetime_.guard([=, this](const absl::Status& status) {
    inspected_paths_.erase(store.path);
    if (!status.ok()) {
      stores_.set_retention_reason(store.path, std::string(status.message()));
    } else if (host_.loop.get_time() < deadline) {  // Otherwise the redundancy is checked again.
      stores_.discard_store(store, [](const absl::Status&) {});
    }
  }));
}

// Only the records reveal the replicas of a missing or damaged store. A scan reads all of them, so
// it is repeated only once the members that the last one found pass the check.
void StoreReplacer::check_redundancy(const DefectiveStore& store, Redundancy required,
                                     StatusCallback done) {
  if (!store.listing_status.ok()) return done(store.listing_status);
  check_replicas(store, required,
                 [=, this, done = std::move(done)](const absl::Status& status) mutable {
                   if (!status.ok() || store.replicas) return done(status);
                   scan_members(host_.key_values, lifetime_, host_.host_name,
                                [=, this, done = std::move(done)](auto members) mutable {
                                  if (!members.ok()) return done(members.status());
                                  scanned_members_ = *std::move(members);
                                  check_replicas(store, required, std::move(done));
                                });
                 });
}

void StoreReplacer::check_replicas(const DefectiveStore& store, Redundancy required,
                                   StatusCallback done) {
  std::vector<ReplicaInfo> replicas = store.replicas.value_or(std::vector<ReplicaInfo>());
  for (const auto& [id, replica] : scanned_members_) {
    const bool is_open =
        stores_.get_stores().contains(id) && stores_.get_stores().at(id) != nullptr;
    if ((store.kind == kMissing && (id == store.id || id == StoreId())) ||
        (store.kind == kDamaged && !is_open)) {
      replicas.push_back(replica);
    }
  }
  check_replicas_are_redundant(host_, lifetime_, std::move(replicas), store.commit_points, required,
                               std::move(done));
}

absl::StatusOr<std::vector<DefectiveStore>> StoreReplacer::find_stores(
    const proto::StoreRequest& request) const {
  if (host_.loop.get_time() >= get_deadline(host_, request)) return make_expired_error();
  const std::string& path_or_id = request.store();
  std::vector<DefectiveStore> stores = stores_.list_defective_stores();
  std::erase_if(stores, [&](const DefectiveStore& store) {
    return path_or_id != store.path &&
           (store.id == StoreId() || path_or_id != fmt::format("{:016x}", store.id));
  });
  if (!stores.empty()) return stores;
  return absl::NotFoundError(
      fmt::format("no store with the path or id '{}' is out of service; see `remora host list {}`",
                  path_or_id, host_.host_name));
}

// A path may name both the store that is there and a missing one that was.
void StoreReplacer::discard_stores(std::vector<DefectiveStore> stores, bool is_forced,
                                   StatusCallback done) {
  if (stores.empty()) return done(absl::OkStatus());
  const DefectiveStore store = std::move(stores.back());
  stores.pop_back();
  // Every check precedes the first loss.
  auto handle_check = [=, this, done = std::move(done)](const absl::Status& check) mutable {
    if (absl::IsFailedPrecondition(check)) {
      return done(
          absl::FailedPreconditionError(fmt::format("the store of {} is kept because {}. --force "
                                                    "discards it, and may lose acknowledged writes",
                                                    store.path, std::string(check.message()))));
    }
    if (!check.ok()) return done(check);
    discard_stores(
        stores, is_forced,
        lifetime_.guard([this, store, done = std::move(done)](const absl::Status& status) mutable {
          status.ok() ? stores_.discard_store(store, std::move(done)) : done(status);
        }));
  };
  is_forced ? handle_check(absl::OkStatus())
            : check_redundancy(store, kRedundancyForUnusableStore, std::move(handle_check));
}

absl::Status StoreReplacer::readmit_store(const proto::StoreRequest& request) {
  REMORA_ASSIGN_OR_RETURN(const std::vector<DefectiveStore> stores, find_stores(request));
  const DefectiveStore& store = stores.front();
  if (store.kind != kLost && store.kind != kRolledBack && store.kind != kUnverified) {
    return absl::FailedPreconditionError(
        fmt::format("{} holds no lost or rolled-back store that opens", store.path));
  }
  if (store.kind != kLost && !request.is_forced()) {
    return absl::FailedPreconditionError(
        fmt::format("the store in {} may lack writes that it has acknowledged. --force readmits it",
                    store.path));
  }
  stores_.readmit_store(store);
  return absl::OkStatus();
}

}  // namespace remora
