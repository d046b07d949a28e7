#pragma once

#include <google/protobuf/message.h>

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "proto/records.pb.h"
#include "simulation/checkers/environment.h"

namespace remora::sim {

// Compares the operator's commands with the volume records in etcd, and checks that
// - the record had the effect of a successful command at some time between its request and reply;
// - a claim, preparation, limit or deletion was sent to etcd only while a command for it was
//   pending, or before the deadline of one that has failed;
// - etcd applied none after its command's definite result, nor after the success of a command that
//   began after its deadline.
// A handover is recorded after its reply, so OwnershipChecker checks the effect of a migration.
// A restore of etcd ends the checks, because it undoes effects and a recovery repeats them.
class CommandChecker {
 public:
  explicit CommandChecker(Environment& environment);
  CommandChecker(const CommandChecker&) = delete;
  CommandChecker& operator=(const CommandChecker&) = delete;
  ~CommandChecker() { environment_.etcd.remove_observer(observer_id_); }

  // Until this call, records may change without a command, as they do in scenarios.
  void enable_checks() { is_enabled_ = true; }
  // Returns the index for end_command().
  size_t begin_command(std::string_view method_name, const google::protobuf::Message& request);
  void end_command(size_t index, const absl::Status& status);

 private:
  struct TrackedCommand {
    std::string volume_name;
    std::vector<std::string> permitted_changes;
    // Null if the effect is not checked. The record of a deleted volume is empty.
    std::function<bool(const proto::VolumeRecord&)> has_effect{};
    std::string method_name{};
    Duration deadline{};
    Duration expiry_time = Duration::max();  // Of `permitted_changes`.
    bool is_outcome_final = false;
    bool was_effect_observed = false;
  };

  static TrackedCommand classify_command(std::string_view method_name,
                                         const google::protobuf::Message& message);
  void handle_change(const KeyValue& change);
  void check_change_is_permitted(const std::string& volume_name, const std::string& change);
  void observe_effect(TrackedCommand& command);

  Environment& environment_;
  const uint64_t observer_id_;
  bool is_enabled_ = false;
  bool was_etcd_restored_ = false;
  std::vector<TrackedCommand> commands_;
  std::map<std::string, std::string> volume_names_by_key_;
  std::map<std::string, proto::VolumeRecord> records_by_name_;
};

}  // namespace remora::sim
