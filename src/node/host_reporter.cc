#include "node/host_reporter.h"

#include "node/volume_loads.h"
#include "proto/maintenance.pb.h"
#include "replication/protocol/command_deadline.h"

namespace remora {

HostReporter::HostReporter(const HostContext& host, const StoreSet& stores, WorkerSet& workers,
                           rpc::Server& server, const std::function<std::string()>& poll_core_wait)
    : host_(host),
      stores_(stores),
      workers_(workers),
      poll_core_wait_(poll_core_wait),
      last_parts_(workers.get_count()) {
  server.add_handler(rpc::kGetHostReport, [this](const auto& request, rpc::Responder responder) {
    send_report(request.known_version(), std::move(responder));
  });
  server.add_handler(
      rpc::kExchangeLeaderRevision,
      [last = proto::LeaderRevision()](const auto& request, rpc::Responder responder) mutable {
        if (request.revision() != 0) last = request;
        responder.reply(last);
      });
  server.add_handler(rpc::kMeasureVolumes, [this](const auto& request, rpc::Responder responder) {
    send_volume_loads(request.interval_ms() * 1ms, std::move(responder));
  });
  server.add_handler(rpc::kGetVolumeActivity,
                     [this](const auto& request, rpc::Responder responder) {
                       send_activity(request.volume(), std::move(responder));
                     });
  server.add_handler(rpc::kLimitStoreCopies, [this](const auto& limits, rpc::Responder responder) {
    limit_copies(limits, std::move(responder));
  });
}

void HostReporter::limit_copies(const proto::StoreCopyLimits& limits, rpc::Responder responder) {
  workers_.query_workers([limits](IoWorker& worker) { return worker.limit_copies(limits); },
                         [responder = std::move(responder)](const auto& counts) mutable {
                           int total_count = 0;
                           for (const auto& count : counts) total_count += count.value_or(0);
                           proto::StoreCopyActivity activity;
                           activity.set_receiving_store_count(total_count);
                           responder.reply(activity);
                         });
}

// A thread answers in order, so its stores' summaries are new when its part arrives.
void HostReporter::send_report(uint64_t known_version, rpc::Responder responder) {
  stores_.refresh_summaries();
  workers_.query_workers(
      [](IoWorker& worker) { return worker.make_report(); },
      [this, known_version, responder = std::move(responder)](auto parts) mutable {
        proto::HostReport report = join_reports(std::move(parts));
        history_.record_owned_volumes(report);
        history_.record_storage(std::move(report));
        responder.reply(history_.make_reply(known_version));
      });
}

// A thread that has not answered keeps its replicas, but its stores and volumes serve nothing.
proto::HostReport HostReporter::join_reports(std::vector<std::optional<proto::HostReport>> parts) {
  proto::HostReport report;
  report.set_uptime_ms((host_.loop.get_time() - start_time_) / 1ms);
  *report.mutable_time() = get_host_time(host_);
  report.set_etcd_failure(etcd_monitor_.poll_failure());
  if (poll_core_wait_) report.set_core_wait(poll_core_wait_());
  std::vector<proto::StoreReport> stores = stores_.make_reports();
  for (proto::StoreReport& store : stores) {
    const auto index = workers_.find_worker(rpc::Route::to_store(StoreId(store.id())));
    if (index && !parts[*index]) store.set_is_unresponsive(true);
  }
  report.mutable_stores()->Add(stores.begin(), stores.end());
  for (size_t index = 0; index < parts.size(); ++index) {
    proto::HostReport& part = last_parts_[index];
    if (auto& answer = parts[index]) {
      part = *std::move(answer);
    } else {
      for (auto& volume : *part.mutable_owned_volumes()) volume.set_is_stalled(true);
    }
    report.MergeFrom(part);
  }
  return report;
}

void HostReporter::send_activity(const std::string& volume_name, rpc::Responder responder) {
  workers_.query_workers(
      [volume_name](IoWorker& worker) {
        return worker.get_attachments().get_activity(volume_name);
      },
      [responder = std::move(responder)](const auto& parts) mutable {
        absl::Status status = absl::UnavailableError("no I/O thread answered");
        for (const auto& part : parts) {
          if (part && part->ok()) return responder.reply(**part);
          if (part) status = part->status();
        }
        responder.fail(status);
      });
}

void HostReporter::send_volume_loads(Duration interval, rpc::Responder responder) {
  collect_statistics([this, interval, responder = std::move(responder)](
                         absl::StatusOr<proto::HostStatistics> before) mutable {
    if (!before.ok()) return responder.fail(before.status());
    const Instant start_time = host_.loop.get_time();
    auto send_reply = [this, start_time, before = *std::move(before),
                       responder = std::move(responder)](
                          const absl::StatusOr<proto::HostStatistics>& after) mutable {
      if (!after.ok()) return responder.fail(after.status());
      responder.reply(compute_volume_loads(before, *after, host_.loop.get_time() - start_time));
    };
    host_.loop.start_timer(start_time + interval,
                           lifetime_.guard([this, send_reply = std::move(send_reply)]() mutable {
                             collect_statistics(std::move(send_reply));
                           }));
  });
}

void HostReporter::collect_statistics(ResultCallback<proto::HostStatistics> done) {
  auto join_statistics = [this, done = std::move(done)](
                             std::vector<std::optional<IoWorker::Statistics>> parts) mutable {
    IoWorker::Statistics total;
    proto::HostStatistics statistics;
    statistics.set_name(host_.host_name);
    for (auto& part : parts) {
      if (!part) return done(absl::UnavailableError("an I/O thread did not answer in time"));
      total.guests.add_counters(part->guests);
      total.stores.merge(part->stores);
      statistics.set_ancestor_read_bytes(statistics.ancestor_read_bytes() +
                                         part->ancestor_read_bytes);
      statistics.set_ancestor_fetched_bytes(statistics.ancestor_fetched_bytes() +
                                            part->ancestor_fetched_bytes);
      statistics.mutable_attachments()->Add(part->attachments.begin(), part->attachments.end());
    }
    *statistics.mutable_guests() = total.guests.make_statistics(GuestCounters::Buckets::kIncluded);
    for (const proto::StoreReport& report : stores_.make_reports()) {
      proto::StoreStatistics& store = *statistics.add_stores() = total.stores[StoreId(report.id())];
      store.set_path(report.path());
      store.set_is_failed(!report.failure().empty());
    }
    done(std::move(statistics));
  };
  stores_.refresh_summaries();
  workers_.query_workers([](IoWorker& worker) { return worker.make_statistics(); },
                         std::move(join_statistics));
}

}  // namespace remora
