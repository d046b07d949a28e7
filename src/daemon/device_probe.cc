#include "daemon/device_probe.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "io/cross_thread.h"
#include "os/file_descriptor.h"

namespace remora {
namespace {

void touch_directory(const std::string& path) {
  const FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory.is_open() && futimens(directory.get(), nullptr) == 0) fsync(directory.get());
}

absl::Status make_unresponsive_error(const proto::StoreReport& store) {
  return absl::UnavailableError(fmt::format(
      "the store in {} is unresponsive, and every guest would wait for it", store.path()));
}

}  // namespace

void DeviceProbe::start_probe() {
  probe_lifetime_.reset();
  unanswered_paths_.clear();
  for (const proto::StoreReport& report : node_.make_store_reports()) {
    if (!report.is_missing()) {
      node_.get_stores()
          .at(StoreId(report.id()))
          ->run_task(
              std::mem_fn(&Store::write_checkpoint),
              [done = expect_answer(report.path())](const absl::Status&) mutable { done(); });
    } else if (node_.is_opening_stores()) {
      worker_.submit_task([path = report.path(),
                           done = bind_to_loop(loop_, expect_answer(report.path()))]() mutable {
        touch_directory(path);
        done();
      });
    }
  }
}

Callback<void()> DeviceProbe::expect_answer(const std::string& path) {
  unanswered_paths_.insert(path);
  return probe_lifetime_.guard([this, path] {
    unanswered_paths_.erase(path);
    on_answer_();
  });
}

absl::Status DeviceProbe::check_answers() const {
  for (const proto::StoreReport& store : node_.make_store_reports()) {
    if (unanswered_paths_.contains(store.path()) && !store.is_file_system_full())
      return make_unresponsive_error(store);
  }
  return check_stores_respond();
}

absl::Status DeviceProbe::check_stores_respond() const {
  for (const proto::StoreReport& store : node_.make_store_reports()) {
    if (store.is_unresponsive()) return make_unresponsive_error(store);
  }
  return absl::OkStatus();
}

}  // namespace remora
