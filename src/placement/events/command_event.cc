#include "placement/events/command_event.h"

#include <absl/strings/str_join.h>
#include <google/protobuf/text_format.h>

#include <algorithm>
#include <vector>

#include "proto/records.pb.h"
#include "proto/snapshots.pb.h"

namespace remora::placement {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// More would exceed the size of an event's detail.
constexpr int kMaxListedValues = 64;

// A fixed64 is an internal id, and `command` is the event's action.
bool is_printable(const FieldDescriptor& field) {
  return field.type() != FieldDescriptor::TYPE_MESSAGE &&
         field.type() != FieldDescriptor::TYPE_BYTES &&
         field.type() != FieldDescriptor::TYPE_FIXED64 && field.name() != "command";
}

// Any other message may contain a VM's UUID, which the log's readers must not learn.
bool is_printable_message(const FieldDescriptor& field) {
  return !field.is_repeated() && (field.message_type() == proto::SnapshotName::descriptor() ||
                                  field.message_type() == proto::IoLimits::descriptor());
}

std::vector<const FieldDescriptor*> list_set_fields(const Message& message) {
  std::vector<const FieldDescriptor*> fields;
  message.GetReflection()->ListFields(message, &fields);
  return fields;
}

std::string format_field(const Message& message, const FieldDescriptor& field) {
  const int value_count =
      field.is_repeated() ? message.GetReflection()->FieldSize(message, &field) : 1;
  std::vector<std::string> values(std::min(value_count, kMaxListedValues));
  for (int index = 0; index < std::ssize(values); ++index) {
    google::protobuf::TextFormat::PrintFieldValueToString(
        message, &field, field.is_repeated() ? index : -1, &values[index]);
  }
  return field.name() + "=" + absl::StrJoin(values, ",");
}

}  // namespace

CommandEvent::CommandEvent(metadata::EventRecorder& recorder, std::string actor,
                           std::string command, const Message& request)
    : recorder_(&recorder), event_(metadata::make_event(std::move(actor), std::move(command))) {
  event_.set_outcome(proto::Event::OUTCOME_UNKNOWN);
  const google::protobuf::Reflection& reflection = *request.GetReflection();
  std::vector<std::string> arguments;
  for (const FieldDescriptor* field : list_set_fields(request)) {
    if (field->name() == "name") {
      event_.set_volume(reflection.GetString(request, field));
    } else if (field->name() == "host") {
      event_.set_host(reflection.GetString(request, field));
    } else if (is_printable(*field)) {
      arguments.push_back(format_field(request, *field));
    } else if (is_printable_message(*field)) {
      const Message& message = reflection.GetMessage(request, field);
      for (const FieldDescriptor* part : list_set_fields(message)) {
        if (is_printable(*part))
          arguments.push_back(field->name() + "." + format_field(message, *part));
      }
    }
  }
  event_.set_detail(absl::StrJoin(arguments, " "));
  key_ = recorder.record_event(event_);
}

void CommandEvent::record_outcome(const absl::Status& status) {
  event_.set_outcome(status.ok() ? proto::Event::OUTCOME_SUCCEEDED : proto::Event::OUTCOME_FAILED);
  event_.set_error(std::string(status.message()));
  recorder_->replace_event(key_, event_);
}

}  // namespace remora::placement
