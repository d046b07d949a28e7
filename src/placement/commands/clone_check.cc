#include "placement/commands/clone_check.h"

#include "metadata/clones.h"
#include "metadata/generation_guard.h"
#include "metadata/keys.h"
#include "metadata/snapshots.h"
#include "placement/state/continuation.h"

namespace remora::placement {

void check_has_no_clones(Context context, const Lifetime& lifetime,
                         const proto::VolumeRecord& record, const proto::Snapshot& snapshot,
                         StatusCallback done) {
  const std::string name = metadata::format_snapshot_name(record.name(), snapshot.name());
  const auto check_generation = [name](const KeyValue& entry, StatusCallback done) {
    if (!metadata::decode_generation(entry).record.may_lack_volumes())
      return done(absl::OkStatus());
    done(absl::FailedPreconditionError(
        fmt::format("snapshot '{}' may have clones that the last `remora metadata recover` could "
                    "not find; start or remove the hosts that it lacked, and repeat the recovery",
                    name)));
  };
  const auto check_keys = [context, &lifetime, name, check_generation](
                              const std::vector<KeyValue>& clones, StatusCallback done) {
    if (!clones.empty()) {
      return done(absl::FailedPreconditionError(
          fmt::format("snapshot '{}' has clones, such as '{}'; delete each, or flatten it and "
                      "delete its earlier snapshots",
                      name, clones.front().value)));
    }
    context.store.read(metadata::kGenerationKey,
                       lifetime.guard(on_success(std::move(done), check_generation)));
  };
  const std::string prefix = metadata::get_clone_prefix(record.id(), snapshot.id());
  context.store.read_page(prefix, prefix, 1,
                          lifetime.guard(on_success(std::move(done), check_keys)));
}

}  // namespace remora::placement
