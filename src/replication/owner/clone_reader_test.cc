#include "replication/owner/clone_reader.h"

#include <gmock/gmock.h>

namespace remora {
namespace {

using testing::ElementsAre;

constexpr BlockSet::Interval kBlocks{BlockIndex(2), BlockIndex(8)};

class FakeMembers final : public BlockReader {
 public:
  void read(const ReadQuery& /*query*/, Completion done) override { done_ = std::move(done); }
  void report_unwritten_blocks() {
    const BlockExtent extent{kBlocks.end - kBlocks.begin, BlockExtent::kUnwritten};
    done_(IoError::kNone, view_struct(extent));
  }

 private:
  Completion done_;
};

class UnresponsiveAncestor final : public SnapshotReader {
 public:
  void read_blocks(BlockSet::Interval /*blocks*/, Completion /*done*/) override {}
  void list_blocks(BlockSet::Interval /*blocks*/, Sequence /*since*/,
                   Completion /*done*/) override {}
};

ParentLayer make_unresponsive_parent() {
  metadata::Ancestors ancestors;
  ancestors.Add()->set_size_bytes(kBlocks.end.value() * kBlockBytes);
  return {ancestors,
          [](const proto::Ancestor&) { return std::make_unique<UnresponsiveAncestor>(); }};
}

class CloneReaderTest : public testing::Test {
 protected:
  void start_listing() {
    reader.list_inherited_blocks(kBlocks,
                                 [this](const BlockSet& inherited_blocks, BlockIndex end_block) {
                                   EXPECT_TRUE(inherited_blocks.empty());
                                   end_blocks.push_back(end_block);
                                 });
  }

  FakeMembers members;
  CloneReader reader{members, make_unresponsive_parent()};
  std::vector<BlockIndex> end_blocks;
};

TEST_F(CloneReaderTest, RemovalOfTheParentEndsAListingThatWaitsForIt) {
  start_listing();
  members.report_unwritten_blocks();
  ASSERT_TRUE(end_blocks.empty());
  reader.remove_parent();
  EXPECT_THAT(end_blocks, ElementsAre(kBlocks.begin));
}

TEST_F(CloneReaderTest, RemovalOfTheParentEndsAListingThatWaitsForTheMembersOnce) {
  start_listing();
  reader.remove_parent();
  members.report_unwritten_blocks();
  reader.remove_parent();
  EXPECT_THAT(end_blocks, ElementsAre(kBlocks.begin));
}

}  // namespace
}  // namespace remora
