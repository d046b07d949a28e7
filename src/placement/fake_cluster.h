// For tests: the placement service over simulated I/O, with hosts that hold no data. They change
// volume records as an owner would, and their copies finish when the test says so.
#pragma once

#include <optional>

#include "metadata/keys.h"
#include "metadata/volume_records.h"
#include "placement/placement_service.h"
#include "placement/planner.h"
#include "proto/admin.pb.h"
#include "rpc/channel.h"
#include "rpc/server.h"
#include "sim_io/simulated_key_value_store.h"
#include "sim_io/simulated_network.h"

namespace remora::placement {

class FakeCluster {
 public:
  static constexpr Duration kReplacementDelay = 10s;

  struct Daemon {
    Daemon(FakeCluster& cluster, const std::string& name, PeerIdentity identity)
        : process(cluster.scheduler, name),
          network(cluster.fabric, process, std::move(identity)),
          store(cluster.etcd, process) {}

    sim::Process process;
    sim::SimulatedNetwork network;
    sim::SimulatedKeyValueStore store;
  };

  struct Instance : Daemon {
    using Daemon::Daemon;
    std::optional<PlacementService> service;
  };

  struct Host : Daemon {
    using Daemon::Daemon;
    proto::HostRecord record;
    rpc::Server server{process};
    std::unique_ptr<Listener> listener;
  };

  // Starts the instance, or restarts it after a crash.
  Instance& start_instance(const std::string& name) {
    Instance& instance =
        instances
            .try_emplace(name, *this, name, PeerIdentity{"placement", PeerRole::kAdministrator})
            .first->second;
    instance.process.crash();
    instance.service.reset();
    instance.process.restart();
    instance.service.emplace(instance.process, instance.network, instance.store,
                             PlacementOptions{name + ":1", kReplacementDelay});
    instance.service->start().IgnoreError();
    return instance;
  }

  void add_host(const std::string& name, const std::string& domain) {
    Host& host =
        hosts.try_emplace(name, *this, name, PeerIdentity{name, PeerRole::kHost}).first->second;
    host.record.set_name(name);
    host.record.set_address(name + ":1");
    host.record.set_domain(domain);
    host.record.add_store_ids(1);
    add_handlers(host);
    host.listener = *host.network.listen(name + ":1", [&host](std::unique_ptr<Stream> stream) {
      host.server.accept(std::move(stream));
    });
    etcd.commit({.puts = {{metadata::get_host_key(name), metadata::encode_value(host.record)}}})
        .IgnoreError();
  }

  template <class Request, class Response>
  absl::StatusOr<Response> call(const rpc::Method<Request, Response>& method,
                                const Request& request,
                                const std::string& instance = "placement0") {
    rpc::Channel channel(client_.process, "placement",
                         [&] { return client_.network.connect(instance + ":1", "placement"); });
    std::optional<absl::StatusOr<Response>> result;
    channel.call(method, request, 50s, [&](auto response) { result = std::move(response); });
    return scheduler.run_until([&] { return result.has_value(); }) ? *result
                                                                   : absl::UnknownError("no reply");
  }

  metadata::VersionedVolume read_volume(uint64_t id) const {
    return *metadata::decode_versioned<proto::VolumeRecord>(
        etcd.read(metadata::get_volume_key(VolumeId(id))));
  }

  template <class Function>
  void change_volume(uint64_t id, Function change) {
    const metadata::VersionedVolume current = read_volume(id);
    proto::VolumeRecord next = current.record;
    change(next);
    etcd.commit(metadata::make_volume_transaction(current, &next)).IgnoreError();
  }

  sim::Scheduler scheduler{1};
  sim::NetworkFabric fabric{scheduler};
  sim::KeyValueService etcd{scheduler};
  std::map<std::string, Host> hosts;
  std::map<std::string, Instance> instances;
  bool finishes_copies = true;
  int internal_attachment_count = 0;

 private:
  bool is_reachable(const proto::Member& member) const {
    return !hosts.at(member.host()).process.is_paused();
  }

  void add_handlers(Host& host) {
    const std::string name = host.record.name();
    host.server.add_handler(rpc::kGetHostReport,
                            [this, name](const auto&, rpc::Responder responder) {
                              responder.reply(make_report(name));
                            });
    host.server.add_handler(rpc::kInspectReplica, [](const auto&, rpc::Responder responder) {
      responder.fail(absl::NotFoundError("no replica"));
    });
    host.server.add_handler(
        rpc::kHostAttach, [this, name](const auto& request, rpc::Responder responder) {
          if (etcd.read(metadata::get_volume_key(VolumeId(request.volume_id()))).revision == 0) {
            return responder.fail(absl::NotFoundError("the volume was deleted"));
          }
          if (has_guest(read_volume(request.volume_id()).record) && !request.is_forced()) {
            return responder.fail(absl::FailedPreconditionError("attached elsewhere"));
          }
          internal_attachment_count += request.is_internal() ? 1 : 0;
          attach_volume(request.volume_id(), name, request.is_internal());
          responder.reply();
        });
    host.server.add_handler(rpc::kHostCommitMigration,
                            [this, name](const auto& request, rpc::Responder responder) {
                              attach_volume(request.volume_id(), name, false);
                              responder.reply();
                            });
    host.server.add_handler(
        rpc::kHostDetach, [this](const auto& request, rpc::Responder responder) {
          change_volume(request.volume_id(), [&](proto::VolumeRecord& record) {
            if (record.attachment().id() != request.attachment_id()) return;
            record.clear_attachment();
            record.set_needs_repair(!std::ranges::all_of(
                record.members(), [this](const auto& member) { return is_reachable(member); }));
          });
          responder.reply();
        });
    host.server.add_handler(rpc::kChangeMembers, [this](const auto& request,
                                                        rpc::Responder responder) {
      if (read_volume(request.volume_id()).revision != request.record_revision()) {
        return responder.fail(absl::AbortedError("stale revision"));
      }
      change_volume(request.volume_id(), [&](auto& record) { change_members(request, record); });
      responder.reply();
    });
  }

  void attach_volume(uint64_t id, const std::string& host, bool is_internal) {
    change_volume(id, [&](proto::VolumeRecord& record) {
      record.set_epoch(record.epoch() + 1);
      record.mutable_attachment()->set_id(record.epoch());
      record.mutable_attachment()->set_host(host);
      record.mutable_attachment()->set_is_internal(is_internal);
    });
  }

  static void change_members(const proto::ChangeMembersRequest& request,
                             proto::VolumeRecord& record) {
    auto& members = *record.mutable_members();
    const auto removed =
        std::ranges::find(members, request.removed_replica_id(), &proto::Member::replica_id);
    if (removed != members.end()) members.erase(removed);
    for (const proto::Member& addition : request.additions()) {
      const auto spare = std::ranges::find(members, addition.host(), &proto::Member::host);
      if (spare == members.end()) {
        *members.Add() = addition;
      } else {
        spare->set_role(addition.role());
      }
    }
  }

  proto::HostReport make_report(const std::string& host) {
    proto::HostReport report;
    report.set_store_id(1);
    report.set_capacity_bytes(kMaxVolumeBytes);
    for (const KeyValue& entry : etcd.read_prefix(metadata::get_attachment_prefix(host))) {
      const uint64_t id = *metadata::parse_trailing_id(entry.key);
      const proto::VolumeRecord record = read_volume(id).record;
      proto::OwnedVolumeReport& owned = *report.add_owned_volumes();
      owned.set_volume_id(id);
      owned.set_epoch(record.epoch());
      owned.set_is_settled(true);
      for (int index = 0; index < record.members_size(); ++index) {
        const proto::Member& member = record.members(index);
        auto& state = *owned.add_members();
        state.set_replica_id(member.replica_id());
        state.set_is_accepting_writes(is_reachable(member));
        state.set_is_complete(member.role() == proto::ROLE_FULL);
        if (member.role() != proto::ROLE_INCOMING || !is_reachable(member) || !finishes_copies)
          continue;
        change_volume(id,
                      [&](auto& next) { next.mutable_members(index)->set_role(proto::ROLE_FULL); });
      }
    }
    return report;
  }

  Daemon client_{*this, "client", {"client", PeerRole::kAdministrator}};
};

}  // namespace remora::placement
