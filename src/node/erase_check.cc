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
             int required_count, StatusCallback done)
      : key_values_(key_values),
        host_name_(std::move(host_name)),
        replicas_(std::move(replicas)),
        required_count_(required_count),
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
          self->count_other_copies(0, 0);
        });
  }

 private:
  void count_other_copies(int member_index, int copy_count) {
    if (copy_count == required_count_) return check_next_replica();
    if (member_index == record_.members_size()) {
      return done_(absl::FailedPreconditionError(fmt::format(
          "etcd lists this store as lost or rolled back, but it may hold the last copy of volume "
          "{}, so it is not erased. To use it as it is, delete the key {}, and the same key of "
          "each "
          "host that reports this, before you start any of them. To discard it, empty the data "
          "directory",
          record_.name(), metadata::get_watermark_key(host_name_))));
    }
    const proto::Member& member = record_.members(member_index);
    if (member.role() != proto::ROLE_FULL || member.host() == host_name_) {
      return count_other_copies(member_index + 1, copy_count);
    }
    key_values_.read(metadata::get_watermark_key(member.host()),
                     [self = shared_from_this(), member_index, copy_count,
                      store_id = member.store_id()](absl::StatusOr<KeyValue> entry) {
                       if (!entry.ok()) return self->done_(entry.status());
                       const auto watermark = metadata::decode_value<proto::StoreWatermark>(*entry);
                       const bool is_copy = watermark.ok() && watermark->store_id() == store_id;
                       self->count_other_copies(member_index + 1, copy_count + (is_copy ? 1 : 0));
                     });
  }

  KeyValueStore& key_values_;
  const std::string host_name_;
  std::vector<ReplicaInfo> replicas_;
  const int required_count_;
  StatusCallback done_;
  proto::VolumeRecord record_;
};

}  // namespace

void check_replicas_are_redundant(KeyValueStore& key_values, std::string host_name,
                                  std::vector<ReplicaInfo> replicas, int required_count,
                                  StatusCallback done) {
  std::make_shared<EraseCheck>(key_values, std::move(host_name), std::move(replicas),
                               required_count, std::move(done))
      ->check_next_replica();
}

}  // namespace remora
