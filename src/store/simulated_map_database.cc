#include "store/simulated_map_database.h"

#include "store/format/map_rows.h"

namespace remora {
namespace {

class SimulatedMapDatabase final : public MapDatabase, private MapReader {
 public:
  SimulatedMapDatabase(EventLoop& loop, SimulatedMapState& state) : loop_(loop), state_(state) {}

  void read(ReadJob job, StatusCallback done) override {
    run_job(state_.read_delay, std::move(job), std::move(done));
  }

  // Every other attempt succeeds, unless the device is slow.
  absl::Status read_from_memory(ReadJob& job) override {
    const bool is_cached = ++memory_read_count_ % 2 == 0 && state_.read_delay == Duration::zero();
    return is_cached ? job(*this) : absl::UnavailableError("the rows are not cached");
  }

  void update(UpdateJob job, StatusCallback done) override {
    is_waiting_ = state_.is_full && may_wait_;
    if (is_waiting_ || state_.is_frozen) {
      return run_after_latency(
          [this, job = std::move(job), done = std::move(done)]() mutable {
            update(std::move(job), std::move(done));
          },
          100ms);
    }
    run_job(
        Duration::zero(),
        [this, job = std::move(job)](MapReader& reader) mutable {
          MapBatch batch;
          const absl::Status status = job(reader, batch);
          return status.ok() ? write_batch(std::move(batch)) : status;
        },
        std::move(done), state_.update_completion_delay);
  }

  bool is_waiting_for_space() const override { return is_waiting_; }
  void stop_waiting_for_space() override { may_wait_ = false; }
  void close(Callback<void()> done) override { run_after_latency(std::move(done)); }

 private:
  void run_job(Duration delay, ReadJob job, StatusCallback done, Duration completion_delay = {}) {
    run_after_latency(
        [this, completion_delay, job = std::move(job), done = std::move(done)]() mutable {
          run_after_latency(
              [status = job(*this), done = std::move(done)]() mutable { done(status); },
              completion_delay);
        },
        delay);
  }

  std::optional<std::string> find_row(std::string_view key) const {
    const auto row = state_.rows.find(key);
    if (row == state_.rows.end()) return std::nullopt;
    return row->second;
  }

  absl::StatusOr<Rows> find_rows(std::span<const std::string> keys) override {
    if (state_.before_lookup) state_.before_lookup();
    state_.read_count += keys.size();
    Rows rows;
    for (const std::string& key : keys) rows.push_back(find_row(key));
    return rows;
  }

  absl::Status scan_rows(std::string_view prefix, RowVisitor visit) override {
    for (auto row = state_.rows.lower_bound(prefix);
         row != state_.rows.end() && row->first.starts_with(prefix); ++row) {
      if (absl::Status status = visit(row->first, row->second); !status.ok()) return status;
    }
    return absl::OkStatus();
  }

  absl::Status write_batch(MapBatch batch) {
    if (state_.fails_updates || (state_.is_full && !may_wait_))
      return absl::UnavailableError("injected map database failure");
    if (batch.clears_database) state_.rows.clear();
    for (auto& [kind, key, value] : batch.changes) {
      state_.written_bytes += key.size() + value.size();
      if (kind == MapBatch::Kind::kPatch) {
        value = store::patch_row(key, find_row(key), std::array<std::string_view, 1>{value});
      }
      if (kind == MapBatch::Kind::kDelete) {
        state_.rows.erase(key);
      } else {
        state_.rows[key] = std::move(value);
      }
    }
    return absl::OkStatus();
  }

  void run_after_latency(Callback<void()> callback, Duration delay = {}) {
    const Duration latency(loop_.draw_random() % (state_.max_latency.count() + 1));
    loop_.start_timer(loop_.get_time() + delay + latency, lifetime_.guard(std::move(callback)));
  }

  EventLoop& loop_;
  SimulatedMapState& state_;
  uint64_t memory_read_count_ = 0;
  bool may_wait_ = true;
  bool is_waiting_ = false;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<MapDatabase> create_simulated_map_database(EventLoop& loop,
                                                           SimulatedMapState& state) {
  return std::make_unique<SimulatedMapDatabase>(loop, state);
}

}  // namespace remora
