#include "node/erase_check.h"

#include <memory>

#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "metadata/volume_records.h"

namespace remora {
namespace {

class EraseCheck : public std::enable_shared_from_this<EraseCheck> {
 public:
  EraseCheck(KeyValueStore& key_values, std::string host_name, std::vector<ReplicaInfo> replicas,
             StatusCallback done)
      : key_values_(key_values),
        host_name_(std::move(host_name)),
        replicas_(std::move(replicas)),
        done_(std::move(done)) {}

  void check_next_replica() {
    if (replicas_.empty()) return done_(absl::OkStatus());
    const ReplicaInfo replica = replicas_.back();
    replicas_.pop_back();
    metadata::read_volume(
        key_values_, replica.volume_id, [self = shared_from_this(), id = replica.id](auto volume) {
          if (!volume.ok() && !absl::IsNotFound(volume.status()))
            return self->done_(volume.status());
          if (!volume.ok() || metadata::find_member(volume->record, id) == nullptr) {
            return self->check_next_replica();
          }
          self->record_ = std::move(volume->record);
          self->find_other_copy(0);
        });
  }

 private:
  void find_other_copy(int member_index) {
    if (member_index == record_.members_size()) {
      return done_(absl::FailedPreconditionError(fmt::format(
          "etcd lists this store as lost or rolled back, but it may hold the last copy of volume "
          "{}, "
          "so it is not erased. To use it as it is, delete the key {}, and the same key of each "
          "host that reports this, before you start any of them. To discard it, empty the data "
          "directory",
          record_.name(), metadata::get_watermark_key(host_name_))));
    }
    const proto::Member& member = record_.members(member_index);
    if (member.role() != proto::ROLE_FULL || member.host() == host_name_) {
      return find_other_copy(member_index + 1);
    }
    key_values_.read(metadata::get_watermark_key(member.host()),
                     [self = shared_from_this(), member_index,
                      store_id = member.store_id()](absl::StatusOr<KeyValue> entry) {
                       if (!entry.ok()) return self->done_(entry.status());
                       const auto watermark = metadata::decode_value<proto::StoreWatermark>(*entry);
                       if (watermark.ok() && watermark->store_id() == store_id) {
                         return self->check_next_replica();
                       }
                       self->find_other_copy(member_index + 1);
                     });
  }

  KeyValueStore& key_values_;
  const std::string host_name_;
  std::vector<ReplicaInfo> replicas_;
  StatusCallback done_;
  proto::VolumeRecord record_;
};

}  // namespace

void check_replicas_are_redundant(KeyValueStore& key_values, std::string host_name,
                                  std::vector<ReplicaInfo> replicas, StatusCallback done) {
  std::make_shared<EraseCheck>(key_values, std::move(host_name), std::move(replicas),
                               std::move(done))
      ->check_next_replica();
}

}  // namespace remora
