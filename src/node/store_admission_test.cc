#include "node/store_admission.h"

#include <gtest/gtest.h>

#include "metadata/generation.h"
#include "metadata/watermarks.h"
#include "node/label_writer.h"

namespace remora {
namespace {

using enum Admission;

constexpr StoreId kStoreId(7);

// A store with replicas that has reached its watermark.
AdmissionFacts make_facts() {
  AdmissionFacts facts{.stored = {.store_id = kStoreId, .boot_count = 3, .log_position = 100},
                       .label = {.store_id = kStoreId},
                       .has_replicas = true};
  facts.previous.set_boot_count(3);
  proto::StoreWatermark& recorded = metadata::insert_store(facts.previous, kStoreId.value());
  recorded.set_boot_count(3);
  recorded.set_log_position(100);
  return facts;
}

proto::Generation make_generation(uint64_t number, uint64_t id) {
  proto::Generation generation;
  generation.set_number(number);
  generation.set_id(id);
  generation.set_lists_sealed_replicas(true);
  return generation;
}

TEST(StoreAdmissionTest, DecidesFromTheWatermarkOrElseFromTheClusterIdentity) {
  using Change = void (*)(AdmissionFacts&);
  const Change truncate_log = [](auto& facts) { --facts.stored.log_position; };
  const Change forget_boot = [](auto& facts) { --facts.stored.boot_count; };
  const Change add_boot = [](auto& facts) { ++facts.stored.boot_count; };
  const Change declare_lost = [](auto& facts) {
    metadata::record_store_loss(facts.previous, kStoreId.value());
  };
  const Change discard = [](auto& facts) {
    facts.previous.add_discarded_store_ids(kStoreId.value());
  };
  const Change unlist = [](auto& facts) { facts.previous.clear_stores(); };
  const Change lose_watermark = [](auto& facts) { facts.previous.Clear(); };
  const Change unmount = [](auto& facts) { facts.is_mount_present = false; };
  const Change freeze = [](auto& facts) { facts.was_frozen = true; };
  const Change miss_recovery = [](auto& facts) { facts.has_missed_recovery = true; };
  const Change match_cluster_id = [](auto& facts) { facts.has_cluster_id = true; };
  const Change list_replica = [](auto& facts) { facts.has_listed_replica = true; };
  const Change delete_replicas = [](auto& facts) { facts.has_replicas = false; };
  const Change record_rollback = [](auto& facts) { facts.label.rolled_back_store_id = kStoreId; };
  const std::vector<std::pair<std::vector<Change>, Admission>> cases{
      {{}, kAdmitted},
      {{truncate_log}, kBehindWatermark},
      {{forget_boot}, kBehindWatermark},
      {{declare_lost}, kLost},
      {{declare_lost, truncate_log}, kBehindWatermark},
      {{declare_lost, discard}, kRolledBack},
      {{declare_lost, unmount}, kUnderAbsentMount},
      {{declare_lost, freeze}, kAdmitted},
      {{declare_lost, add_boot}, kAdmitted},
      {{unlist, match_cluster_id}, kUnverified},
      {{unlist, unmount}, kUnderAbsentMount},
      {{lose_watermark}, kUnverified},
      {{lose_watermark, match_cluster_id}, kAdmitted},
      {{lose_watermark, list_replica}, kAdmitted},
      {{lose_watermark, delete_replicas}, kAdmitted},
      {{lose_watermark, freeze}, kAdmitted},
      {{lose_watermark, freeze, miss_recovery}, kUnverified},
      {{lose_watermark, freeze, match_cluster_id, record_rollback}, kRolledBack}};
  for (size_t index = 0; index < cases.size(); ++index) {
    AdmissionFacts facts = make_facts();
    for (const Change apply_change : cases[index].first) apply_change(facts);
    EXPECT_EQ(decide_store_admission(facts), cases[index].second) << "index=" << index;
  }
}

TEST(StoreAdmissionTest, RolledBackStoreIsListedOnlyByTheGenerationThatHasSealedIt) {
  StoreSummary store{.watermark = {.store_id = kStoreId},
                     .replicas = {{.promised_epoch = metadata::get_first_epoch(1)}}};
  DirectoryLabel label{
      .watermark_revision = 5, .store_id = kStoreId, .rolled_back_store_id = kStoreId};
  record_seal(label, make_generation(1, 101));
  const auto is_listed = [&](const proto::Generation& generation) {
    return check_volumes_are_listed({.store = &store,
                                     .label = label,
                                     .previous = proto::HostWatermark::default_instance(),
                                     .generation = generation,
                                     .is_outdated = true})
        .ok();
  };
  EXPECT_TRUE(is_listed(make_generation(1, 101)));
  EXPECT_FALSE(is_listed(make_generation(1, 102)));
  proto::Generation incomplete = make_generation(1, 101);
  incomplete.set_lists_sealed_replicas(false);
  EXPECT_FALSE(is_listed(incomplete));
  label.rolled_back_store_id = StoreId();
  EXPECT_FALSE(is_listed(make_generation(1, 101)));
  label.rolled_back_store_id = kStoreId;
  store.replicas.push_back({.promised_epoch = Epoch(1)});  // The files were exchanged since.
  EXPECT_FALSE(is_listed(make_generation(1, 101)));
}

TEST(StoreAdmissionTest, SealReplacesOnlyTheIdOfAGenerationInWhichTheStoreHasNotServed) {
  DirectoryLabel label{.watermark_revision = metadata::tag_revision(1, 5), .generation_id = 101};
  record_seal(label, make_generation(1, 102));
  record_seal(label, make_generation(2, 201));
  record_seal(label, make_generation(2, 202));
  EXPECT_EQ(list_generation_ids(label), (GenerationIds{{1, 101}, {2, 202}}));

  label.generation_ids[3] = 301;  // It has served with a replica that the recovery had missed.
  record_seal(label, make_generation(3, 302));
  EXPECT_EQ(list_generation_ids(label).at(3), 0);
}

}  // namespace
}  // namespace remora
