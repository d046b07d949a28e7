#include "bench/load/register_history.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>
#include <set>

namespace remora::bench {
namespace {

constexpr uint64_t kPending = std::numeric_limits<uint64_t>::max();

struct RecordedOperation {
  bool is_write = false;
  uint64_t value = 0;
  uint64_t start = 0;
  uint64_t end = kPending;
  bool is_required = false;  // A completed read or an acknowledged write.
};

// The reference: searches all orders of all admissible subsets of the operations.
class ExhaustiveChecker {
 public:
  explicit ExhaustiveChecker(const std::vector<RecordedOperation>& operations)
      : operations_(operations) {}

  bool is_linearizable(uint32_t done_mask = 0, uint64_t value = 0) {
    if (done_mask + 1 == uint32_t{1} << operations_.size()) return true;
    if (!visited_.emplace(done_mask, value).second) return false;
    for (size_t index = 0; index < operations_.size(); ++index) {
      const RecordedOperation& operation = operations_[index];
      const uint32_t next_mask = done_mask | (uint32_t{1} << index);
      if (next_mask == done_mask || has_unordered_predecessor(operation, done_mask)) continue;
      if (!operation.is_required && is_linearizable(next_mask, value)) return true;
      if ((operation.is_write || operation.value == value) &&
          is_linearizable(next_mask, operation.value)) {
        return true;
      }
    }
    return false;
  }

 private:
  bool has_unordered_predecessor(const RecordedOperation& operation, uint32_t done_mask) const {
    for (size_t index = 0; index < operations_.size(); ++index) {
      if (((done_mask >> index) & 1) == 0 && operations_[index].end < operation.start) return true;
    }
    return false;
  }

  const std::vector<RecordedOperation>& operations_;
  std::set<std::pair<uint32_t, uint64_t>> visited_;
};

// Applies one random history to a RegisterHistory, and compares each read's allowed set.
class RandomHistory {
 public:
  explicit RandomHistory(uint64_t seed) : random_(seed) {
    history_.reset(std::array{WriteNumber(0)});
  }

  void run() {
    constexpr size_t kOperationCount = 12;
    const size_t max_concurrency = 2 + (random_() % 4);
    while (operations_.size() < kOperationCount || !pending_indexes_.empty()) {
      ++now_;
      const bool can_begin =
          operations_.size() < kOperationCount && pending_indexes_.size() < max_concurrency;
      if (pending_indexes_.empty() || (can_begin && random_() % 3 != 0)) {
        begin_operation();
      } else {
        ASSERT_NO_FATAL_FAILURE(end_operation());
      }
    }
  }

 private:
  void begin_operation() {
    const bool is_write = random_() % 2 == 0;
    pending_indexes_.push_back(operations_.size());
    operations_.push_back({.is_write = is_write, .value = now_, .start = now_});
    if (is_write) {
      written_values_.push_back(now_);
      history_.begin_write(WriteNumber(now_), Tick(now_));
    } else {
      history_.begin_read(Tick(now_));
    }
  }

  void end_operation() {
    std::swap(pending_indexes_[random_() % pending_indexes_.size()], pending_indexes_.back());
    RecordedOperation& operation = operations_[pending_indexes_.back()];
    pending_indexes_.pop_back();
    operation.end = now_;
    operation.is_required = random_() % 5 != 0;
    if (operation.is_write) {
      history_.end_write(
          WriteNumber(operation.value),
          operation.is_required ? WriteOutcome::kAcknowledged : WriteOutcome::kUnknown, Tick(now_));
      return;
    }
    if (operation.is_required) complete_read(operation);
    history_.end_read(Tick(operation.start));
  }

  void complete_read(RecordedOperation& read) {
    std::vector<WriteNumber> expected_values;
    for (const uint64_t value : written_values_) {
      read.value = value;
      if (ExhaustiveChecker(operations_).is_linearizable()) {
        expected_values.emplace_back(value);
      } else {
        ASSERT_FALSE(history_.accept_read(Tick(read.start), WriteNumber(value), Tick(now_)));
      }
    }
    ASSERT_EQ(history_.get_allowed_values(Tick(read.start)), expected_values);
    read.value = expected_values[random_() % expected_values.size()].value();
    ASSERT_TRUE(history_.accept_read(Tick(read.start), WriteNumber(read.value), Tick(now_)));
  }

  std::mt19937_64 random_;
  uint64_t now_ = 0;
  RegisterHistory history_;
  std::vector<RecordedOperation> operations_;
  std::vector<size_t> pending_indexes_;
  std::vector<uint64_t> written_values_ = {0};
};

TEST(RegisterHistoryTest, AllowsExactlyTheValuesThatAnExhaustiveSearchAllows) {
  for (uint64_t seed = 0; seed < 10'000; ++seed) {
    RandomHistory(seed).run();
    ASSERT_FALSE(HasFailure()) << "seed=" << seed;
  }
}

TEST(RegisterHistoryTest, KeepsFewValuesWhileReadsAlwaysOverlap) {
  RegisterHistory history;
  history.reset(std::array{WriteNumber(0)});
  Tick now(1);
  Tick read_start = now;
  history.begin_read(read_start);
  WriteNumber value;
  for (int round = 0; round < 1000; ++round) {
    history.begin_write(++value, ++now);
    history.end_write(value, WriteOutcome::kAcknowledged, ++now);
    history.begin_read(++now);
    history.end_read(std::exchange(read_start, now));
    ASSERT_EQ(history.get_allowed_values(Tick(1)).size(), 1);
  }
  EXPECT_EQ(history.get_certain_value(), std::nullopt);
  history.end_read(read_start);
  EXPECT_EQ(history.get_certain_value(), value);
}

}  // namespace
}  // namespace remora::bench
