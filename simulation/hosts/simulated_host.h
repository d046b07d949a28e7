#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "metadata/report_history.h"
#include "rpc/server.h"
#include "simulation/hosts/data_model.h"
#include "simulation/hosts/simulated_owner.h"
#include "simulation/hosts/simulated_registration.h"

namespace remora::fleet {

class SimulatedHost;

// The running hosts, by name. They call each other directly instead of by RPC.
using RunningHosts = std::map<std::string, SimulatedHost*>;

using ReportFilter = std::function<void(proto::HostReport&)>;

struct HostIo {
  EventLoop& loop;
  Network& network;
  KeyValueStore& key_values;
};

// One boot of a host that stores no data. Toward the placement service and etcd it acts as a Node:
// it registers, answers the host-control RPCs, watches its attachments, deletes tombstones and
// writes watermarks. It cannot abort a migration or serve `volume verify`.
// It is online from its registration, and destruction is a crash.
// Thread ownership: the event loop's thread.
class SimulatedHost {
 public:
  // `record` has the name, the address to listen on and the boot count. The rest is from `data`.
  SimulatedHost(HostIo io, DataModel& data, const metadata::HostDirectory& directory,
                RunningHosts& peers, proto::HostRecord record);
  ~SimulatedHost();

  // Returns null unless the host has an attachment of `volume`.
  SimulatedOwner* find_owner(VolumeId volume) const;
  // Returns the names of the volumes that guests have attached here.
  std::vector<std::string> list_guests() const;
  // Lets `filter`, unless it is null, change each report: for states that the model lacks.
  void set_report_filter(ReportFilter filter) { report_filter_ = std::move(filter); }
  // The host then tells no leader of a later one, as if it had just restarted.
  void ignore_leader_revisions() { remembers_leader_ = false; }

 private:
  using VersionedVolume = metadata::VersionedVolume;

  void add_handlers();
  template <class Request, class Response>
  void add_volume_handler(const rpc::Method<Request, Response>& method,
                          void (SimulatedHost::*handler)(const Request&, const VersionedVolume&,
                                                         rpc::Responder));
  void attach_volume(const proto::HostAttachRequest& request, const VersionedVolume& volume,
                     rpc::Responder responder);
  void detach_volume(const proto::HostDetachRequest& request, const VersionedVolume& volume,
                     rpc::Responder responder);
  void prepare_migration(const proto::HostMigrationRequest& request, const VersionedVolume& volume,
                         rpc::Responder responder);
  void handle_switchover(const proto::HostMigrationRequest& request, const VersionedVolume& volume,
                         rpc::Responder responder);
  void prepare_handover(const proto::HostMigrationRequest& request,
                        const proto::VolumeRecord& record, StatusCallback done);
  void start_switchover(VolumeId volume, const std::string& source_host, rpc::Responder responder);
  void start_takeover(const proto::Attachment& identity, const VersionedVolume& volume,
                      ClaimKind kind, rpc::Responder responder);
  SimulatedOwner& open_owner(const proto::Attachment& identity, const VersionedVolume& volume);
  void close_owner(VolumeId volume);
  void update_report();
  void reply_with_epoch(VolumeId volume, rpc::Responder& responder) const;
  SimulatedOwner* find_remote_owner(const std::string& host, VolumeId volume) const;
  proto::Attachment make_identity(bool is_internal) const;

  void refresh_volume(VolumeId id, bool is_boot);

  HostIo io_;
  DataModel& data_;
  RunningHosts& peers_;
  proto::HostRecord record_;
  rpc::HostChannels channels_;  // Unused, but part of a HostContext.
  HostContext context_;
  rpc::Server server_;
  std::unique_ptr<Listener> listener_;
  std::map<VolumeId, std::unique_ptr<SimulatedOwner>> owners_;
  std::map<VolumeId, std::string> prepared_sources_;
  metadata::ReportHistory history_{io_.loop.draw_random()};
  std::optional<uint64_t> storage_version_;  // The ModelledHost's, as recorded in `history_`.
  bool have_owners_changed_ = true;
  ReportFilter report_filter_;
  bool remembers_leader_ = true;
  bool has_loaded_attachments_ = false;
  Lifetime lifetime_;
  std::unique_ptr<KeyValueStore::Watch> attachment_watch_;
  std::optional<SimulatedRegistration> registration_;
};

}  // namespace remora::fleet
