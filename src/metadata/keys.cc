#include "metadata/keys.h"

#include <charconv>

namespace remora::metadata {
namespace {

constexpr size_t kIdDigitCount = 16;
constexpr uint64_t kDeletionSlotCount = 16384;

std::string append_id(std::string_view prefix, uint64_t id) {
  return fmt::format("{}{:0{}x}", prefix, id, kIdDigitCount);
}

}  // namespace

std::string get_volume_key(VolumeId volume) { return append_id(kVolumePrefix, volume.value()); }

std::string get_volume_name_key(std::string_view name) {
  return fmt::format("{}{}", kVolumeNamePrefix, name);
}

std::string get_deletion_key(VolumeId volume) {
  return append_id(kDeletionPrefix, volume.value() % kDeletionSlotCount);
}

std::string get_salvage_key(VolumeId volume) { return append_id(kSalvagePrefix, volume.value()); }

std::string get_host_key(std::string_view host) { return fmt::format("{}{}", kHostPrefix, host); }

std::string get_host_policy_key(std::string_view host) {
  return fmt::format("{}{}", kHostPolicyPrefix, host);
}

std::string get_removed_host_key(std::string_view host) {
  return fmt::format("{}{}", kRemovedHostPrefix, host);
}

std::string get_watermark_key(std::string_view host) {
  return fmt::format("{}{}", kWatermarkPrefix, host);
}

std::string get_address_key(std::string_view host) {
  return fmt::format("{}{}/address", kOrderPrefix, host);
}

std::string get_unread_cluster_id_key(std::string_view host) {
  return fmt::format("{}{}/unread-cluster-id", kOrderPrefix, host);
}

std::string get_omitted_volumes_key(std::string_view host) {
  return fmt::format("{}{}/omitted-volumes", kOrderPrefix, host);
}

std::string get_tombstone_prefix(std::string_view host) {
  return fmt::format("{}{}/tombstones/", kOrderPrefix, host);
}

std::string get_unsurveyed_store_key(StoreId store) {
  return append_id("/remora/v1/unsurveyed-stores/", store.value());
}

std::string get_tombstone_key(std::string_view host, ReplicaId replica) {
  return append_id(get_tombstone_prefix(host), replica.value());
}

std::string get_attachment_prefix(std::string_view host) {
  return fmt::format("{}{}/attachments/", kOrderPrefix, host);
}

std::string get_attachment_key(std::string_view host, VolumeId volume) {
  return append_id(get_attachment_prefix(host), volume.value());
}

std::string get_event_key(int64_t unix_time_us, uint64_t recorder_id) {
  return append_id(append_id(kEventPrefix, unix_time_us) + '-', recorder_id);
}

bool is_address_key(std::string_view key) {
  return key.starts_with(kOrderPrefix) && key.ends_with("/address");
}

bool is_tombstone_key(std::string_view key) {
  return key.starts_with(kOrderPrefix) && parse_trailing_id(key) &&
         key.substr(0, key.size() - kIdDigitCount).ends_with("/tombstones/");
}

std::string_view get_order_host(std::string_view key) {
  if (!key.starts_with(kOrderPrefix)) return {};
  key.remove_prefix(std::string_view(kOrderPrefix).size());
  const size_t end = key.find('/');
  return end == std::string_view::npos ? std::string_view() : key.substr(0, end);
}

std::string_view get_trailing_name(std::string_view key) { return key.substr(key.rfind('/') + 1); }

std::optional<uint64_t> parse_trailing_id(std::string_view key) {
  const std::string_view digits = get_trailing_name(key);
  const char* const end = digits.data() + digits.size();
  uint64_t id = 0;
  if (digits.size() != kIdDigitCount || std::from_chars(digits.data(), end, id, 16).ptr != end) {
    return std::nullopt;
  }
  return id;
}

}  // namespace remora::metadata
