#include "store/replica/append_verifier.h"

namespace remora::store {

IoError AppendVerifier::append(ReplicaState& state, const RecordView& record,
                               Replica::Completion done) {
  const TailRecord* stored = state.find_tail_record(record.header.epoch, record.header.sequence);
  const bool needs_verification = !record.data.empty() && stored != nullptr &&
                                  stored->verified_epoch != state.get_promised_epoch();
  if (!needs_verification && !queues_.contains(state.get_key()))
    return mutations_.append(state, record, std::move(done));
  const IoError error = mutations_.append(state, record, [](IoError) {});
  if (error != IoError::kNone) return error;
  queues_[state.get_key()].completions.push_back(std::move(done));
  if (needs_verification) verify_record(state, record);
  return IoError::kNone;
}

void AppendVerifier::verify_record(ReplicaState& state, const RecordView& record) {
  auto& pending_reads = queues_.at(state.get_key()).pending_reads;
  if (!pending_reads.emplace(record.header.epoch, record.header.sequence).second) return;
  reader_.read_tail(state, record.header.epoch, record.header.sequence,
                    [this, key = state.get_key(), header = record.header,
                     data = Buffer::copy_from(record.data)](IoError error, const RecordView&) {
                      if (error == IoError::kDamaged) {
                        error = mutations_.rewrite_tail_record(*replicas_.find_replica(key), header,
                                                               data.bytes());
                      }
                      finish_verification(key, header, error);
                    });
}

void AppendVerifier::finish_verification(ReplicaKey key, const RecordHeader& header,
                                         IoError error) {
  if (error != IoError::kNone) queues_.at(key).error = error;
  queues_.at(key).pending_reads.erase({header.epoch, header.sequence});
  if (!queues_.at(key).pending_reads.empty()) return;
  Queue queue = std::move(queues_.extract(key).mapped());
  for (Replica::Completion& done : queue.completions) {
    if (queue.error == IoError::kNone) {
      mutations_.complete_append(*replicas_.find_replica(key), std::move(done));
    } else {
      done(queue.error);
    }
  }
}

}  // namespace remora::store
