#pragma once

#include <prometheus/metric_family.h>

#include <map>
#include <string>
#include <vector>

#include "proto/statistics.pb.h"

namespace remora::monitoring {

// The samples of one scrape, grouped into families. A sample replaces an earlier one with the same
// name and labels, because the format allows each series only once.
class MetricSet {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  // Later samples have these labels before their own.
  void set_common_labels(Labels labels) { common_labels_ = std::move(labels); }

  // Each name gets the prefix "remora_". A family takes `help` from its first sample.
  template <class Number>
  void add_gauge(const char* name, const char* help, Number value, const Labels& labels = {}) {
    add_sample(prometheus::MetricType::Gauge, name, help, labels).gauge.value =
        static_cast<double>(value);
  }
  template <class Number>
  void add_counter(const char* name, const char* help, Number value, const Labels& labels = {}) {
    add_sample(prometheus::MetricType::Counter, name, help, labels).counter.value =
        static_cast<double>(value);
  }
  void add_histogram(const char* name, const char* help, const proto::LatencyHistogram& histogram,
                     const Labels& labels);
  void add_summary(const char* name, const char* help, const proto::LatencySummary& summary,
                   const Labels& labels);

  const std::vector<prometheus::MetricFamily>& get_families() const { return families_; }

 private:
  prometheus::ClientMetric& add_sample(prometheus::MetricType type, const char* name,
                                       const char* help, const Labels& labels);

  Labels common_labels_;
  std::vector<prometheus::MetricFamily> families_;
  std::map<std::string, size_t> family_indexes_;
  std::map<std::pair<size_t, Labels>, size_t> sample_indexes_;  // By family index and labels.
};

double convert_to_seconds(uint64_t duration_ns);

}  // namespace remora::monitoring
