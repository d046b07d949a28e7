#include "bench/load/register_history.h"

#include <algorithm>

namespace remora::bench {

void RegisterHistory::reset(std::span<const WriteNumber> values) {
  candidates_.clear();
  read_starts_.clear();
  for (const WriteNumber value : values) candidates_.push_back({.value = value, .first_end = {}});
}

void RegisterHistory::begin_write(WriteNumber value, Tick now) {
  candidates_.push_back({.value = value, .last_start = now});
}

void RegisterHistory::end_write(WriteNumber value, WriteOutcome outcome, Tick now) {
  Candidate* candidate = find_candidate(value);
  // Reads already saw the value and its successor.
  if (candidate == nullptr) return;
  candidate->first_end = std::min(candidate->first_end, now);
  if (outcome == WriteOutcome::kUnknown) return;
  expire_predecessors(*candidate);
  remove_expired_candidates();
}

void RegisterHistory::begin_read(Tick now) { read_starts_.push_back(now); }

bool RegisterHistory::accept_read(Tick start, WriteNumber value, Tick now) {
  const auto is_match = [&](const Candidate& other) {
    return other.get_read_value() == value && other.is_allowed(start);
  };
  auto* candidate = std::ranges::find_if(candidates_, is_match);
  if (candidate == candidates_.end()) return false;
  if (std::any_of(candidate + 1, candidates_.end(), is_match)) return true;
  candidate->last_start = std::max(candidate->last_start, start);
  candidate->first_end = std::min(candidate->first_end, now);
  expire_predecessors(*candidate);
  return true;
}

void RegisterHistory::end_read(Tick start) {
  read_starts_.erase(std::ranges::find(read_starts_, start));
  remove_expired_candidates();
}

std::vector<WriteNumber> RegisterHistory::get_allowed_values(Tick start) const {
  std::vector<WriteNumber> values;
  for (const Candidate& candidate : candidates_) {
    if (candidate.is_allowed(start)) values.push_back(candidate.get_read_value());
  }
  return values;
}

std::optional<WriteNumber> RegisterHistory::get_certain_value() const {
  if (candidates_.size() != 1 || !read_starts_.empty()) return std::nullopt;
  return candidates_.front().get_read_value();
}

RegisterHistory::Candidate* RegisterHistory::find_candidate(WriteNumber value) {
  auto* found = std::ranges::find(candidates_, value, &Candidate::value);
  return found == candidates_.end() ? nullptr : found;
}

void RegisterHistory::expire_predecessors(const Candidate& effective) {
  for (Candidate& candidate : candidates_) {
    if (&candidate != &effective && candidate.first_end < effective.last_start) {
      candidate.expiry = std::min(candidate.expiry, effective.first_end);
    }
  }
}

void RegisterHistory::remove_expired_candidates() {
  const Tick oldest_start = read_starts_.empty() ? kNever : read_starts_.front();
  const auto expired = std::ranges::remove_if(
      candidates_, [&](const Candidate& candidate) { return candidate.expiry < oldest_start; });
  candidates_.erase(expired.begin(), expired.end());
}

}  // namespace remora::bench
