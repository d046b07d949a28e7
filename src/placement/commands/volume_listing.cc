#include "placement/commands/volume_listing.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <clocale>
#include <cwchar>
#include <cwctype>

#include "metadata/clones.h"
#include "metadata/labels.h"
#include "placement/state/continuation.h"

namespace remora::placement {
namespace {

// A page takes the event loop for about 4 ms.
constexpr int kMaxExaminedVolumeCount = 2000;
constexpr uint32_t kMaxSortedPageSize = 100;

using Order = proto::ListVolumesRequest::Order;

struct SortKey {
  uint64_t number = 0;
  std::string text = {};
  size_t name_index = 0;  // Among the matches, by ascending name.

  auto operator<=>(const SortKey&) const = default;
};

proto::VolumeState get_state(const proto::VolumeRecord& record) {
  if (record.is_importing()) return proto::VOLUME_STATE_IMPORTING;
  if (!has_guest(record)) return proto::VOLUME_STATE_DETACHED;
  return record.has_successor() ? proto::VOLUME_STATE_MIGRATING : proto::VOLUME_STATE_ATTACHED;
}

VolumeCondition get_condition(Context context, const Reconciler& reconciler,
                              const proto::VolumeRecord& record) {
  const VolumeCondition* condition = reconciler.find_condition(VolumeId(record.id()));
  return condition != nullptr ? *condition : assess_volume(context, context.make_layout(record));
}

bool is_owner(const proto::VolumeRecord& record, std::string_view host) {
  return has_guest(record) && record.attachment().host() == host;
}

bool has_member_on(const proto::VolumeRecord& record, std::string_view host) {
  return std::ranges::count(record.members(), host, &proto::Member::host) > 0;
}

// Takes UTF-8.
std::wstring convert_to_upper_case(const std::string& text) {
  static const locale_t kUtf8Locale = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  const locale_t previous_locale = uselocale(kUtf8Locale);
  std::wstring result(text.begin(), text.end());
  const char* input = text.c_str();
  std::mbstate_t state{};
  result.resize(
      std::min(std::mbsrtowcs(result.data(), &input, result.size(), &state), result.size()));
  for (wchar_t& character : result) character = static_cast<wchar_t>(std::towupper(character));
  uselocale(previous_locale);
  return result;
}

bool matches_search(const proto::VolumeRecord& record, const VolumeCondition& condition,
                    const std::string& search_text) {
  const std::string text = absl::AsciiStrToLower(search_text);
  const auto contains_text = [&](std::string_view value) {
    return absl::StrContains(absl::AsciiStrToLower({value.data(), value.size()}), text);
  };
  const auto is_named_member = [&](const proto::Member& member) {
    return absl::EqualsIgnoreCase(member.host(), text);
  };
  // Only a VM's name can have characters outside ASCII.
  const std::string& vm_name = record.attachment().vm().name();
  return contains_text(record.name()) ||
         (!vm_name.empty() &&
          convert_to_upper_case(vm_name).find(convert_to_upper_case(text)) != std::wstring::npos) ||
         (has_guest(record) && text == (condition.is_local ? "local" : "remote")) ||
         std::ranges::any_of(record.labels(), contains_text) ||
         (condition.type != nullptr && contains_text(condition.type->code)) ||
         absl::EqualsIgnoreCase(proto::VolumeState_Name(get_state(record)),
                                "volume_state_" + text) ||
         (has_guest(record) && absl::EqualsIgnoreCase(record.attachment().host(), text)) ||
         (condition.is_at_risk() && std::ranges::any_of(record.members(), is_named_member));
}

bool matches_condition_filters(const proto::VolumeRecord& record, const VolumeCondition& condition,
                               const proto::ListVolumesRequest& request) {
  return (!request.is_degraded() || condition.online_copy_count < kCopyCount) &&
         (!request.is_at_risk() || condition.is_at_risk()) &&
         (request.search_text().empty() ||
          matches_search(record, condition, request.search_text()));
}

bool matches_record_filters(const proto::VolumeRecord& record,
                            const proto::ListVolumesRequest& request) {
  return (request.owner().empty() || is_owner(record, request.owner())) &&
         (request.member_host().empty() || has_member_on(record, request.member_host())) &&
         (request.related_host().empty() || is_owner(record, request.related_host()) ||
          has_member_on(record, request.related_host())) &&
         (request.state() == proto::VOLUME_STATE_UNSPECIFIED ||
          request.state() == get_state(record)) &&
         metadata::matches_selectors(record.labels(), request.label_selectors());
}

// Puts the length before each number, so that "vm-2" precedes "vm-100".
std::string make_natural_key(std::string_view name) {
  std::string key;
  while (!name.empty()) {
    const size_t digit_count = std::min(name.find_first_not_of("0123456789"), name.size());
    if (digit_count > 0) key.append({'0', static_cast<char>(digit_count)});
    key += name.substr(0, std::max<size_t>(digit_count, 1));
    name.remove_prefix(std::max<size_t>(digit_count, 1));
  }
  return key;
}

SortKey make_sort_key(const proto::VolumeRecord& record, const VolumeCondition& condition,
                      Order::Key key) {
  switch (key) {
    case Order::KEY_NAME:
      return {.text = make_natural_key(record.name())};
    case Order::KEY_SIZE:
      return {.number = record.size_bytes()};
    case Order::KEY_OWNER:
      return {.text = has_guest(record) ? record.attachment().host() : ""};
    case Order::KEY_COPIES: {
      const uint64_t rank = proto::Severity_MAX - (condition.is_at_risk() ? condition.type->severity
                                                                          : proto::SEVERITY_INFO);
      return {.number = rank * metadata::kMaxMembers + condition.online_copy_count};
    }
    case Order::KEY_LOCALITY:
      return {.number = condition.is_local ? 1U : condition.has_guest ? 0U : 2U};
    default:
      return {};
  }
}

// Returns a superset of the matches from an index, by name, unless no index has a page or less.
std::optional<std::map<std::string, VolumeId>> find_candidates(
    Context context, const Reconciler& reconciler, const proto::ListVolumesRequest& request) {
  std::vector<VolumeId> ids;
  // Each filter that is set selects a subset of its host's volumes.
  if (const std::string host =
          std::max({request.owner(), request.member_host(), request.related_host()});
      !host.empty()) {
    const auto& volumes = context.catalog.get_volumes_on(host);
    if (std::ssize(volumes) > kMaxExaminedVolumeCount) return std::nullopt;
    for (const auto& [id, record] : volumes) ids.push_back(id);
  } else if (request.is_degraded() || request.is_at_risk()) {
    for (const ConditionType* type : kConditionTypes) {
      const std::set<VolumeId>& volumes = reconciler.get_volumes_with(*type);
      if (std::ssize(ids) + std::ssize(volumes) > kMaxExaminedVolumeCount) return std::nullopt;
      ids.insert(ids.end(), volumes.begin(), volumes.end());
    }
  } else {
    return std::nullopt;
  }
  std::map<std::string, VolumeId> candidates;
  for (const VolumeId id : ids) {
    const VersionedVolume* volume = context.catalog.find_volume(id);
    if (volume != nullptr && context.catalog.find_volume(volume->record.name()) == volume)
      candidates.emplace(volume->record.name(), id);
  }
  return candidates;
}

// Examines the volumes after `start_after` until visit(record, condition), which gets the matches,
// returns false. Returns the name after which to continue, or an empty string at the end.
template <class Function>
std::string scan_page(Context context, const Reconciler& reconciler,
                      const proto::ListVolumesRequest& request, const std::string& start_after,
                      Function visit) {
  const auto candidates = find_candidates(context, reconciler, request);
  const auto& names = candidates ? *candidates : context.catalog.get_volumes_by_name();
  auto entry = start_after < request.name_prefix() ? names.lower_bound(request.name_prefix())
                                                   : names.upper_bound(start_after);
  for (int count = 1; entry != names.end() && entry->first.starts_with(request.name_prefix());
       ++entry, ++count) {
    const proto::VolumeRecord& record = context.catalog.find_volume(entry->second)->record;
    if (matches_record_filters(record, request)) {
      const VolumeCondition condition = get_condition(context, reconciler, record);
      if (matches_condition_filters(record, condition, request) && !visit(record, condition))
        return entry->first;
    }
    if (count == kMaxExaminedVolumeCount) return entry->first;
  }
  return "";
}

void add_volume(Context context, const Reconciler& reconciler, const proto::VolumeRecord& record,
                proto::ListVolumesResponse& response) {
  add_volume_health(context, reconciler, *response.add_volumes() = summarize_volume(record));
}

// Scans one page in each iteration of the event loop, and then selects the requested range.
struct SortedListing {
  void scan_after(const std::string& start_after) && {
    const std::string last_name = scan_page(
        context, reconciler, request, start_after,
        [this](const auto& record, const auto& condition) {
          keys.emplace_back(make_sort_key(record, condition, request.order().key())).name_index =
              ids.size();
          ids.emplace_back(record.id());
          return true;
        });
    if (last_name.empty()) return send_page();
    context.loop.start_timer(context.loop.get_time(),
                             lifetime.guard([self = std::move(*this), last_name]() mutable {
                               std::move(self).scan_after(last_name);
                             }));
  }

  void send_page() {
    const auto is_before = [this](const SortKey& left, const SortKey& right) {
      return request.order().is_descending() ? right < left : left < right;
    };
    const uint32_t limit =
        request.limit() == 0 ? kMaxSortedPageSize : std::min(request.limit(), kMaxSortedPageSize);
    const auto begin = std::ranges::next(keys.begin(), request.order().offset(), keys.end());
    const auto end = std::ranges::next(begin, limit, keys.end());
    std::ranges::nth_element(keys, begin, is_before);
    std::partial_sort(begin, end, keys.end(), is_before);
    proto::ListVolumesResponse response;
    response.set_match_count(keys.size());
    for (auto key = begin; key != end; ++key) {
      const VersionedVolume* volume = context.catalog.find_volume(ids[key->name_index]);
      if (volume != nullptr) add_volume(context, reconciler, volume->record, response);
    }
    done(std::move(response));
  }

  Context context;
  const Reconciler& reconciler;
  const Lifetime& lifetime;
  proto::ListVolumesRequest request;
  ResultCallback<proto::ListVolumesResponse> done;
  std::vector<SortKey> keys = {};
  std::vector<VolumeId> ids = {};  // Of the matches, by ascending name.
};

}  // namespace

proto::VolumeSummary summarize_volume(const proto::VolumeRecord& record) {
  proto::VolumeSummary summary;
  summary.set_name(record.name());
  summary.set_size_bytes(record.size_bytes());
  summary.set_parent(metadata::get_parent_name(record));
  summary.set_is_flattening(record.lineage().is_flattening());
  summary.set_state(get_state(record));
  summary.set_epoch(record.epoch());
  *summary.mutable_limits() = record.limits();
  summary.set_spreads_over_zones(record.spreads_over_zones());
  *summary.mutable_labels() = record.labels();
  summary.set_vm_name(record.attachment().vm().name());
  if (has_guest(record)) {
    summary.set_owner(record.attachment().host());
    summary.set_migration_destination(record.successor().attachment().host());
  }
  for (const proto::Member& member : record.members()) {
    if (member.role() != proto::ROLE_SPARE &&
        std::ranges::count(summary.replica_hosts(), member.host()) == 0) {
      summary.add_replica_hosts(member.host());
    }
  }
  return summary;
}

void add_volume_health(Context context, const Reconciler& reconciler,
                       proto::VolumeSummary& summary) {
  const VersionedVolume* volume = context.catalog.find_volume(summary.name());
  if (volume == nullptr) return;
  const proto::VolumeRecord& record = volume->record;
  const VolumeCondition condition = get_condition(context, reconciler, record);
  summary.set_online_copies(condition.online_copy_count);
  summary.set_is_local(condition.is_local);
  if (condition.type == nullptr) return;
  proto::Condition& entry = *summary.mutable_condition();
  entry = make_condition(*condition.type,
                         describe_condition(context, context.make_layout(record), condition,
                                            reconciler.get_wait_reason(VolumeId(record.id()))));
  entry.set_volume(record.name());
}

void list_volumes(Context context, const Reconciler& reconciler, const Lifetime& lifetime,
                  const proto::ListVolumesRequest& request,
                  ResultCallback<proto::ListVolumesResponse> done) {
  if (request.has_order()) {
    return SortedListing{context, reconciler, lifetime, request, std::move(done)}.scan_after("");
  }
  proto::ListVolumesResponse response;
  response.set_next_start_after(
      scan_page(context, reconciler, request, request.start_after(),
                [&](const proto::VolumeRecord& record, const VolumeCondition& /*condition*/) {
                  add_volume(context, reconciler, record, response);
                  return std::cmp_not_equal(response.volumes_size(), request.limit());
                }));
  done(std::move(response));
}

}  // namespace remora::placement
