#include "placement/commands/predecessor_fence.h"

namespace remora::placement {
namespace {

// Covers the lease wait of an owner that is taking the volume over.
constexpr Duration kOwnerTimeout = 2s;

// After a recorded abort, the writes may be the source's. So the record is read after the members.
void find_destination_write(Context context, const proto::VolumeRecord& record,
                            Callback<void(bool)> done) {
  auto check_record = [context, record, done = std::move(done)](bool has_write) mutable {
    if (!has_write) return done(false);
    context.catalog.read_volume(VolumeId(record.id()),
                                [id = record.attachment().id(), done = std::move(done)](
                                    const absl::StatusOr<VersionedVolume>& volume) mutable {
                                  done(volume.ok() && volume->record.attachment().id() == id &&
                                       !volume->record.successor().is_abort());
                                });
  };
  // The sequence after the source's release may be the release of an abort.
  find_commit_above(context, record, record.predecessor().release_sequence() + 1,
                    std::move(check_record));
}

}  // namespace

void fence_predecessor(Context context, const proto::VolumeRecord& record, CommandDeadline deadline,
                       EmptyCallback done) {
  const std::string& owner = record.attachment().host();
  call_with_token(
      context, owner, rpc::kHostFenceSource,
      bind_request(context, owner, proto::HostCancelRequest(), record, deadline), deadline,
      kOwnerTimeout, [context, record, done = std::move(done)](const auto& result) mutable {
        if (result.ok()) return done(result);
        const absl::Status error(
            result.status().code(),
            fmt::format("host '{}' may still take the volume back from host '{}'; repeat the "
                        "command, or fence that host first: {}",
                        record.predecessor().attachment().host(), record.attachment().host(),
                        std::string(result.status().message())));
        find_destination_write(context, record,
                               [error, done = std::move(done)](bool has_write) mutable {
                                 has_write ? done(proto::Empty()) : done(error);
                               });
      });
}

}  // namespace remora::placement
