#include "monitoring/host_metrics.h"

#include <set>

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
}

void add_copy_metrics(MetricSet& metrics, const proto::StoreStatistics& store) {
  const Labels labels{{"store", store.path()}};
  metrics.add_counter("copy_received_bytes_total", "Data received from background copies.",
                      store.filled_bytes(), labels);
  metrics.add_gauge("copy_limit_bytes_per_second",
                    "The rate that the guests' latency allows to background copies.",
                    store.copy_limit_bytes_per_second(), labels);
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
  add_counter("store_read_errors_total", "Reads that the device failed.", store.read_error_count());
}

}  // namespace

void add_host_metrics(MetricSet& metrics, const proto::HostStatistics& host) {
  metrics.set_common_labels({{"host", host.name()}});
  add_guest_metrics(metrics, "read", host.guests().read());
  add_guest_metrics(metrics, "write", host.guests().write());
  add_guest_metrics(metrics, "discard", host.guests().discard());
  std::set<std::string> paths;
  for (proto::StoreStatistics store : host.stores()) {
    // A missing store keeps its path when another store moves there, and labels must be unique.
    while (!paths.insert(store.path()).second) store.mutable_path()->append("'");
    add_store_metrics(metrics, store);
    add_copy_metrics(metrics, store);
  }
  for (const auto& attachment : host.attachments()) add_volume_metrics(metrics, attachment);
}

}  // namespace remora::monitoring
