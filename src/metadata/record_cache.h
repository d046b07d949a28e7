#pragma once

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "io/key_value_store.h"
#include "metadata/encoding.h"

namespace remora::metadata {

// A watched copy of the records under one prefix. It can lag without bound; read() and merge()
// bring one record forward, and an older value never replaces a newer one. A malformed value is
// logged and treated as absent. An entry's address is stable until its key is deleted.
template <class Message>
class RecordCache {
 public:
  using Entry = Versioned<Message>;
  // Runs after the cache has changed. `previous` is null for a new key, and `current` is null for
  // a deleted one.
  using ChangeCallback =
      Callback<void(const std::string& key, const Entry* previous, const Entry* current)>;

  // `on_update` runs after all the changes of each watch update, the first snapshot included.
  RecordCache(KeyValueStore& store, const std::string& prefix, ChangeCallback on_change,
              Callback<void()> on_update)
      : store_(store),
        on_change_(std::move(on_change)),
        on_update_(std::move(on_update)),
        watch_(store.watch(prefix, [this](const WatchUpdate& update) { apply_update(update); })) {}

  bool is_loaded() const { return is_loaded_; }
  // The cache has every change up to this revision.
  Revision get_watched_revision() const { return watched_revision_; }

  const Entry* find(const std::string& key) const {
    const auto found = entries_.find(key);
    return found == entries_.end() ? nullptr : &found->second;
  }

  // A linearizable read that also updates the cache. Fails with kNotFound if `key` does not exist.
  // Only the watch removes entries, because a deletion has no revision to order it by.
  void read(const std::string& key, ResultCallback<Entry> done) {
    store_.read(key, lifetime_.guard(
                         [this, done = std::move(done)](absl::StatusOr<KeyValue> value) mutable {
                           if (!value.ok()) return done(value.status());
                           absl::StatusOr<Entry> entry = decode_versioned<Message>(*value);
                           if (entry.ok()) merge(value->key, *entry);
                           done(std::move(entry));
                         }));
  }

  // Stores a record that the caller has read or written, unless the cached one is as new, or the
  // watch has deleted it meanwhile.
  void merge(const std::string& key, Entry entry) {
    if (entry.revision <= watched_revision_) return;
    const auto [position, is_new] = entries_.try_emplace(key);
    if (position->second.revision >= entry.revision) return;
    std::swap(position->second, entry);
    on_change_(key, is_new ? nullptr : &entry, &position->second);
  }

  // Applies a change from this or another watch of the prefix.
  void apply_change(const KeyValue& change) {
    // Most of a repeated snapshot is known, and decoding it would stall the event loop.
    const Entry* cached = change.revision != 0 ? find(change.key) : nullptr;
    if (cached != nullptr && cached->revision >= change.revision) return;
    absl::StatusOr<Entry> entry = decode_versioned<Message>(change);
    if (entry.ok()) return merge(change.key, *std::move(entry));
    if (change.revision != 0) spdlog::error("{}", entry.status().ToString());
    erase(change.key);
  }

 private:
  void apply_update(const WatchUpdate& update) {
    if (update.is_snapshot) erase_all_except(update.changes);
    Revision newest_revision = watched_revision_;
    for (const KeyValue& change : update.changes) {
      apply_change(change);
      newest_revision = std::max(newest_revision, change.revision);
    }
    watched_revision_ = newest_revision;
    is_loaded_ = true;
    on_update_();
  }

  void erase_all_except(const std::vector<KeyValue>& snapshot) {
    std::set<std::string> deleted_keys;
    for (const auto& [key, entry] : entries_) deleted_keys.insert(key);
    for (const KeyValue& value : snapshot) deleted_keys.erase(value.key);
    for (const std::string& key : deleted_keys) erase(key);
  }

  void erase(const std::string& key) {
    if (const auto node = entries_.extract(key)) on_change_(key, &node.mapped(), nullptr);
  }

  KeyValueStore& store_;
  ChangeCallback on_change_;
  Callback<void()> on_update_;
  std::map<std::string, Entry> entries_;
  Revision watched_revision_ = 0;  // The watch has delivered every change up to it.
  bool is_loaded_ = false;
  Lifetime lifetime_;
  std::unique_ptr<KeyValueStore::Watch> watch_;
};

}  // namespace remora::metadata
