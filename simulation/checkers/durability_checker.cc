#include "simulation/checkers/durability_checker.h"

#include <ranges>
#include <set>

namespace remora::sim {
namespace {

constexpr Sequence kMaxSequence(std::numeric_limits<uint64_t>::max());

void remove_through(DurabilityChecker::Holdings& holdings, Sequence through) {
  for (SequenceSet& sequences : holdings.coverage) sequences.remove(Sequence(), through + 1);
  for (auto& [epoch, sequences] : holdings.records) sequences.remove(Sequence(), through + 1);
}

void align_chunk_counts(DurabilityChecker::Holdings& first, DurabilityChecker::Holdings& second) {
  const size_t chunk_count = std::max(first.coverage.size(), second.coverage.size());
  for (auto* coverage : {&first.coverage, &second.coverage}) {
    coverage->resize(chunk_count, SequenceSet(coverage->back()));
  }
}

SequenceSet intersect_sets(SequenceSet first, const SequenceSet& second) {
  first.intersect(second);
  return first;
}

}  // namespace

DurabilityChecker::DurabilityChecker(Environment& environment, const proto::VolumeRecord& record,
                                     WitnessChecker& witnesses)
    : environment_(environment), record_(record), witnesses_(witnesses) {}

DurabilityChecker::Holdings DurabilityChecker::capture_holdings(const Replica& replica) {
  Holdings holdings;
  Coverage coverage = replica.get_coverage();
  coverage.grow(coverage.get_chunk_count() + 1);
  holdings.coverage.clear();
  while (holdings.coverage.size() < coverage.get_chunk_count()) {
    const Coverage::Run run = coverage.get_run(ChunkIndex(holdings.coverage.size()));
    holdings.coverage.resize(run.end_chunk.value(), run.sequences);
  }
  for (const EpochTail& tail : replica.get_tails()) holdings.records[tail.epoch] = tail.sequences;
  return holdings;
}

void DurabilityChecker::handle_record_change(bool is_rebuilt) {
  if (is_rebuilt) {
    commit_point_ = observed_commit_point_;
    abandoned_hosts_.merge(std::exchange(abandonable_hosts_, {}));
  }
  commit_point_ = std::max(commit_point_, Sequence(record_.last_end()));
  has_had_one_domain_ |= std::ranges::all_of(record_.members(), [&](const proto::Member& member) {
    return get_domain(member.host()) == get_domain(record_.members(0).host());
  });
  check_copy_count("a record change");
}

std::string DurabilityChecker::get_domain(const std::string& host) const {
  return environment_.host_domains.contains(host) ? environment_.host_domains.at(host) : host;
}

void DurabilityChecker::observe_record(const RecordView& record) {
  const RecordHeader& header = record.header;
  const uint32_t checksum =
      compute_checksum(std::as_bytes(record.checksums), compute_checksum(view_struct(header)));
  const auto [entry, is_new] =
      record_checksums_.emplace(std::pair(header.epoch, header.sequence), checksum);
  if (entry->second != checksum) {
    environment_.report_violation("two different records: volume={} epoch={} sequence={}",
                                  record_.name(), header.epoch, header.sequence);
  }
  if (!is_new) return;

  Sequence& first = first_sequences_.try_emplace(header.epoch, header.sequence).first->second;
  first = std::min(first, header.sequence);
  // A deleted volume that a recovery has rebuilt may have lost any write.
  if (!record_.members().empty() && header.epoch == first_sequences_.rbegin()->first &&
      header.sequence <= commit_point_ && header.epoch >= Epoch(record_.opened_epoch())) {
    environment_.report_violation(
        "committed sequence reused: volume={} epoch={} sequence={} commit_point={}", record_.name(),
        header.epoch, header.sequence, commit_point_);
  }
  ObservedRecord& observed = observed_records_.emplace_back(++environment_.last_tick, header);
  for (size_t offset = 0; offset < record.data.size(); offset += kSectorBytes) {
    observed.write_ids.push_back(peek_write_id(record.data.subspan(offset)));
  }
}

std::map<uint64_t, WriteId> DurabilityChecker::replay_stream(Epoch epoch, Sequence through) const {
  std::map<Sequence, const ObservedRecord*> stream;
  for (const ObservedRecord& record : observed_records_) {
    if (record.header.epoch > epoch || record.header.sequence > through) continue;
    const ObservedRecord*& chosen = stream[record.header.sequence];
    if (chosen == nullptr || chosen->header.epoch < record.header.epoch) chosen = &record;
  }
  std::map<uint64_t, WriteId> sectors = inherited_sectors_;
  for (const auto& [sequence, record] : stream) {
    uint64_t sector = record->header.first_block.value() * kSectorsPerBlock;
    sectors.erase(sectors.lower_bound(sector),
                  sectors.lower_bound(sector + record->header.block_count * kSectorsPerBlock));
    for (const WriteId id : record->write_ids) {
      if (id != 0) sectors[sector] = id;
      ++sector;
    }
  }
  return sectors;
}

Tick DurabilityChecker::find_commit_time(Sequence sequence) const {
  const auto entry = commit_times_.lower_bound(sequence);
  return entry == commit_times_.end() ? std::numeric_limits<Tick>::max() : entry->second;
}

void DurabilityChecker::observe_commit_point(Sequence commit_point) {
  if (commit_point > observed_commit_point_) commit_times_[commit_point] = environment_.last_tick;
  observed_commit_point_ = std::max(observed_commit_point_, commit_point);
  if (commit_point <= commit_point_) return;
  commit_point_ = commit_point;
  check_copy_count("a commit");
}

void DurabilityChecker::acknowledge_write(const GuestRequest& request) {
  // Zeros do not identify their write, so only whole blocks of zeros are traced to a record.
  const bool is_zero = request.kind == RequestKind::kWriteZeroes;
  const uint64_t rounding = is_zero ? kSectorsPerBlock : 1;
  const uint64_t begin = divide_rounding_up(request.sectors.begin, rounding) * rounding;
  const uint64_t end = request.sectors.end / rounding * rounding;
  if (begin >= end || record_.members().empty()) return;
  observe_commit_point(
      std::max(find_durable_record(request, begin), find_durable_record(request, end - 1)));
}

// Returns a lower bound of the sequence that carried one sector of an acknowledged write.
Sequence DurabilityChecker::find_durable_record(const GuestRequest& request,
                                                uint64_t sector_index) {
  const BlockIndex block(sector_index / kSectorsPerBlock);
  Sequence lowest = kMaxSequence;
  for (const ObservedRecord& observed : std::views::reverse(observed_records_)) {
    if (observed.time < request.start) break;
    const RecordHeader& header = observed.header;
    if (block < header.first_block || block >= header.first_block + header.block_count) continue;
    const uint64_t index = sector_index - header.first_block.value() * kSectorsPerBlock;
    const bool is_match = header.kind == RecordKind::kData
                              ? observed.write_ids[index] == request.start
                              : request.kind == RequestKind::kWriteZeroes;
    if (is_match && is_durable(header, get_chunk(block)))
      lowest = std::min(lowest, header.sequence);
  }
  if (lowest != kMaxSequence) return lowest;
  environment_.report_violation(
      "write acknowledged without three copies: volume={} request={} sector={}", record_.name(),
      request.start, sector_index);
  return {};
}

bool DurabilityChecker::is_epoch_stored(Epoch epoch) const {
  const auto knows_epoch = [&](const auto& entry) { return entry.second >= epoch; };
  return std::ranges::count_if(stored_epochs_, knows_epoch) >= kCopyCount;
}

bool DurabilityChecker::is_durable(const RecordHeader& header, ChunkIndex chunk) {
  const auto has_reused_sequence = [&](const auto& entry) {
    return entry.first > header.epoch && entry.second <= header.sequence;
  };
  if (!is_epoch_stored(header.epoch) || std::ranges::any_of(first_sequences_, has_reused_sequence))
    return false;
  std::set<std::string_view> hosts;
  std::set<ReplicaId> holders;
  for (const proto::Member& member : record_.members()) {
    Holdings& holdings = replicas_[ReplicaId(member.replica_id())].holdings;
    if (holdings.records[header.epoch].contains(header.sequence) ||
        get_held_sequences(holdings, chunk.value()).contains(header.sequence)) {
      hosts.insert(member.host());
      holders.emplace(member.replica_id());
    }
  }
  std::set<std::string> domains;
  for (const std::string_view host : hosts) domains.insert(get_domain(std::string(host)));
  if (domains.size() == 1 && !has_had_one_domain_) return false;
  return hosts.size() >= kCopyCount && witnesses_.are_holders_announced(holders, header.sequence);
}

void DurabilityChecker::add_holdings(ReplicaId replica, uint64_t drop_count, Holdings holdings) {
  ReplicaState& state = replicas_[replica];
  for (const Sequence through : std::span(state.drops).subspan(drop_count)) {
    remove_through(holdings, through);
  }
  align_chunk_counts(state.holdings, holdings);
  for (size_t chunk = 0; chunk < holdings.coverage.size(); ++chunk) {
    state.holdings.coverage[chunk].add(holdings.coverage[chunk]);
  }
  for (const auto& [epoch, sequences] : holdings.records)
    state.holdings.records[epoch].add(sequences);
}

void DurabilityChecker::drop_through(ReplicaId replica, Sequence through) {
  through = std::min(through, kMaxSequence - 1);
  ReplicaState& state = replicas_[replica];
  state.drops.push_back(through);
  remove_through(state.holdings, through);
  check_copy_count("a trim or deletion");
}

void DurabilityChecker::drop_tail(const Replica& replica, Epoch epoch, Sequence end) {
  Holdings current = capture_holdings(replica);
  SequenceSet dropped = intersect_sets(current.records[epoch], {end + 1, kMaxSequence});
  if (dropped.empty()) return;
  Holdings& durable = replicas_[replica.get_info().id].holdings;
  align_chunk_counts(durable, current);
  // A duplicate of a record that was applied earlier leaves its coverage behind.
  for (size_t chunk = 0; chunk < durable.coverage.size(); ++chunk) {
    durable.coverage[chunk].add(
        intersect_sets(current.coverage[chunk], get_held_sequences(durable, chunk)));
  }
  durable.records[epoch].remove(dropped);
  check_copy_count("the end of an epoch");
}

void DurabilityChecker::check_recovery(ReplicaId id, const Replica* recovered) {
  const Holdings actual = recovered == nullptr ? Holdings() : capture_holdings(*recovered);
  for (uint64_t chunk = 0; chunk < get_chunk_count(record_.size_bytes()); ++chunk) {
    SequenceSet lost = intersect_sets(get_held_sequences(replicas_[id].holdings, chunk),
                                      {Sequence(1), commit_point_ + 1});
    lost.remove(get_held_sequences(actual, chunk));
    if (lost.empty()) continue;
    environment_.report_violation(
        "store lost durable data: volume={} replica={:016x} chunk={} sequence={}", record_.name(),
        id, chunk, lost.intervals().front().begin);
  }
}

SequenceSet DurabilityChecker::get_held_sequences(const Holdings& holdings, uint64_t chunk) const {
  SequenceSet held = holdings.coverage[std::min(chunk, holdings.coverage.size() - 1)];
  // A record does not count if a later epoch has reused its sequence.
  Sequence limit = kMaxSequence;
  for (const auto& [epoch, first_sequence] : std::views::reverse(first_sequences_)) {
    if (const auto entry = holdings.records.find(epoch); entry != holdings.records.end()) {
      held.add(intersect_sets(entry->second, {Sequence(1), limit}));
    }
    limit = std::min(limit, first_sequence);
  }
  return held;
}

std::optional<std::pair<uint64_t, Sequence>> DurabilityChecker::find_missing_copy(
    const std::map<ReplicaId, std::string>& hosts, size_t copy_count) {
  for (uint64_t chunk = 0; chunk < get_chunk_count(record_.size_bytes()); ++chunk) {
    std::map<std::string_view, SequenceSet> held_by_host;
    for (const auto& [id, host] : hosts)
      held_by_host[host].add(get_held_sequences(replicas_[id].holdings, chunk));
    std::array<SequenceSet, kCopyCount> copies;  // Element i has more than i copies.
    for (const auto& [host, held] : held_by_host) {
      for (size_t i = kCopyCount - 1; i > 0; --i)
        copies[i].add(intersect_sets(copies[i - 1], held));
      copies[0].add(held);
    }
    const Sequence missing = copies.at(copy_count - 1).find_first_missing(Sequence(1));
    if (missing <= commit_point_) return std::pair(chunk, missing);
  }
  return std::nullopt;
}

bool DurabilityChecker::has_copy_outside(const std::set<std::string>& hosts) {
  std::map<ReplicaId, std::string> other_hosts;
  for (const proto::Member& member : record_.members()) {
    if (!hosts.contains(member.host())) other_hosts.emplace(member.replica_id(), member.host());
  }
  return !find_missing_copy(other_hosts, 1);
}

void DurabilityChecker::check_copy_count(std::string_view cause) {
  if (record_.members().empty()) return;  // The volume was deleted.
  std::map<ReplicaId, std::string> hosts;
  for (const proto::Member& member : record_.members())
    hosts.emplace(member.replica_id(), member.host());
  if (!find_missing_copy(hosts)) return abandoned_hosts_.clear();
  environment_.record_exemption("destroyed member counted");
  hosts.insert(abandoned_hosts_.begin(), abandoned_hosts_.end());
  if (const auto missing = find_missing_copy(hosts)) {
    environment_.report_violation(
        "fewer than three copies after {}: volume={} chunk={} sequence={}", cause, record_.name(),
        missing->first, missing->second);
  }
}

}  // namespace remora::sim
