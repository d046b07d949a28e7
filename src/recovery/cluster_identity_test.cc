#include "recovery/cluster_identity.h"

#include <gmock/gmock.h>

#include "metadata/encoding.h"
#include "metadata/keys.h"

namespace remora::recovery {
namespace {

using testing::ElementsAre;

// A zero `cluster_id` is that of release 0.4.0.
Snapshot make_backup(uint64_t cluster_id, uint64_t volume_id) {
  const std::string key = metadata::get_volume_key(VolumeId(volume_id));
  Snapshot snapshot{{key, {key, "", 1}}};
  if (cluster_id == 0) return snapshot;
  proto::ClusterIdentity identity;
  identity.add_ids(cluster_id);
  snapshot[metadata::kClusterIdKey] = {metadata::kClusterIdKey, metadata::encode_value(identity),
                                       1};
  return snapshot;
}

proto::Inventory make_inventory(uint64_t cluster_id, uint64_t volume_id, uint64_t store_id) {
  proto::Inventory inventory;
  proto::Inventory::Store& store = *inventory.add_stores();
  store.set_id(store_id);
  store.set_cluster_id(cluster_id);
  store.add_volume_ids(volume_id);
  return inventory;
}

TEST(ClusterIdentityTest, BackupMustShareTheClusterIdOrAVolume) {
  for (const uint64_t cluster_id : {0, 1}) {
    const Inventories inventories{{"a", make_inventory(cluster_id, 10, 100)}};
    EXPECT_TRUE(find_cluster_identity({}, make_backup(0, 10), inventories).ok());
    EXPECT_FALSE(find_cluster_identity({}, make_backup(0, 11), inventories).ok());
    EXPECT_FALSE(find_cluster_identity({}, make_backup(2, 11), inventories).ok());
    EXPECT_EQ(find_cluster_identity({}, make_backup(1, 11), inventories).ok(), cluster_id == 1);
  }
}

TEST(ClusterIdentityTest, VolumeThatOnlyAnEmptiedEtcdListsIdentifiesNoCluster) {
  const Inventories inventories{{"a", make_inventory(0, 10, 100)}};
  const Snapshot etcd = make_backup(0, 12);
  EXPECT_TRUE(find_cluster_identity(etcd, make_backup(0, 10), inventories).ok());
  EXPECT_FALSE(find_cluster_identity(etcd, make_backup(0, 11), inventories).ok());
}

TEST(ClusterIdentityTest, StoreOfAnotherClusterIsRefusedAlthoughEtcdIsEmpty) {
  const auto identity = find_cluster_identity(
      {}, {}, {{"a", make_inventory(1, 10, 100)}, {"b", make_inventory(2, 11, 101)}});
  EXPECT_THAT(identity.status().ToString(), testing::HasSubstr("different clusters"));
}

TEST(ClusterIdentityTest, IdsOfStoresWithACommonVolumeAreBothKept) {
  const auto identity =
      find_cluster_identity(make_backup(2, 11), {},
                            {{"a", make_inventory(1, 10, 100)}, {"b", make_inventory(2, 10, 101)}});
  ASSERT_TRUE(identity.ok());
  EXPECT_THAT(identity->ids(), ElementsAre(2, 1));
}

}  // namespace
}  // namespace remora::recovery
