#include "placement/commands/volume_sources.h"

#include <set>

#include "metadata/volume_records.h"
#include "placement/commands/attachment_commands.h"
#include "placement/state/continuation.h"

namespace remora::placement {

void find_volume_sources(Context context, const std::string& name,
                         ResultCallback<proto::VolumeSources> done) {
  auto add_hosts = [context](const VersionedVolume& volume, auto done) {
    proto::VolumeSources sources;
    *sources.mutable_record() = volume.record;
    std::set<std::string> hosts{metadata::get_owner(volume.record).host()};
    for (const proto::Member& member : volume.record.members()) hosts.insert(member.host());
    for (const std::string& host : context.monitor.list_hosts()) {
      for (const auto& replica : context.monitor.get_reported_state(host).get_retained_replicas()) {
        if (replica.volume_id() != volume.record.id()) continue;
        *sources.add_retained_replicas() = replica;
        hosts.insert(host);
      }
    }
    for (const std::string& host : hosts) {
      if (!context.monitor.is_registered(host)) continue;
      *sources.add_hosts() = context.monitor.get_record(host);
    }
    done(std::move(sources));
  };
  read_current_volume(context, name, on_success(std::move(done), add_hosts));
}

}  // namespace remora::placement
