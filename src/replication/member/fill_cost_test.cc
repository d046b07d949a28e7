// The work of single steps of a member with fragmented coverage, counted in instructions.
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "replication/member/fill_fixture.h"

namespace remora {
namespace {

constexpr uint64_t kMaxInstructionCount = 200'000;

// Single-steps `function` in a child process, up to kMaxInstructionCount. Unlike hardware counters,
// that is exact and works in virtual machines. Returns zero if tracing is not permitted.
uint64_t count_instructions(absl::FunctionRef<void()> function) {
  const pid_t child = fork();
  if (child == 0) {
    if (ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) == 0 && raise(SIGSTOP) == 0) function();
    _exit(0);
  }
  uint64_t count = 0;
  for (int status = 0; child > 0 && waitpid(child, &status, 0) == child && WIFSTOPPED(status);) {
    if (++count >= kMaxInstructionCount ||
        ptrace(PTRACE_SINGLESTEP, child, nullptr, nullptr) != 0) {
      kill(child, SIGKILL);
    }
  }
  return count;
}

class FillCostTest : public FillFixture {
 protected:
  std::map<std::string, uint64_t> measure_steps(uint64_t chunk_count) {
    Replica& replica =
        store->create_replica({ReplicaId(chunk_count), VolumeId(2), chunk_count}, Epoch(1));
    const SequenceSet sequences(Sequence(1), kOrderedSequence + 1);
    for (ChunkIndex chunk; chunk.value() < chunk_count; chunk = chunk + 2) {
      replica.add_coverage(chunk, chunk + 1, sequences);
    }
    EXPECT_EQ(flush(replica), IoError::kNone);
    EXPECT_EQ(store::append_record(replica,
                                   {.epoch = Epoch(1), .sequence = Sequence(5), .block_count = 1},
                                   [](IoError) {}),
              IoError::kNone);
    EXPECT_EQ(flush(replica), IoError::kNone);
    MemberContext context{host, *store, {process, {kGiB, kGiB}}};
    Member member(context, replica, /*is_unconfirmed=*/false);
    FillQueue queue(replica);
    queue.require_sequences(kOrderedSequence);
    const ChunkIndex chunk((chunk_count / 2) + 1);
    // The first claim allocates a bitmap.
    queue.prioritize_chunk(chunk + 2);
    queue.claim_chunks();
    queue.prioritize_chunk(chunk);
    const RequestHeader header{.commit_point = kOrderedSequence};
    const ReadQuery query{get_first_block(chunk), 1};
    proto::HeartbeatRequest heartbeat;
    heartbeat.set_role(proto::ROLE_FULL);
    *heartbeat.mutable_fill() = order;
    return {
        {"write", count_instructions([&] { replica.commit(Epoch(1), Sequence(5)); })},
        {"read", count_instructions([&] { member.handle_read(header, view_struct(query), {}); })},
        {"heartbeat", count_instructions([&] { member.handle_heartbeat(heartbeat, {}); })},
        {"claim", count_instructions([&] { queue.claim_chunks(); })},
        {"completion",
         count_instructions([&] { replica.add_coverage(chunk, chunk + 1, sequences); })}};
  }
};

TEST_P(FillCostTest, NoStepCostsMoreThanWith256Chunks) {
  if (count_instructions([] {}) == 0) GTEST_SKIP() << "ptrace is not permitted";
  const auto small_counts = measure_steps(256);
  // The allocator's state differs. One instruction per fragment would be 64,000.
  constexpr uint64_t kToleratedInstructionCount = 5000;
  for (const auto& [step, count] : measure_steps(GetParam())) {
    RecordProperty(step, fmt::format("{} and {}", small_counts.at(step), count));
    EXPECT_LT(count,
              std::min(small_counts.at(step) + kToleratedInstructionCount, kMaxInstructionCount))
        << step;
  }
}

INSTANTIATE_TEST_SUITE_P(ChunkCount, FillCostTest, testing::Values(128'000));

}  // namespace
}  // namespace remora
