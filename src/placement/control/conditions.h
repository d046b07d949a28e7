// The conditions from which health derives. The CLI, the status page, the metrics and the alerts
// all show this one list. Scripts depend on the codes, which docs/monitoring.md explains.
#pragma once

#include <array>
#include <string>

#include "proto/maintenance.pb.h"

namespace remora::placement {

struct ConditionType {
  const char* code;
  proto::Severity severity;
};

inline constexpr ConditionType kEtcdUnavailable{"etcd_unavailable", proto::SEVERITY_CRITICAL};
inline constexpr ConditionType kVolumeOwnerDown{"volume_owner_down", proto::SEVERITY_CRITICAL};
inline constexpr ConditionType kVolumeStalled{"volume_stalled", proto::SEVERITY_CRITICAL};
inline constexpr ConditionType kVolumeCopiesCritical{"volume_copies_critical",
                                                     proto::SEVERITY_CRITICAL};
inline constexpr ConditionType kRequestsBlocked{"requests_blocked", proto::SEVERITY_CRITICAL};
inline constexpr ConditionType kWritesLost{"writes_lost", proto::SEVERITY_CRITICAL};
inline constexpr ConditionType kStoreNearlyFull{"store_nearly_full", proto::SEVERITY_CRITICAL};
inline constexpr ConditionType kVolumeDegraded{"volume_degraded", proto::SEVERITY_WARNING};
inline constexpr ConditionType kVolumeStateUnknown{"volume_state_unknown", proto::SEVERITY_WARNING};
inline constexpr ConditionType kVolumeDomainShared{"volume_domain_shared", proto::SEVERITY_WARNING};
inline constexpr ConditionType kHostDown{"host_down", proto::SEVERITY_WARNING};
inline constexpr ConditionType kHostWithoutEtcd{"host_without_etcd", proto::SEVERITY_WARNING};
inline constexpr ConditionType kEtcdMemberDown{"etcd_member_down", proto::SEVERITY_WARNING};
inline constexpr ConditionType kMaintenanceUnsafe{"maintenance_unsafe", proto::SEVERITY_WARNING};
inline constexpr ConditionType kStoreFailed{"store_failed", proto::SEVERITY_WARNING};
inline constexpr ConditionType kStoreUnresponsive{"store_unresponsive", proto::SEVERITY_WARNING};
inline constexpr ConditionType kStoreSpaceLow{"store_space_low", proto::SEVERITY_WARNING};
inline constexpr ConditionType kPlanningPaused{"planning_paused", proto::SEVERITY_WARNING};
inline constexpr ConditionType kVolumeInMaintenance{"volume_in_maintenance", proto::SEVERITY_INFO};
inline constexpr ConditionType kHostInMaintenance{"host_in_maintenance", proto::SEVERITY_INFO};
inline constexpr ConditionType kCopyingPaused{"copying_paused", proto::SEVERITY_INFO};
inline constexpr ConditionType kDrainStuck{"drain_stuck", proto::SEVERITY_INFO};
inline constexpr ConditionType kDomainGroupUnused{"domain_group_unused", proto::SEVERITY_INFO};
inline constexpr ConditionType kCoreWait{"core_wait", proto::SEVERITY_INFO};

// By descending severity.
inline constexpr std::array kConditionTypes{
    &kEtcdUnavailable,      &kVolumeOwnerDown,   &kVolumeStalled,
    &kVolumeCopiesCritical, &kRequestsBlocked,   &kWritesLost,
    &kStoreNearlyFull,      &kVolumeDegraded,    &kVolumeStateUnknown,
    &kVolumeDomainShared,   &kHostDown,          &kHostWithoutEtcd,
    &kEtcdMemberDown,       &kMaintenanceUnsafe, &kStoreFailed,
    &kStoreUnresponsive,    &kStoreSpaceLow,     &kPlanningPaused,
    &kVolumeInMaintenance,  &kHostInMaintenance, &kCopyingPaused,
    &kDrainStuck,           &kDomainGroupUnused, &kCoreWait};

// The caller sets the subject.
proto::Condition make_condition(const ConditionType& type, std::string message);

// Returns a status with no condition: HEALTH_OK, and a count of zero for each type.
proto::ClusterStatus make_healthy_status();

// These two take a status from make_healthy_status(), and keep its health and counts current.
// Counts conditions without listing them.
void count_conditions(proto::ClusterStatus& status, const ConditionType& type, size_t count);
// Returns the new entry, whose subject the caller sets.
proto::Condition& add_condition(proto::ClusterStatus& status, const ConditionType& type,
                                std::string message);

// As in "warning".
std::string format_severity(proto::Severity severity);

}  // namespace remora::placement
