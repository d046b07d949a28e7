// Exports of volumes in use, each compared with a replay of the stream up to its sequence.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "backup/export_job.h"
#include "base/status_macros.h"
#include "metadata/encoding.h"
#include "metadata/keys.h"
#include "node/commit_tap.h"
#include "simulation/cluster/scenario_fixture.h"

namespace remora::sim {
namespace {

using backup::ExportPoint;
using ::testing::HasSubstr;
using ExportResults = absl::StatusOr<std::vector<backup::ExportResult>>;

struct MemoryImage final : backup::ImageWriter, backup::ImageReader {
  absl::Status read_blocks(const BlockSet& blocks, BlockVisitor visit) const override {
    std::map<BlockIndex, std::array<std::byte, kBlockBytes>> contents;
    for (const auto& [sector, id] : sectors) {
      const BlockIndex block(sector / kSectorsPerBlock);
      if (!blocks.contains(block)) continue;
      const uint64_t offset_bytes = sector % kSectorsPerBlock * kSectorBytes;
      encode_sectors(id, sector, std::span(contents[block]).subspan(offset_bytes, kSectorBytes));
    }
    for (const auto& [block, data] : contents) REMORA_RETURN_IF_ERROR(visit(block, data));
    return absl::OkStatus();
  }
  absl::Status write_blocks(BlockIndex first_block, Bytes data) override {
    for (uint64_t sector = first_block.value() * kSectorsPerBlock; !data.empty(); ++sector) {
      sectors[sector] = decode_sector(sector, data).value_or(UINT64_MAX);
      if (sectors[sector] == 0) sectors.erase(sector);
      data = data.subspan(kSectorBytes);
    }
    return absl::OkStatus();
  }
  absl::Status zero_blocks(BlockIndex first_block, uint64_t block_count) override {
    sectors.erase(sectors.lower_bound(first_block.value() * kSectorsPerBlock),
                  sectors.lower_bound((first_block.value() + block_count) * kSectorsPerBlock));
    return absl::OkStatus();
  }
  absl::Status finish_image(const ExportPoint& final_point) override {
    point = final_point;
    return absl::OkStatus();
  }

  std::map<uint64_t, WriteId> sectors;
  ExportPoint point;
  uint64_t owner_process_id = 0;
};

// The process of `volume export`. Each export is based on the last successful one of its volume.
class ExportClient {
 public:
  explicit ExportClient(Environment& environment)
      : process(environment.scheduler, "export"),
        environment_(environment),
        network_(environment.fabric, process, PeerRole::kAdministrator) {}
  ExportClient(const ExportClient&) = delete;
  ExportClient& operator=(const ExportClient&) = delete;
  ~ExportClient() { process.crash(); }

  void start_export(const std::vector<MonitoredVolume*>& volumes, Callback<void()> done = [] {}) {
    job_.reset();
    results.reset();
    std::vector<backup::ExportTarget> targets;
    for (const MonitoredVolume* volume : volumes) {
      MemoryImage& image = running_images_[volume] = images_[volume];
      image.point.volume_id = VolumeId(volume->record.id());
      targets.push_back(
          {volume->record.name(), image.point, &image, &images_[volume], image.owner_process_id});
      start_sequences_[volume] = volume->durability.get_commit_point();
    }
    job_.emplace(process, network_, std::bind_front(&ExportClient::find_sources, this), targets,
                 [this, volumes, done = std::move(done)](const ExportResults& job_results) mutable {
                   results = job_results;
                   for (size_t index = 0; job_results.ok() && index < volumes.size(); ++index) {
                     running_images_[volumes[index]].owner_process_id =
                         (*job_results)[index].owner_process_id;
                     check_image(*volumes[index]);
                   }
                   done();
                 });
  }

  double get_completed_fraction() const { return job_ ? job_->get_completed_fraction() : 0; }

  Process process;
  std::optional<ExportResults> results;

 private:
  void find_sources(const std::string& name, ResultCallback<proto::VolumeSources> done) {
    proto::VolumeSourcesRequest request;
    request.set_name(name);
    const auto leader =
        metadata::decode_value<proto::Leader>(environment_.etcd.read(metadata::kLeaderKey));
    const std::string address = leader.value_or(proto::Leader()).address();
    channels_
        .try_emplace(address, process, "placement",
                     [=, this] { return network_.connect(address, "placement"); })
        .first->second.call(rpc::kFindVolumeSources, request, 10s, std::move(done));
  }

  void check_image(const MonitoredVolume& volume) {
    const MemoryImage& image = images_[&volume] = running_images_[&volume];
    EXPECT_GE(image.point.sequence, start_sequences_[&volume]);
    EXPECT_EQ(image.sectors,
              volume.durability.replay_stream(image.point.epoch, image.point.sequence));
  }

  Environment& environment_;
  SimulatedNetwork network_;
  std::map<std::string, rpc::Channel> channels_;
  std::map<const MonitoredVolume*, MemoryImage> images_;
  std::map<const MonitoredVolume*, MemoryImage> running_images_;
  std::map<const MonitoredVolume*, Sequence> start_sequences_;
  std::optional<backup::ExportJob> job_;
};

class RandomExportTest : public ::testing::TestWithParam<uint64_t> {};

TEST_P(RandomExportTest, IncrementalExportsEqualTheStreamUnderFaultsAndCommands) {
  Simulation simulation(GetParam(), spdlog::level::off, [](Parameters& parameters) {
    parameters.loses_metadata = false;
    std::erase(parameters.commands, Command::kDelete);
  });
  ASSERT_TRUE(simulation.start_cluster());
  Cluster& cluster = simulation.get_cluster();
  MonitoredVolume* volume = cluster.monitor.list_live_volumes().front();
  ExportClient client(cluster.environment);
  int success_count = 0;
  const std::function<void()> start_export = [&] {
    client.start_export({volume}, [&] {
      const absl::Status& status = client.results->status();
      EXPECT_TRUE(status.ok() || absl::IsUnavailable(status)) << status;
      success_count += status.ok() ? 1 : 0;
      client.process.post(cluster.parameters.fault_phase_duration / 50, start_export);
    });
  };
  client.process.post(0s, start_export);
  std::ignore = simulation.run_faults() && simulation.check_recovery() &&
                simulation.poll_until_resolved([&, count = success_count] {
                  return success_count > count ? "" : "no export succeeds";
                });
  EXPECT_EQ(simulation.get_result().violation, "");
}

INSTANTIATE_TEST_SUITE_P(Seed, RandomExportTest, ::testing::Range<uint64_t>(1, 61));

class ExportScenarioTest : public ScenarioFixture {
 protected:
  // Both volumes are attached to the first host, and their guests are idle.
  void start_two_volumes() {
    ASSERT_NO_FATAL_FAILURE(start_cluster(5, [](Parameters& parameters) {
      parameters.volume_count = 2;
      parameters.network = {};
      parameters.disk = {};
      parameters.max_iteration_duration = {};
      parameters.store = {};
      parameters.disk_bytes = 2 * kGiB;
    }));
    volumes = cluster->monitor.list_live_volumes();
    for (MonitoredVolume* other : volumes) migrate_volume(*other, 0);
    cluster->parameters.workload.is_running = false;
    cluster->parameters.workload.kinds = {RequestKind::kRead};
    ASSERT_TRUE(simulation->run_for(5s));
    client.emplace(cluster->environment);
  }

  void migrate_volume(MonitoredVolume& migrated, size_t host_index) {
    const std::string& host = cluster->hosts[host_index]->get_name();
    simulation->get_operator().send_command(Command::kMigrate, migrated, host);
    ASSERT_TRUE(
        cluster->run_until([&] { return migrated.record.attachment().host() == host; }, 10s));
  }

  // Alternates between the volumes, and starts each write when the last one has completed. Each is
  // one record.
  void start_ordered_writes(size_t index = 0) {
    const uint64_t sector_count = std::min(
        (index == 0 ? 1 : kMaxTransferBlocks) * kSectorsPerBlock,
        volumes[index]->record.size_bytes() / kSectorBytes / kSectorsPerBlock * kSectorsPerBlock);
    cluster->find_guest(*volumes[index])
        ->schedule_request(RequestKind::kWrite, {0, sector_count},
                           [=, this] { start_ordered_writes(1 - index); });
  }

  void start_export() {
    client->results.reset();
    client->process.post(0s, [this] { client->start_export(volumes); });
  }

  void write_each_volume() {
    for (const MonitoredVolume* written : volumes) {
      cluster->find_guest(*written)->schedule_request(RequestKind::kWrite, {0, 1});
    }
  }

  void suspend_export(Duration duration) {
    client->process.pause();
    EXPECT_TRUE(simulation->run_for(duration));
    client->process.resume();
  }

  bool wait_for_export(Duration timeout) {
    return cluster->run_until([&] { return client->results.has_value(); }, timeout);
  }

  std::string wait_for_error() {
    return wait_for_export(2 * backup::ExportJob::kProgressTimeout)
               ? client->results->status().ToString()
               : "";
  }

  std::vector<MonitoredVolume*> volumes;
  std::optional<ExportClient> client;
};

TEST_P(ExportScenarioTest, VolumesStopAtOneInstantWhateverTheirBacklogs) {
  ASSERT_NO_FATAL_FAILURE(start_two_volumes());
  const uint64_t initial_lead =
      volumes[0]->durability.get_commit_point() - volumes[1]->durability.get_commit_point();
  start_ordered_writes();
  start_export();
  ASSERT_TRUE(cluster->run_until([&] { return client->get_completed_fraction() > 0.9999; }, 10s));
  suspend_export(20ms);  // Gives the second volume a backlog of many responses.
  // The guest also writes between the last responses for the two volumes.
  for (int pause_count = 0; pause_count < 100 && !wait_for_export(500us); ++pause_count)
    suspend_export(3ms);
  ASSERT_TRUE(wait_for_export(10s));
  ASSERT_TRUE(client->results->ok()) << client->results->status();
  const auto& results = **client->results;
  const uint64_t lead = results[0].point.sequence - results[1].point.sequence - initial_lead;
  if (lead > 1)
    cluster->environment.report_violation("export is not a prefix of the writes: lead={}",
                                          static_cast<int64_t>(lead));
}

TEST_P(ExportScenarioTest, SuspendedExportContinuesWithAnotherPass) {
  ASSERT_NO_FATAL_FAILURE(start_two_volumes());
  start_export();
  ASSERT_TRUE(cluster->run_until([&] { return client->get_completed_fraction() > 0; }, 10s));
  write_each_volume();
  suspend_export(2 * backup::ExportJob::kProgressTimeout);
  ASSERT_TRUE(wait_for_export(30s));
  ASSERT_TRUE(client->results->ok()) << client->results->status();
  EXPECT_EQ(std::ranges::max(**client->results, {}, &backup::ExportResult::pass_count).pass_count,
            2);
}

TEST_P(ExportScenarioTest, FailsIfItKeepsFallingBehind) {
  ASSERT_NO_FATAL_FAILURE(start_two_volumes());
  migrate_volume(*volumes[0], 1);  // Prevents the stop.
  start_export();
  for (int round = 0; round < 20 && !wait_for_export((round + 2) * 1s); ++round) {
    write_each_volume();
    suspend_export(CommitTap::kReaderTimeout + 2s);
  }
  EXPECT_THAT(wait_for_error(), HasSubstr("behind the volume's writes, in 20 passes"));
}

TEST_P(ExportScenarioTest, RefusesVolumesOnDifferentHosts) {
  ASSERT_NO_FATAL_FAILURE(start_two_volumes());
  migrate_volume(*volumes[0], 1);
  start_export();
  EXPECT_THAT(wait_for_error(), HasSubstr("attached to different hosts"));
}

TEST_P(ExportScenarioTest, WaitsForTheMigrationOfTheLastVolume) {
  ASSERT_NO_FATAL_FAILURE(start_two_volumes());
  migrate_volume(*volumes[0], 1);
  start_export();
  ASSERT_FALSE(wait_for_export(5s));
  migrate_volume(*volumes[1], 1);
  ASSERT_TRUE(wait_for_export(30s));
  EXPECT_TRUE(client->results->ok()) << client->results->status();
}

// The tap of a fenced owner does not prove that its volume has no newer write.
TEST_P(ExportScenarioTest, DoesNotStopOnTheTapOfAFencedOwner) {
  ASSERT_NO_FATAL_FAILURE(start_two_volumes());
  migrate_volume(*volumes[0], 1);  // Prevents the stop until this volume is detached.
  start_export();
  ASSERT_FALSE(wait_for_export(5s));

  Host& fenced_host = *cluster->hosts[0];
  fenced_host.get_key_values().set_reachable(false);
  for (const auto& host : cluster->hosts) {
    if (host.get() != &fenced_host)
      cluster->environment.fabric.block_link(fenced_host.get_name(), host->get_name());
  }
  // Its own replica must not learn of the takeover either.
  const std::string& new_owner = cluster->hosts[1]->get_name();
  cluster->environment.fabric.block_link(new_owner, fenced_host.get_name());
  simulation->get_operator().send_command(Command::kForcedAttach, *volumes[1], new_owner);
  ASSERT_FALSE(wait_for_export(8s));
  ASSERT_EQ(volumes[1]->record.attachment().host(), new_owner);

  const Sequence takeover_end(volumes[1]->record.last_end());
  write_each_volume();
  ASSERT_FALSE(wait_for_export(1s));
  ASSERT_GT(volumes[1]->durability.get_commit_point(), takeover_end);
  write_each_volume();
  ASSERT_FALSE(wait_for_export(1s));
  simulation->get_operator().send_command(Command::kDetach, *volumes[0], "");
  ASSERT_TRUE(wait_for_export(50s));
  ASSERT_TRUE(client->results->ok()) << client->results->status();
  EXPECT_GT((**client->results)[1].point.sequence, takeover_end);
}

TEST_P(ExportScenarioTest, FailsWithTheCauseIfTheOwnerStaysUnreachable) {
  ASSERT_NO_FATAL_FAILURE(start_two_volumes());
  cluster->environment.fabric.block_link("export", cluster->hosts[0]->get_name());
  start_export();
  EXPECT_THAT(wait_for_error(), HasSubstr("no progress for 60 s: cannot follow volume"));
}

TEST_P(ExportScenarioTest, WritesThatOnlySparesHoldAreExported) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(6, remove_random_delays));
  ASSERT_TRUE(simulation->run_for(10s));
  for (const auto& host : cluster->hosts) {
    if (get_role(*host) == proto::ROLE_FULL) {
      host->get_device().set_full(true);
    } else {
      simulation->get_operator().set_draining(host->get_name(), true);  // It takes no copy.
    }
  }
  ASSERT_TRUE(simulation->run_for(10s));
  ASSERT_TRUE(wait_for_write(10s));
  cluster->parameters.workload.is_running = false;
  ASSERT_TRUE(simulation->run_for(1s));
  volumes = {volume};
  client.emplace(cluster->environment);
  const auto run_export = [&] {
    start_export();
    return cluster->run_until([&] { return client->results.has_value(); }, 60s) &&
           client->results->ok();
  };
  EXPECT_TRUE(run_export());
  for (const auto& host : cluster->hosts) host->get_device().set_full(false);
  EXPECT_TRUE(run_export());
}

// G253: the internal attachment for the repair waits for witnesses, and the export for its tap.
TEST_P(ExportScenarioTest, DetachedVolumeIsExportedWhileItsRepairStalls) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(4, [](Parameters& parameters) {
    remove_random_delays(parameters);
    parameters.host_replacement_delay = 3s;
  }));
  cluster->parameters.workload.is_running = false;
  ASSERT_TRUE(simulation->run_for(10s));
  const std::vector<Host*> peers = list_hosts(proto::ROLE_FULL);
  simulation->get_operator().send_command(Command::kDetach, *volume, "");
  ASSERT_TRUE(cluster->run_until([&] { return !volume->record.has_attachment(); }, 10s));
  for (Host* peer : peers) peer->get_process().crash();
  ASSERT_TRUE(cluster->run_until([&] { return volume->record.has_attachment(); }, 60s));
  volumes = {volume};
  client.emplace(cluster->environment);
  start_export();
  EXPECT_THAT(wait_for_error(), HasSubstr("`volume salvage --output`"));
  ASSERT_TRUE(client->results.has_value());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(client->results->ok()) << "G253", "G253");
}

INSTANTIATE_TEST_SUITE_P(Seed, ExportScenarioTest, ::testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace remora::sim
