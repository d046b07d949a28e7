#pragma once

#include "etcd/etcd_client.h"
#include "etcd_api/rpc.pb.h"
#include "io/backoff.h"
#include "io/key_value_store.h"

namespace remora {

// Reads a prefix in pages at one revision, and then follows its changes from that revision.
//
// etcd sends each change to each open stream in a message of its own, so n hosts that rewrite and
// watch their records cost it n * n messages. A watch that coalesces updates closes its stream for
// kBurstPause after a burst, and then receives the changes of that pause in one message.
class EtcdWatch final : public KeyValueStore::Watch {
 public:
  static constexpr int kPageKeyCount = 1000;  // Of the first page.
  // etcd limits a page only by its key count, so that follows from the previous page's sizes.
  static constexpr size_t kTargetPageBytes = size_t{8} << 20U;
  // A burst is this many messages within kBurstPause, or fewer if the prefix has many keys.
  static constexpr int kBurstMessageCount = 64;
  // Above the changes of one host's restart, which therefore arrive at once.
  static constexpr int kMinBurstMessageCount = 8;
  static constexpr Duration kBurstPause = 2s;

  EtcdWatch(EventLoop& loop, std::shared_ptr<EtcdClient> client, std::string prefix,
            Callback<void(const WatchUpdate&)> on_update, bool coalesces_updates = false);
  ~EtcdWatch() override;

  Revision get_delivered_revision() const { return delivered_revision_; }
  // Returns the key count for the page after `page`, which is not empty.
  static int compute_next_key_count(const etcdserverpb::RangeResponse& page);

 private:
  // Opens the stream, after a snapshot if there is no revision to resume from.
  void resume_watch();
  // `revision` is zero for the first page. `snapshot` holds the earlier pages.
  void read_page(const std::string& first_key, int key_count, Revision revision,
                 WatchUpdate snapshot);
  void handle_page(const etcdserverpb::RangeResponse& page, Revision revision,
                   WatchUpdate snapshot);
  void open_stream();
  void handle_response(const etcdserverpb::WatchResponse& response);
  void pause_after_burst();
  void close_stream(Duration resume_delay);
  void schedule_retry(const absl::Status& cause);
  void schedule_suspension_check();

  EventLoop& loop_;
  std::shared_ptr<EtcdClient> client_;
  std::string prefix_;
  Callback<void(const WatchUpdate&)> on_update_;
  Revision delivered_revision_ = 0;  // Every change up to it was delivered. Zero needs a snapshot.
  Revision notified_revision_ = 0;   // Of the stream's last progress notification.
  const bool coalesces_updates_;
  Instant burst_end_time_ = Instant::min();
  int burst_message_count_ = 0;
  int burst_message_limit_ = kBurstMessageCount;
  EtcdClient::CallId stream_id_ = 0;
  bool is_interrupted_ = false;  // An interruption is logged once.
  Backoff backoff_ = kEtcdBackoff;
  Timer retry_timer_;
  Timer suspension_timer_;
  Lifetime attempt_lifetime_;
};

}  // namespace remora
