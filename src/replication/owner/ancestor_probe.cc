#include "replication/owner/ancestor_probe.h"

#include "replication/owner/member_probe.h"
#include "replication/snapshot/ancestor_cache.h"

namespace remora {

AncestorProbe::AncestorProbe(const HostContext& host, const proto::VolumeRecord& record,
                             StatusCallback done)
    : done_(std::move(done)), timeout_timer_(host.loop) {
  for (const proto::Ancestor& ancestor : metadata::get_ancestors(record)) {
    const size_t index = readers_.size();
    unanswered_names_[index] = ancestor.name();
    readers_.push_back(make_cache_opener(host)(ancestor));
    // The cache keeps no listings, so a member answers.
    readers_.back()->list_blocks({BlockIndex(0), BlockIndex(1)}, Sequence(),
                                 [this, index](IoError, const BlockListing&, Bytes) {
                                   unanswered_names_.erase(index);
                                   if (unanswered_names_.empty()) finish_probe(absl::OkStatus());
                                 });
  }
  timeout_timer_.start(MemberProbe::kTimeout, [this, &host, volume_name = record.name()] {
    finish_probe(make_typed_error(
        absl::StatusCode::kFailedPrecondition, kMembersUnreachable,
        fmt::format("host {} cannot serve volume {}, because it cannot read its ancestor {}",
                    host.host_name, volume_name, unanswered_names_.begin()->second)));
  });
}

void AncestorProbe::finish_probe(const absl::Status& status) {
  timeout_timer_.cancel();
  if (done_) std::exchange(done_, {})(status);
}

}  // namespace remora
