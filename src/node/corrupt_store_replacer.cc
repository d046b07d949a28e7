#include "node/corrupt_store_replacer.h"

#include <spdlog/spdlog.h>

#include "node/erase_check.h"

namespace remora {
namespace {

constexpr Duration kCheckInterval = 2s;

}  // namespace

CorruptStoreReplacer::CorruptStoreReplacer(HostContext& host, StoreSet& stores)
    : host_(host), stores_(stores), timer_(host.loop) {
  timer_.start(kCheckInterval, [this] { check_next_store(StoreId()); });
}

void CorruptStoreReplacer::check_next_store(StoreId previous_id) {
  const auto corrupt = std::ranges::find_if(host_.stores, [&](const auto& entry) {
    const auto& [id, store] = entry;
    return id > previous_id && store != nullptr && absl::IsDataLoss(store->get_health());
  });
  if (corrupt == host_.stores.end()) {
    return timer_.start(kCheckInterval, [this] { check_next_store(StoreId()); });
  }
  const StoreId id = corrupt->first;
  check_replicas_are_redundant(
      host_.key_values, host_.host_name, list_replicas(*corrupt->second),
      {.full_copy_count = kCopyCount - 1}, lifetime_.guard(make_inspection_probe(host_.channels)),
      lifetime_.guard([this, id](const absl::Status& status) {
        if (status.ok()) {
          stores_.format_store(id);
        } else {
          spdlog::debug("corrupt store {:016x} is kept: {}", id, status.ToString());
        }
        check_next_store(id);
      }));
}

}  // namespace remora
