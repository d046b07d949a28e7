#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <string_view>

#include "frontend/nbd/protocol.h"
#include "io/network.h"

namespace remora::nbd {

// What a client selected during the handshake.
struct Features {
  bool has_structured_replies = false;
  bool has_allocation_context = false;
  std::optional<uint32_t> client_flags{};
  bool is_incomplete = false;  // The handshake was suspended before its end.
};

// The server's side of fixed newstyle negotiation, for a socket with one export. The empty name
// also selects that export.
class Handshake {
 public:
  enum class Progress : uint8_t { kNeedsInput, kContinues, kFinished, kAborted };

  // Sends the greeting, unless it continues a suspended handshake with `features`. `stream` and
  Handshake(Stream& stream, std::string_view export_name, uint64_t size_bytes,
            const std::optional<Features>& features = {});

  // Removes one message from the front of `input` and answers it. After an error the connection
  // must be closed.
  absl::StatusOr<Progress> consume_message(Bytes& input);

  const Features& get_features() const { return features_; }
  void set_read_only(bool is_read_only) { is_read_only_ = is_read_only; }

 private:
  absl::StatusOr<Progress> consume_client_flags(Bytes& input);
  absl::StatusOr<Progress> consume_option(Bytes& input);
  absl::StatusOr<Progress> answer_option(Bytes data);
  absl::StatusOr<Progress> answer_export_name(Bytes data);
  void answer_list(Bytes data);
  void answer_structured_reply(Bytes data);
  bool answer_info(Bytes data);
  void answer_meta_context(Bytes data);

  absl::Status check_export_name(std::string_view name) const;
  // Each returns false after sending an error reply.
  bool require_export_name(std::string_view name);
  bool require_no_data(Bytes data);

  ExportInfo get_export_info() const;
  void send_reply(OptionReply type, Bytes prefix = {}, Bytes suffix = {});
  void send_error(OptionReply type, std::string_view message);

  Stream& stream_;
  std::string export_name_;
  uint64_t size_bytes_;
  bool is_read_only_ = false;
  Option option_ = Option::kAbort;  // The option being answered.
  Features features_;
};

}  // namespace remora::nbd
