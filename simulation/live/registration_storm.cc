#include "simulation/live/registration_storm.h"

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <set>

#include "etcd/etcd_store.h"
#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "simulation/fleet/options.h"

namespace remora::fleet {
namespace {

// A daemon registers when it starts its services, and again when its stores have opened.
constexpr int kRegistrationCount = 2;
constexpr Duration kBootPeriod = 10s;
constexpr Duration kRegistrationDelay = 1s;

class RegisteringHost {
 public:
  RegisteringHost(Reactor& reactor, std::unique_ptr<KeyValueStore> etcd, int index,
                  std::string final_marker, Callback<void(size_t)> on_final_records)
      : etcd_(std::move(etcd)),
        final_marker_(std::move(final_marker)),
        on_final_records_(std::move(on_final_records)),
        timer_(reactor) {
    record_.set_name(get_host_name(index));
    record_.set_address("10.0.0.1:7400");
    for (int store = 0; store < kStoresPerHost; ++store)
      record_.add_store_ids(reactor.draw_random());
    timer_.start(Duration(reactor.draw_random() % kBootPeriod.count()), [this] {
      watch_ = etcd_->watch(metadata::kHostPrefix,
                            std::bind_front(&RegisteringHost::count_final_records, this));
      write_record(1);
    });
  }

 private:
  void write_record(int number) {
    record_.set_domain(number == kRegistrationCount ? final_marker_ : "rack");
    etcd_->execute(
        {.puts = {{metadata::get_host_key(record_.name()), metadata::encode_value(record_)}}},
        [this, number](const absl::StatusOr<TransactionResult>& result) {
          const int next_number = result.ok() ? number + 1 : number;
          if (next_number > kRegistrationCount) return;
          timer_.start(kRegistrationDelay, [this, next_number] { write_record(next_number); });
        });
  }

  void count_final_records(const WatchUpdate& update) {
    for (const KeyValue& change : update.changes) {
      if (change.value.find(final_marker_) != std::string::npos)
        final_keys_.insert(std::hash<std::string>()(change.key));
    }
    on_final_records_(final_keys_.size());
  }

  std::unique_ptr<KeyValueStore> etcd_;
  std::string final_marker_;
  Callback<void(size_t)> on_final_records_;
  proto::HostRecord record_;
  absl::flat_hash_set<size_t> final_keys_;  // Hashes. Never iterated.
  Timer timer_;
  std::unique_ptr<KeyValueStore::Watch> watch_;
};

}  // namespace

void run_registration_storm(Reactor& reactor, const DaemonConfig& config, int host_count,
                            bool coalesces_updates) {
  const std::string final_marker = fmt::format("{:016x}", reactor.draw_random());
  std::set<int> finished_hosts;
  std::deque<RegisteringHost> hosts;
  for (int index = 0; index < host_count; ++index) {
    hosts.emplace_back(
        reactor,
        connect_etcd(reactor, config.etcd_endpoints, config.etcd_tls,
                     {.coalesced_prefix = coalesces_updates ? metadata::kHostPrefix : ""}),
        index, final_marker, [&, index](size_t record_count) {
          if (std::cmp_equal(record_count, host_count)) finished_hosts.insert(index);
          if (std::ssize(finished_hosts) == host_count) reactor.stop();
        });
  }
  reactor.run();
}

}  // namespace remora::fleet
