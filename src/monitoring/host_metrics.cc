#include "monitoring/host_metrics.h"

#include <set>

#include "proto/copy_bottleneck.h"

namespace remora::monitoring {
namespace {

using Labels = MetricSet::Labels;

void add_guest_metrics(MetricSet& metrics, const char* operation,
                       const proto::OperationStatistics& statistics) {
  const Labels labels{{"operation", operation}};
  metrics.add_counter("guest_requests_total", "Requests that guests have sent.",
                      statistics.request_count(), labels);
  metrics.add_counter("guest_bytes_total", "Bytes in the requests that guests have sent.",
                      statistics.byte_count(), labels);
  metrics.add_histogram("guest_latency_seconds", "Latency of guests' requests.",
                        statistics.latency(), labels);
}

void add_volume_operation_metrics(MetricSet& metrics, const std::string& volume,
                                  const char* operation,
                                  const proto::OperationStatistics& statistics) {
  const Labels labels{{"volume", volume}, {"operation", operation}};
  metrics.add_counter("volume_requests_total", "Requests that the guest has sent.",
                      statistics.request_count(), labels);
  metrics.add_counter("volume_bytes_total", "Bytes in the requests that the guest has sent.",
                      statistics.byte_count(), labels);
  metrics.add_counter("volume_latency_seconds_total", "Sum of the requests' latencies.",
                      convert_to_seconds(statistics.latency().sum_ns()), labels);
}

void add_member_metrics(MetricSet& metrics, const proto::AttachmentStatistics& attachment) {
  // Labels must be unique. Of two members on one host, the later one has replaced the other.
  std::map<std::string, const proto::MemberStatistics*> members;
  for (const auto& member : attachment.members()) members[member.host()] = &member;
  for (const auto& [host, member] : members) {
    if (member->write_latency().count() == 0) continue;
    metrics.add_summary("volume_member_write_latency_seconds",
                        "A sample of the writes to a member, the round trip included.",
                        member->write_latency(),
                        {{"volume", attachment.volume()}, {"member", host}});
  }
}

void add_slow_member_metrics(MetricSet& metrics, const proto::HostStatistics& host) {
  std::map<std::string, int> slow_counts;
  for (const auto& attachment : host.attachments()) {
    for (const auto& member : attachment.members())
      slow_counts[member.host()] += member.is_slow() ? 1 : 0;
  }
  for (const auto& [member_host, count] : slow_counts) {
    if (count == 0 && member_host != host.name()) continue;
    metrics.add_gauge("slow_members", "Slow members of this host's volumes, by their host.", count,
                      {{"member", member_host}});
  }
}

void add_volume_metrics(MetricSet& metrics, const proto::AttachmentStatistics& attachment) {
  const std::string& volume = attachment.volume();
  add_volume_operation_metrics(metrics, volume, "read", attachment.guest().read());
  add_volume_operation_metrics(metrics, volume, "write", attachment.guest().write());
  const Labels labels{{"volume", volume}};
  metrics.add_counter("volume_remote_reads_total", "Reads that another host answered.",
                      attachment.remote_read_count(), labels);
  metrics.add_gauge("volume_local", "1 if the owner's host has a complete copy.",
                    attachment.is_local(), labels);
  metrics.add_gauge("volume_copies", "Complete copies that accept writes from the owner.",
                    attachment.copy_count(), labels);
  metrics.add_gauge("volume_stalled", "1 while writes wait for a takeover or for three members.",
                    attachment.is_stalled(), labels);
  add_member_metrics(metrics, attachment);
}

void add_copy_metrics(MetricSet& metrics, const proto::StoreStatistics& store) {
  const Labels labels{{"store", store.path()}};
  metrics.add_counter("copy_received_bytes_total", "Data received from background copies.",
                      store.filled_bytes(), labels);
  metrics.add_gauge("copy_limit_bytes_per_second",
                    "The rate that the guests' latency allows to background copies.",
                    store.copy_limit_bytes_per_second(), labels);
  for (int index = proto::COPY_BOTTLENECK_NONE + 1; index <= proto::CopyBottleneck_MAX; ++index) {
    const auto bottleneck = static_cast<proto::CopyBottleneck>(index);
    metrics.add_gauge("copy_bottleneck", "1 for what keeps the store's copies from running faster.",
                      store.load().copy_bottleneck() == bottleneck,
                      {{"store", store.path()}, {"resource", get_bottleneck_name(bottleneck)}});
  }
  const char* help = "Slices of background copies that wait for the throttle.";
  metrics.add_gauge("copy_throttled_slices", help, store.throttled_receive_count(),
                    {{"store", store.path()}, {"direction", "receive"}});
  metrics.add_gauge("copy_throttled_slices", help, store.throttled_send_count(),
                    {{"store", store.path()}, {"direction", "send"}});
}

void add_store_metrics(MetricSet& metrics, const proto::StoreStatistics& store) {
  const Labels labels{{"store", store.path()}};
  const auto add_gauge = [&](const char* name, const char* help, auto value) {
    metrics.add_gauge(name, help, value, labels);
  };
  const auto add_counter = [&](const char* name, const char* help, uint64_t value) {
    metrics.add_counter(name, help, value, labels);
  };
  add_gauge("store_failed", "1 if the device is out of service.", store.is_failed());
  add_gauge("store_capacity_bytes", "Size of the store.", store.capacity_bytes());
  add_gauge("store_live_bytes", "Data that replicas refer to.", store.live_bytes());
  add_gauge("store_retained_bytes", "Live data that only snapshots contain.",
            store.retained_bytes());
  add_gauge("store_available_bytes", "Data that can be added before writes are refused.",
            store.available_bytes());
  add_gauge("store_replicas", "Replicas in the store, spares included.", store.replica_count());
  add_gauge("store_damaged_blocks", "Blocks that failed verification and await repair.",
            store.damaged_block_count());
  add_gauge("store_cleaning_pressure", "0 while cleaning is idle, 1 at its full speed.",
            store.cleaning_pressure());
  add_counter("store_cleaned_bytes_total", "Size of the segments that cleaning has processed.",
              store.cleaned_bytes());
  add_counter("store_read_bytes_total", "Bytes read from the device.", store.read_bytes());
  add_counter("store_written_bytes_total", "Bytes written to the device.", store.written_bytes());
  add_counter("store_map_written_bytes_total", "Bytes written to the map's files.",
              store.map_written_bytes());
  add_counter("store_accepted_bytes_total", "Data of guests' writes and of copies.",
              store.appended_bytes() + store.filled_bytes());
  add_counter("store_recycled_bytes_total", "Guests' data that was written over garbage.",
              store.recycled_bytes());
  add_counter("store_discarded_bytes_total", "Free space that was discarded on the device.",
              store.discarded_bytes());
  add_counter("store_throttled_writes_total", "Writes that were delayed to the speed of cleaning.",
              store.throttled_write_count());
  add_counter("store_read_errors_total", "Reads that the device failed.", store.read_error_count());
  const char* help = "Guests' requests, from their arrival at the store to their completion.";
  metrics.add_summary("store_latency_seconds", help, store.load().read_latency(),
                      {{"store", store.path()}, {"operation", "read"}});
  metrics.add_summary("store_latency_seconds", help, store.load().write_latency(),
                      {{"store", store.path()}, {"operation", "write"}});
}

}  // namespace

void add_host_metrics(MetricSet& metrics, const proto::HostStatistics& host) {
  metrics.set_common_labels({{"host", host.name()}});
  add_guest_metrics(metrics, "read", host.guests().read());
  add_guest_metrics(metrics, "write", host.guests().write());
  add_guest_metrics(metrics, "discard", host.guests().discard());
  metrics.add_counter("parent_read_bytes_total",
                      "Bytes that clones have read from their ancestors.",
                      host.ancestor_read_bytes(), {});
  metrics.add_counter("parent_fetched_bytes_total",
                      "The part of them that was not in the host's cache.",
                      host.ancestor_fetched_bytes(), {});
  std::set<std::string> paths;
  for (proto::StoreStatistics store : host.stores()) {
    // A missing store keeps its path when another store moves there, and labels must be unique.
    while (!paths.insert(store.path()).second) store.mutable_path()->append("'");
    add_store_metrics(metrics, store);
    add_copy_metrics(metrics, store);
  }
  for (const auto& attachment : host.attachments()) add_volume_metrics(metrics, attachment);
  add_slow_member_metrics(metrics, host);
}

}  // namespace remora::monitoring
