#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "proto/host_control.pb.h"

namespace remora::metadata {

// A host's latest report, with the version at which each replica and owned volume last changed. A
// reply then lists only the entries that its requester lacks. Performs no I/O.
class ReportHistory {
 public:
  // A requester that has missed more removals of one kind receives a complete report.
  static constexpr size_t kMaxRemovalCount = 256;

  // `random_value` keeps the versions apart from those of any other process.
  explicit ReportHistory(uint64_t random_value)
      : version_((random_value >> 1) + 1), min_base_version_(version_) {}

  // Replaces everything but the owned volumes, which it ignores.
  void record_storage(proto::HostReport report);
  // Replaces the owned volumes. A change of their read counts alone is not reported.
  void record_owned_volumes(const proto::HostReport& report);

  // `known_version` is that of an earlier reply. Any other value gets a complete report.
  proto::HostReport make_reply(uint64_t known_version) const;

 private:
  struct Replica {
    uint64_t volume_id = 0;
    uint64_t live_bytes = 0;
    uint64_t filled_bytes = 0;
    bool operator==(const Replica&) const = default;
  };

  struct OwnedVolume {
    std::string encoding;  // Without the read counts.
    std::optional<proto::ReadCounts> read_counts;
    bool operator==(const OwnedVolume& other) const { return encoding == other.encoding; }
  };

  template <class Value>
  struct Table {
    struct Entry {
      Value value;
      uint64_t version = 0;  // Of its last change.
      bool is_listed = false;
    };
    std::map<uint64_t, Entry> entries;
    std::deque<std::pair<uint64_t, uint64_t>> removals;  // Versions, ascending, and ids.
  };

  template <class Value>
  void update_entry(Table<Value>& table, uint64_t id, Value value);
  // Removes the entries that update_entry() has not listed since the last call.
  template <class Value>
  void remove_unlisted_entries(Table<Value>& table);

  uint64_t version_;
  uint64_t min_base_version_;  // Every removal after it is known.
  proto::HostReport remainder_;
  Table<Replica> replicas_;
  Table<OwnedVolume> owned_volumes_;
};

}  // namespace remora::metadata
