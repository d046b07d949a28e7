#pragma once

#include "store/replica/block_reader.h"
#include "store/replica/mutation_log.h"

namespace remora::store {

// An owner repeats an append after a reconnection or in a takeover, when the tail's copy may be
// arbitrarily old. This class delays its completion until that copy is verified, or rewritten.
// An unconditional rewrite would need space that a full store lacks. A write or a read of the
// copy remains valid until the store restarts or the promised epoch changes, so that a slow store's
// progress survives a reconnection.
class AppendVerifier {
 public:
  AppendVerifier(ReplicaTable& replicas, MutationLog& mutations, BlockReader& reader)
      : replicas_(replicas), mutations_(mutations), reader_(reader) {}

  // Has the contract of Replica::append().
  IoError append(ReplicaState& state, const RecordView& record, Replica::Completion done);

 private:
  // The completions of one replica that wait for its verifications, in call order.
  struct Queue {
    std::vector<Replica::Completion> completions;
    absl::btree_set<std::pair<Epoch, Sequence>> pending_reads;
    IoError error = IoError::kNone;
  };

  void verify_record(ReplicaState& state, const RecordView& record);
  void finish_verification(ReplicaKey key, const RecordHeader& header, IoError error);

  ReplicaTable& replicas_;
  MutationLog& mutations_;
  BlockReader& reader_;
  absl::btree_map<ReplicaKey, Queue> queues_;
};

}  // namespace remora::store
