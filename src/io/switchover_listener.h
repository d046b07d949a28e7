#pragma once

#include <string>

namespace remora {

// An Export implements this too if it must know that its attachment is a migration's destination.
class SwitchoverListener {
 public:
  virtual ~SwitchoverListener() = default;
  // `domain_uuid` is empty unless a libvirt domain is arriving. It may be repeated with a new one.
  virtual void handle_preparation(const std::string& domain_uuid) = 0;
  // The attachment serves, or has ended.
  virtual void handle_preparation_end() = 0;
};

}  // namespace remora
