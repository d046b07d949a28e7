#pragma once

#include "etcd/etcd_client.h"
#include "etcd_api/rpc.pb.h"
#include "io/key_value_store.h"
#include "metadata/backoff.h"

namespace remora {

// Reads a prefix in pages at one revision, and then follows its changes from that revision.
class EtcdWatch final : public KeyValueStore::Watch {
 public:
  static constexpr int kPageKeyCount = 1000;

  EtcdWatch(EventLoop& loop, std::shared_ptr<EtcdClient> client, std::string prefix,
            Callback<void(const WatchUpdate&)> on_update);
  ~EtcdWatch() override;

 private:
  // Opens the stream, after a snapshot if there is no revision to resume from.
  void resume_watch();
  // `revision` is zero for the first page. `snapshot` holds the earlier pages.
  void read_page(const std::string& first_key, Revision revision, WatchUpdate snapshot);
  void handle_page(const etcdserverpb::RangeResponse& page, Revision revision,
                   WatchUpdate snapshot);
  void open_stream();
  void handle_response(const etcdserverpb::WatchResponse& response);
  void schedule_retry(const absl::Status& cause);
  void schedule_suspension_check();

  EventLoop& loop_;
  std::shared_ptr<EtcdClient> client_;
  std::string prefix_;
  Callback<void(const WatchUpdate&)> on_update_;
  Revision delivered_revision_ = 0;  // Every change up to it was delivered. Zero needs a snapshot.
  EtcdClient::CallId stream_id_ = 0;
  bool is_interrupted_ = false;  // An interruption is logged once.
  metadata::Backoff backoff_;
  Timer retry_timer_;
  Timer suspension_timer_;
  Lifetime attempt_lifetime_;
};

}  // namespace remora
