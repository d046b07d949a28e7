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
    RestartEvidence evidence(make_recorded_watermark(each.is_final), {&each.in_memory, 1});
    EXPECT_EQ(evidence.take_intact_since(each.opened, kNewBootCount),
              each.is_intact ? kIntactSince : kNewBootCount)
        << each.name;
  }
}

TEST(RestartEvidenceTest, WatermarkWithoutAnIntactBootProvesNothing) {
  RestartEvidence evidence(make_recorded_watermark(true, /*intact_since=*/0), {});
  EXPECT_EQ(evidence.take_intact_since({kStoreId, 5, 100}, kNewBootCount), kNewBootCount);
}

TEST(RestartEvidenceTest, ProvesNothingAboutASecondOpening) {
  RestartEvidence evidence(make_recorded_watermark(true), {});
  EXPECT_EQ(evidence.take_intact_since({kStoreId, 5, 100}, kNewBootCount), kIntactSince);
  EXPECT_EQ(evidence.take_intact_since({kStoreId, 5, 100}, kNewBootCount), kNewBootCount);
}

}  // namespace
}  // namespace remora
