#include "etcd/etcd_store.h"

#include <fmt/core.h>

#include "etcd/conversions.h"
#include "etcd/etcd_client.h"
#include "etcd/etcd_watch.h"
#include "etcd/history_compactor.h"
#include "etcd/restore_detector.h"
#include "etcd_api/rpc.grpc.pb.h"
#include "metadata/read_transaction.h"

namespace remora {
namespace {

namespace api = etcdserverpb;

KeyValue convert_range_response(const std::string& key, const api::RangeResponse& response) {
  return response.kvs().empty() ? KeyValue{.key = key} : convert_key_value(response.kvs(0));
}

std::vector<KeyValue> convert_page(const api::RangeResponse& response) {
  std::vector<KeyValue> page(response.kvs_size());
  std::ranges::transform(response.kvs(), page.begin(), convert_key_value);
  return page;
}

api::TxnRequest convert_transaction(const Transaction& transaction) {
  api::TxnRequest request;
  for (const Transaction::Condition& condition : transaction.conditions) {
    api::Compare& compare = *request.add_compare();
    compare.set_key(condition.key);
    compare.set_target(api::Compare::MOD);
    compare.set_result(api::Compare::EQUAL);
    compare.set_mod_revision(condition.revision);
    request.add_failure()->mutable_request_range()->set_key(condition.key);
  }
  for (const Transaction::Put& put : transaction.puts) {
    api::PutRequest& operation = *request.add_success()->mutable_request_put();
    operation.set_key(put.key);
    operation.set_value(put.value);
    operation.set_lease(put.lease);
  }
  for (const std::string& key : transaction.deletes) {
    request.add_success()->mutable_request_delete_range()->set_key(key);
  }
  return request;
}

TransactionResult convert_transaction_response(
    const std::vector<Transaction::Condition>& conditions, const api::TxnResponse& response) {
  TransactionResult result{.is_applied = response.succeeded(),
                           .revision = response.header().revision()};
  if (result.is_applied) return result;
  for (const api::ResponseOp& operation : response.responses()) {
    const std::string& key = conditions.at(result.current.size()).key;
    result.current.push_back(convert_range_response(key, operation.response_range()));
  }
  return result;
}

// etcd's other codes would be taken for remora's own, such as kDataLoss for a malformed record. And
// they do not mean a refusal: the transaction that exceeds the quota is applied, and reports it.
absl::Status convert_error(const absl::Status& status) {
  const bool is_kept = absl::IsNotFound(status) || absl::IsDeadlineExceeded(status) ||
                       absl::IsPermissionDenied(status);
  return is_kept ? status : absl::UnavailableError(status.message());
}

// Returns a function that passes `done` an error or the converted response, within `lifetime`.
template <class Result, class Convert>
auto adapt_callback(const Lifetime& lifetime, ResultCallback<Result> done, Convert convert) {
  return lifetime.guard(
      [done = std::move(done), convert = std::move(convert)](const auto& response) mutable {
        if (response.ok()) {
          done(convert(*response));
        } else {
          done(convert_error(response.status()));
        }
      });
}

class EtcdStore final : public KeyValueStore {
 public:
  EtcdStore(Reactor& reactor, std::vector<std::string> endpoints, const TlsFiles& files,
            const EtcdOptions& options)
      : reactor_(reactor),
        coalesced_prefix_(options.coalesced_prefix),
        compacted_prefix_(options.compacted_prefix),
        client_(std::make_shared<EtcdClient>(reactor, std::move(endpoints), files)) {
    if (options.detects_restores) restore_detector_.emplace(reactor, *client_);
  }

  void read(const std::string& key, ResultCallback<KeyValue> done) override {
    api::RangeRequest request;
    request.set_key(key);
    client_->call(
        &api::KV::Stub::PrepareAsyncRange, std::move(request),
        adapt_callback(lifetime_, std::move(done), std::bind_front(convert_range_response, key)));
  }

  void read_page(const std::string& prefix, const std::string& first_key, size_t max_key_count,
                 ResultCallback<std::vector<KeyValue>> done) override {
    api::RangeRequest request;
    request.set_key(first_key);
    request.set_range_end(get_prefix_end(prefix));
    request.set_limit(static_cast<int64_t>(max_key_count));
    client_->call(&api::KV::Stub::PrepareAsyncRange, std::move(request),
                  adapt_callback(lifetime_, std::move(done), convert_page));
  }

  void execute(Transaction transaction, ResultCallback<TransactionResult> done) override {
    if (!restore_detector_ || metadata::is_read_only(transaction)) {
      return send_transaction(transaction, std::move(done));
    }
    restore_detector_->check_write([this, transaction = std::move(transaction),
                                    done = std::move(done)](const absl::Status& status) mutable {
      status.ok() ? send_transaction(transaction, std::move(done)) : done(convert_error(status));
    });
  }

  std::unique_ptr<Watch> watch(const std::string& prefix,
                               Callback<void(const WatchUpdate&)> on_update) override {
    if (!prefix.empty() && prefix == compacted_prefix_) {
      on_update = [this, deliver = std::move(on_update)](const WatchUpdate& update) mutable {
        compactor_.count_changes(update);
        deliver(update);
      };
    }
    return std::make_unique<EtcdWatch>(reactor_, client_, prefix,
                                       lifetime_.guard(std::move(on_update)),
                                       !prefix.empty() && prefix == coalesced_prefix_);
  }

  void grant_lease(Duration time_to_live, ResultCallback<LeaseId> done) override {
    api::LeaseGrantRequest request;
    request.set_ttl(std::chrono::ceil<std::chrono::seconds>(time_to_live).count());
    client_->call(
        &api::Lease::Stub::PrepareAsyncLeaseGrant, std::move(request),
        adapt_callback(lifetime_, std::move(done), std::mem_fn(&api::LeaseGrantResponse::id)));
  }

  void renew_lease(LeaseId lease, StatusCallback done) override {
    api::LeaseKeepAliveRequest request;
    request.set_id(lease);
    auto result = std::make_shared<absl::Status>(
        absl::UnavailableError(fmt::format("etcd did not answer the renewal of lease {}", lease)));
    client_->call_streaming(
        &api::Lease::Stub::PrepareAsyncLeaseKeepAlive, std::move(request), EtcdClient::kCallTimeout,
        [result, lease](const api::LeaseKeepAliveResponse& response) {
          *result = response.ttl() > 0
                        ? absl::OkStatus()
                        : absl::NotFoundError(fmt::format("lease {} has expired", lease));
        },
        lifetime_.guard([result, done = std::move(done)](const absl::Status& status) mutable {
          done(status.ok() ? *result : convert_error(status));
        }));
  }

 private:
  void send_transaction(const Transaction& transaction, ResultCallback<TransactionResult> done) {
    if (restore_detector_) done = add_restore_check(std::move(done));
    client_->call(
        &api::KV::Stub::PrepareAsyncTxn, convert_transaction(transaction),
        adapt_callback(lifetime_, std::move(done),
                       std::bind_front(convert_transaction_response, transaction.conditions)));
  }

  ResultCallback<TransactionResult> add_restore_check(ResultCallback<TransactionResult> done) {
    restore_detector_->prepare_reply_check();
    return [this, done = std::move(done)](absl::StatusOr<TransactionResult> result) mutable {
      if (!result.ok()) return done(result.status());
      restore_detector_->check_reply([result = *std::move(result), done = std::move(done)](
                                         const absl::StatusOr<bool>& is_restored) mutable {
        if (!is_restored.ok()) return done(convert_error(is_restored.status()));
        result.is_restored = *is_restored;
        done(std::move(result));
      });
    };
  }

  Reactor& reactor_;
  std::string coalesced_prefix_;
  std::string compacted_prefix_;
  std::shared_ptr<EtcdClient> client_;  // Shared with the watches, which may outlive the store.
  HistoryCompactor compactor_{reactor_, *client_};
  std::optional<RestoreDetector> restore_detector_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<KeyValueStore> connect_etcd(Reactor& reactor, std::vector<std::string> endpoints,
                                            const TlsFiles& files, const EtcdOptions& options) {
  return std::make_unique<EtcdStore>(reactor, std::move(endpoints), files, options);
}

}  // namespace remora
