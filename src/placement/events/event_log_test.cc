#include "placement/events/event_log.h"

#include <gmock/gmock.h>

#include "metadata/keys.h"
#include "placement/events/command_event.h"
#include "proto/admin.pb.h"
#include "simulation/io/simulated_key_value_store.h"

namespace remora::placement {
namespace {

using metadata::EventRecorder;
using ::testing::ElementsAre;

class EventLogTest : public ::testing::Test {
 protected:
  EventLogTest() { scheduler.run_for(1s); }

  void record_event(EventRecorder& recorder, const std::string& volume,
                    const std::string& host = "", const std::string& previous_host = "") {
    proto::Event event = metadata::make_event("actor-" + volume, "action-" + volume);
    event.set_volume(volume);
    event.set_host(host);
    event.set_previous_host(previous_host);
    recorder.record_event(event);
  }

  static std::vector<std::string> list_volumes(const EventLog& source,
                                               const proto::ListEventsRequest& request = {}) {
    const proto::ListEventsResponse response = source.list_events(request).value();
    std::vector<std::string> volumes;
    for (const proto::Event& event : response.events()) volumes.push_back(event.volume());
    return volumes;
  }

  // Returns what an instance that starts now would list.
  proto::ListEventsResponse list_stored_events() {
    const EventLog new_log(process, store);
    scheduler.run_for(5s);
    return new_log.list_events({}).value();
  }

  sim::Scheduler scheduler{1};
  sim::KeyValueService etcd{scheduler};
  sim::Process process{scheduler, "placement"};
  sim::SimulatedKeyValueStore store{etcd, process};
  EventLog log{process, store};
  EventRecorder host_recorder{process, store};
};

TEST_F(EventLogTest, MergesTheEventsOfAllDaemonsByTime) {
  record_event(host_recorder, "a");
  scheduler.run_for(1ms);
  record_event(log.get_recorder(), "b");
  record_event(log.get_recorder(), "c");
  EXPECT_THAT(list_volumes(log), ElementsAre("c", "b"));
  scheduler.run_for(1s);
  EXPECT_THAT(list_volumes(log), ElementsAre("c", "b", "a"));
  EXPECT_EQ(list_stored_events().events_size(), 3);
}

TEST_F(EventLogTest, RecordingDoesNotWriteBeforeTheDelay) {
  proto::Event event;
  const std::string key = host_recorder.record_event(event);
  scheduler.run_for(EventRecorder::kWriteDelay - 1us);
  EXPECT_EQ(etcd.read(key).revision, 0);
  scheduler.run_for(1s);
  EXPECT_NE(etcd.read(key).revision, 0);
}

TEST_F(EventLogTest, AppliesEachFilter) {
  record_event(log.get_recorder(), "a", "host0");
  scheduler.run_for(1s);
  const int64_t middle_us = process.get_wall_time().time_since_epoch() / 1us;
  record_event(log.get_recorder(), "b", "host1", "host0");
  record_event(log.get_recorder(), "c", "host1");
  const auto filter = [&](auto set_field) {
    proto::ListEventsRequest request;
    set_field(request);
    return list_volumes(log, request);
  };
  EXPECT_THAT(filter([](auto& request) { request.set_volume("b"); }), ElementsAre("b"));
  EXPECT_THAT(filter([](auto& request) { request.set_host("host0"); }), ElementsAre("b", "a"));
  EXPECT_THAT(filter([](auto& request) { request.set_actor("actor-c"); }), ElementsAre("c"));
  EXPECT_THAT(filter([](auto& request) { request.set_action("action-a"); }), ElementsAre("a"));
  EXPECT_THAT(filter([&](auto& request) { request.set_since_unix_time_us(middle_us); }),
              ElementsAre("c", "b"));
  EXPECT_THAT(filter([&](auto& request) { request.set_until_unix_time_us(middle_us); }),
              ElementsAre("a"));
}

TEST_F(EventLogTest, PagesContinueWithoutGapOrRepetition) {
  for (const char* volume : {"a", "b", "c"}) record_event(log.get_recorder(), volume);
  proto::ListEventsRequest request;
  request.set_limit(2);
  EXPECT_THAT(list_volumes(log, request), ElementsAre("c", "b"));
  request.set_page_token(log.list_events(request)->next_page_token());
  record_event(log.get_recorder(), "d");
  EXPECT_THAT(list_volumes(log, request), ElementsAre("a"));
  EXPECT_EQ(log.list_events(request)->next_page_token(), "");
}

TEST_F(EventLogTest, LargeLogIsLoadedAndSearchedInBoundedSteps) {
  record_event(host_recorder, "oldest");
  for (int index = 0; index < EventLog::kMaxExaminedEventsPerReply; ++index) {
    record_event(host_recorder, "other");
    scheduler.run_for(1ms);
  }
  scheduler.run_for(1s);
  const EventLog new_log(process, store);
  ASSERT_TRUE(scheduler.run_until([&] { return new_log.list_events({}).ok(); }));
  proto::ListEventsRequest request;
  request.set_volume("oldest");
  EXPECT_THAT(list_volumes(new_log, request), ElementsAre());
  request.set_page_token(new_log.list_events(request)->next_page_token());
  EXPECT_THAT(list_volumes(new_log, request), ElementsAre("oldest"));
}

TEST_F(EventLogTest, DeletesTheOldestEventsBeyondTheCapacity) {
  constexpr size_t kCapacity = 200;
  const EventLog small_log(process, store, kCapacity);
  for (int index = 0; index < 1000; ++index) record_event(host_recorder, std::to_string(index));
  scheduler.run_for(10s);
  const proto::ListEventsResponse stored = list_stored_events();
  EXPECT_GE(stored.events_size(), kCapacity);
  EXPECT_LT(stored.events_size(), kCapacity + EventRecorder::kMaxEventsPerTransaction);
  EXPECT_EQ(stored.events(0).volume(), "999");
  EXPECT_EQ(stored.events().rbegin()->volume(), std::to_string(1000 - stored.events_size()));
}

TEST_F(EventLogTest, KeepsEventsThroughAnOutageOfEtcd) {
  store.set_reachable(false);
  record_event(host_recorder, "a");
  scheduler.run_for(1min);
  record_event(host_recorder, "b");
  store.set_reachable(true);
  scheduler.run_for(1min);
  EXPECT_THAT(list_volumes(log), ElementsAre("b", "a"));
}

TEST_F(EventLogTest, CommandIsStoredBeforeItsOutcomeIsKnown) {
  proto::AttachVolumeRequest request;
  request.set_name("db");
  request.set_host("host1");
  request.set_is_forced(true);
  CommandEvent command(log.get_recorder(), "alice", "volume attach", request);
  scheduler.run_for(1s);
  const proto::Event started = list_stored_events().events(0);
  EXPECT_EQ(started.outcome(), proto::Event::OUTCOME_UNKNOWN);
  EXPECT_EQ(started.actor(), "alice");
  EXPECT_EQ(started.volume(), "db");
  EXPECT_EQ(started.host(), "host1");
  EXPECT_EQ(started.detail(), "is_forced=true");

  command.record_outcome(absl::NotFoundError("no such volume"));
  const proto::ListEventsResponse finished = list_stored_events();
  ASSERT_EQ(finished.events_size(), 1);
  EXPECT_EQ(finished.events(0).outcome(), proto::Event::OUTCOME_FAILED);
  EXPECT_EQ(finished.events(0).error(), "no such volume");
}

TEST_F(EventLogTest, TruncatesLongTextAtACharacterBoundary) {
  std::string name;
  for (int index = 0; index < 1000; ++index) name += "€";
  record_event(host_recorder, name);
  EXPECT_EQ(list_stored_events().events(0).volume(), name.substr(0, 255));
}

}  // namespace
}  // namespace remora::placement
