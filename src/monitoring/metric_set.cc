#include "monitoring/metric_set.h"

#include <limits>

namespace remora::monitoring {

double convert_to_seconds(uint64_t duration_ns) { return static_cast<double>(duration_ns) / 1e9; }

void MetricSet::add_histogram(const char* name, const char* help,
                              const proto::LatencyHistogram& histogram, const Labels& labels) {
  auto& sample = add_sample(prometheus::MetricType::Histogram, name, help, labels).histogram;
  sample.sample_sum = convert_to_seconds(histogram.sum_ns());
  for (int index = 0; index < histogram.counts_size(); ++index) {
    sample.sample_count += histogram.counts(index);
    sample.bucket.push_back(
        {sample.sample_count, index < histogram.upper_bounds_ns_size()
                                  ? convert_to_seconds(histogram.upper_bounds_ns(index))
                                  : std::numeric_limits<double>::infinity()});
  }
}

void MetricSet::add_summary(const char* name, const char* help,
                            const proto::LatencySummary& summary, const Labels& labels) {
  auto& sample = add_sample(prometheus::MetricType::Summary, name, help, labels).summary;
  sample.sample_count = summary.count();
  sample.sample_sum = convert_to_seconds(summary.sum_ns());
}

prometheus::ClientMetric& MetricSet::add_sample(prometheus::MetricType type, const char* name,
                                                const char* help, const Labels& labels) {
  const auto [entry, is_new] = family_indexes_.try_emplace(name, families_.size());
  if (is_new) families_.push_back({std::string("remora_") + name, help, type, {}});
  prometheus::ClientMetric sample;
  sample.label = common_labels_;
  sample.label.insert(sample.label.end(), labels.begin(), labels.end());
  auto& samples = families_[entry->second].metric;
  const size_t index =
      sample_indexes_.try_emplace({entry->second, sample.label}, samples.size()).first->second;
  if (index == samples.size()) samples.emplace_back();
  return samples[index] = std::move(sample);
}

}  // namespace remora::monitoring
