#include "store/simulated_map_database.h"

namespace remora {
namespace {

class SimulatedMapDatabase final : public MapDatabase, private MapReader {
 public:
  SimulatedMapDatabase(EventLoop& loop, SimulatedMapState& state) : loop_(loop), state_(state) {}

  void read(ReadJob job, StatusCallback done) override {
    run_after_latency([this, job = std::move(job), done = std::move(done)]() mutable {
      run_after_latency([status = job(*this), done = std::move(done)]() mutable { done(status); });
    });
  }

  void update(UpdateJob job, StatusCallback done) override {
    read(
        [this, job = std::move(job)](MapReader& reader) mutable {
          MapBatch batch;
          const absl::Status status = job(reader, batch);
          return status.ok() ? write_batch(std::move(batch)) : status;
        },
        std::move(done));
  }

 private:
  absl::StatusOr<std::optional<std::string>> find_row(std::string_view key) override {
    const auto row = state_.rows.find(key);
    if (row == state_.rows.end()) return std::nullopt;
    return row->second;
  }

  absl::Status scan_rows(std::string_view prefix, RowVisitor visit) override {
    for (auto row = state_.rows.lower_bound(prefix);
         row != state_.rows.end() && row->first.starts_with(prefix); ++row) {
      if (absl::Status status = visit(row->first, row->second); !status.ok()) return status;
    }
    return absl::OkStatus();
  }

  absl::Status write_batch(MapBatch batch) {
    if (state_.fails_updates) return absl::UnavailableError("injected map database failure");
    if (batch.clears_database) state_.rows.clear();
    for (auto& [key, value] : batch.rows) {
      if (value) {
        state_.rows[key] = std::move(*value);
      } else {
        state_.rows.erase(key);
      }
    }
    return absl::OkStatus();
  }

  void run_after_latency(Callback<void()> callback) {
    const Duration latency(loop_.draw_random() % (state_.max_latency.count() + 1));
    loop_.start_timer(loop_.get_time() + latency, lifetime_.guard(std::move(callback)));
  }

  EventLoop& loop_;
  SimulatedMapState& state_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<MapDatabase> create_simulated_map_database(EventLoop& loop,
                                                           SimulatedMapState& state) {
  return std::make_unique<SimulatedMapDatabase>(loop, state);
}

}  // namespace remora
