#include "store/simulated_map_database.h"

#include "store/format/map_rows.h"

namespace remora {
namespace {

std::string encode_block_key(uint64_t block) {
  return fmt::format("{}{:010}", SimulatedMapState::kPageBlockPrefix, block);
}

class SimulatedMapDatabase final : public MapDatabase, private MapReader, private PageFile {
 public:
  SimulatedMapDatabase(EventLoop& loop, SimulatedMapState& state) : loop_(loop), state_(state) {}

  void read(ReadJob job, StatusCallback done) override {
    run_after_latency(
        [this, job = std::move(job), done = std::move(done)]() mutable {
          complete_job(job(*this), std::move(done), state_.read_completion_delay);
        },
        state_.read_delay);
  }

  void read_page_extent(const PageExtent& extent, Disk::Completion done) override {
    read([this, extent](MapReader&) { return read_extents(std::span(&extent, 1)); },
         [done = std::move(done)](const absl::Status&) mutable { done(IoError::kNone); });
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
    // A crash or a read may come between the pages and the batch, and before `on_durable`.
    update_ = {.done = std::move(done), .step_latency = draw_latency() / 3};
    run_after(update_.step_latency, [this, job = std::move(job)]() mutable {
      update_.status = job(*this, update_.batch);
      if (state_.holds_commit) {
        state_.finish_commit = [this] {
          commit_update();
          complete_update();
        };
        return;
      }
      run_after(update_.step_latency, [this] {
        commit_update();
        run_after(update_.step_latency, [this] { complete_update(); });
      });
    });
  }

  uint64_t get_written_bytes() const override { return state_.written_bytes; }
  int64_t get_headroom_bytes() const override { return state_.headroom_bytes; }
  bool is_waiting_for_space() const override { return is_waiting_; }
  void stop_waiting_for_space() override { may_wait_ = false; }
  void close(Callback<void()> done) override { run_after_latency(std::move(done)); }

 private:
  struct Update {
    MapBatch batch;
    absl::Status status;
    StatusCallback done;
    Duration step_latency{};
  };

  void commit_update() {
    if (update_.status.ok()) update_.status = write_batch(update_.batch);
  }

  void complete_update() {
    if (update_.status.ok() && update_.batch.on_durable) update_.batch.on_durable();
    complete_job(update_.status, std::move(update_.done), state_.update_completion_delay);
  }

  void complete_job(const absl::Status& status, StatusCallback done, Duration delay) {
    run_after_latency([status, done = std::move(done)]() mutable { done(status); }, delay);
  }

  PageFile& get_page_file() override { return *this; }

  absl::Status read_extents(std::span<const PageExtent> extents) override {
    if (state_.before_lookup) state_.before_lookup();
    for (const auto& [first_block, buffer] : extents) {
      for (size_t offset = 0; offset < buffer.size() / kBlockBytes; ++offset) {
        std::string block = find_row(encode_block_key(first_block + offset)).value_or("");
        block.resize(kBlockBytes);
        ++state_.page_read_count;
        copy_bytes(view_text(block), buffer.data() + (offset * kBlockBytes));
      }
    }
    return absl::OkStatus();
  }

  absl::Status write_extent(const PageExtent& extent) override {
    state_.written_bytes += extent.buffer.size();
    for (size_t offset = 0; offset < extent.buffer.size() / kBlockBytes; ++offset) {
      const std::string_view block(
          reinterpret_cast<const char*>(extent.buffer.data()) + (offset * kBlockBytes),
          kBlockBytes);
      state_.rows[encode_block_key(extent.first_block + offset)] =
          block.substr(0, block.find_last_not_of('\0') + 1);
    }
    return absl::OkStatus();
  }

  bool allocate_blocks(uint64_t /*first_block*/, uint64_t /*block_count*/) override {
    return !state_.is_full;
  }

  void deallocate_blocks(uint64_t first_block, uint64_t block_count) override {
    state_.rows.erase(state_.rows.lower_bound(encode_block_key(first_block)),
                      state_.rows.lower_bound(encode_block_key(first_block + block_count)));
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
    if (state_.after_row_lookup) state_.after_row_lookup();
    return rows;
  }

  absl::Status scan_rows(std::string_view prefix, RowVisitor visit) override {
    for (auto row = state_.rows.lower_bound(prefix);
         row != state_.rows.end() && row->first.starts_with(prefix); ++row) {
      if (absl::Status status = visit(row->first, row->second); !status.ok()) return status;
    }
    return absl::OkStatus();
  }

  absl::Status write_batch(MapBatch& batch) {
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

  Duration draw_latency() {
    return Duration(loop_.draw_random() % (state_.max_latency.count() + 1));
  }

  void run_after(Duration delay, Callback<void()> callback) {
    loop_.start_timer(loop_.get_time() + delay, lifetime_.guard(std::move(callback)));
  }

  void run_after_latency(Callback<void()> callback, Duration delay = {}) {
    run_after(delay + draw_latency(), std::move(callback));
  }

  EventLoop& loop_;
  SimulatedMapState& state_;
  Update update_;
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
