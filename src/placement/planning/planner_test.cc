#include "placement/planning/planner.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "metadata/volume_records.h"
#include "placement/planning/initial_members.h"

namespace remora::placement {
namespace {

using ::testing::HasSubstr;

std::vector<std::string> split_words(const std::string& text) {
  return absl::StrSplit(text, ' ', absl::SkipEmpty());
}

// A host is a letter, optionally followed by '=' and its domain, then by ":" and a state. Hosts
// that are listed earlier have a lower load.
void add_host(HostTable& hosts, const std::string& description, uint64_t live_bytes) {
  const auto has = [&](const char* text) { return description.find(text) != std::string::npos; };
  hosts.update_host(description.substr(0, 1), [&](HostView& host) {
    host.domain = description.substr(has("=") ? 2 : 0, 1);
    host.is_absent = has(":absent");
    host.is_up = !host.is_absent && !has(":down");
    host.is_retiring = has(":retiring");
    host.is_draining = has(":draining") || host.is_retiring;
    if (has(":requested")) host.maintenance = proto::MAINTENANCE_STATE_REQUESTED;
    if (has(":granted")) host.maintenance = proto::MAINTENANCE_STATE_GRANTED;
    host.stores.push_back({
        .id = StoreId(has(":wiped") ? 2 : 1),
        .is_failed = has(":failed"),
        .missing_since = has(":missing") ? std::optional(Instant()) : std::nullopt,
        .is_absent = has(":missing-long"),
        .capacity_bytes = 100 * kGiB,
        .live_bytes = has(":full") || has(":high") ? 80 * kGiB
                      : has(":tight")              ? 75 * kGiB
                                                   : live_bytes,
        .is_nearly_full = has(":full"),
    });
    if (has(":slow")) host.slowness = {.factor = 10, .deficit_bytes = kGiB};
    if (has(":two-stores")) host.stores.push_back({.id = StoreId(2), .capacity_bytes = 100 * kGiB});
  });
}

struct Scenario {
  std::string name;
  std::string hosts;
  // A host's letter, then '+' for an incoming member or '?' for a spare, then ":" and a state.
  std::string members;
  std::string guest;  // Empty for a detached volume.
  std::string step;   // "+X" adds an incoming member, "?X" adds a spare, "-X" removes a member.
  std::string successor = {};
  std::string wait_reason = {};
};

struct Inputs {
  explicit Inputs(const Scenario& scenario) {
    uint64_t live_bytes = 0;
    for (const std::string& host : split_words(scenario.hosts)) {
      add_host(hosts, host, live_bytes += kGiB);
      if (host.ends_with(":busy")) add_copies(proto::COPY_PURPOSE_LOCALITY, "X", host.substr(0, 1));
      if (host.ends_with(":saturated"))
        add_copies(proto::COPY_PURPOSE_REPAIR, "Y", host.substr(0, 1));
      if (host.ends_with(":repairing"))
        add_copies(proto::COPY_PURPOSE_REPAIR, "Y", host.substr(0, 1), 0, /*count=*/1);
      if (host.ends_with(":sending"))
        add_copies(proto::COPY_PURPOSE_LOCALITY, host.substr(0, 1), "Z");
    }
    if (!scenario.guest.empty()) record.mutable_attachment()->set_host(scenario.guest);
    if (!scenario.successor.empty()) {
      record.mutable_successor()->mutable_attachment()->set_host(scenario.successor);
    }
    for (const std::string& member : split_words(scenario.members)) add_member(member);
    report.set_is_stalled(std::ranges::count_if(report.members(), [](const auto& state) {
                            return state.is_accepting_writes();
                          }) < kCopyCount);
  }

  // Starts copies of other volumes.
  void add_copies(proto::CopyPurpose purpose, const std::string& source, const std::string& target,
                  uint64_t bytes = 0, int count = 4) {
    for (const std::string& name : {source, target}) hosts.update_host(name, [](HostView&) {});
    for (int index = 0; index < count; ++index) {
      admission.set_copies(
          ++last_volume,
          {{purpose, {&hosts.get_host(source)}, &hosts.get_host(target), {StoreId(1), {}, bytes}}});
    }
  }

  void add_member(const std::string& description) {
    const auto has = [&](const char* text) { return description.find(text) != std::string::npos; };
    const ReplicaId id(record.members_size() + 1);
    const HostView& host = hosts.get_host(description.substr(0, 1));
    const proto::Role role = has("+")   ? proto::ROLE_INCOMING
                             : has("?") ? proto::ROLE_SPARE
                                        : proto::ROLE_FULL;
    proto::Member& member = *record.add_members() =
        make_member({&host, StoreId(has(":new-store") ? 2 : 1), role}, id);
    if (has(":replaces-B")) member.set_replaced_replica_id(2);
    if (has(":restarted")) member.set_replaced_replica_id(99);
    if (has(":large") || has(":huge")) {
      const uint64_t live_bytes = has(":huge") ? 16 * kGiB : 10 * kGiB;
      hosts.update_host(host.name, [&](HostView& view) { view.replicas = {{id, {}, live_bytes}}; });
    }
    if (has(":unwritable")) history.unwritable_members.insert(id);
    if (has(":offline")) history.offline_spares.insert(id);
    if (has(":connecting")) history.connecting_members.insert(id);
    auto& state = *report.add_members();
    state.set_replica_id(id.value());
    state.set_is_accepting_writes((host.can_serve(member) || has(":accepting")) &&
                                  !has(":unwritable") && !has(":connecting") &&
                                  !has(":partitioned"));
    state.set_is_complete(role == proto::ROLE_FULL && !has(":behind"));
  }

  Plan make_plan(const std::optional<BalanceMove>& move = {}) const {
    return plan_members({record, hosts, record.has_attachment() ? &report : nullptr, history},
                        hosts, admission, move);
  }

  HostTable hosts;
  CopyAdmission admission{hosts};
  VolumeId last_volume;
  proto::VolumeRecord record;
  proto::OwnedVolumeReport report;
  MemberHistory history;
};

std::string describe_step(const proto::VolumeRecord& record, const Plan& plan) {
  if (plan.removal) return "-" + metadata::find_member(record, *plan.removal)->host();
  return absl::StrJoin(plan.additions, " ", [](std::string* text, const Addition& addition) {
    *text += (addition.role == proto::ROLE_SPARE ? "?" : "+") + addition.host->name;
  });
}

// clang-format off
const std::vector<Scenario> kScenarios = {
    {"GoalNeedsNoStep", "A B C D E F", "A B C D? E?", "A", ""},
    {"ThreeHostsNeedNoSpare", "A B C", "A B C", "A", ""},
    {"AddsSpareInFourthDomain", "A B C D=A E", "A B C", "A", "?E"},
    {"AddsSecondSpareInFifthDomain", "A B C D E=D F", "A B C D?", "A", "?F"},
    {"RemovesThirdSpare", "A B C D E F", "A B C D? E? F?", "A", "-F"},
    {"ReplacesSpareInUsedDomain", "A B C D=A E F", "A B C D? E?", "A", "?F"},
    {"RemovesSpareInUsedDomainFirst", "A B C D=A E F", "A B C D? E? F?", "A", "-D"},
    {"ThreeDomainsHaveStandingSpares", "A B C D=A E=A F=B", "A B C D?", "A", "?F"},
    {"ThreeDomainsKeepTheirSpares", "A B C D=A E=B F=C", "A B C D? E?", "A", ""},
    {"CopyIntoADomainWithTwoMembersReplacesItsSpare", "A B C D=A E=B F=A G=C", "A B C D? E? F+", "F", "?G"},
    {"CopyIntoADomainWithTwoMembersRemovesItsSpare", "A B C D=A E=B F=A G=C", "A B C D? E? F+ G?", "F", "-D"},
    {"PreparedCopyRemovesTheSpareOfItsDomain", "A B C D=B E=B", "A B C D? E+", "A", "-D", "E"},
    {"DomainOfASurplusAndAnIncomingCopyGetsNoSpare", "A B C D=A E=A", "A B C D+", "D", ""},
    {"DomainGetsNoThirdMember", "A B C D=A E=A", "A B C D?", "A", ""},
    {"RemovesThirdMemberOfADomain", "A B C D=B E=B", "A B C D? E?", "A", "-E"},
    {"SpareInUsedDomainLeavesADrainingHost", "A B C D=B:draining", "A B C D?", "A", "-D"},
    {"OfflineSpareGetsASubstituteInAUsedDomain", "A B C D:down E F=A", "A B C D?:offline E?", "A", "?F"},
    {"SubstituteInAUsedDomainDisplacesOfflineSpare", "A B C D:down E F=A", "A B C D?:offline E? F?", "A", "-D"},
    {"DrainPromotesNoSpareInAUsedDomain", "A B C:draining D=A E=B F=C", "A B C D? E?", "A", "+F"},

    {"AddsCopyOnGuestHost", "A B C D E", "A B C D?", "E", "+E"},
    {"PromotesSpareOnGuestHost", "A B C D E", "A B C D?", "D", "+D"},
    {"AddsNoCopyOnDrainingGuestHost", "A B C D E:draining", "A B C D?", "E", ""},
    {"AddsNoCopyOnFullGuestHost", "A B C D E:full", "A B C D?", "E", ""},
    {"RetiresNothingBeforeLocalCopyIsFull", "A B C D E", "A B C D? E+", "E", ""},
    {"RetiresMostLoadedCopy", "A C B D E", "A B C D? E", "E", "-B"},
    {"RetiresCopyInOwnerDomainFirst", "A B C:draining D E=A", "A B C D E", "E", "-A"},
    {"RetiresDrainingCopyBeforeBalance", "A:draining B C D E", "A B C D? E", "E", "-A"},
    {"RetiresUnreachableCopy", "A:down B C D E", "A B C D? E", "E", "-A"},
    {"RetiresCopyThatIsBehind", "A B C D E", "A:behind B C D? E", "E", "-A"},
    {"RemovesUnfinishedCopyAfterGuestMoves", "A B C D E F", "A B C D? E+ F+", "F", "-E"},
    {"RemovesUnfinishedCopyAfterAbort", "A B C D E", "A B C D? E+", "A", "-E"},

    {"KeepsIncomingDestination", "A B C D E", "A B C D? E+", "A", "", "E"},
    {"RetiresNothingForFullDestination", "E A B C D", "A B C D? E", "A", "", "E"},
    {"DestinationDoesNotStandInForLocalCopy", "E A B C D F", "A B C D? E F+", "F", "", "E"},
    {"DestinationCountsAmongThree", "A B C D", "A B C D?", "A", "", "B"},
    {"RemovesDeadDestination", "A B C D E:absent", "A B C D? E+", "A", "-E", "E"},
    {"DestinationInUsedDomainDoesNotFreeDrainingCopy", "A B C:draining E=B", "A B C E", "A", "", "E", "no eligible host"},

    {"WaitsForHostThatIsBrieflyDown", "A B C:down D E F", "A B C D? E?", "A", ""},
    {"PromotesSpareForAbsentHost", "E A B C:absent D", "A B C D?", "A", "+D"},
    {"ReplacesFailedStore", "A B C:failed D", "A B C D?", "A", "+D"},
    {"ReplacesUnwritableMember", "A B C D", "A B C:unwritable D?", "A", "+D"},
    {"PromotionCountsTheBytesOfTheSpareOnce", "A B C:absent D:tight", "A B C D?:huge", "A", "+D"},
    {"ReplacesPromotedSpareDuringRepair", "A B C:absent D E", "A B C D+", "A", "?E"},
    {"KeepsDeadMemberUntilRepairEnds", "A B C:absent D", "A B C D+", "A", ""},
    {"RemovesDeadMemberAfterRepair", "A B C:absent D", "A B C D", "A", "-C"},
    {"CancelsRepairIfMemberReturns", "A B C D", "A B C D+", "A", "-D"},
    {"ReplacesDeadTarget", "A B C:absent D:absent E F", "A B C D+ E?", "A", "+E"},
    {"RepairsOnGuestHost", "A B C:absent D E", "A B C D?", "E", "+E"},
    {"ReusesWipedHostOfThree", "A B C:wiped", "A B C", "", "+C"},
    {"RemovesLostMemberOfReusedHost", "A B C:wiped", "A B C C:new-store", "A", "-C"},
    {"RepairsInUsedDomainAsLastResort", "A B C:absent D=B", "A B C", "", "+D"},
    {"RestoresDomainsAfterwards", "A B C D=B", "A B D", "A", "+C"},
    {"KeepsAbsentCopyUntilItsDomainIsReplaced", "A B C:absent D=B E", "A B C D E+", "A", ""},
    {"KeepsAbsentCopyWhileItsReplacementWaits", "A B C:absent D=B E:saturated", "A B C D E?", "A", "", "", "other copies"},
    {"KeepsAbsentCopyUntilASecondDomainIsComplete", "A B=A C:absent D=A E", "A B C D E+", "A", ""},
    {"RemovesAbsentCopyOnceItsDomainIsReplaced", "A B C:absent D=B E", "A B C D E", "A", "-C"},
    {"RemovesAbsentCopyIfNoOtherDomainIsEligible", "A B C:absent D=B E:full", "A B C D", "A", "-C"},
    {"RemovesLostCopyBeforeItsDomainIsReplaced", "A B C:failed D=B E", "A B C D E+", "A", "-C"},
    {"RemovesRetiringCopyBeforeItsDomainIsReplaced", "A B C:retiring:down D=B E", "A B C D E+", "A", "-C"},
    {"RepairStopsAtAdmissionLimit", "A B C:absent D:full", "A B C D?", "A", "", "", "no eligible host"},
    {"RemovesSpareOnlyIfThreeAreComplete", "A B C:down D E F", "A B C D? E? F?", "A", "", "", "three other copies"},

    {"StallAddsOneSpare", "A B:down C:down D E F", "A B C D?", "A", "?E"},
    {"StallAddsTwoSpares", "A B:down C:down D:down E F G", "A B C D?", "A", "?E ?F"},
    {"StallThatTheOwnerHasNotNoticed", "A B:down C:down D E", "A B:accepting C:accepting D?", "A", "?E"},
    {"StallNamesItsCauses", "A B:full C:down", "A B:unwritable C", "A", "", "", "B is full; C is down"},
    {"StallFreesAFourthCopyOnAFullStore", "A B:full C:full D", "A B:unwritable C:unwritable D", "A", "-B"},
    {"ProposesAnIncompleteCopyOnAFullStore", "A B:full C:full D E:full", "A B:unwritable:behind C:unwritable:behind D E?", "A", "-B"},
    {"KeepsThreeFullMembersOnFullStores", "A B:full C:full D:full E:full", "A B:unwritable:behind C:unwritable:behind D? E?", "A", ""},
    {"KeepsIncompleteCopiesWhileARepairRuns", "A B:full C:full D E", "A B:unwritable:behind C:unwritable:behind D E+", "A", ""},
    {"KeepsCopyOnAFullStoreWhileAnotherCatchesUp", "A B:full C D E", "A B:partitioned:behind C:behind D E?", "A", ""},
    {"DestinationDoesNotFreeAnIncompleteCopy", "A B:full C:full D E:full", "A B:partitioned:behind C:partitioned:behind D E?", "A", "", "D"},
    {"CopyOnAFullStoreLeavesBeforeAReplacedOne", "A B C:full D E", "A B C:partitioned D:replaces-B E?", "A", "-C"},
    {"StallCountsConnectingMember", "A B:down C:down D E F", "A B C D? E?:connecting", "A", ""},
    {"StallUsesAnyDomainAndTheReserve", "A B C:down D=A:full", "A B C", "A", "?D"},
    {"StallUsesDrainingHostLast", "A B:down C:down D:draining E:full", "A B C", "A", "?E ?D"},
    {"StallUsesGrantedHostAfterDrainingHost", "A B C:down D:granted E:draining", "A B C", "A", "?E"},
    {"StallAvoidsAPartitionedDomain", "A B C D=B E=C", "A B:partitioned C", "A", "?E"},
    {"StallPrefersADomainThatTheOwnerReaches", "A B C D E F=C", "A B:partitioned C D?:partitioned", "A", "?F"},
    {"StallPrefersADrainingHostToAPartitionedDomain", "A B C D=B E=C:draining", "A B:partitioned C", "A", "?E"},
    {"StallWithoutAnotherHost", "A B C:down D:down", "A B C", "A", "", "", "no other host"},
    {"EmergencySpareStaysOnDrainingHost", "A B C:down D:draining", "A B C D?", "A", "", "", "three other copies"},
    {"IsolatedOwnerGetsBoundedMembers", "A B C D E F G H I",
     "A B:partitioned C:partitioned D?:partitioned E?:partitioned F?:partitioned G?:partitioned H?:partitioned", "A", ""},

    {"DrainPromotesSpare", "A B C:draining D E", "A B C D?", "A", "+D"},
    {"DrainKeepsLocalCopyOfGuest", "A:draining B C D E F", "A B C D? E?", "A", ""},
    {"DrainMovesCopyOfDetachedVolume", "A:draining B C D E", "A B C D?", "", "+D"},
    {"AddsSpareInTheDomainOfASurplusCopyBeforeItsRemoval", "A:draining B C D E=A", "A B C D", "D", "?E"},
    {"DrainAddsSpareFirst", "A B C D:draining E", "A B C D?", "A", "?E"},
    {"DrainRemovesSpareWithoutReplacement", "A B C D:draining", "A B C D?", "A", "-D"},
    {"DrainNeedsUnusedDomain", "A B C:draining D=B", "A B C D?", "A", "", "", "unused domain"},

    {"DrainAvoidsBusyTarget", "A B C:draining D:busy E", "A B C D?", "A", "+E"},
    {"DrainPrefersALessLoadedHostToASpare", "A B C:draining D E:tight", "A B C E?", "A", "+D"},
    {"DrainAvoidsSlowHost", "A B C:draining D:slow E", "A B C D?", "A", "+E"},
    {"DrainWaitsForAFastHost", "A B C:draining D:slow E:busy", "A B C D? E?", "A", "", "", "other copies"},
    {"DrainUsesSlowHostAsLastResort", "A B C:draining D:slow E:full", "A B C D?", "A", "+D"},
    {"RepairPrefersFastHost", "A B C:absent D:slow E", "A B C D?", "A", "+E"},
    {"StragglerRestartsElsewhere", "A B C:draining D:slow E", "A:large B C D+", "A", "+E"},
    {"RestartedStragglerIsRemoved", "A C:draining B:slow D E F", "A:large B+ C D E+:replaces-B F?", "A", "-B"},
    {"StragglerRestartsOnlyOnce", "A C:draining D E:slow F G", "A:large C D E+:restarted F? G?", "A", ""},
    {"StragglerThatTheBalancerStartedRestarts", "A B:draining C D:slow E", "A:large B C D+:replaces-B", "A", "+E"},
    {"StragglerWithMoreDataThanTheDeficitStays", "A B C:draining D:slow E F", "A:huge B C D+:large E? F?", "A", ""},
    {"LocalCopyIsNoStraggler", "A:draining B C D:slow E F", "A:large B C D+ E? F?", "D", ""},
    {"LocalityWaitsForBusyGuestHost", "A B C D E:busy F", "A B C D? F?", "E", "", "", "other copies"},
    {"DrainWaitsForBusySource", "A B:sending C:draining D E F", "A B C D? E?", "A", "", "", "other copies"},
    {"OwnersCopyIsNoSource", "A:sending B C:draining D E", "A B C D?", "A", "+D"},
    {"RelocationDoesNotDelayRepair", "A B:sending C:absent D:busy", "A B C D?", "A", "+D"},
    {"RepairPrefersAnIdleHostToAGuestHostWithARepair", "A B C:absent D E:repairing", "A B C D?", "E", "+D"},
    {"RepairPrefersAnIdleHostToASpareWithARepair", "A B C:absent D:repairing E", "A B C D?", "A", "+E"},
    {"RepairSharesAHostIfNoneIsIdle", "A B C:absent D:repairing", "A B C D?", "A", "+D"},
    {"LocalCopyWaitsForARepairToItsHost", "A B C D:repairing", "A B C D?", "D", "", "", "other copies"},
    {"RepairDoesNotDelayUrgentRepair", "A B:absent C:absent D:saturated E:full F:full", "A B C D? E?", "A", "+D"},
    {"RepairWaitsForUnusedDomain", "A B C:absent D:saturated E=A F=B", "A B C D? F?", "A", "", "", "other copies"},

    {"DrainSkipsHostThatTheCopyWouldFill", "A B C:draining D:tight E", "A:large B C D?", "A", "+E"},
    {"DrainNamesMissingCapacity", "A B C:draining D:tight", "A:large B C D?", "A", "", "", "capacity for 10240 MiB"},
    {"LocalityCountsTheCopysSize", "A B C D E:tight F", "A:large B C D? F?", "E", ""},
    {"RepairPrefersGuestHostThatItFillsPastTheAdmissionLimit", "A B C:absent D E:tight", "A:large B C D?", "E", "+E"},
    {"RepairSkipsGuestHostThatIsAtTheAdmissionLimit", "A B C:absent D E:full", "A:large B C D?", "E", "+D"},
    {"RepairSkipsGuestHostThatItFillsPastTheRepairLimit", "A B C:absent D E:tight", "A:huge B C D?", "E", "+D"},
    {"ThirdDomainMayExceedTheAdmissionLimit", "A B C:tight D=B", "A:large B D", "A", "+C"},
    {"RepairMayExceedTheAdmissionLimit", "A B C:absent D:tight", "A:large B C D?", "A", "+D"},

    {"ReusesHostWithAnotherStore", "A B C:failed:two-stores", "A B C", "", "+C"},
    {"KeepsMemberOnHealthyStoreOfThatHost", "A B C:failed:two-stores D", "A B C:new-store D?", "A", ""},
    {"LocalCopyUsesAnotherStoreThanTheSpare", "A B C D:full:two-stores", "A B C D?", "D", "+D"},
    {"DrainUsesAnotherStoreThanTheSpare", "A B C:draining D:full:two-stores", "A B C D?", "A", "+D"},
    {"RepairUsesAnotherStoreThanTheSpare", "A B C:absent D:full:two-stores", "A B C D?", "A", "+D"},
    {"RepairUsesAnotherStoreThanAnUnwritableCopy", "A B C:full:two-stores", "A B C:unwritable", "A", "+C"},
    {"RemovesTheSpareBesideANewCopy", "A B C D:full:two-stores", "A B C D? D+:new-store", "D", "-D"},
    {"RepairPromotesOneOfSixSpares", "A B C:absent D E F G H I", "A B C D? E? F? G? H? I?", "A", "+D"},
    {"ShortStallOnAStoreAtTheAdmissionLimitRemovesNoCopy", "A:high B C:draining D E F", "A:partitioned:behind B C D E? F?", "A", "", "", "three other copies"},
    {"SpareOnFullStoreStaysOtherwise", "A B C D:full:two-stores E:full", "A B C D?", "E", ""},
    {"WaitsForMissingStore", "A B C:missing D", "A B C D?", "A", ""},
    {"ReplacesStoreThatStaysMissing", "A B C:missing-long D", "A B C D?", "A", "+D"},
    {"ReplacesRetiringHostThatIsDown", "A B C:retiring:down D=B", "A B C", "", "+D"},

    {"RequestNeedsNoStepWithASpare", "A B C:requested D E F", "A B C D? E?", "A", ""},
    {"RequestAddsSpareInUsedDomain", "A B C:requested D=A", "A B C", "A", "?D"},
    {"RequestAddsSpareForOneThatIsDown", "A B C:requested D:down E", "A B C D?", "A", "?E"},
    {"MaintenanceKeepsItsSpare", "A B C:requested D=A", "A B C D?", "A", ""},
    {"MaintenanceKeepsAThirdMemberOfADomain", "A B C:requested D=A:granted E=A", "A B C D? E?", "A", ""},
    {"LostSpareEndsTheWaitForAGrantedHost", "A B C:down:granted D:failed E", "A B C D? E?", "A", "+E"},
    {"SpareThatIsBrieflyDownStartsNoRepair", "A B C:down:granted D:down E", "A B C D? E?", "A", ""},
    {"GrantedHostReceivesNothing", "A B C:draining D:granted E", "A B C E?", "", "+E"},
    {"GrantKeepsCopyOnDrainingHost", "A B:granted C:draining D E", "A B C D E?", "A", "", "", "three other copies"},
    {"SurplusCopyRetiresOnGrantedHost", "B:granted A C D E", "A B C D? E", "E", "-B"},

    {"MoveKeepsItsIncomingMember", "A B C D E", "A B C D? E+:replaces-B", "A", ""},
    {"MoveRetiresTheReplacedCopy", "A B C D E", "A B C D? E:replaces-B", "A", "-B"},
    {"MoveEndsIfTheGuestArrivesAtItsSource", "A B C D E", "A B C D? E+:replaces-B", "B", "-E"},
    {"MoveEndsIfItsTargetIsDrained", "A B C D E:draining", "A B C D? E+:replaces-B", "A", "-E"},
    {"MoveBecomesARepair", "A B C:absent D E", "A B C D? E:replaces-B", "A", "-C"},
};
// clang-format on

class PlannerScenarioTest : public ::testing::TestWithParam<Scenario> {};

TEST_P(PlannerScenarioTest, ChoosesExpectedStep) {
  const Inputs inputs(GetParam());
  const Plan plan = inputs.make_plan();
  EXPECT_EQ(describe_step(inputs.record, plan), GetParam().step);
  EXPECT_THAT(plan.wait_reason, HasSubstr(GetParam().wait_reason));
}

INSTANTIATE_TEST_SUITE_P(, PlannerScenarioTest, ::testing::ValuesIn(kScenarios),
                         [](const auto& info) { return info.param.name; });

TEST(PlannerTest, RanksCopiesByPurposeAndRemainingCopies) {
  const auto rank = [](const char* hosts, const char* guest) {
    return Inputs({.hosts = hosts, .members = "A B C D? F?", .guest = guest})
        .make_plan()
        .copy->purpose;
  };
  EXPECT_LT(rank("A B:absent C:absent D E F", "A"), rank("A B C:absent D E F", "A"));
  EXPECT_LT(rank("A B C:absent D E F", "A"), rank("A B C D E F", "E"));
  EXPECT_LT(rank("A B C D E F", "E"), rank("A B C:draining D E F", "A"));
}

TEST(PlannerTest, StallInOneDomainAddsASpareInAnother) {
  Inputs inputs(
      {.hosts = "A B:down C:down D=A E=A F=A G=B", .members = "A B C D+ E?", .guest = "D"});
  inputs.report.set_is_stalled(true);
  const Plan plan = inputs.make_plan();
  EXPECT_EQ(describe_step(inputs.record, plan), "?G");
  EXPECT_THAT(plan.wait_reason, HasSubstr("only one domain or zone"));
}

// The hosts of `second_zone` are in one zone, and all others in another.
void spread_over_two_zones(Inputs& inputs, const std::string& second_zone) {
  inputs.record.set_spreads_over_zones(true);
  for (const std::string& name : split_words(second_zone))
    inputs.hosts.update_host(name, [](HostView& host) { host.zone = "second"; });
}

TEST(PlannerTest, SpreadVolumeKeepsItsOtherZoneWhileThatCopyCatchesUp) {
  Inputs inputs({.hosts = "A B C D E:draining", .members = "A B C D:behind E?", .guest = "A"});
  spread_over_two_zones(inputs, "D E");
  EXPECT_FALSE(inputs.make_plan().removal);
}

TEST(PlannerTest, AncestorSpreadsForASpreadCloneOrOneInAnotherZone) {
  Inputs inputs({.hosts = "A B C D E F", .members = "A B C D? E?"});
  inputs.hosts.update_host("F", [](HostView& host) { host.zone = "second"; });
  const auto plan_with_clones = [&](const CloneSet& clones) {
    inputs.history.clones = &clones;
    return describe_step(inputs.record, inputs.make_plan());
  };
  EXPECT_EQ(plan_with_clones({.counts_by_host = {{"D", 1}}}), "");
  EXPECT_EQ(plan_with_clones({.spread_count = 1, .counts_by_host = {{"D", 1}}}), "+F");
  EXPECT_EQ(plan_with_clones({.counts_by_host = {{"D", 1}, {"F", 1}}}), "+F");
}

TEST(PlannerTest, GuestsZoneGetsThreeOfFiveSpreadMembers) {
  const auto plan_step = [](const char* members, const char* guest) {
    Inputs inputs({.hosts = "E F G A B C D", .members = members, .guest = guest});
    spread_over_two_zones(inputs, "E F G");
    return describe_step(inputs.record, inputs.make_plan());
  };
  EXPECT_EQ(plan_step("A B E F?", "A"), "?C");
  EXPECT_EQ(plan_step("A B E F? G?", "A"), "?C");
  EXPECT_EQ(plan_step("A B E F? G? C?", "A"), "-G");
  EXPECT_EQ(plan_step("A B E F? C?", "A"), "");
  EXPECT_EQ(plan_step("A B E F? G?", ""), "");
}

TEST(PlannerTest, SpareInAnotherZoneNeedsAReportSinceTheStall) {
  Inputs inputs({.hosts = "A B C D:down E:down F", .members = "A B D C? E?", .guest = "A"});
  spread_over_two_zones(inputs, "D E F");
  inputs.report.set_is_stalled(true);
  inputs.history.stall_time = Instant();
  EXPECT_FALSE(inputs.make_plan().has_step());
  inputs.hosts.update_host("F", [](HostView& host) { host.report_time = Instant() + 1ms; });
  EXPECT_EQ(describe_step(inputs.record, inputs.make_plan()), "?F");
}

TEST(PlannerTest, DrainPrefersTheHostWithTheFewestCopies) {
  Inputs inputs({.hosts = "A B C:draining D E F", .members = "A B C D?", .guest = "A"});
  inputs.add_copies(proto::COPY_PURPOSE_DRAIN, "X", "D", 0, /*count=*/2);
  inputs.add_copies(proto::COPY_PURPOSE_DRAIN, "X", "E", 0, /*count=*/1);
  EXPECT_EQ(describe_step(inputs.record, inputs.make_plan()), "+F");
  inputs.add_copies(proto::COPY_PURPOSE_DRAIN, "X", "F", 0, /*count=*/1);
  EXPECT_EQ(describe_step(inputs.record, inputs.make_plan()), "+E");
}

TEST(PlannerTest, RepairBesideACompleteCopyNeedsRoomForGrowthAndRunsAlone) {
  const auto plan_step = [](const char* members, uint64_t size_gib, uint64_t used_gib) {
    Inputs inputs(
        {.hosts = "A B:full:two-stores C:full:two-stores", .members = members, .guest = "A"});
    inputs.record.set_size_bytes(size_gib * kGiB);
    inputs.hosts.update_host("C",
                             [&](HostView& host) { host.stores[1].live_bytes = used_gib * kGiB; });
    return describe_step(inputs.record, inputs.make_plan());
  };
  EXPECT_EQ(plan_step("A:huge B C:unwritable", 16, 70), "+C");
  EXPECT_EQ(plan_step("A:huge B C:unwritable", 1000, 70), "");
  EXPECT_EQ(plan_step("A:huge B C:unwritable", 1000, 50), "+C");
  EXPECT_EQ(plan_step("A:huge B C:unwritable:behind", 1000, 70), "+C");
  EXPECT_EQ(plan_step("A:huge B:unwritable C:unwritable B+:new-store", 16, 0), "");
}

TEST(PlannerTest, CountsCopiesInFlight) {
  Inputs inputs({.hosts = "A B C:draining D E", .members = "A:large B C D?", .guest = "A"});
  // The limits ignore balance copies, so only their space matters.
  inputs.add_copies(proto::COPY_PURPOSE_BALANCE, "X", "D", 17 * kGiB);
  EXPECT_EQ(describe_step(inputs.record, inputs.make_plan()), "+E");
}

TEST(PlannerTest, ChoosesTheLeastLoadedStoreAndPromotesASpareInItsOwn) {
  const auto choose_store = [](const char* members) {
    const Inputs inputs({.hosts = "A B C:draining D:two-stores", .members = members});
    return inputs.make_plan().additions.at(0).store;
  };
  EXPECT_EQ(choose_store("A B C"), StoreId(2));
  EXPECT_EQ(choose_store("A B C D?"), StoreId(1));
}

TEST(PlannerTest, MovesOnlyAFarCopyAndKeepsThreeDomains) {
  const Inputs inputs({.hosts = "A B C D E F=C G=B H", .members = "A B C D? H?", .guest = "A"});
  const auto move_copy = [&](uint64_t replica, const char* target) {
    const BalanceMove move{ReplicaId(replica), &inputs.hosts.get_host(target)};
    return describe_step(inputs.record, inputs.make_plan(move));
  };
  EXPECT_EQ(move_copy(2, "E"), "+E");
  EXPECT_EQ(move_copy(2, "G"), "+G");
  EXPECT_EQ(move_copy(2, "F"), "");
  EXPECT_EQ(move_copy(2, "D"), "+D");
  EXPECT_EQ(move_copy(1, "E"), "");
}

TEST(PlannerTest, MovesALocalCopyToAnotherStoreOfItsHost) {
  const Inputs inputs({.hosts = "A:two-stores B C", .members = "A B C", .guest = "A"});
  const Plan plan = inputs.make_plan(BalanceMove{ReplicaId(1), &inputs.hosts.get_host("A")});
  ASSERT_EQ(describe_step(inputs.record, plan), "+A");
  EXPECT_EQ(plan.additions[0].store, StoreId(2));
  EXPECT_FALSE(inputs.make_plan(BalanceMove{ReplicaId(2), &inputs.hosts.get_host("B")}).has_step());
}

TEST(PlannerTest, ProposesTheOtherIncompleteCopyAfterARefusal) {
  Inputs inputs({.hosts = "A B:full C:full D E:full",
                 .members = "A B:partitioned:behind C:partitioned:behind D E?",
                 .guest = "A"});
  EXPECT_EQ(describe_step(inputs.record, inputs.make_plan()), "-B");
  inputs.history.partial_removal_count = 1;
  EXPECT_EQ(describe_step(inputs.record, inputs.make_plan()), "-C");
  EXPECT_TRUE(inputs.make_plan().counts_partial_copies);
}

// Known issue G2: the volume's only spare has filled the only target of its new copy.
TEST(PlannerTest, StalledVolumeHasAStepIfSparesFillEveryTarget) {
  const Inputs inputs({.hosts = "A B:full C D:full",
                       .members = "A B:unwritable:behind C D?:partitioned",
                       .guest = "A"});
  const bool has_step = inputs.make_plan().has_step();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_step) << "G2", "G2");
}

// Known issue G95: dead targets of earlier repairs fill the member list.
TEST(PlannerTest, RepairHasAStepIfDeadTargetsFillTheMemberList) {
  Scenario scenario{.hosts = "A B C:absent Y:full Z", .members = "A B C Y?", .guest = "A"};
  for (char name = 'D'; name < 'D' + 11; ++name) {
    scenario.hosts += fmt::format(" {}:absent", name);
    scenario.members += fmt::format(" {}+", name);
  }
  const Plan plan = Inputs(scenario).make_plan();
  EXPECT_THAT(plan.wait_reason, HasSubstr("has 15 members"));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(plan.has_step()) << "G95", "G95");
}

TEST(PlannerTest, AvoidsHostThatOverflowed) {
  Inputs inputs({.hosts = "A B C D E F", .members = "A B C D? F?", .guest = "E"});
  inputs.history.overflowed_hosts = {"E"};
  EXPECT_FALSE(inputs.make_plan().has_step());
}

TEST(PlannerTest, InitialMembersAreEligibleAndInDistinctDomains) {
  const Inputs inputs({.hosts = "A:down B:draining C:failed D:full E=Z F G=F H I Z"});
  const auto members = plan_initial_members(inputs.hosts, &inputs.hosts.get_host("Z"));
  EXPECT_EQ(describe_step({}, {.additions = *members}), "+Z +F +H ?I ?E");
  EXPECT_THAT(plan_initial_members(inputs.hosts, &inputs.hosts.get_host("B")).status().ToString(),
              HasSubstr("host 'B' is draining"));
  EXPECT_THAT(plan_initial_members(Inputs({.hosts = "A B C=B"}).hosts, nullptr).status().ToString(),
              HasSubstr("found 2"));
}

TEST(PlannerVmTest, CopyGoesToAnEligibleHostWithAnotherVolumeOfTheVm) {
  Inputs inputs({.hosts = "A B C:draining D E=B F:full G", .members = "A B C D?", .guest = "A"});
  EXPECT_EQ(describe_step(inputs.record, inputs.make_plan()), "+D");
  inputs.history.sibling_hosts = {"A", "E", "F", "G"};
  EXPECT_EQ(describe_step(inputs.record, inputs.make_plan()), "+G");
}

TEST(InitialMembersTest, SparesDoNotUnbalanceCopies) {
  HostTable hosts;
  for (const std::string& name : split_words("A B C D E F")) add_host(hosts, name, 0);
  for (const std::string& name : split_words("A B C D E F A B C D E F")) {
    const auto additions = plan_initial_members(hosts, &hosts.get_host(name));
    ASSERT_TRUE(additions.ok());
    proto::VolumeRecord record;
    record.set_size_bytes(64 * kMiB);
    for (const Addition& addition : *additions) {
      *record.add_members() = make_member(addition, ReplicaId());
    }
    hosts.count_members(record, 1);
  }
  for (const auto& [name, host] : hosts.get_hosts()) {
    EXPECT_EQ(host.get_provisioned_bytes() / (64 * kMiB), 6) << name;
  }
}

}  // namespace
}  // namespace remora::placement
