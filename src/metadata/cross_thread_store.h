#pragma once

#include "base/check.h"
#include "io/cross_thread.h"
#include "io/key_value_store.h"

namespace remora::metadata {

// Lets `loop` read and write through a store that belongs to `store_loop`, in call order. Watches
// and leases stay on that loop.
class CrossThreadStore final : public KeyValueStore {
 public:
  // `store` exists for as long as `store_loop` runs.
  CrossThreadStore(EventLoop& loop, EventLoop& store_loop, KeyValueStore& store)
      : loop_(loop), store_loop_(store_loop), store_(store) {}

  void read(const std::string& key, ResultCallback<KeyValue> done) override {
    forward_call(&KeyValueStore::read, std::move(done), key);
  }
  void read_page(const std::string& prefix, const std::string& first_key, size_t max_key_count,
                 ResultCallback<std::vector<KeyValue>> done) override {
    forward_call(&KeyValueStore::read_page, std::move(done), prefix, first_key, max_key_count);
  }
  void execute(Transaction transaction, ResultCallback<TransactionResult> done) override {
    forward_call(&KeyValueStore::execute, std::move(done), std::move(transaction));
  }
  std::unique_ptr<Watch> watch(const std::string& /*prefix*/,
                               Callback<void(const WatchUpdate&)> /*on_update*/) override {
    refuse_call();
  }
  void grant_lease(Duration /*time_to_live*/, ResultCallback<LeaseId> /*done*/) override {
    refuse_call();
  }
  void renew_lease(LeaseId /*lease*/, StatusCallback /*done*/) override { refuse_call(); }

 private:
  template <class Method, class Done, class... Arguments>
  void forward_call(Method method, Done done, Arguments... arguments) {
    store_loop_.post([&store = store_, method,
                      done = bind_to_loop(loop_, lifetime_.guard(std::move(done))),
                      ... arguments = std::move(arguments)]() mutable {
      (store.*method)(std::move(arguments)..., std::move(done));
    });
  }

  [[noreturn]] static void refuse_call() {
    fail_check(__FILE__, __LINE__, "watches and leases belong to the store's own loop");
  }

  EventLoop& loop_;
  EventLoop& store_loop_;
  KeyValueStore& store_;
  Lifetime lifetime_;
};

}  // namespace remora::metadata
