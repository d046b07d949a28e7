#include "node/restart_evidence.h"

#include <gtest/gtest.h>

namespace remora {
namespace {

constexpr StoreId kStoreId(7);
constexpr uint64_t kIntactSince = 2;
constexpr uint64_t kNewBootCount = 9;

// Boot 5, log position 100.
proto::HostWatermark make_recorded_watermark(bool is_final, uint64_t intact_since = kIntactSince) {
  proto::HostWatermark watermark;
  proto::StoreWatermark& store = *watermark.add_stores();
  store.set_store_id(kStoreId.value());
  store.set_boot_count(5);
  store.set_log_position(100);
  store.set_is_final(is_final);
  store.set_intact_since_boot_count(intact_since);
  return watermark;
}

uint64_t count_boot(RestartEvidence& evidence, StoreWatermark opened,
                    uint64_t boot_count = kNewBootCount) {
  evidence.begin_boot(opened, boot_count);
  return evidence.get_intact_since({opened.store_id, boot_count, opened.log_position});
}

TEST(RestartEvidenceTest, RequiresAFinalOrInMemoryWatermarkOfTheSameBoot) {
  struct Case {
    const char* name;
    bool is_final;
    StoreWatermark in_memory;
    StoreWatermark opened;
    bool is_intact;
  };
  for (const Case& each : std::initializer_list<Case>{
           {"clean shutdown", true, {}, {kStoreId, 5, 100}, true},
           {"unacknowledged writes during the shutdown", true, {}, {kStoreId, 5, 101}, true},
           {"image from before the shutdown", true, {}, {kStoreId, 5, 99}, false},
           {"image of an earlier shutdown", true, {}, {kStoreId, 4, 100}, false},
           {"etcd from an earlier shutdown", true, {}, {kStoreId, 6, 200}, false},
           {"unrecorded store", true, {}, {StoreId(8), 5, 100}, false},
           {"power loss", false, {}, {kStoreId, 5, 120}, false},
           {"crash", false, {kStoreId, 5, 120}, {kStoreId, 5, 120}, true},
           {"crash and rollback", false, {kStoreId, 5, 120}, {kStoreId, 5, 119}, false},
           {"memory of an earlier boot", false, {kStoreId, 4, 50}, {kStoreId, 5, 120}, false},
           {"memory of another store", false, {StoreId(8), 5, 50}, {kStoreId, 5, 120}, false}}) {
    RestartEvidence evidence;
    evidence.collect_proofs(make_recorded_watermark(each.is_final), {&each.in_memory, 1});
    EXPECT_EQ(count_boot(evidence, each.opened), each.is_intact ? kIntactSince : kNewBootCount)
        << each.name;
  }
}

TEST(RestartEvidenceTest, WatermarkWithoutAnIntactBootProvesNothing) {
  RestartEvidence evidence;
  evidence.collect_proofs(make_recorded_watermark(true, /*intact_since=*/0), {});
  EXPECT_EQ(count_boot(evidence, {kStoreId, 5, 100}), kNewBootCount);
}

TEST(RestartEvidenceTest, ProvesNothingAboutAnOpeningAfterTheStoreHasServed) {
  RestartEvidence evidence;
  evidence.collect_proofs(make_recorded_watermark(true), {});
  EXPECT_EQ(count_boot(evidence, {kStoreId, 5, 100}), kIntactSince);
  evidence.discard_proof(kStoreId);
  EXPECT_EQ(count_boot(evidence, {kStoreId, 5, 100}), kNewBootCount);
}

TEST(RestartEvidenceTest, ProofOutlastsACrashDuringTheBoot) {
  struct Case {
    const char* name;
    StoreWatermark first_opened;  // The first daemon gives it boot 7.
    uint64_t recorded_boot_count;
    StoreWatermark second_opened;
    bool is_intact;
  };
  for (const Case& each : std::initializer_list<Case>{
           {"uncounted boot", {kStoreId, 5, 120}, 5, {kStoreId, 5, 120}, true},
           {"counted boot", {kStoreId, 5, 120}, 5, {kStoreId, 7, 121}, true},
           {"recorded boot", {kStoreId, 5, 120}, 7, {kStoreId, 7, 121}, true},
           {"another boot", {kStoreId, 5, 120}, 5, {kStoreId, 6, 121}, false},
           {"later recorded boot", {kStoreId, 5, 120}, 8, {kStoreId, 7, 121}, false},
           {"rollback before the first start", {kStoreId, 5, 119}, 5, {kStoreId, 7, 121}, false},
           {"rollback after the first start", {kStoreId, 5, 120}, 5, {kStoreId, 5, 119}, false}}) {
    std::vector<RestartProof> shared_proofs(1);
    proto::HostWatermark recorded = make_recorded_watermark(false);
    const StoreWatermark in_memory{kStoreId, 5, 120};
    RestartEvidence first(shared_proofs);
    first.collect_proofs(recorded, {&in_memory, 1});
    first.begin_boot(each.first_opened, 7);

    recorded.mutable_stores(0)->set_boot_count(each.recorded_boot_count);
    RestartEvidence second(shared_proofs);
    second.collect_proofs(recorded, {});
    EXPECT_EQ(count_boot(second, each.second_opened), each.is_intact ? kIntactSince : kNewBootCount)
        << each.name;
  }
}

}  // namespace
}  // namespace remora
